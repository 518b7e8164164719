package io.qjfs.simulation.cluster;

import io.qjfs.common.JournalId;
import io.qjfs.simulation.environment.World;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The checkpoints of a run. It stands in for checkpoint files and their transfer: a checkpoint is
 * available to every server and is never lost, which is what f + 1 confirmed copies provide.
 */
public final class CheckpointStore<T> {
  private final NavigableMap<Long, T> checkpointsByTxid = new TreeMap<>();
  private final Map<NamespaceNode, Long> localTxids = new HashMap<>();
  private final Map<Long, JournalId> journalIdsByTxid = new HashMap<>();
  private final World world;
  private final double writeProbability;

  public CheckpointStore(World world, T initialCheckpoint) {
    this.world = world;
    this.writeProbability = world.drawBoolean(0.6) ? world.getRandom().nextDouble(0.1) : 0;
    checkpointsByTxid.put(0L, initialCheckpoint);
  }

  /** Draws whether a server writes a checkpoint now. Some runs write none. */
  public boolean isCheckpointDue() {
    return world.drawBoolean(writeProbability);
  }

  /** Stores a checkpoint that {@code writer} has written, and lets it purge the journal. */
  public void addCheckpoint(NamespaceNode writer, long txid, T checkpoint) {
    world.countPath("checkpoint.written");
    checkpointsByTxid.put(txid, checkpoint);
    localTxids.put(writer, txid);
    journalIdsByTxid.put(txid, writer.getJournalId());
    writer.setCheckpointJournalId(writer.getJournalId());
    long purgeTxid = txid - world.getRandom().nextLong(20);
    writer.callClient(client -> client.purge(purgeTxid));
  }

  /** Gives {@code node} the oldest checkpoint from which it can resume tailing. */
  public void fetchCheckpoint(NamespaceNode node, long purgedTxid) {
    Long txid = checkpointsByTxid.ceilingKey(purgedTxid);
    if (txid == null) {
      throw new AssertionError("P1: no checkpoint covers purgedTxid=" + purgedTxid);
    }
    localTxids.put(node, txid);
    node.setCheckpointJournalId(Objects.requireNonNull(journalIdsByTxid.get(txid)));
  }

  /** Returns the txid and content of the checkpoint from which {@code node} starts. */
  public Map.Entry<Long, T> getLocalCheckpoint(NamespaceNode node) {
    return Objects.requireNonNull(checkpointsByTxid.floorEntry(localTxids.getOrDefault(node, 0L)));
  }

  /** Leaves {@code node} with only the initial checkpoint. */
  public void deleteLocalCheckpoint(NamespaceNode node) {
    localTxids.remove(node);
    node.setCheckpointJournalId(NamespaceNode.FORMATTED_ID);
  }
}
