package io.qjfs.store.tree;

import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.Dictionary;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.OpenFile;
import io.qjfs.store.table.Tables;

/**
 * Loads what a group of upcoming changes will read into this core's cache. It follows all their
 * pointer chains together, one step per pass, so that the cache misses overlap. It affects speed
 * only, and stale or unknown arguments are harmless. Sequencer only.
 */
public final class NamespacePrefetcher {
  private static final int GROUP_SIZE = 64;

  private final Tables tables;
  private final TreePrefetcher trees;

  private final long[] inodeIds = new long[GROUP_SIZE];
  private final boolean[] closingFlags = new boolean[GROUP_SIZE];
  private final long[] attributesHashes = new long[GROUP_SIZE];

  private int openFileCount;
  private int attributesCount;

  /** Written so that the compiler keeps the loads. */
  long loadedSum;

  public NamespacePrefetcher(Tables tables) {
    this.tables = tables;
    trees = new TreePrefetcher(tables);
  }

  /** Adds a directory whose row and root node will be read. */
  public void addDirectory(int directory) {
    addEntry(directory, Bytes.EMPTY, 0, 0);
  }

  /**
   * Adds a name that will be looked up, added or removed. It must not change until it is loaded.
   */
  public void addEntry(int directory, byte[] name, int offset, int length) {
    trees.addEntry(directory, name, offset, length);
  }

  /** Adds an open file that will get a block or, if {@code isClosing}, be closed. */
  public void addOpenFile(long inodeId, boolean isClosing) {
    closingFlags[openFileCount] = isClosing;
    inodeIds[openFileCount++] = inodeId;
    if (openFileCount == GROUP_SIZE) {
      prefetchOpenFiles();
    }
  }

  /** Consumes a field of an object that a change will read, so that the compiler keeps the load. */
  public void addLoadedValue(long value) {
    loadedSum += value;
  }

  /** Adds the attributes of a new inode. */
  public void addAttributes(InodeAttributes attributes) {
    addAttributesHash(attributes.hash);
  }

  public void addAttributesHash(long hash) {
    attributesHashes[attributesCount++] = hash;
    if (attributesCount == GROUP_SIZE) {
      prefetchAttributes();
    }
  }

  /** Loads everything that was added and is not loaded yet. */
  public void prefetchAll() {
    prefetchOpenFiles();
    prefetchAttributes();
    trees.prefetchAll();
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
      OpenFile.Header header = files[i].header;
      sum += header.hash() + header.holder().length + header.name().length;
      sum += header.attributes().hash + files[i].earlierBlocks[0];
    }
    for (int i = 0; i < fileCount; i++) {
      if (closingFlags[i]) {
        byte[] name = files[i].header.name();
        addEntry(files[i].header.parent(), name, 0, name.length);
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
        sum += tables.attributes.getKey(index).length + tables.attributes.getValue(index).hash;
      }
    }
    loadedSum += sum;
    attributesCount = 0;
  }
}
