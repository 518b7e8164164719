package io.qjfs.simulation.cluster;

import io.qjfs.journal.JournalListener;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Rollback;
import java.util.List;

/** Shows a journal client's events to the invariants. */
record ObservedListener(NamespaceNode node, JournalListener listener) implements JournalListener {
  @Override
  public void onEdits(List<Batch> batches) {
    for (Batch batch : batches) {
      node.cluster.notifyObservers(observer -> observer.onEdits(node, batch));
    }
    listener.onEdits(batches);
  }

  @Override
  public void onActive(long epoch, long lastTxid) {
    reportCommit(new LogPosition(epoch, lastTxid));
    listener.onActive(epoch, lastTxid);
  }

  @Override
  public void onCommit(long epoch, long txid) {
    reportCommit(new LogPosition(epoch, txid));
    listener.onCommit(epoch, txid);
  }

  private void reportCommit(LogPosition position) {
    node.cluster.getEnvironment().trace(() -> node + " commits " + position);
    node.cluster.notifyObservers(observer -> observer.onCommit(node, position));
  }

  @Override
  public void onConfirm(long epoch, long requestSequence) {
    node.cluster.notifyObservers(observer -> observer.onConfirm(epoch, requestSequence));
    listener.onConfirm(epoch, requestSequence);
  }

  @Override
  public void onStandbyConfirm(long requestSequence, boolean isCurrent) {
    node.cluster.getEnvironment().countPath(isCurrent ? "standby.confirmed" : "standby.refused");
    node.cluster.notifyObservers(
        observer -> observer.onStandbyConfirm(node, requestSequence, isCurrent));
    listener.onStandbyConfirm(requestSequence, isCurrent);
  }

  @Override
  public void onHandover() {
    listener.onHandover();
  }

  @Override
  public void onStepDown(long epoch, long commitTxid, long lastSentTxid) {
    node.cluster.getEnvironment().trace(() -> node + " steps down from epoch " + epoch);
    node.cluster.notifyObservers(observer -> observer.onStepDown(epoch, lastSentTxid));
    listener.onStepDown(epoch, commitTxid, lastSentTxid);
  }

  @Override
  public void onActiveSuspected(boolean suspected) {
    listener.onActiveSuspected(suspected);
  }

  @Override
  public void onEditsPurged(long purgedTxid) {
    listener.onEditsPurged(purgedTxid);
  }

  @Override
  public void onRolledBack(Rollback rollback) {
    listener.onRolledBack(rollback);
  }
}
