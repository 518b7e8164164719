package io.qjfs.simulation.cluster;

import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.MemberChange;
import io.qjfs.journal.PeerView;
import io.qjfs.journal.StoredCheckpoint;
import io.qjfs.journal.protocol.LogPosition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Shows a namespace server's appends and confirm requests to the invariants. */
record ObservedClient(NamespaceNode node, JournalClient client) implements JournalClient {
  @Override
  public void append(long epoch, long firstTxid, int editCount, ByteBuffer payload) {
    node.cluster.notifyObservers(
        observer ->
            observer.onAppend(epoch, firstTxid, firstTxid + editCount - 1, payload.slice()));
    client.append(epoch, firstTxid, editCount, payload);
  }

  @Override
  public void confirm(long epoch, long requestSequence) {
    node.cluster.notifyObservers(observer -> observer.onConfirmRequest(epoch, requestSequence));
    client.confirm(epoch, requestSequence);
  }

  @Override
  public void start(LogPosition applied) {
    client.start(applied);
  }

  @Override
  public void confirmStandby(long requestSequence) {
    node.cluster.notifyObservers(observer -> observer.onStandbyRequest(node, requestSequence));
    client.confirmStandby(requestSequence);
  }

  @Override
  public void reportApplied(long txid) {
    client.reportApplied(txid);
  }

  @Override
  public void reportProgress() {
    client.reportProgress();
  }

  @Override
  public void setEligible(boolean eligible) {
    client.setEligible(eligible);
  }

  @Override
  public boolean handOver(@Nullable String successorId) {
    return client.handOver(successorId);
  }

  @Override
  public void publishReport(boolean isPreferred, List<Long> values) {
    client.publishReport(isPreferred, values);
  }

  @Override
  public PeerView samplePeerView() {
    return client.samplePeerView();
  }

  @Override
  public void reportClientContact() {
    client.reportClientContact();
  }

  @Override
  public void reportRetriedCalls() {
    client.reportRetriedCalls();
  }

  @Override
  public void purge(long txid) {
    client.purge(txid);
  }

  @Override
  public void setServerIds(List<String> serverIds) {
    client.setServerIds(serverIds);
  }

  @Override
  public void enableMemberChanges() {
    client.enableMemberChanges();
  }

  @Override
  public @Nullable String changeMembers(MemberChange change, StoredCheckpoint checkpoint) {
    return client.changeMembers(change, checkpoint);
  }

  @Override
  public boolean forceClaim(Set<String> excludedIds, long checkpointTxid) {
    return client.forceClaim(excludedIds, checkpointTxid);
  }

  @Override
  public void reportUsedIncarnation(long incarnation) {
    client.reportUsedIncarnation(incarnation);
  }

  @Override
  public void endIncarnation(long epoch) {
    client.endIncarnation(epoch);
  }

  @Override
  public JournalStatus getStatus() {
    return client.getStatus();
  }
}
