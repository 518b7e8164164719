package io.qjfs.simulation.journal;

import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;

import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Rollback;
import io.qjfs.server.checkpoint.CheckpointRequirement;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.SimulatedThread;
import io.qjfs.simulation.environment.SimulationEnvironment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/** The smallest user of a {@link JournalClient}: its state is a hash of all committed batches. */
final class HashingServer implements JournalListener {
  private static final int MAX_UNCOMMITTED_BATCHES = 16;

  private record Version(long txid, long digest) {
    Version applyBatch(long lastTxid, ByteBuffer payload) {
      return new Version(lastTxid, 1_000_003 * digest + payload.hashCode());
    }
  }

  private final JournalWorkload workload;
  private final SimulationEnvironment environment;
  private final NamespaceNode node;
  private final SimulatedThread sequencer;
  private final SimulatedThread journalThread;
  private final Deque<Version> uncommitted = new ArrayDeque<>();
  private Version committed = new Version(0, 0);
  private long committedEpoch;
  private long activeEpoch;
  private long lastSequence;

  HashingServer(JournalWorkload workload, NamespaceNode node, SimulatedProcess process) {
    this.workload = workload;
    this.environment = workload.environment;
    this.node = node;
    this.sequencer = process.createThread();
    this.journalThread = process.createThread();
  }

  void start() {
    node.createClient(journalThread, sequencer, this);
    node.callClient(client -> client.setEligible(true));
    loadCheckpoint();
    sequencer.execute(this::generateCalls);
  }

  private void loadCheckpoint() {
    Map.Entry<LogPosition, Long> checkpoint = workload.checkpoints.getLocalCheckpoint(node);
    committedEpoch = checkpoint.getKey().epoch();
    committed = new Version(checkpoint.getKey().txid(), checkpoint.getValue());
    node.callClient(client -> client.start(checkpoint.getKey()));
  }

  private void generateCalls() {
    sequencer.schedule(
        environment.getRandom().nextLong(workload.maxCallIntervalNanos), this::generateCalls);
    node.callClient(JournalClient::reportProgress);
    workload.checkpoints.purgeJournal(node);
    if (!workload.loadRunning) {
      return;
    }
    if (workload.checkpoints.isCheckpointDue()) {
      writeCheckpoint();
    }
    long epoch = activeEpoch;
    if (epoch > 0) {
      for (long remaining = environment.drawLogUniform(1, 6); remaining > 0; remaining--) {
        appendBatch(epoch);
      }
      long requestSequence = ++lastSequence;
      node.callClient(client -> client.confirm(epoch, requestSequence));
    } else if (workload.hasStandbyReads) {
      long requestSequence = ++lastSequence;
      node.callClient(client -> client.confirmStandby(requestSequence));
    }
  }

  long writeCheckpoint() {
    workload.checkpoints.addCheckpoint(node, getPosition(), committed.digest());
    return committed.txid();
  }

  private LogPosition getPosition() {
    return new LogPosition(committedEpoch, committed.txid());
  }

  private void appendBatch(long epoch) {
    if (uncommitted.size() < MAX_UNCOMMITTED_BATCHES) {
      byte[] payload = new byte[(int) environment.drawLogUniform(8, 300)];
      environment.getRandom().nextBytes(payload);
      int editCount = environment.getRandom().nextInt(1, 4);
      Version latest = uncommitted.isEmpty() ? committed : uncommitted.getLast();
      uncommitted.add(latest.applyBatch(latest.txid() + editCount, ByteBuffer.wrap(payload)));
      node.callClient(
          client -> client.append(epoch, latest.txid() + 1, editCount, ByteBuffer.wrap(payload)));
    }
  }

  private void publishVersion(Version version) {
    committed = version;
    workload.sameNamespace.checkDigest(node, getPosition(), version.digest());
  }

  private void checkCommitTxid(long expectedTxid) {
    if (committed.txid() != expectedTxid) {
      throw new AssertionError(
          "P6: %s is at txid=%d, expected=%d".formatted(node, committed.txid(), expectedTxid));
    }
  }

  @Override
  public void onEdits(List<Batch> batches) {
    batches.forEach(this::applyBatch);
  }

  private void applyBatch(Batch batch) {
    sequencer.execute(
        () -> {
          checkCommitTxid(batch.getFirstTxid() - 1);
          committedEpoch = batch.getEpoch();
          publishVersion(committed.applyBatch(batch.getLastTxid(), batch.getPayload()));
          node.callClient(client -> client.reportApplied(batch.getLastTxid()));
        });
  }

  @Override
  public void onActive(long epoch, long lastTxid) {
    sequencer.execute(
        () -> {
          checkCommitTxid(lastTxid);
          activeEpoch = epoch;
        });
  }

  @Override
  public void onCommit(long epoch, long txid) {
    sequencer.execute(
        () -> {
          while (committed.txid() < txid) {
            publishVersion(uncommitted.remove());
            workload.acknowledgedCount++;
          }
          checkCommitTxid(txid);
        });
  }

  @Override
  public void onStepDown(long epoch, long commitTxid, long lastSentTxid) {
    sequencer.execute(
        () -> {
          checkCommitTxid(commitTxid);
          activeEpoch = 0;
          uncommitted.clear();
        });
  }

  @Override
  public void onEditsPurged(long purgedTxid) {
    workload.checkpoints.fetchCheckpoint(node, purgedTxid);
    sequencer.execute(this::loadCheckpoint);
  }

  @Override
  public void onRolledBack(Rollback rollback) {
    // The answer may have been in flight while its incarnation was forgotten.
    if (workload.checkpoints.isHidden(rollback.getCommitPosition())) {
      sequencer.schedule(SECOND, () -> onRolledBack(rollback));
      return;
    }
    workload.checkpoints.fetchCheckpoint(node, CheckpointRequirement.createAfterRollback(rollback));
    sequencer.execute(this::loadCheckpoint);
  }

  @Override
  public void onConfirm(long epoch, long requestSequence) {}

  @Override
  public void onActiveSuspected(boolean suspected) {}
}
