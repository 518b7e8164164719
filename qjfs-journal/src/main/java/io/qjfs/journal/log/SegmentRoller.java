package io.qjfs.journal.log;

import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.storage.SegmentFormat;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a new segment starts, and keeps a preallocated spare file ready for it. */
final class SegmentRoller {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRoller.class);

  private static final int ZERO_FILL_STEP_BYTES = 256 << 10;

  /** Separates the steps while the spare is ahead of the open segment, so appends meet few. */
  private static final long ZERO_FILL_DELAY_NANOS = 10_000_000;

  /** Separates the attempts to write to a full disk. */
  private static final long RETRY_DELAY_NANOS = 500_000_000;

  private enum SpareState {
    ABSENT,
    BUSY,
    READY
  }

  private final ByteBuffer zeros;
  private final DiskTasks tasks;
  private final WriteQueue queue;
  private final int segmentBytes;
  private SpareState spareState = SpareState.ABSENT;
  private boolean segmentOpen;
  private boolean segmentPreallocated;
  private long usedBytes;
  private @Nullable String spareError;

  SegmentRoller(DiskTasks tasks, WriteQueue queue, int segmentBytes) {
    this.zeros = ByteBuffer.allocate(Math.min(segmentBytes / 2, ZERO_FILL_STEP_BYTES));
    this.tasks = tasks;
    this.queue = queue;
    this.segmentBytes = segmentBytes;
    prepareSpare();
  }

  /** Accounts for {@code batch}, and returns whether a new segment was started for it. */
  boolean reserveSpace(Batch batch) {
    // Appends never wait for the spare. They use a growing file, and leave it once one is ready.
    boolean roll =
        !segmentOpen
            || usedBytes + batch.getSizeBytes() > segmentBytes
            || (!segmentPreallocated && spareState == SpareState.READY);
    if (roll) {
      startSegment(batch.getFirstTxid());
    }
    usedBytes += batch.getSizeBytes();
    return roll;
  }

  /** Makes the next batch start a new segment. */
  void sealSegment() {
    segmentOpen = false;
  }

  boolean isSegmentOpen() {
    return segmentOpen;
  }

  /** Reports {@code error} until a write to the spare succeeds. */
  void setWriteError(@Nullable String error) {
    spareError = error;
  }

  /** Returns why the next batch could not be written, or null. */
  @Nullable String getWriteError() {
    return segmentOpen ? null : spareError;
  }

  private void startSegment(long firstTxid) {
    segmentOpen = true;
    segmentPreallocated = spareState == SpareState.READY;
    usedBytes = SegmentFormat.HEADER_BYTES;
    if (segmentPreallocated) {
      spareState = SpareState.BUSY;
      queue.submitWrite(files -> files.startSegment(firstTxid, true), this::prepareSpare);
    } else {
      queue.submitWrite(files -> files.startSegment(firstTxid, false), () -> {});
      if (spareState == SpareState.ABSENT) {
        prepareSpare();
      }
    }
  }

  private void prepareSpare() {
    spareState = SpareState.BUSY;
    extendSpare(0);
  }

  private void extendSpare(long offset) {
    if (offset >= segmentBytes) {
      spareState = SpareState.READY;
      return;
    }
    tasks.submitMaintenance(
        maintenance -> maintenance.extendSpare(zeros.duplicate(), offset),
        () -> {
          spareError = null;
          tasks.schedule(
              offset < 2 * usedBytes ? 0 : ZERO_FILL_DELAY_NANOS,
              () -> extendSpare(offset + zeros.capacity()));
        },
        cause -> handleSpareFailure(offset, cause.toString()));
  }

  private void handleSpareFailure(long offset, String error) {
    if (!error.equals(spareError)) {
      LOG.warn("Cannot preallocate a journal segment: {}", error);
    }
    spareError = offset == 0 ? error : null;
    if (spareError == null) {
      spareState = SpareState.ABSENT;
    } else {
      tasks.schedule(RETRY_DELAY_NANOS, this::prepareSpare);
    }
  }
}
