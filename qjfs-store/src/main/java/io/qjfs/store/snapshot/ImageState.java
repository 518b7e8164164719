package io.qjfs.store.snapshot;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Dictionary;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.inode.OpenFile;
import io.qjfs.store.inode.ValueCodec;
import io.qjfs.store.table.Tables;
import java.util.List;

/** Encodes the part of a {@link ImageFormat memory image} that is outside the nodes and rows. */
final class ImageState {
  private final Tables tables;
  private final ValueCodec codec = new ValueCodec();
  private final Inode file = new Inode();

  ImageState(Tables tables) {
    this.tables = tables;
  }

  /** The dictionaries and range bases only grow, so their latest content serves any version. */
  ByteWriter encodeState(Counters counters, MemoryAccounts accounts, List<OpenFile> openFiles) {
    ByteWriter output = new ByteWriter();
    counters.writeTo(output);
    accounts.writeTo(output);
    tables.rangeBases.writeTo(output, counters.lastInodeId);
    listDictionaries().forEach(dictionary -> dictionary.writeKeys(output));
    for (OpenFile openFile : openFiles) {
      openFile.copyTo(file);
      output.writeVarint(file.parent);
      file.name.writeTo(output);
      codec.writeFile(file, file.attributesIndex, Dictionary.ABSENT, output);
      ValueCodec.writeLease(file, output);
    }
    return output;
  }

  /** Fills empty tables, counters and accounts. */
  void decodeState(ByteReader input, Counters counters, MemoryAccounts accounts) {
    counters.readFrom(input);
    accounts.readFrom(input);
    tables.rangeBases.readFrom(input);
    listDictionaries().forEach(dictionary -> dictionary.readKeys(input));
    ValueCodec.Dictionaries dictionaries = tables.newDictionaryReaders();
    for (int index = 0; index < counters.openFileCount; index++) {
      file.parent = input.readBoundedInt("directory", tables.directories.getMaxDirectory());
      file.name.readFrom(input);
      codec.readValue(input.readByte(), input, dictionaries, file);
      ValueCodec.readLease(input, file);
      tables.openFiles.addFile(file);
    }
    tables.openFiles.reclaimRevisions(0);
  }

  private List<Dictionary<?>> listDictionaries() {
    return List.of(
        tables.attributes, tables.nameTemplates.getDictionary(), tables.extensions.getDictionary());
  }
}
