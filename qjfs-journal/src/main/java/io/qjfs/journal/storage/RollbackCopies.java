package io.qjfs.journal.storage;

import io.qjfs.common.DataDirectory;
import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.NavigableSet;

/** Keeps the segments that a rollback removes or shortens. Only an operator deletes the copies. */
public final class RollbackCopies {
  /** Followed by the epoch of the writer that caused the rollback, and the segment's name. */
  public static final String NAME_PREFIX = DataDirectory.ROLLBACK_COPY_PREFIX;

  private static final String TEMPORARY_NAME = "rollback.tmp";
  private static final int BUFFER_BYTES = 1 << 20;

  private RollbackCopies() {}

  /**
   * Links those of {@code segmentTxids} that start after {@code lastTxid}, and copies the others.
   * The log stays intact, because the state file still describes it.
   */
  static void saveSegments(Disk disk, NavigableSet<Long> segmentTxids, long lastTxid, long epoch)
      throws IOException {
    NavigableSet<Long> existing = SegmentFormat.listSegments(disk);
    existing.retainAll(segmentTxids);
    for (long segmentTxid : existing) {
      String name = SegmentFormat.getFileName(segmentTxid);
      String copyName = NAME_PREFIX + epoch + "-" + name;
      if (segmentTxid > lastTxid) {
        disk.deleteFile(copyName);
        disk.linkFile(name, copyName);
      } else {
        copyFile(disk, name);
        disk.renameFile(TEMPORARY_NAME, copyName);
      }
    }
    disk.syncDirectory();
  }

  private static void copyFile(Disk disk, String name) throws IOException {
    disk.deleteFile(TEMPORARY_NAME);
    try (DiskFile source = disk.openForReading(name);
        DiskFile target = disk.openForWriting(TEMPORARY_NAME)) {
      long sizeBytes = source.getSize();
      for (long offset = 0; offset < sizeBytes; offset += BUFFER_BYTES) {
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, sizeBytes - offset));
        source.read(buffer, offset);
        target.write(buffer.flip(), offset);
      }
      target.sync();
    }
  }
}
