package io.qjfs.server.accesstime;

import io.qjfs.namespace.accesstime.AccessQueue;
import io.qjfs.namespace.accesstime.AccessRecorder;
import io.qjfs.namespace.accesstime.AccessTimeChange;
import io.qjfs.namespace.call.Change;
import io.qjfs.server.pipeline.RequestPipeline;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties the {@link AccessQueue}: into the pipeline on the active, and to the active on a standby.
 * The active uses the low rate while clients' changes wait for the sequencer, or while the edits
 * would lengthen a standby's replay. It has no thread of its own, and is not thread-safe.
 */
public final class AccessTimeUpdater {
  static final Duration BUSY_PERIOD = Duration.ofMillis(5);
  static final Duration IDLE_PERIOD = Duration.ofMillis(50);

  /** Clients have reconnected by then, and a new standby has compiled its replay. */
  static final Duration SETTLING_TIME = Duration.ofSeconds(2);

  /** Files in one edit, which delays the clients' changes behind it by about 0.1 ms. */
  static final int FILES_PER_EDIT = 64;

  /** The full rate is 51,000 files per second. */
  static final int FULL_RATE_EDITS_PER_PERIOD = 4;

  /** The low rate is 1,280 files per second. */
  static final Duration LOW_RATE_EDIT_INTERVAL = Duration.ofMillis(50);

  static final int FILES_PER_MESSAGE = 4096;

  private static final Logger LOG = LoggerFactory.getLogger(AccessTimeUpdater.class);
  private static final byte[] NO_ENTRIES = {};

  /**
   * The current state of a loaded namespace.
   *
   * @param permitsUpdates false in safe mode and below the feature level
   * @param leaseHolderId null if there is none, or if it is this server
   * @param lacksReadyStandby whether a standby is configured, but none could take over at once
   */
  public record Target(
      AccessRecorder recorder,
      RequestPipeline pipeline,
      long committedTxid,
      boolean permitsUpdates,
      @Nullable String leaseHolderId,
      boolean lacksReadyStandby) {}

  /** Passes entries to {@link AccessQueue#addEntries} of another server. */
  @FunctionalInterface
  public interface Relay {
    void sendEntries(String serverId, byte[] entries) throws IOException;
  }

  private final AccessQueue queue;
  private final Duration precision;
  private final InstantSource clock;
  private final Relay relay;

  private byte[] unsentEntries = NO_ENTRIES;
  private long submissionTxid = -1;
  private long submissionNanos;
  private long unsettledNanos;

  public AccessTimeUpdater(
      AccessQueue queue, Duration precision, InstantSource clock, Relay relay, long nowNanos) {
    this.queue = queue;
    this.precision = precision;
    this.clock = clock;
    this.relay = relay;
    submissionNanos = nowNanos;
    unsettledNanos = nowNanos;
  }

  /** Returns the delay until the next call. */
  public Duration runPeriod(Target target, long nowNanos) {
    boolean isActive = target.pipeline().isActive();
    if (!isActive || target.lacksReadyStandby()) {
      unsettledNanos = nowNanos;
    }
    if (!target.permitsUpdates()) {
      target.recorder().stopRecording();
      return IDLE_PERIOD;
    }
    target.recorder().startRecording(queue, clock.millis() - precision.toMillis());
    if (isActive) {
      return submitEdits(target, nowNanos);
    }
    return target.leaseHolderId() == null ? IDLE_PERIOD : relayEntries(target.leaseHolderId());
  }

  private Duration submitEdits(Target target, long nowNanos) {
    queue.addEntries(unsentEntries);
    unsentEntries = NO_ENTRIES;
    if (queue.getUsedBytes() == 0) {
      return IDLE_PERIOD;
    }
    // While nothing commits, the entries stay in the queue, which is bounded.
    int maxEditCount =
        target.committedTxid() == submissionTxid ? 0 : computeEditLimit(target, nowNanos);
    List<Change> changes = new ArrayList<>();
    for (int index = 0; index < maxEditCount; index++) {
      byte[] entries = queue.removeEntries(FILES_PER_EDIT);
      if (entries.length > 0) {
        changes.add(new AccessTimeChange(entries));
      }
    }
    if (!changes.isEmpty()) {
      submissionTxid = target.committedTxid();
      submissionNanos = nowNanos;
      target.pipeline().submitBackgroundChanges(changes);
    }
    return BUSY_PERIOD;
  }

  private int computeEditLimit(Target target, long nowNanos) {
    boolean isSettled = nowNanos - unsettledNanos >= SETTLING_TIME.toNanos();
    boolean isNearlyFull = queue.getUsedBytes() > queue.getCapacityBytes() / 8 * 7;
    if ((isSettled || isNearlyFull) && !target.pipeline().hasChangeBacklog()) {
      return FULL_RATE_EDITS_PER_PERIOD;
    }
    return nowNanos - submissionNanos >= LOW_RATE_EDIT_INTERVAL.toNanos() ? 1 : 0;
  }

  private Duration relayEntries(String activeId) {
    if (unsentEntries.length == 0) {
      unsentEntries = queue.removeEntries(FILES_PER_MESSAGE);
    }
    if (unsentEntries.length > 0) {
      try {
        relay.sendEntries(activeId, unsentEntries);
        unsentEntries = NO_ENTRIES;
      } catch (IOException e) {
        LOG.debug("Cannot relay access times; retrying: activeId={}", activeId, e);
      }
    }
    return IDLE_PERIOD;
  }
}
