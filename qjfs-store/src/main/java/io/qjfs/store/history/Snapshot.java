package io.qjfs.store.history;

import io.qjfs.store.encoding.ByteReader;

/**
 * One snapshot of a directory.
 *
 * @param label an inode ID that the snapshot has consumed, so it orders the snapshot against the
 *     creation of every inode and every other snapshot
 * @param number the consecutive ID that clients see
 * @param modificationTime that of the snapshot's root: the time of its creation or last rename
 * @param keepsAccessTimes whether a read saves an image for this snapshot before it updates a
 *     file's access time. Otherwise the snapshot has the modification time in its place.
 */
public record Snapshot(long label, long number, long modificationTime, boolean keepsAccessTimes) {
  /** Stands for the current state, which follows every snapshot. */
  public static final long CURRENT_LABEL = Long.MAX_VALUE;

  public static Snapshot fromBytes(byte[] value) {
    ByteReader input = HistoryKeys.openValue(value);
    return new Snapshot(
        input.readVarint(), input.readVarint(), input.readVarint(), input.readVarint() != 0);
  }

  public byte[] toBytes() {
    return HistoryKeys.encodeValue(label, number, modificationTime, keepsAccessTimes ? 1 : 0);
  }
}
