package io.qjfs.store.snapshot;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Dictionary;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.table.Tables;
import java.util.List;

/** Encodes the part of a {@link ImageFormat memory image} that is not nodes, rows or open files. */
final class ImageState {
  private final Tables tables;

  ImageState(Tables tables) {
    this.tables = tables;
  }

  /** The dictionaries and range bases only grow, so their latest content serves any version. */
  ByteWriter encodeState(Counters counters, MemoryAccounts accounts) {
    ByteWriter output = new ByteWriter();
    counters.writeTo(output);
    accounts.writeTo(output);
    tables.rangeBases.writeTo(output, counters.lastInodeId);
    listDictionaries().forEach(dictionary -> dictionary.writeKeys(output));
    return output;
  }

  /** Fills empty tables, counters and accounts. */
  void decodeState(ByteReader input, Counters counters, MemoryAccounts accounts) {
    counters.readFrom(input);
    accounts.readFrom(input);
    tables.rangeBases.readFrom(input);
    listDictionaries().forEach(dictionary -> dictionary.readKeys(input));
  }

  private List<Dictionary<?>> listDictionaries() {
    return List.of(
        tables.attributes, tables.nameTemplates.getDictionary(), tables.extensions.getDictionary());
  }
}
