package io.qjfs.journal.runtime;

import io.netty.handler.ssl.SslContext;
import io.qjfs.common.net.Transport;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Rollback;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** An eligible journal client that records the events of its listener. */
final class RecordingClient implements JournalListener, AutoCloseable {
  private final JournalClientRuntime runtime;
  private final Thread progressThread;
  private long nextTxid;

  volatile long activeEpoch;
  volatile long commitTxid;
  volatile long confirmedSequence;
  volatile long purgedTxid;
  volatile long tailedBytes;
  volatile LongConsumer commitObserver = _ -> {};

  RecordingClient(
      RuntimeCluster cluster,
      String clientId,
      SslContext sslContext,
      List<JournalEndpoint> targets) {
    runtime =
        new JournalClientRuntime(
            Transport.newEventLoopGroup("journal-client", 1),
            new JournalBinding(cluster.clusterId, cluster.checkpointJournalId, _ -> {}),
            clientId,
            () -> targets,
            () -> sslContext,
            cluster.options,
            this,
            cluster.fatalErrors::add);
    submit(
        client -> {
          client.setEligible(true);
          client.start(LogPosition.ORIGIN);
        });
    progressThread =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  while (!Thread.interrupted()) {
                    submit(JournalClient::reportProgress);
                    LockSupport.parkNanos(100_000_000);
                  }
                });
  }

  void submit(Consumer<JournalClient> call) {
    runtime.getExecutor().execute(() -> call.accept(runtime.getClient()));
  }

  <T> T call(Function<JournalClient, T> call) {
    return CompletableFuture.supplyAsync(
            () -> call.apply(runtime.getClient()), runtime.getExecutor())
        .join();
  }

  /** Appends one edit whose payload starts with its txid, and returns that txid. */
  long appendEdit(int payloadBytes) {
    long epoch = activeEpoch;
    long txid = nextTxid++;
    ByteBuffer payload = ByteBuffer.allocate(payloadBytes).putLong(0, txid);
    submit(client -> client.append(epoch, txid, 1, payload));
    return txid;
  }

  @Override
  public void onEdits(List<Batch> batches) {
    batches.forEach(
        batch -> applyBatch(batch.getFirstTxid(), batch.getLastTxid(), batch.getPayload()));
  }

  private void applyBatch(long firstTxid, long lastTxid, ByteBuffer payload) {
    if (firstTxid != commitTxid + 1
        || (payload.hasRemaining() && payload.getLong(0) != firstTxid)) {
      throw new IllegalStateException(
          "Unexpected batch: firstTxid=%d, commitTxid=%d".formatted(firstTxid, commitTxid));
    }
    tailedBytes += payload.remaining();
    commitTxid = lastTxid;
    submit(client -> client.reportApplied(lastTxid));
  }

  @Override
  public void onActive(long epoch, long lastTxid) {
    nextTxid = lastTxid + 1;
    activeEpoch = epoch;
  }

  @Override
  public void onCommit(long epoch, long txid) {
    commitObserver.accept(txid);
    commitTxid = txid;
  }

  @Override
  public void onConfirm(long epoch, long requestSequence) {
    confirmedSequence = requestSequence;
  }

  @Override
  public void onStepDown(long epoch, long stepDownTxid, long lastSentTxid) {
    activeEpoch = 0;
  }

  @Override
  public void onActiveSuspected(boolean suspected) {}

  @Override
  public void onRolledBack(Rollback rollback) {}

  @Override
  public void onEditsPurged(long txid) {
    purgedTxid = txid;
  }

  @Override
  public void close() {
    progressThread.interrupt();
    runtime.close();
  }
}
