package io.qjfs.store;

import java.util.BitSet;
import java.util.Objects;

/**
 * New open files whose entries are not yet in their directories' trees. A file that is closed
 * before the next flush costs one tree update instead of two, which is the usual case in replay.
 * The entries must be flushed before the tree is read. Sequencer only.
 */
final class DeferredEntries {
  private static final int CAPACITY = 512;

  private final EntryEditor entries;
  private final OpenFileTable openFiles;
  private final Inode entry = new Inode();

  // Direct-mapped by inode ID.
  private final BitSet usedSlots = new BitSet(CAPACITY);
  private final long[] inodeIds = new long[CAPACITY];
  private final int[] parents = new int[CAPACITY];

  DeferredEntries(EntryEditor entries, OpenFileTable openFiles) {
    this.entries = entries;
    this.openFiles = openFiles;
  }

  void deferEntry(long inodeId, int parent) {
    int slot = (int) inodeId & (CAPACITY - 1);
    if (usedSlots.get(slot)) {
      flushSlot(slot);
    }
    usedSlots.set(slot);
    inodeIds[slot] = inodeId;
    parents[slot] = parent;
  }

  /** Forgets the entry of a file, and returns whether it was still deferred. */
  boolean cancelEntry(long inodeId) {
    int slot = (int) inodeId & (CAPACITY - 1);
    if (!usedSlots.get(slot) || inodeIds[slot] != inodeId) {
      return false;
    }
    usedSlots.clear(slot);
    return true;
  }

  void flushDirectory(int directory) {
    for (int slot = usedSlots.nextSetBit(0); slot >= 0; slot = usedSlots.nextSetBit(slot + 1)) {
      if (parents[slot] == directory) {
        flushSlot(slot);
      }
    }
  }

  void flushAll() {
    while (!usedSlots.isEmpty()) {
      flushSlot(usedSlots.length() - 1);
    }
  }

  void clear() {
    usedSlots.clear();
  }

  private void flushSlot(int slot) {
    usedSlots.clear(slot);
    OpenFile file = Objects.requireNonNull(openFiles.findFile(inodeIds[slot], Long.MAX_VALUE));
    entry.type = EntryType.OPEN_FILE;
    entry.id = inodeIds[slot];
    entry.parent = parents[slot];
    entry.name.setBytes(file.header().name());
    entries.addEntry(entry);
  }
}
