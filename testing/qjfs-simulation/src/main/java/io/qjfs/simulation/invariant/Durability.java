package io.qjfs.simulation.invariant;

import io.qjfs.common.Epochs;
import io.qjfs.journal.io.DiskFile;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Membership;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.storage.PersistentState;
import io.qjfs.journal.storage.SegmentFormat;
import io.qjfs.journal.storage.SegmentScanner;
import io.qjfs.journal.storage.StateFile;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.JournalConnection;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.environment.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * P1: an acknowledged change is synced on a majority, and every possible claim quorum recovers it.
 * Durability is judged by the bytes on the simulated medium, not by what servers report. A forced
 * claim may lose only what no surviving log holds.
 */
public final class Durability implements ClusterObserver {
  private final SimulatedCluster cluster;
  private LogPosition committed = LogPosition.ORIGIN;
  private @Nullable LogPosition surviving;
  private final Map<SimulatedProcess, Long> streamIncarnations = new HashMap<>();
  private final Map<JournalNode, Long> formerPurgedTxids = new HashMap<>();
  private long lossIncarnation;
  private long wonIncarnation;
  private final Set<Long> rollbackIncarnations = new HashSet<>();
  private final Set<Long> wonEpochs = new HashSet<>();
  private Set<Long> forgottenIncarnations = Set.of();

  Durability(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Lets a forced claim lose the commits of the current incarnation beyond {@code survivingEnd}.
   */
  public void permitLossAfter(LogPosition survivingEnd) {
    surviving = survivingEnd;
    lossIncarnation = committed.getIncarnation();
  }

  public LogPosition getCommitted() {
    return committed;
  }

  public Set<Long> getForgottenIncarnations() {
    return forgottenIncarnations;
  }

  @Override
  public void onIncarnationsForgotten() {
    forgottenIncarnations = Set.copyOf(rollbackIncarnations);
    committed = LogPosition.ORIGIN;
    wonIncarnation = 0;
    permitLossAfter(LogPosition.ORIGIN);
  }

  /** Every log that a later incarnation adopts must contain the surviving commits. */
  private void checkAdoptedLog(Message.OpenStream open) {
    if (wonEpochs.add(open.epoch())
        && open.history().entries().stream()
            .anyMatch(
                entry -> forgottenIncarnations.contains(Epochs.getIncarnation(entry.epoch())))) {
      throw new AssertionError("P1: a writer continues a forgotten incarnation: " + open);
    }
    long incarnation = Epochs.getIncarnation(open.epoch());
    if (incarnation <= wonIncarnation) {
      return;
    }
    wonIncarnation = incarnation;
    rollbackIncarnations.add(incarnation);
    if (surviving != null
        && committed.getIncarnation() == lossIncarnation
        && surviving.compareTo(committed) < 0) {
      committed = surviving;
    }
    LogPosition adopted =
        open.history().getPositionAt(open.history().entries().getLast().firstTxid() - 1);
    if (adopted.compareTo(committed) < 0) {
      throw new AssertionError(
          "P1: epoch=%d adopted %s, although %s survived"
              .formatted(open.epoch(), adopted, committed));
    }
    // The surviving end may be an uncommitted record that a later epoch has replaced.
    committed = new LogPosition(committed.epoch(), Math.min(committed.txid(), adopted.txid()));
  }

  @Override
  public void onCommit(NamespaceNode writer, LogPosition position) {
    if (surviving != null
        && position.getIncarnation() <= lossIncarnation
        && position.getIncarnation() < wonIncarnation) {
      // The writer has counted acknowledgements from before the loss.
      return;
    }
    // The first test is much cheaper and nearly always suffices.
    Membership list = cluster.getMemberLists().getWriterList(position.epoch());
    if (!hasMajority(list, server -> isInSegment(server, position))
        && !hasMajority(list, server -> isDurable(server, 0, position) || server.hasLostData())) {
      throw new AssertionError(
          "P1: %s committed %s before a majority synced it".formatted(writer, position));
    }
    if (position.compareTo(committed) > 0) {
      if (position.txid() <= committed.txid()) {
        throw new AssertionError(
            "P1: %s rolled back %s to %s".formatted(writer, committed, position));
      }
      committed = position;
    }
    checkClaimQuorums();
  }

  @Override
  public void onMessage(JournalConnection connection, Message message) {
    if (message instanceof Message.OpenStream open) {
      checkAdoptedLog(open);
      recordLoweredPurgePoint((JournalNode) connection.getReceiver(), open);
    }
    if (!(connection.getSender() instanceof JournalNode server)) {
      return;
    }
    if (message instanceof Message.Promise promise) {
      checkReply(
          server, promise.epoch(), promise.history().getPositionAt(promise.server().syncedTxid()));
    } else if (message instanceof Message.Synced synced) {
      checkStreamEpoch(server, synced.epoch());
      checkClaimQuorums();
    }
  }

  /** A writer of a forgotten incarnation may still run, but must not replace a current log. */
  private void checkStreamEpoch(JournalNode server, long epoch) {
    long incarnation = Epochs.getIncarnation(epoch);
    Long previous =
        streamIncarnations.put(Objects.requireNonNull(server.getProcess()), incarnation);
    if (previous != null
        && previous > 0
        && !forgottenIncarnations.contains(previous)
        && forgottenIncarnations.contains(incarnation)) {
      throw new AssertionError(
          "P1: %s returned to the forgotten epoch=%d".formatted(server, epoch));
    }
  }

  private void recordLoweredPurgePoint(JournalNode server, Message.OpenStream open) {
    JournalServerStatus status = server.getStatus();
    if (status != null
        && Epochs.getIncarnation(open.epoch()) > status.getLogEnd().getIncarnation()
        && open.purgedTxid() < status.purgedTxid()) {
      formerPurgedTxids.put(server, status.purgedTxid());
    }
  }

  /**
   * Returns whether the durable log ends at {@code position} in a range that was purged before a
   * rollback and awaits repair. Accepting any final txid would hide a segment that is not synced.
   */
  private boolean endsInFormerlyPurgedRange(JournalNode server, long epoch, LogPosition position) {
    PersistentState state = readDurableState(server);
    return state != null
        && state.promisedEpoch() >= epoch
        && position.txid() <= formerPurgedTxids.getOrDefault(server, 0L)
        && position.txid() == state.finalTxid()
        && state.history().getPositionAt(position.txid()).equals(position);
  }

  private void checkReply(JournalNode server, long epoch, LogPosition position) {
    if (!isDurable(server, epoch, position)
        && !endsInFormerlyPurgedRange(server, epoch, position)
        && !server.hasLostData()) {
      throw new AssertionError(
          "P1: %s replied before syncing epoch=%d and %s".formatted(server, epoch, position));
    }
  }

  private void checkClaimQuorums() {
    cluster.getMemberLists().getIssued().forEach(this::checkClaimQuorums);
  }

  /**
   * A quorum recovers the committed log if one member ranks at or above its last record. A member
   * with a newer list ends the claim.
   */
  private void checkClaimQuorums(Membership list) {
    List<JournalNode> outdated = new ArrayList<>();
    int outdatedVoterCount = 0;
    for (JournalNode server : cluster.getMemberLists().getNodes(list)) {
      JournalServerStatus status = server.getStatus();
      if (status != null
          && !status.supersessions().membership().isNewerThan(list)
          && new LogPosition(status.lastLogEpoch(), status.syncedTxid()).compareTo(committed) < 0) {
        outdated.add(server);
        outdatedVoterCount += server.isVoter() ? 1 : 0;
      }
    }
    boolean allOutdated = outdated.size() == list.memberIds().size();
    if (outdatedVoterCount >= list.getMajority()
        || (allOutdated && cluster.getMemberLists().isMinority(list, JournalNode::hasLostData))) {
      throw new AssertionError(
          "P1: the claim quorum %s lacks the committed %s".formatted(outdated, committed));
    }
  }

  private boolean hasMajority(Membership list, Predicate<JournalNode> condition) {
    return cluster.getMemberLists().countMembers(list, condition) >= list.getMajority();
  }

  private static boolean isDurable(JournalNode server, long promisedEpoch, LogPosition position) {
    PersistentState state = readDurableState(server);
    return state != null
        && state.promisedEpoch() >= promisedEpoch
        && (position.txid() <= state.purgedTxid() || isInSegment(server, position));
  }

  private static @Nullable PersistentState readDurableState(JournalNode server) {
    try {
      return StateFile.readState(server.getDisk().viewDurable());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isInSegment(JournalNode server, LogPosition position) {
    try (DiskFile file =
        server.getDisk().openDurableFloor(SegmentFormat.getFileName(position.txid()))) {
      Batch batch = file == null ? null : new SegmentScanner(file, 0).seekBatch(position.txid());
      return batch != null && batch.getEpoch() == position.epoch();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
