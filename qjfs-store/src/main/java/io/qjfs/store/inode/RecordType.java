package io.qjfs.store.inode;

import io.qjfs.common.FeatureLevel;
import io.qjfs.store.encoding.Name;

/** Every type of generic record. The codes are stored, so they are never changed or reused. */
public enum RecordType {
  /**
   * One value per named key, such as "safeMode". A server ignores the keys that it does not know.
   */
  SETTING(0),
  DELEGATION_TOKEN(1),
  NODE_ADDRESS(2),
  CORRUPT_REPLICA(40),
  DELETED_REPLICA(41),
  NODE_PROCESS(42),
  BLOCK_PROCESSES(43),
  ROSTER_NODE(45, FeatureLevel.NODE_ADMINISTRATION),
  EXCLUDE_RULE(46, FeatureLevel.NODE_ADMINISTRATION),
  REPEATED_DELETION(47, FeatureLevel.NODE_ADMINISTRATION),
  BLOCK_KEYS(60),
  TOKEN_REVOCATION(61),
  TRASH_CLOCK(70),

  // Snapshots. No primitive names these types; see docs/internals/snapshots.md.
  SNAPSHOT_COUNTERS(80, FeatureLevel.NODE_ADMINISTRATION),
  SNAPSHOTTABLE_DIRECTORY(81, FeatureLevel.NODE_ADMINISTRATION),
  SNAPSHOT_LABEL(82, FeatureLevel.NODE_ADMINISTRATION),
  DELETED_SNAPSHOT(83, FeatureLevel.NODE_ADMINISTRATION),
  SNAPSHOT_USAGE(84, FeatureLevel.NODE_ADMINISTRATION),
  DIRECTORY_MOVE(85, FeatureLevel.NODE_ADMINISTRATION),
  RETAINED_INCOMPLETE_BLOCK(86, FeatureLevel.NODE_ADMINISTRATION),
  BLOCK_COPY(87, FeatureLevel.NODE_ADMINISTRATION),
  DIRECTORY_VERSION(88, FeatureLevel.NODE_ADMINISTRATION),
  VERSION_OWNER(89, FeatureLevel.NODE_ADMINISTRATION),
  NAME_TABLE_ENTRY(90, FeatureLevel.NODE_ADMINISTRATION),
  FILE_HISTORY(91, FeatureLevel.NODE_ADMINISTRATION);

  private final byte code;
  private final FeatureLevel minLevel;

  RecordType(int code) {
    this(code, FeatureLevel.BASE);
  }

  RecordType(int code, FeatureLevel minLevel) {
    this.code = (byte) code;
    this.minLevel = minLevel;
  }

  /** Returns whether the records with this code let their reader sign or present a token. */
  public static boolean isSecret(byte code) {
    return code == DELEGATION_TOKEN.code || code == BLOCK_KEYS.code;
  }

  /** Returns the first byte of a record's name. */
  public byte getCode() {
    return code;
  }

  /** Returns the lowest level at which an edit may put such a record. */
  public FeatureLevel getMinLevel() {
    return minLevel;
  }

  /** Sets {@code result} to the name of the record with {@code key}. */
  public void encodeName(byte[] key, Name result) {
    result.bytes[0] = code;
    System.arraycopy(key, 0, result.bytes, 1, key.length);
    result.setLength(key.length + 1);
  }
}
