package io.qjfs.store;

/**
 * Changes single tree entries of the latest version, and their terms of the digest. {@link
 * #replaceEntry}, {@link #moveEntry} and {@link #removeEntry} act at the position of the preceding
 * search. Not thread-safe.
 */
final class EntryEditor {
  private final DirectoryTable directories;
  private final Counters counters;
  private final TreeCursor cursor;
  private final TreeWriter writer;
  private int currentDirectory;
  private long currentEntryHash;

  EntryEditor(Tables tables, Counters counters, TreeAllocator allocator) {
    directories = tables.directories;
    this.counters = counters;
    cursor = new TreeCursor(tables);
    writer = new TreeWriter(tables, allocator, cursor);
  }

  /** Searches for the parent and name of {@code entry}, without reading the value. */
  private boolean seekEntry(Inode entry) {
    currentDirectory = entry.parent;
    return cursor.seekName(directories.getRoot(entry.parent), entry.name);
  }

  /** Searches for the parent and name of {@code entry}, and loads its value if it exists. */
  boolean findEntry(Inode entry) {
    if (!seekEntry(entry)) {
      return false;
    }
    readCurrentValue(entry);
    return true;
  }

  void requireEntry(Inode entry) {
    if (!findEntry(entry)) {
      throw new StoreFormatException(
          "Entry does not exist: parent=%d, name=%s".formatted(entry.parent, entry.name));
    }
  }

  boolean findLastEntry(int directory, Inode entry) {
    currentDirectory = directory;
    if (!cursor.seekLast(directories.getRoot(directory))) {
      return false;
    }
    entry.parent = directory;
    cursor.readName(entry.name);
    readCurrentValue(entry);
    return true;
  }

  /** Inserts an entry whose name is unused. */
  void addEntry(Inode entry) {
    if (seekEntry(entry)) {
      throw new StoreFormatException(
          "Entry already exists: parent=%d, name=%s".formatted(entry.parent, entry.name));
    }
    counters.recordDigest += hashEntry(entry);
    setRoot(writer.insertEntry(entry));
  }

  void replaceEntry(Inode entry) {
    counters.recordDigest += hashEntry(entry) - currentEntryHash;
    setRoot(writer.replaceEntry(entry));
  }

  void removeEntry() {
    counters.recordDigest -= currentEntryHash;
    setRoot(writer.removeEntries(1));
  }

  /**
   * Removes the entry that {@link #findLastEntry} loaded and the files before it in the same leaf,
   * with one change to the tree. Stops after a file for which {@code visitor} returns false.
   */
  void removeLastFiles(Inode entry, NamespaceView.InodeVisitor visitor) {
    int removedCount = 0;
    do {
      counters.recordDigest -= currentEntryHash;
      removedCount++;
    } while (visitor.visitInode(entry) && moveToPreviousFile(entry));
    setRoot(writer.removeEntries(removedCount));
  }

  void moveEntry(Inode entry, int newParent, Name newName) {
    removeEntry();
    entry.parent = newParent;
    entry.name.copyFrom(newName);
    addEntry(entry);
  }

  private boolean moveToPreviousFile(Inode entry) {
    if (cursor.entryIndex == 0) {
      return false;
    }
    cursor.entryIndex--;
    cursor.readName(entry.name);
    readCurrentValue(entry);
    if (entry.isDirectory() || entry.name.length == 0) {
      cursor.entryIndex++;
      return false;
    }
    return true;
  }

  private void readCurrentValue(Inode entry) {
    cursor.readValue(entry);
    currentEntryHash = hashEntry(entry);
  }

  private void setRoot(int root) {
    directories.beginUpdate(currentDirectory);
    directories.setRoot(currentDirectory, root);
  }

  /** A metadata entry is a detail of the layout: its fields are hashed with the directory. */
  private static long hashEntry(Inode entry) {
    return entry.name.length == 0 ? 0 : Digests.hashEntry(entry);
  }
}
