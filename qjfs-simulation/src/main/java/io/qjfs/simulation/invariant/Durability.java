package io.qjfs.simulation.invariant;

import io.qjfs.journal.JournalServerStatus;
import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskFile;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.LogPosition;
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
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * P1: an acknowledged change is synced on a majority, and every possible claim quorum recovers it.
 * Durability is judged by the bytes on the simulated medium, not by what servers report.
 */
final class Durability implements ClusterObserver {
  private final SimulatedCluster cluster;
  private LogPosition committed = new LogPosition(0, 0);

  Durability(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onCommit(NamespaceNode writer, LogPosition position) {
    int copyCount = 0;
    for (JournalNode server : cluster.getJournalNodes()) {
      copyCount += isDurable(server, 0, position) || server.hasLostData() ? 1 : 0;
    }
    if (copyCount < cluster.getMajority()) {
      throw new AssertionError(
          "P1: %s committed %s with copyCount=%d".formatted(writer, position, copyCount));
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
    if (!(connection.getSender() instanceof JournalNode server)) {
      return;
    }
    if (message instanceof Message.Promise promise) {
      checkReply(
          server, promise.epoch(), promise.history().getPositionAt(promise.server().syncedTxid()));
    } else if (message instanceof Message.Synced) {
      checkClaimQuorums();
    }
  }

  private static void checkReply(JournalNode server, long epoch, LogPosition position) {
    if (!isDurable(server, epoch, position) && !server.hasLostData()) {
      throw new AssertionError(
          "P1: %s replied before syncing epoch=%d and %s".formatted(server, epoch, position));
    }
  }

  /** A quorum recovers the committed log if one member ranks at or above its last record. */
  private void checkClaimQuorums() {
    List<JournalNode> outdated = new ArrayList<>();
    int outdatedVoterCount = 0;
    for (JournalNode server : cluster.getJournalNodes()) {
      JournalServerStatus status = server.getStatus();
      if (status != null
          && new LogPosition(status.lastLogEpoch(), status.syncedTxid()).compareTo(committed) < 0) {
        outdated.add(server);
        outdatedVoterCount += status.voter() ? 1 : 0;
      }
    }
    if (outdatedVoterCount >= cluster.getMajority()
        || outdated.size() == cluster.getJournalNodes().size()) {
      throw new AssertionError(
          "P1: the claim quorum %s lacks the committed %s".formatted(outdated, committed));
    }
  }

  private static boolean isDurable(JournalNode server, long promisedEpoch, LogPosition position) {
    Disk disk = server.getDisk().viewDurable();
    try {
      PersistentState state = StateFile.readState(disk);
      if (state == null || state.promisedEpoch() < promisedEpoch) {
        return false;
      }
      Long segmentTxid = SegmentFormat.listSegments(disk).floor(position.txid());
      if (segmentTxid == null || position.txid() <= state.purgedTxid()) {
        return position.txid() <= state.purgedTxid();
      }
      try (DiskFile file = disk.openForReading(SegmentFormat.getFileName(segmentTxid))) {
        Batch batch = new SegmentScanner(file, 0).seekBatch(position.txid());
        return batch != null && batch.getEpoch() == position.epoch();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
