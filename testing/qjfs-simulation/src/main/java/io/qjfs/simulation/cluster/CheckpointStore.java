package io.qjfs.simulation.cluster;

import io.qjfs.common.JournalId;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.checkpoint.CheckpointRequirement;
import io.qjfs.simulation.environment.SimulationEnvironment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * The checkpoints of a run. It stands in for checkpoint files and their download: a checkpoint is
 * available to every server and is never lost. {@link CheckpointCopies} checks that a purge relies
 * on this only after f + 1 servers have stored one.
 */
public final class CheckpointStore<T> {
  static final Comparator<LogPosition> AGE_ORDER =
      Comparator.comparingLong(LogPosition::getIncarnation).thenComparingLong(LogPosition::txid);

  private final NavigableMap<LogPosition, T> checkpoints = new TreeMap<>(AGE_ORDER);
  private final Map<LogPosition, JournalId> journalIds = new TreeMap<>(AGE_ORDER);
  private final Map<NamespaceNode, LogPosition> localPositions = new HashMap<>();
  private final SimulationEnvironment environment;
  private final CheckpointCopies copies;
  private final double writeProbability;
  private LongPredicate isIncarnationHidden = _ -> false;

  public CheckpointStore(SimulatedCluster cluster, T initialCheckpoint) {
    environment = cluster.getEnvironment();
    copies = new CheckpointCopies(cluster);
    cluster.setCheckpointCopies(copies);
    writeProbability = environment.drawBoolean(0.6) ? environment.getRandom().nextDouble(0.1) : 0;
    checkpoints.put(LogPosition.ORIGIN, initialCheckpoint);
    journalIds.put(LogPosition.ORIGIN, NamespaceNode.FORMATTED_ID);
  }

  /** Draws whether a server writes a checkpoint now. Some runs write none. */
  public boolean isCheckpointDue() {
    return environment.drawBoolean(writeProbability);
  }

  /** Stores a checkpoint that {@code writer} has written. */
  public void addCheckpoint(NamespaceNode writer, LogPosition position, T checkpoint) {
    environment.countPath("checkpoint.written");
    checkpoints.put(position, checkpoint);
    journalIds.put(position, writer.getJournalId());
    setLocalCheckpoint(writer, position);
    copies.distributeCheckpoint(writer, position);
  }

  /** Runs the production rules for copies and purges on {@code node}. */
  public void purgeJournal(NamespaceNode node) {
    copies.purgeJournal(node);
  }

  /** Gives {@code node} the oldest checkpoint from which it can resume tailing. */
  public void fetchCheckpoint(NamespaceNode node, long purgedTxid) {
    fetchCheckpoint(node, CheckpointRequirement.createAfterPurge(purgedTxid));
  }

  public void fetchCheckpoint(NamespaceNode node, CheckpointRequirement requirement) {
    setLocalCheckpoint(
        node,
        checkpoints.keySet().stream()
            .filter(position -> !isHidden(position) && requirement.isMetBy(position))
            .findFirst()
            .orElseThrow(() -> new AssertionError("P1: no checkpoint meets " + requirement)));
  }

  public boolean isHidden(LogPosition position) {
    return isIncarnationHidden.test(position.getIncarnation());
  }

  /** Makes the checkpoints of matching incarnations unavailable for download. */
  public void hideIncarnations(LongPredicate filter) {
    isIncarnationHidden = filter;
  }

  private void setLocalCheckpoint(NamespaceNode node, LogPosition position) {
    localPositions.put(node, position);
    node.setCheckpointJournalId(Objects.requireNonNull(journalIds.get(position)));
  }

  /** Returns the position and content of the checkpoint from which {@code node} starts. */
  public Map.Entry<LogPosition, T> getLocalCheckpoint(NamespaceNode node) {
    return Objects.requireNonNull(
        checkpoints.floorEntry(localPositions.getOrDefault(node, LogPosition.ORIGIN)));
  }

  /** Leaves {@code node} with only the initial checkpoint. */
  public void deleteLocalCheckpoint(NamespaceNode node) {
    localPositions.remove(node);
    copies.deleteLatestCopy(node);
    node.setCheckpointJournalId(NamespaceNode.FORMATTED_ID);
  }
}
