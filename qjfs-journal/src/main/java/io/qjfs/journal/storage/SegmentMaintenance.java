package io.qjfs.journal.storage;

import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskFile;
import io.qjfs.journal.protocol.Batch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Operations on the spare file and on final segments. Confined to the background executor. */
public final class SegmentMaintenance {

  private final Disk disk;

  public SegmentMaintenance(Disk disk) {
    this.disk = disk;
  }

  /**
   * Appends and syncs zeros, so that a later sync of that range changes no file system metadata.
   */
  public void extendSpare(ByteBuffer zeros, long offset) throws IOException {
    try (DiskFile file = disk.openForWriting(SegmentFormat.SPARE_NAME)) {
      file.write(zeros, offset);
      file.sync();
    } catch (IOException e) {
      disk.deleteFile(SegmentFormat.SPARE_NAME);
      throw e;
    }
  }

  /** Throws unless all of {@code range} is readable and has valid checksums. */
  public void verifySegment(SegmentRange range) throws IOException {
    try (DiskFile file = disk.openForReading(range.getFileName())) {
      SegmentScanner scanner = new SegmentScanner(file, 0);
      Batch first = scanner.seekBatch(range.afterTxid() + 1);
      if (first == null
          || (first.getLastTxid() < range.lastTxid()
              && scanner.seekBatch(range.lastTxid()) == null)) {
        throw new IOException("No valid batch at offset=" + scanner.getOffset());
      }
    }
  }

  /** Atomically replaces the content of a segment. */
  public void replaceSegment(long segmentTxid, List<Batch> batches) throws IOException {
    disk.deleteFile(SegmentFormat.REPAIR_NAME);
    try (var appender = new SegmentAppender(disk.openForWriting(SegmentFormat.REPAIR_NAME))) {
      for (Batch batch : batches) {
        appender.appendBatch(batch);
      }
      appender.syncBatches();
    }
    disk.renameFile(SegmentFormat.REPAIR_NAME, SegmentFormat.getFileName(segmentTxid));
    disk.syncDirectory();
  }

  /** Deletes a purged segment. If a crash undoes this, recovery deletes it again. */
  public void deleteSegment(long segmentTxid) throws IOException {
    disk.deleteFile(SegmentFormat.getFileName(segmentTxid));
  }
}
