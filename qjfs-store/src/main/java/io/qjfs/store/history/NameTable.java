package io.qjfs.store.history;

import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map from names to values, in generic records. A key is the table's ID and the name. The
 * record of a name that is too long for a key holds the ID of a nested table for the name's rest.
 */
public record NameTable(long id) {
  private static final RecordType TYPE = RecordType.NAME_TABLE_ENTRY;
  private static final int MAX_INLINE_BYTES = 240;
  private static final int PREFIX_BYTES = MAX_INLINE_BYTES + 1;

  /** Returns a new, empty table. */
  public static NameTable allocateTable(NamespaceView view, RecordWriter records) {
    SnapshotCounters counters = SnapshotCounters.readFrom(view);
    long id = counters.lastTableId() + 1;
    new SnapshotCounters(counters.lastLabel(), counters.snapshotCount(), id).writeTo(records);
    return new NameTable(id);
  }

  static NameTable fromBytes(byte[] value) {
    return new NameTable(HistoryKeys.openValue(value).readVarint());
  }

  public byte[] toBytes() {
    return HistoryKeys.encodeValue(id);
  }

  public byte @Nullable [] findValue(NamespaceView view, byte[] name) {
    byte[] value = view.getRecord(TYPE, encodeKey(name));
    return value == null || name.length <= MAX_INLINE_BYTES
        ? value
        : fromBytes(value).findValue(view, getSuffix(name));
  }

  /** Visits the names that follow {@code startAfter}. Returns false if the visitor does. */
  public boolean scanAfter(
      NamespaceView view, byte[] startAfter, BiPredicate<byte[], byte[]> visitor) {
    return scanFrom(
        view,
        startAfter,
        (name, value) -> Arrays.equals(name, startAfter) || visitor.test(name, value));
  }

  private boolean scanFrom(NamespaceView view, byte[] start, BiPredicate<byte[], byte[]> visitor) {
    byte[] idKey = HistoryKeys.encodeKey(id);
    byte[] startKey = encodeKey(start);
    boolean[] continues = {true};
    view.scanRecords(
        TYPE,
        startKey,
        (key, value) -> {
          if (!HistoryKeys.startsWith(key, idKey)) {
            return false;
          }
          byte[] name = Arrays.copyOfRange(key, idKey.length, key.length);
          continues[0] =
              name.length <= MAX_INLINE_BYTES
                  ? visitor.test(name, value)
                  : fromBytes(value)
                      .scanFrom(
                          view,
                          Arrays.equals(key, startKey) ? getSuffix(start) : Bytes.EMPTY,
                          (suffix, nestedValue) ->
                              visitor.test(concatenate(name, suffix, suffix.length), nestedValue));
          return continues[0];
        });
    return continues[0];
  }

  public void putValue(NamespaceView view, RecordWriter records, byte[] name, byte[] value) {
    byte[] key = encodeKey(name);
    if (name.length <= MAX_INLINE_BYTES) {
      records.putRecord(TYPE, key, value);
      return;
    }
    byte[] nestedId = view.getRecord(TYPE, key);
    NameTable nested = nestedId == null ? allocateTable(view, records) : fromBytes(nestedId);
    records.putRecord(TYPE, key, nested.toBytes());
    nested.putValue(view, records, getSuffix(name), value);
  }

  public void removeValue(NamespaceView view, RecordWriter records, byte[] name) {
    byte[] key = encodeKey(name);
    byte[] nestedId = name.length <= MAX_INLINE_BYTES ? null : view.getRecord(TYPE, key);
    if (nestedId != null) {
      NameTable nested = fromBytes(nestedId);
      nested.removeValue(view, records, getSuffix(name));
      if (!nested.scanFrom(view, Bytes.EMPTY, (_, _) -> false)) {
        return;
      }
    }
    records.removeRecord(TYPE, key);
  }

  private byte[] encodeKey(byte[] name) {
    return concatenate(HistoryKeys.encodeKey(id), name, Math.min(name.length, PREFIX_BYTES));
  }

  private static byte[] getSuffix(byte[] name) {
    return Arrays.copyOfRange(name, PREFIX_BYTES, name.length);
  }

  private static byte[] concatenate(byte[] first, byte[] second, int secondLength) {
    byte[] result = Arrays.copyOf(first, first.length + secondLength);
    System.arraycopy(second, 0, result, first.length, secondLength);
    return result;
  }
}
