package io.qjfs.store;

import java.util.Arrays;
import org.agrona.collections.Int2IntHashMap;

/**
 * Write-back buffer of directory entries, for replay. All changes of one name cost one tree update,
 * or none if they cancel out, and the updates of a directory run in name order, so that each leaf
 * is loaded once. Sequencer only.
 */
final class EntryBuffer {
  private static final int INITIAL_CAPACITY = 8;
  private static final int RECORD_BITS = 15;
  private static final int MAX_CAPACITY = 1 << RECORD_BITS;
  private static final int RECORD_MASK = MAX_CAPACITY - 1;
  private static final int MAX_CONTENTS_BYTES = 128 * MAX_CAPACITY;
  private static final int NO_RECORD = 0;

  private static final int PREFETCH_GROUP_SIZE = 32;

  // The fields of a record, which holds the net change of one name.
  private static final int PARENT = 0;
  private static final int OFFSET = 1;
  private static final int FLAGS = 2;
  private static final int NEXT_IN_DIRECTORY = 3;
  private static final int FIELD_COUNT = 4;

  private static final int EXISTS_IN_TREE = 1;
  private static final int REMOVED = 2;
  private static final int FLUSHED = 4;

  private final TreeEditor trees;
  private final TreePrefetcher prefetcher;
  private final Dictionary.Reader<InodeAttributes> attributes;
  private final ValueCodec codec = new ValueCodec();
  private final ByteReader input = new ByteReader();
  private final Inode flushedEntry = new Inode();
  private final Int2IntHashMap newestRecordsByDirectory = new Int2IntHashMap(NO_RECORD);

  /** At each record's offset: the name, and the value unless the entry is removed. */
  private final ByteWriter contents = new ByteWriter();

  /** Open addressing. A slot holds the high bits of a hash and a record number. */
  private int[] slots = new int[2 * INITIAL_CAPACITY];

  private int[] records = new int[INITIAL_CAPACITY * FIELD_COUNT];
  private int[] slotsByRecord = new int[INITIAL_CAPACITY];

  /** The records being flushed. The bits above a record number are its sort key. */
  private long[] flushOrder = new long[INITIAL_CAPACITY];

  private int lastRecord;
  private int currentSlot;
  private int currentTag;

  /** Written so that the compiler keeps the prefetching loads. */
  int prefetchedSum;

  EntryBuffer(Tables tables, TreeEditor trees) {
    this.trees = trees;
    prefetcher = new TreePrefetcher(tables);
    attributes = tables.attributes.newReader();
  }

  /** Searches for the parent and name of {@code entry}. Returns whether it has a change here. */
  boolean seekEntry(Inode entry) {
    if (lastRecord == slotsByRecord.length - 1 || contents.getSize() > MAX_CONTENTS_BYTES) {
      flushAndGrow();
    }
    long hash = Hashing.mixBytes(entry.parent, entry.name.bytes, 0, entry.name.length);
    int mask = slots.length - 1;
    currentTag = (int) hash & ~RECORD_MASK;
    for (currentSlot = (int) (hash >>> Integer.SIZE) & mask;
        slots[currentSlot] != NO_RECORD;
        currentSlot = (currentSlot + 1) & mask) {
      if ((slots[currentSlot] & ~RECORD_MASK) == currentTag && hasKey(getCurrentRecord(), entry)) {
        return !hasFlag(getCurrentRecord(), FLUSHED);
      }
    }
    return false;
  }

  /** Returns whether the change just found is a removal. */
  boolean isRemoved() {
    return hasFlag(getCurrentRecord(), REMOVED);
  }

  /** Reads the value of the change just found. */
  void readValue(Inode entry) {
    readValue(getCurrentRecord(), entry);
  }

  private void readValue(int record, Inode entry) {
    int offset = getField(record, OFFSET) + 1 + entry.name.length;
    input.wrapArray(contents.getArray(), offset, contents.getSize());
    codec.readValue(input.readByte(), input, attributes, entry);
  }

  /** Adds an entry. If the tree has its name already, the flush throws. */
  void addEntry(Inode entry) {
    if (seekEntry(entry) && !isRemoved()) {
      throw TreeEditor.createDuplicateError(entry);
    }
    writeChange(entry, 0, 0);
  }

  /** Replaces the entry just searched for, which exists here or else in the tree. */
  void replaceEntry(Inode entry) {
    writeChange(entry, EXISTS_IN_TREE, 0);
  }

  /** Removes the entry just searched for, which exists here or else in the tree. */
  void removeEntry(Inode entry) {
    writeChange(entry, EXISTS_IN_TREE, REMOVED);
  }

  void flushDirectory(int directory) {
    int newestRecord = newestRecordsByDirectory.remove(directory);
    if (newestRecord != NO_RECORD) {
      flushRecords(appendToFlushOrder(newestRecord, 0));
    }
  }

  void flushAll() {
    int recordCount = 0;
    for (var lists = newestRecordsByDirectory.values().iterator(); lists.hasNext(); ) {
      recordCount = appendToFlushOrder(lists.nextValue(), recordCount);
    }
    flushRecords(recordCount);
    clear();
  }

  /** Takes time in proportion to the contents, not to the capacity. */
  void clear() {
    for (; lastRecord > NO_RECORD; lastRecord--) {
      slots[slotsByRecord[lastRecord]] = NO_RECORD;
    }
    newestRecordsByDirectory.clear();
    contents.clear();
  }

  private void flushAndGrow() {
    flushAll();
    int capacity = 2 * slotsByRecord.length;
    if (capacity <= MAX_CAPACITY) {
      slots = new int[2 * capacity];
      records = new int[capacity * FIELD_COUNT];
      slotsByRecord = new int[capacity];
      flushOrder = new long[capacity];
    }
  }

  private boolean hasKey(int record, Inode entry) {
    byte[] bytes = contents.getArray();
    int start = getField(record, OFFSET) + 1;
    return getField(record, PARENT) == entry.parent
        && Arrays.equals(bytes, start, getNameEnd(record), entry.name.bytes, 0, entry.name.length);
  }

  private void writeChange(Inode entry, int flagsOfNewRecord, int removedFlag) {
    if (slots[currentSlot] == NO_RECORD || hasFlag(getCurrentRecord(), FLUSHED)) {
      slots[currentSlot] = currentTag | ++lastRecord;
      slotsByRecord[lastRecord] = currentSlot;
      setField(lastRecord, PARENT, entry.parent);
      setField(lastRecord, FLAGS, flagsOfNewRecord);
      setField(
          lastRecord, NEXT_IN_DIRECTORY, newestRecordsByDirectory.put(entry.parent, lastRecord));
    }
    int record = getCurrentRecord();
    setField(record, FLAGS, (getField(record, FLAGS) & EXISTS_IN_TREE) | removedFlag);
    setField(record, OFFSET, contents.getSize());
    contents.writeByte(entry.name.length);
    contents.writeBytes(entry.name.bytes, 0, entry.name.length);
    if (removedFlag == 0) {
      codec.writeValue(entry, entry.attributesIndex, contents);
    }
  }

  /** Appends one directory's records, approximately in name order, and returns the new count. */
  private int appendToFlushOrder(int newestRecord, int startIndex) {
    byte[] bytes = contents.getArray();
    int prefixStart = getField(newestRecord, OFFSET) + 1;
    int prefixLength = getNameEnd(newestRecord) - prefixStart;
    int endIndex = startIndex;
    int sum = 0;
    for (int record = newestRecord;
        record != NO_RECORD;
        record = getField(record, NEXT_IN_DIRECTORY)) {
      // An entry that was added and removed needs no update.
      if (getField(record, FLAGS) != REMOVED) {
        flushOrder[endIndex++] = record;
        sum += bytes[getField(record, OFFSET)];
      }
      setField(record, FLAGS, getField(record, FLAGS) | FLUSHED);
    }
    prefetchedSum = sum;
    for (int i = startIndex; i < endIndex; i++) {
      int record = (int) flushOrder[i];
      int start = getField(record, OFFSET) + 1;
      int mismatch =
          Arrays.mismatch(
              bytes, prefixStart, prefixStart + prefixLength, bytes, start, getNameEnd(record));
      prefixLength = mismatch < 0 ? prefixLength : mismatch;
    }
    for (int i = startIndex; i < endIndex; i++) {
      int record = (int) flushOrder[i];
      int start = getField(record, OFFSET) + 1 + prefixLength;
      flushOrder[i] |=
          Long.reverseBytes(Bytes.getPaddedLong(bytes, start, getNameEnd(record))) & ~RECORD_MASK;
    }
    Arrays.sort(flushOrder, startIndex, endIndex);
    return endIndex;
  }

  private void flushRecords(int recordCount) {
    for (int start = 0; start < recordCount; start += PREFETCH_GROUP_SIZE) {
      int end = Math.min(recordCount, start + PREFETCH_GROUP_SIZE);
      for (int i = start; i < end; i++) {
        int record = (int) flushOrder[i] & RECORD_MASK;
        int offset = getField(record, OFFSET) + 1;
        prefetcher.addEntry(
            getField(record, PARENT), contents.getArray(), offset, getNameEnd(record) - offset);
      }
      prefetcher.prefetchAll();
      for (int i = start; i < end; i++) {
        flushRecord((int) flushOrder[i] & RECORD_MASK);
      }
    }
  }

  private void flushRecord(int record) {
    Inode entry = flushedEntry;
    int start = getField(record, OFFSET) + 1;
    entry.parent = getField(record, PARENT);
    entry.name.setBytes(contents.getArray(), start, getNameEnd(record) - start);
    if (!hasFlag(record, REMOVED)) {
      readValue(record, entry);
    }
    if (!hasFlag(record, EXISTS_IN_TREE)) {
      trees.addEntry(entry);
    } else if (!trees.seekEntry(entry)) {
      throw new IllegalStateException(
          "Buffered entry left its tree: parent=%d, name=%s".formatted(entry.parent, entry.name));
    } else if (hasFlag(record, REMOVED)) {
      trees.removeEntries(1);
    } else {
      trees.replaceEntry(entry);
    }
  }

  private int getCurrentRecord() {
    return slots[currentSlot] & RECORD_MASK;
  }

  private int getNameEnd(int record) {
    int offset = getField(record, OFFSET);
    return offset + 1 + (contents.getArray()[offset] & 0xff);
  }

  private boolean hasFlag(int record, int flag) {
    return (getField(record, FLAGS) & flag) != 0;
  }

  private int getField(int record, int field) {
    return records[record * FIELD_COUNT + field];
  }

  private void setField(int record, int field, int value) {
    records[record * FIELD_COUNT + field] = value;
  }
}
