package io.qjfs.journal.storage;

/**
 * The batches after {@code afterTxid} through {@code lastTxid} of the segment whose file name holds
 * {@code segmentTxid}.
 */
public record SegmentRange(long segmentTxid, long afterTxid, long lastTxid) {
  /** Returns the segment's file name. */
  public String getFileName() {
    return SegmentFormat.getFileName(segmentTxid);
  }
}
