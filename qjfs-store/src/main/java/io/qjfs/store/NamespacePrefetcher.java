package io.qjfs.store;

/**
 * Loads what a group of upcoming changes will read into this core's cache. It follows all their
 * pointer chains together, one step per pass, so that the cache misses overlap. It affects speed
 * only, and stale or unknown arguments are harmless. Sequencer only.
 */
public final class NamespacePrefetcher {
  private static final int GROUP_SIZE = 64;

  private final Tables tables;
  private final NodePrefetcher nodePrefetcher = new NodePrefetcher();
  private final ByteWriter names = new ByteWriter();
  private final Name name = new Name();
  private final int[] directories = new int[GROUP_SIZE];
  private final int[] nodes = new int[GROUP_SIZE];
  private final int[] nameOffsets = new int[GROUP_SIZE + 1];
  private final long[] inodeIds = new long[GROUP_SIZE];
  private final boolean[] closingFlags = new boolean[GROUP_SIZE];
  private final long[] attributesHashes = new long[GROUP_SIZE];
  private int locationCount;
  private int openFileCount;
  private int attributesCount;

  /** Written so that the compiler keeps the loads. */
  long loadedSum;

  NamespacePrefetcher(Tables tables) {
    this.tables = tables;
  }

  /** Adds a name that will be looked up, added or removed. */
  public void addLocation(int directory, byte[] bytes, int offset, int length) {
    names.writeBytes(bytes, offset, Math.min(length, Name.MAX_LENGTH));
    directories[locationCount++] = directory;
    nameOffsets[locationCount] = names.getSize();
    if (locationCount == GROUP_SIZE) {
      prefetchLocations();
    }
  }

  /** Adds an open file that will get a block or, if {@code isClosing}, be closed. */
  public void addOpenFile(long inodeId, boolean isClosing) {
    closingFlags[openFileCount] = isClosing;
    inodeIds[openFileCount++] = inodeId;
    if (openFileCount == GROUP_SIZE) {
      prefetchOpenFiles();
    }
  }

  /** Adds the attributes of a new inode. */
  public void addAttributes(InodeAttributes attributes) {
    addAttributesHash(attributes.hash);
  }

  void addAttributesHash(long hash) {
    attributesHashes[attributesCount++] = hash;
    if (attributesCount == GROUP_SIZE) {
      prefetchAttributes();
    }
  }

  /** Loads everything that was added and is not loaded yet. */
  public void prefetchAll() {
    prefetchOpenFiles();
    prefetchAttributes();
    prefetchLocations();
  }

  private void prefetchOpenFiles() {
    long sum = 0;
    for (int i = 0; i < openFileCount; i++) {
      sum += tables.openFiles.prefetchSlot(inodeIds[i]);
    }
    // A new array, because stores into a young object skip most of the write barrier.
    OpenFile[] files = new OpenFile[openFileCount];
    int fileCount = 0;
    for (int i = 0; i < openFileCount; i++) {
      OpenFile file = tables.openFiles.findFile(inodeIds[i], Long.MAX_VALUE);
      if (file != null) {
        closingFlags[fileCount] = closingFlags[i];
        files[fileCount++] = file;
      }
    }
    for (int i = 0; i < fileCount; i++) {
      OpenFile.Header header = files[i].header();
      sum += header.inodeId() + header.holder().length + header.name().length;
      sum += header.attributes().hash + files[i].blocks().prefetchPrevious();
    }
    for (int i = 0; i < fileCount; i++) {
      if (closingFlags[i]) {
        OpenFile.Header header = files[i].header();
        addLocation(header.parent(), header.name(), 0, header.name().length);
      }
    }
    loadedSum += sum;
    openFileCount = 0;
  }

  private void prefetchAttributes() {
    long sum = 0;
    for (int i = 0; i < attributesCount; i++) {
      sum += tables.attributes.prefetchSlot(attributesHashes[i]);
    }
    for (int i = 0; i < attributesCount; i++) {
      int index = tables.attributes.findProbableIndex(attributesHashes[i]);
      if (index != Dictionary.ABSENT) {
        sum += tables.attributes.getKeyLength(index) + tables.attributes.apply(index).hash;
      }
    }
    loadedSum += sum;
    attributesCount = 0;
  }

  private void prefetchLocations() {
    for (int i = 0; i < locationCount; i++) {
      nodes[i] = tables.directories.getRoot(directories[i]);
    }
    // The null node is readable and has a size of zero, so these loops need no branch for it.
    do {
      for (int i = 0; i < locationCount; i++) {
        nodePrefetcher.prefetchStart(tables.heap.getAddress(nodes[i]));
      }
      for (int i = 0; i < locationCount; i++) {
        nodePrefetcher.prefetchRemainder(tables.heap.getAddress(nodes[i]));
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
