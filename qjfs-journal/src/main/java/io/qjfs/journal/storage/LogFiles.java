package io.qjfs.journal.storage;

import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskFile;
import io.qjfs.journal.protocol.Batch;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Recovers and modifies the state file and the segments that are not final. Confined to the writer
 * executor. After an {@link IOException} the instance must be closed, never used again.
 */
public final class LogFiles implements Closeable {
  private final Disk disk;
  private final StateFile stateFile;
  private @Nullable SegmentAppender appender;

  /**
   * The durable content of the disk after recovery.
   *
   * @param state the stored state
   * @param segments first txid of every segment
   * @param batches all batches after {@code state.finalTxid()}
   * @param tailTruncated whether torn or damaged bytes were removed
   */
  public record Recovered(
      PersistentState state,
      NavigableSet<Long> segments,
      List<Batch> batches,
      boolean tailTruncated) {}

  public LogFiles(Disk disk, String clusterId) {
    this.disk = disk;
    this.stateFile = new StateFile(disk, clusterId);
  }

  /**
   * Ends the log at the first invalid batch after the final segments, and makes the result durable.
   * Final segments are not read, so the duration does not depend on the length of the log.
   */
  public Recovered recoverLog() throws IOException {
    PersistentState state = stateFile.recoverState();
    NavigableSet<Long> existing = SegmentFormat.listSegments(disk);
    NavigableSet<Long> segments = new TreeSet<>();
    if (state.purgedTxid() < state.finalTxid()) {
      // If the first file is missing, its range still gets a segment, which then reads as damaged.
      long firstTxid = state.purgedTxid() + 1;
      segments.add(Objects.requireNonNullElse(existing.floor(firstTxid), firstTxid));
      segments.addAll(existing.subSet(firstTxid, true, state.finalTxid(), true));
    }
    List<Batch> batches = new ArrayList<>();
    boolean tailTruncated = false;
    long nextTxid = state.finalTxid() + 1;
    while (existing.contains(nextTxid)) {
      int previousCount = batches.size();
      tailTruncated |= recoverSegment(nextTxid, batches);
      if (batches.size() == previousCount) {
        break;
      }
      segments.add(nextTxid);
      nextTxid = batches.getLast().getLastTxid() + 1;
    }
    disk.deleteFile(SegmentFormat.SPARE_NAME);
    disk.deleteFile(SegmentFormat.REPAIR_NAME);
    deleteSegmentsExcept(segments);
    return new Recovered(state, segments, batches, tailTruncated);
  }

  /** Adds the segment's valid batches to {@code batches}; returns whether other bytes followed. */
  private boolean recoverSegment(long firstTxid, List<Batch> batches) throws IOException {
    try (DiskFile file = disk.openForWriting(SegmentFormat.getFileName(firstTxid))) {
      // A failed sync leaves pages readable and clean but not durable. Syncing again would report
      // success without writing them, so every batch is written again.
      SegmentAppender rewriter = new SegmentAppender(file);
      SegmentScanner scanner = new SegmentScanner(file, 0);
      for (Batch batch = scanner.seekBatch(firstTxid); batch != null; batch = scanner.readBatch()) {
        batches.add(batch);
        rewriter.appendBatch(batch);
      }
      boolean tailTruncated = !scanner.isRemainderZero();
      file.truncate(scanner.getOffset());
      rewriter.syncBatches();
      return tailTruncated;
    }
  }

  /** Writes and syncs {@code state}. */
  public void writeState(PersistentState state) throws IOException {
    stateFile.writeState(state);
  }

  /** Syncs the open segment and starts the next, from the spare file if {@code preallocated}. */
  public void startSegment(long firstTxid, boolean preallocated) throws IOException {
    syncBatches();
    close();
    String name = SegmentFormat.getFileName(firstTxid);
    if (preallocated) {
      disk.renameFile(SegmentFormat.SPARE_NAME, name);
    }
    appender = new SegmentAppender(disk.openForWriting(name));
    disk.syncDirectory();
  }

  /** Appends to the segment that {@link #startSegment} opened. */
  public void appendBatch(Batch batch) throws IOException {
    Objects.requireNonNull(appender, "No open segment").appendBatch(batch);
  }

  /** Makes all appended batches durable. */
  public void syncBatches() throws IOException {
    if (appender != null) {
      appender.syncBatches();
    }
  }

  /** Deletes the segments that start at {@code firstTxids}, durably. */
  public void deleteSegments(Collection<Long> firstTxids) throws IOException {
    for (long firstTxid : firstTxids) {
      disk.deleteFile(SegmentFormat.getFileName(firstTxid));
    }
    disk.syncDirectory();
  }

  /** Deletes every segment that starts at none of {@code firstTxids}, durably. */
  public void deleteSegmentsExcept(Set<Long> firstTxids) throws IOException {
    NavigableSet<Long> others = SegmentFormat.listSegments(disk);
    others.removeAll(firstTxids);
    deleteSegments(others);
  }

  /** Keeps the segments that the writer of {@code epoch} rolls back to {@code lastTxid}. */
  public void saveSegments(NavigableSet<Long> firstTxids, long lastTxid, long epoch)
      throws IOException {
    RollbackCopies.saveSegments(disk, firstTxids, lastTxid, epoch);
  }

  /** Shortens a synced segment so that it ends at {@code lastTxid}. It gets no further appends. */
  public void truncateSegment(long firstTxid, long lastTxid) throws IOException {
    String name = SegmentFormat.getFileName(firstTxid);
    try (DiskFile file = disk.openForWriting(name)) {
      SegmentScanner scanner = new SegmentScanner(file, 0);
      Batch batch = scanner.seekBatch(lastTxid);
      if (batch == null || batch.getLastTxid() != lastTxid) {
        throw new IOException("No valid batch ends at txid=%d in %s".formatted(lastTxid, name));
      }
      file.truncate(scanner.getOffset());
      file.sync();
    }
  }

  /** Closes the open segment without syncing it. */
  @Override
  public void close() throws IOException {
    SegmentAppender closing = appender;
    appender = null;
    if (closing != null) {
      closing.close();
    }
  }
}
