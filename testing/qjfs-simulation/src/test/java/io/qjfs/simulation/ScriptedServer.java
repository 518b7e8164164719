package io.qjfs.simulation;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Rollback;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.SimulatedThread;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A namespace server that appends only when a test tells it to, and records what it applies. */
final class ScriptedServer implements JournalListener {
  final NamespaceNode node;
  final List<String> appliedEdits = new ArrayList<>();
  private final NavigableMap<Long, String> uncommittedEdits = new TreeMap<>();
  long checkpointTxid;
  long activeEpoch;
  long confirmedSequence;
  long purgedTxid;
  Rollback rollback;
  boolean activeSuspected;
  boolean reportsAppliedEdits;
  private long lastTxid;
  private final NavigableMap<Long, CompletableFuture<Optional<List<String>>>> reads =
      new TreeMap<>();

  ScriptedServer(NamespaceNode node) {
    this.node = node;
  }

  void start(SimulatedProcess process) {
    appliedEdits.clear();
    uncommittedEdits.clear();
    process.addExitHandler(_ -> activeEpoch = 0);
    SimulatedThread sequencer = process.createThread();
    node.createClient(process.createThread(), sequencer, this);
    node.callClient(client -> client.start(new LogPosition(0, checkpointTxid)));
    reportProgress(sequencer);
  }

  private void reportProgress(SimulatedThread sequencer) {
    node.callClient(JournalClient::reportProgress);
    sequencer.schedule(100 * MILLISECOND, () -> reportProgress(sequencer));
  }

  void setEligible(boolean eligible) {
    node.callClient(client -> client.setEligible(eligible));
  }

  /** Forces a claim, as if the applied state were in a checkpoint. Completes with the answer. */
  CompletableFuture<Boolean> forceClaim(String... excludedIds) {
    CompletableFuture<Boolean> accepted = new CompletableFuture<>();
    node.callClient(
        client ->
            accepted.complete(client.forceClaim(Set.of(excludedIds), getReceivedTxid(client))));
    return accepted;
  }

  private long getReceivedTxid(JournalClient client) {
    client.reportApplied(Long.MAX_VALUE);
    return client.getStatus().appliedTxid();
  }

  void appendEdit(String edit) {
    assertThat(isActive()).isTrue();
    long epoch = activeEpoch;
    long txid = ++lastTxid;
    uncommittedEdits.put(txid, edit);
    node.callClient(client -> client.append(epoch, txid, 1, StandardCharsets.UTF_8.encode(edit)));
  }

  void requestConfirmation(long requestSequence) {
    long epoch = activeEpoch;
    node.callClient(client -> client.confirm(epoch, requestSequence));
  }

  /** Completes with the edits that a standby read shows, or empty if the read is refused. */
  CompletableFuture<Optional<List<String>>> readOnStandby() {
    long requestSequence = reads.size();
    reads.put(requestSequence, new CompletableFuture<>());
    node.callClient(client -> client.confirmStandby(requestSequence));
    return reads.get(requestSequence);
  }

  @Override
  public void onStandbyConfirm(long requestSequence, boolean isCurrent) {
    Optional<List<String>> result = Optional.of(List.copyOf(appliedEdits)).filter(_ -> isCurrent);
    reads.headMap(requestSequence, true).values().forEach(read -> read.complete(result));
  }

  boolean isActive() {
    return activeEpoch > 0;
  }

  @Override
  public void onEdits(List<Batch> batches) {
    batches.stream()
        .map(Batch::getPayload)
        .filter(ByteBuffer::hasRemaining)
        .forEach(payload -> appliedEdits.add(StandardCharsets.UTF_8.decode(payload).toString()));
    if (reportsAppliedEdits) {
      node.callClient(client -> client.reportApplied(batches.getLast().getLastTxid()));
    }
  }

  @Override
  public void onActive(long epoch, long epochStartTxid) {
    activeEpoch = epoch;
    lastTxid = epochStartTxid;
  }

  @Override
  public void onCommit(long epoch, long txid) {
    Map<Long, String> committed = uncommittedEdits.headMap(txid, true);
    appliedEdits.addAll(committed.values());
    committed.clear();
  }

  @Override
  public void onConfirm(long epoch, long requestSequence) {
    confirmedSequence = requestSequence;
  }

  @Override
  public void onStepDown(long epoch, long commitTxid, long lastSentTxid) {
    activeEpoch = 0;
    uncommittedEdits.clear();
  }

  @Override
  public void onActiveSuspected(boolean suspected) {
    activeSuspected = suspected;
  }

  @Override
  public void onRolledBack(Rollback reported) {
    rollback = reported;
  }

  @Override
  public void onEditsPurged(long txid) {
    purgedTxid = txid;
  }
}
