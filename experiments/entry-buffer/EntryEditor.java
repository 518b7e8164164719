package io.qjfs.store;

/**
 * Changes single directory entries of the latest version, and their terms of the digest. {@link
 * #replaceEntry}, {@link #moveEntry} and {@link #removeEntry} act on the entry that the preceding
 * search found. Sequencer only.
 */
final class EntryEditor {

  private final Counters counters;
  private final TreeEditor trees;
  private final EntryBuffer buffer;
  private boolean isBuffering;
  private long currentEntryHash;

  EntryEditor(LatestVersion latest) {
    counters = latest.counters;
    trees = new TreeEditor(latest);
    buffer = new EntryBuffer(latest.tables, trees);
  }

  /** Sends changes to the {@link EntryBuffer}. Views do not show them until they are flushed. */
  void startBuffering() {
    isBuffering = true;
  }

  void stopBuffering() {
    if (isBuffering) {
      isBuffering = false;
      buffer.flushAll();
    }
  }

  void flushDirectory(int directory) {
    buffer.flushDirectory(directory);
  }

  void discardBuffer() {
    buffer.clear();
  }

  /** Searches for the parent and name of {@code entry}, and loads its value if it exists. */
  boolean findEntry(Inode entry) {
    if (isBuffering && buffer.seekEntry(entry)) {
      if (buffer.isRemoved()) {
        return false;
      }
      buffer.readValue(entry);
    } else if (trees.seekEntry(entry)) {
      trees.readValue(entry);
    } else {
      return false;
    }
    currentEntryHash = hashEntry(entry);
    return true;
  }

  void requireEntry(Inode entry) {
    if (!findEntry(entry)) {
      throw new StoreFormatException(
          "Entry does not exist: parent=%d, name=%s".formatted(entry.parent, entry.name));
    }
  }

  /** Inserts an entry whose name is unused. */
  void addEntry(Inode entry) {
    counters.recordDigest += hashEntry(entry);
    if (isBuffering) {
      buffer.addEntry(entry);
    } else {
      trees.addEntry(entry);
    }
  }

  void replaceEntry(Inode entry) {
    counters.recordDigest += hashEntry(entry) - currentEntryHash;
    if (isBuffering) {
      buffer.replaceEntry(entry);
    } else {
      trees.replaceEntry(entry);
    }
  }

  void removeEntry(Inode entry) {
    counters.recordDigest -= currentEntryHash;
    if (isBuffering) {
      buffer.removeEntry(entry);
    } else {
      trees.removeEntries(1);
    }
  }

  void moveEntry(Inode entry, int newParent, Name newName) {
    removeEntry(entry);
    entry.parent = newParent;
    entry.name.copyFrom(newName);
    addEntry(entry);
  }

  boolean findLastEntry(int directory, Inode entry) {
    buffer.flushDirectory(directory);
    return trees.findLastEntry(directory, entry);
  }

  /**
   * Removes the entry that {@link #findLastEntry} loaded and the files before it in the same leaf,
   * with one change to the tree. Stops after an entry for which {@code visitor} returns false.
   */
  void removeLastEntries(Inode entry, NamespaceView.InodeVisitor visitor) {
    int removedCount = 0;
    do {
      counters.recordDigest -= hashEntry(entry);
      removedCount++;
    } while (visitor.visitInode(entry) && trees.moveToPreviousFile(entry));
    trees.removeEntries(removedCount);
  }

  /** A metadata entry is a detail of the layout: its fields are hashed with the directory. */
  private static long hashEntry(Inode entry) {
    return entry.name.length == 0 ? 0 : Digests.hashEntry(entry);
  }
}
