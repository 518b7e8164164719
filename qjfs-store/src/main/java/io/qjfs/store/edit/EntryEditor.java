package io.qjfs.store.edit;

import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.heap.TreeAllocator;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.Digests;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.inode.MemoryCharges;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.table.DirectoryTable;
import io.qjfs.store.table.Tables;
import io.qjfs.store.tree.TreeCursor;
import io.qjfs.store.tree.TreeWriter;

/**
 * Changes single tree entries of the latest version, their terms of the digest and their charges.
 * {@link #replaceEntry}, {@link #moveEntry} and {@link #removeEntry} act at the position of the
 * preceding search. Not thread-safe.
 */
public final class EntryEditor {
  private final DirectoryTable directories;
  private final Counters counters;
  private final MemoryAccounts accounts;
  private final TreeCursor cursor;
  private final TreeWriter writer;
  private int currentDirectory;
  private long currentEntryHash;
  private int currentAccountKey;
  private long currentTableBytes;
  private long currentIndexBytes;

  public EntryEditor(
      Tables tables, Counters counters, MemoryAccounts accounts, TreeAllocator allocator) {
    directories = tables.directories;
    this.counters = counters;
    this.accounts = accounts;
    cursor = new TreeCursor(tables);
    writer = new TreeWriter(tables, allocator, cursor);
  }

  /** Searches for the parent and name of {@code entry}, without reading the value. */
  private boolean seekEntry(Inode entry) {
    currentDirectory = entry.parent;
    return cursor.seekName(directories.getRoot(entry.parent), entry.name);
  }

  /** Searches for the parent and name of {@code entry}, and loads its value if it exists. */
  public boolean findEntry(Inode entry) {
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
  public void addEntry(Inode entry) {
    if (seekEntry(entry)) {
      throw new StoreFormatException(
          "Entry already exists: parent=%d, name=%s".formatted(entry.parent, entry.name));
    }
    insertEntry(entry);
  }

  /** Inserts the entry that {@link #findEntry} has just missed. */
  void insertEntry(Inode entry) {
    addToTotals(entry);
    setRoot(writer.insertEntry(entry));
  }

  public void replaceEntry(Inode entry) {
    removeCurrentFromTotals();
    addToTotals(entry);
    setRoot(writer.replaceEntry(entry));
  }

  public void removeEntry() {
    removeCurrentFromTotals();
    setRoot(writer.removeEntries(1));
  }

  /**
   * Removes the entry that {@link #findLastEntry} loaded and the files before it in the same leaf,
   * with one change to the tree. Stops after a file for which {@code visitor} returns false.
   */
  void removeLastFiles(Inode entry, NamespaceView.InodeVisitor visitor) {
    int removedCount = 0;
    do {
      removeCurrentFromTotals();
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
    currentTableBytes = 0;
    if (entry.isClosedFileEntry()) {
      currentAccountKey = entry.attributes.accountKey;
      currentTableBytes = MemoryCharges.computeClosedFileBytes(entry);
      currentIndexBytes =
          accounts.computeIndexBytes(entry.getBlockCount(), entry.attributes.getReplication());
    }
  }

  private void addToTotals(Inode entry) {
    counters.recordDigest += hashEntry(entry);
    accounts.addEntry(entry);
  }

  private void removeCurrentFromTotals() {
    counters.recordDigest -= currentEntryHash;
    if (currentTableBytes != 0) {
      accounts.addDelta(currentAccountKey, -currentTableBytes, 0, -currentIndexBytes);
    }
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
