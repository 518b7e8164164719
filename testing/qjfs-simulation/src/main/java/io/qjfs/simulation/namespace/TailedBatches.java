package io.qjfs.simulation.namespace;

import io.qjfs.common.Epochs;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.NamespaceNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Stands in for the journal client with which a starting server reaches a copy's version. */
final class TailedBatches implements ClusterObserver {
  private final Map<Long, Batch> batchesByFirstTxid = new HashMap<>();
  private boolean hasRollback;

  @Override
  public void onEdits(NamespaceNode reader, Batch batch) {
    hasRollback |= Epochs.getIncarnation(batch.getEpoch()) > 0;
    batchesByFirstTxid.put(batch.getFirstTxid(), batch);
  }

  /** Returns nothing unless standbys have received them all, and none was rolled back. */
  Optional<List<Batch>> findBatches(LogPosition start, LogPosition end) {
    List<Batch> batches = new ArrayList<>();
    long txid = start.txid();
    for (Batch batch; txid < end.txid() && (batch = batchesByFirstTxid.get(txid + 1)) != null; ) {
      batches.add(batch);
      txid = batch.getLastTxid();
    }
    boolean isFirstIncarnation = !hasRollback && start.getIncarnation() + end.getIncarnation() == 0;
    return isFirstIncarnation && txid == end.txid() ? Optional.of(batches) : Optional.empty();
  }
}
