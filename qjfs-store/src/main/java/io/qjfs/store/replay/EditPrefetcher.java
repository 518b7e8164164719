package io.qjfs.store.replay;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.Hashing;
import io.qjfs.store.inode.Opcode;
import io.qjfs.store.tree.NamespacePrefetcher;

/** Passes the operands of encoded primitives to a {@link NamespacePrefetcher}. Sequencer only. */
final class EditPrefetcher {
  private static final int GROUP_BYTES = 4 << 10;

  private final NamespacePrefetcher prefetcher;
  private final int maxDirectory;
  private final ByteReader primitives = new ByteReader();
  private final ByteReader operands = new ByteReader();

  EditPrefetcher(NamespacePrefetcher prefetcher, int maxDirectory) {
    this.prefetcher = prefetcher;
    this.maxDirectory = maxDirectory;
  }

  /** Prefetches for a group of primitives at the start of a range. Returns the end of the group. */
  int prefetchGroup(byte[] bytes, int start, int end) {
    primitives.wrapArray(bytes, start, end);
    while (primitives.getRemainingBytes() > 0 && primitives.getPosition() - start < GROUP_BYTES) {
      int opcode = primitives.readByte();
      primitives.readSlice(operands);
      switch (opcode) {
        case Opcode.ADD_DIRECTORY, Opcode.ADD_FILE -> readNewInode();
        case Opcode.APPEND_BLOCK, Opcode.CLOSE_FILE ->
            prefetcher.addOpenFile(operands.readVarint(), opcode == Opcode.CLOSE_FILE);
        case Opcode.MOVE -> {
          readLocation();
          readLocation();
        }
        case Opcode.REMOVE, Opcode.SET_ATTRIBUTES, Opcode.SET_TIMES -> readLocation();
        default -> {}
      }
    }
    prefetcher.prefetchAll();
    return primitives.getPosition();
  }

  private void readNewInode() {
    readLocation();
    long _ = operands.readVarint();
    int length = operands.readLength();
    prefetcher.addAttributesHash(
        Hashing.mixBytes(0, operands.getArray(), operands.skipBytes(length), length));
  }

  private void readLocation() {
    int directory = operands.readBoundedInt("directory", maxDirectory);
    int length = operands.readByte();
    prefetcher.addEntry(directory, operands.getArray(), operands.skipBytes(length), length);
  }
}
