package io.qjfs.journal.log;

import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.storage.SegmentRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds damaged final segments by verifying them in the background, and replaces them with batches
 * that the writer fetches from other servers.
 */
public final class SegmentRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRepairer.class);

  /** Paces a pass: by default one 32 MiB segment per second. */
  private static final int SEGMENTS_PER_INTERVAL = 600;

  private final JournalLog log;
  private final DiskTasks tasks;
  private final JournalOptions options;
  private final JournalCounters counters;
  private final NavigableSet<Long> damagedSegments = new TreeSet<>();

  /** The replacement of the first damaged segment, as far as it has arrived. */
  private final List<Batch> received = new ArrayList<>();

  private long receivedBytes;
  private boolean replacing;
  private boolean verifying;
  private long verifiedTxid;
  private long nextVerificationNanos;

  /** End of the current pass, or -1 between passes. */
  private long passEndTxid = -1;

  SegmentRepairer(
      JournalLog log, DiskTasks tasks, JournalOptions options, JournalCounters counters) {
    this.log = log;
    this.tasks = tasks;
    this.options = options;
    this.counters = counters;
  }

  /** Verifies the next final segment if it is due. */
  public void scrubSegments(long nowNanos) {
    if (verifying || nowNanos < nextVerificationNanos) {
      return;
    }
    if (passEndTxid < 0) {
      passEndTxid = log.getFinalTxid();
      verifiedTxid = 0;
      log.refreshState();
    }
    verifiedTxid = Math.max(verifiedTxid, log.getPurgedTxid());
    // A rollback lowers finalTxid.
    if (verifiedTxid >= Math.min(passEndTxid, log.getFinalTxid())) {
      passEndTxid = -1;
      nextVerificationNanos = nowNanos + options.scrubInterval().toNanos();
      return;
    }
    nextVerificationNanos = nowNanos + options.scrubInterval().toNanos() / SEGMENTS_PER_INTERVAL;
    SegmentRange range = log.getSegmentRange(verifiedTxid + 1);
    long generation = log.getGeneration();
    verifying = true;
    tasks.submitMaintenance(
        maintenance -> maintenance.verifySegment(range),
        () -> finishVerification(range.lastTxid()),
        cause -> {
          boolean unchanged = generation == log.getGeneration();
          if (unchanged) {
            reportDamage(range, cause);
          }
          finishVerification(unchanged ? range.lastTxid() : range.afterTxid());
        });
  }

  private void finishVerification(long txid) {
    verifying = false;
    verifiedTxid = txid;
  }

  void reportDamage(SegmentRange range, IOException cause) {
    if (damagedSegments.add(range.segmentTxid())) {
      LOG.error(
          "{} is damaged and will be fetched again: {}", range.getFileName(), cause.toString());
      counters.countEvent(JournalEvent.SEGMENT_DAMAGED);
      log.sealSegment(range.segmentTxid());
      if (range.segmentTxid() == damagedSegments.first()) {
        discardReceived();
      }
    }
  }

  void handlePurge(List<Long> removedSegments) {
    removedSegments.forEach(damagedSegments::remove);
    discardReceived();
  }

  /** Returns the txid after which the next batches are needed, if any are. */
  public OptionalLong findRepairTxid() {
    if (replacing || damagedSegments.isEmpty() || damagedSegments.first() > log.getFinalTxid()) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        received.isEmpty()
            ? log.getSegmentRange(damagedSegments.first()).afterTxid()
            : received.getLast().getLastTxid());
  }

  /** Adds those of {@code batches} that continue the replacement, and installs it when complete. */
  public void addBatches(List<Batch> batches) {
    for (Batch batch : batches) {
      if (!findRepairTxid().equals(OptionalLong.of(batch.getFirstTxid() - 1))) {
        return;
      }
      if (!log.containsPosition(new LogPosition(batch.getEpoch(), batch.getLastTxid()))) {
        throw new IllegalStateException(
            "Repair %s contradicts %s".formatted(batch, log.getHistory()));
      }
      received.add(batch);
      receivedBytes += batch.getSizeBytes();
      // A segment also covers missing files after it, so its range may not fit in memory.
      SegmentRange range = log.getSegmentRange(damagedSegments.first());
      if (batch.getLastTxid() == range.lastTxid() || receivedBytes >= options.segmentBytes()) {
        replaceSegment(range.segmentTxid(), List.copyOf(received));
      }
    }
  }

  private void replaceSegment(long segmentTxid, List<Batch> batches) {
    discardReceived();
    replacing = true;
    tasks.submitMaintenance(
        maintenance -> maintenance.replaceSegment(segmentTxid, batches),
        () -> finishReplacement(segmentTxid, batches.getLast().getLastTxid()),
        cause -> {
          LOG.warn("Cannot replace a damaged journal segment: {}", cause.toString());
          replacing = false;
        });
  }

  private void finishReplacement(long segmentTxid, long lastTxid) {
    replacing = false;
    if (damagedSegments.remove(segmentTxid)) {
      SegmentRange range = log.getSegmentRange(segmentTxid);
      LOG.info("Repaired {} through txid={}", range.getFileName(), lastTxid);
      counters.countEvent(JournalEvent.SEGMENT_REPAIRED);
      log.handleSegmentReplaced(range, lastTxid);
      if (lastTxid < range.lastTxid()) {
        damagedSegments.add(lastTxid + 1);
      }
    }
  }

  private void discardReceived() {
    received.clear();
    receivedBytes = 0;
  }

  public int getDamagedSegmentCount() {
    return damagedSegments.size();
  }
}
