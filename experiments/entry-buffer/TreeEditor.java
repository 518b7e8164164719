package io.qjfs.store;

/**
 * Finds and changes entries in the trees of the latest version. A change acts at the position of
 * the preceding search. Sequencer only.
 */
final class TreeEditor {
  private final DirectoryTable directories;
  private final TreeCursor cursor;
  private final TreeWriter writer;
  private int currentDirectory;

  TreeEditor(LatestVersion latest) {
    directories = latest.tables.directories;
    cursor = new TreeCursor(latest.tables);
    writer = new TreeWriter(latest.tables, latest.allocator, cursor);
  }

  /** Searches for the parent and name of {@code entry}, and returns whether it exists. */
  boolean seekEntry(Inode entry) {
    currentDirectory = entry.parent;
    return cursor.seekName(directories.getRoot(entry.parent), entry.name);
  }

  void readValue(Inode entry) {
    cursor.readValue(entry);
  }

  boolean findLastEntry(int directory, Inode entry) {
    currentDirectory = directory;
    if (!cursor.seekLast(directories.getRoot(directory))) {
      return false;
    }
    entry.parent = directory;
    cursor.readName(entry.name);
    cursor.readValue(entry);
    return true;
  }

  /** Loads the previous entry if it is a file in the same leaf. */
  boolean moveToPreviousFile(Inode entry) {
    if (cursor.entryIndex == 0) {
      return false;
    }
    cursor.entryIndex--;
    cursor.readName(entry.name);
    cursor.readValue(entry);
    if (entry.isDirectory() || entry.name.length == 0) {
      cursor.entryIndex++;
      return false;
    }
    return true;
  }

  /** Inserts an entry whose name is unused. */
  void addEntry(Inode entry) {
    if (seekEntry(entry)) {
      throw createDuplicateError(entry);
    }
    setRoot(writer.insertEntry(entry));
  }

  void replaceEntry(Inode entry) {
    setRoot(writer.replaceEntry(entry));
  }

  void removeEntries(int entryCount) {
    setRoot(writer.removeEntries(entryCount));
  }

  static StoreFormatException createDuplicateError(Inode entry) {
    return new StoreFormatException(
        "Entry already exists: parent=%d, name=%s".formatted(entry.parent, entry.name));
  }

  private void setRoot(int root) {
    directories.beginUpdate(currentDirectory);
    directories.setRoot(currentDirectory, root);
  }
}
