package io.qjfs.store;

/** Passes the operands of encoded primitives to a {@link NamespacePrefetcher}. Sequencer only. */
final class EditPrefetcher {
  private final NamespacePrefetcher prefetcher;
  private final int maxDirectory;
  private final ByteReader primitives = new ByteReader();
  private final ByteReader operands = new ByteReader();

  EditPrefetcher(NamespacePrefetcher prefetcher, int maxDirectory) {
    this.prefetcher = prefetcher;
    this.maxDirectory = maxDirectory;
  }

  void prefetchPrimitives(byte[] bytes, int length) {
    primitives.wrapArray(bytes, 0, length);
    while (primitives.getRemainingBytes() > 0) {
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
  }

  private void readNewInode() {
    readLocation();
    long _ = operands.readVarint();
    int length = operands.readLength();
    prefetcher.addAttributesHash(
        Hashing.mixBytes(0, operands.getArray(), operands.skipBytes(length), length));
  }

  private void readLocation() {
    prefetcher.addDirectory(operands.readBoundedInt("directory", maxDirectory));
    operands.skipBytes(operands.readByte());
  }
}
