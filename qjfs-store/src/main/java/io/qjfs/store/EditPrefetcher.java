package io.qjfs.store;

/**
 * Loads the rows and tree nodes that a group of primitives is about to change. It descends all
 * trees together, one level per pass, so that their cache misses overlap. Sequencer only.
 */
final class EditPrefetcher {
  private static final int GROUP_SIZE = 64;

  private final Tables tables;
  private final NodePrefetcher prefetcher = new NodePrefetcher();
  private final ByteReader primitives = new ByteReader();
  private final ByteReader operands = new ByteReader();
  private final ByteWriter names = new ByteWriter();
  private final Name name = new Name();
  private final int[] directories = new int[GROUP_SIZE];
  private final int[] nodes = new int[GROUP_SIZE];
  private final int[] nameOffsets = new int[GROUP_SIZE + 1];
  private int locationCount;

  EditPrefetcher(Tables tables) {
    this.tables = tables;
  }

  void prefetchPrimitives(byte[] bytes, int length) {
    primitives.wrapArray(bytes, 0, length);
    while (primitives.getRemainingBytes() > 0) {
      int opcode = primitives.readByte();
      primitives.readSlice(operands);
      if (opcode == Opcode.CLOSE_FILE) {
        OpenFile file = tables.openFiles.findFile(operands.readVarint(), Long.MAX_VALUE);
        if (file != null) {
          byte[] fileName = file.header().name();
          addLocation(file.header().parent(), fileName, 0, fileName.length);
        }
      } else if (Opcode.startsWithLocation(opcode)) {
        readLocation();
        if (opcode == Opcode.MOVE) {
          readLocation();
        }
      }
    }
    prefetchLocations();
  }

  private void readLocation() {
    int directory = operands.readBoundedInt("directory", tables.directories.getMaxDirectory());
    int length = operands.readByte();
    addLocation(directory, operands.getArray(), operands.skipBytes(length), length);
  }

  private void addLocation(int directory, byte[] bytes, int offset, int length) {
    names.writeBytes(bytes, offset, length);
    directories[locationCount++] = directory;
    nameOffsets[locationCount] = names.getSize();
    if (locationCount == GROUP_SIZE) {
      prefetchLocations();
    }
  }

  private void prefetchLocations() {
    for (int i = 0; i < locationCount; i++) {
      nodes[i] = tables.directories.getRoot(directories[i]);
    }
    // The null node is readable and has a size of zero, so these loops need no branch for it.
    do {
      for (int i = 0; i < locationCount; i++) {
        prefetcher.prefetchStart(tables.heap.getAddress(nodes[i]));
      }
      for (int i = 0; i < locationCount; i++) {
        prefetcher.prefetchRemainder(tables.heap.getAddress(nodes[i]));
      }
    } while (descendOneLevel());
    locationCount = 0;
    names.clear();
  }

  /** Returns whether any search has reached a further node. */
  private boolean descendOneLevel() {
    boolean hasDescended = false;
    for (int i = 0; i < locationCount; i++) {
      long address = tables.heap.getAddress(nodes[i]);
      nodes[i] = NodeHeap.NULL;
      if (NodeHeader.isInterior(address)) {
        name.setBytes(names.getArray(), nameOffsets[i], nameOffsets[i + 1] - nameOffsets[i]);
        nodes[i] = InteriorNode.getChild(address, InteriorNode.findChildIndex(address, name));
        hasDescended = true;
      }
    }
    return hasDescended;
  }
}
