package io.qjfs.server.pipeline;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.Rollback;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.namespace.call.ServerAction;
import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.namespace.memory.MemoryLimits;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.protocol.FakeCall;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.dispatch.CallObserver;
import io.qjfs.server.dispatch.ObservedChange;
import io.qjfs.server.dispatch.ServerRole;
import io.qjfs.server.dispatch.TaskScheduler;
import io.qjfs.server.forwarding.CallerAuthorizer;
import io.qjfs.server.forwarding.ForwardingChannel;
import io.qjfs.server.forwarding.ForwardingService;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.server.state.EditBatch;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateVersion;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.inode.InodeAttributes;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** One request pipeline on the test's thread. The test acts as the journal. */
public final class PipelineFixture implements TaskScheduler, RebuildListener, AutoCloseable {
  /** The defaults, except for a trash interval of one second. */
  private static final NamespaceOptions OPTIONS =
      new NamespaceOptions(
          "root",
          "supergroup",
          3,
          128L << 20,
          1L << 20,
          1 << 20,
          Duration.ofMinutes(1),
          Duration.ofMinutes(20),
          Duration.ofSeconds(1),
          true);

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Runnable> pausedSequencerTasks = new ArrayList<>();
  private boolean isSequencerPaused;
  private final List<Runnable> timers = new ArrayList<>();
  final BlockManager blocks =
      new BlockManager(BlockOptions.newBuilder().build(), () -> 0, this, Random::new);
  public final ReplicatedState state =
      new ReplicatedState(
          NamespaceStore.createEmpty(
              1 << 26, blocks.getBlockListener(), new InodeAttributes("root", "root", 0755, 0, 0)),
          new RetryTable(new RetryLimits(4, 100, 1000, 2)));
  public final ClientMethods methods =
      new ClientMethods(
          OPTIONS,
          blocks,
          new MemoryAdmission(
              new MemoryLimits(1 << 26, 1 << 20),
              state.getStore(),
              blocks::getIndexBytes,
              state.getRetryTable()::getClientRecordBytes),
          () -> null);
  final List<ServerAction> observedActions = new ArrayList<>();
  final List<ServerAction> abortedActions = new ArrayList<>();
  public final RequestPipeline pipeline =
      new RequestPipeline(
          state,
          methods,
          new SequencerThread(),
          InstantSource.system(),
          newRole -> this.role = newRole,
          action -> isCommitted -> (isCommitted ? observedActions : abortedActions).add(action),
          this);
  ForwardingChannel.Connector connector = ForwardingChannel.Connector.DISCONNECTED;
  CallerAuthorizer authorizer = CompletableFuture::completedFuture;
  final ForwardingService forwarding;
  public final List<RpcCall> observedCalls = new ArrayList<>();
  public final RpcHandler handler;
  public final List<EditBatch> appendedBatches = new ArrayList<>();
  public long lastSequence;
  long usedIncarnation;
  long endedEpoch;
  public long timeNanos;
  public long lastTimerDelayNanos;

  /** Whether the tasks of the long reads' worker wait for {@link #runWorkerTasks}. */
  public boolean isWorkerPaused;

  private final ArrayDeque<Runnable> workerTasks = new ArrayDeque<>();

  /** The time by which the event loop's clock advances whenever it is read. */
  long clockStepNanos;

  boolean isObserverCongested;
  boolean isEligible;
  int mismatchCount;
  int handoverCount;
  int clientContactCount;
  int retriedCallReportCount;
  ServerRole role = new ServerRole.Standby();

  public PipelineFixture() {
    this(2);
  }

  PipelineFixture(int serverCount) {
    forwarding =
        new ForwardingService(
            "local",
            serverCount,
            (serverId, listener) -> connector.openChannel(serverId, listener),
            caller -> authorizer.authorizeCaller(caller));
    handler =
        forwarding.createHandler(
            this,
            forwarder ->
                pipeline.createHandler(this, new WorkerThread(), new Observer(), forwarder));
    Object journal =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {JournalClient.class},
            (_, method, arguments) -> {
              switch (method.getName()) {
                case "append" ->
                    appendedBatches.add(
                        new EditBatch(
                            (long) arguments[1], (int) arguments[2], (ByteBuffer) arguments[3]));
                case "confirmStandby" -> lastSequence = (long) arguments[0];
                case "confirm" -> lastSequence = (long) arguments[1];
                case "reportUsedIncarnation" ->
                    usedIncarnation = Math.max(usedIncarnation, (long) arguments[0]);
                case "endIncarnation" -> endedEpoch = (long) arguments[0];
                case "setEligible" -> isEligible = (boolean) arguments[0];
                case "reportClientContact" -> clientContactCount++;
                case "reportRetriedCalls" -> retriedCallReportCount++;
                case "handOver" -> {
                  handoverCount++;
                  return true;
                }
                default -> {}
              }
              return null;
            });
    pipeline.start((JournalClient) journal, this);
    runTasks();
  }

  /** Delivers an epoch-start record and the promotion. */
  public void becomeActive(long epoch) {
    long txid = state.getCommittedVersion().txid() + 1;
    pipeline.onEdits(List.of(Batch.encode(epoch, txid, 1, ByteBuffer.allocate(0))));
    pipeline.onActive(epoch, txid);
    runTasks();
  }

  public FakeCall sendCall(FakeCall call) {
    handler.handleCall(call);
    handler.handleReadComplete();
    runTasks();
    return call;
  }

  /** Delivers the calls in one iteration, and completes their confirm round in epoch 1. */
  public List<FakeCall> sendAndConfirmCalls(List<FakeCall> calls) {
    calls.forEach(handler::handleCall);
    handler.handleReadComplete();
    runTasks();
    pipeline.onConfirm(1, lastSequence);
    runTasks();
    return calls;
  }

  public void runWorkerTasks() {
    tasks.addAll(workerTasks);
    workerTasks.clear();
    runTasks();
  }

  public void commitAppendedBatches() {
    pipeline.onCommit(((ServerRole.Active) role).epoch(), appendedBatches.getLast().getLastTxid());
    runTasks();
  }

  /** Replays the first epoch of writer. */
  public void replayBatches(PipelineFixture writer) {
    pipeline.onEdits(List.of(Batch.encode(1, 1, 1, ByteBuffer.allocate(0))));
    pipeline.onEdits(
        writer.appendedBatches.stream()
            .map(batch -> Batch.encode(1, batch.firstTxid(), batch.editCount(), batch.payload()))
            .toList());
    runTasks();
  }

  public void pauseSequencer() {
    isSequencerPaused = true;
  }

  public void resumeSequencer() {
    isSequencerPaused = false;
    tasks.addAll(pausedSequencerTasks);
    pausedSequencerTasks.clear();
    runTasks();
  }

  /** Fires every pending timer once. */
  public void runTimers() {
    tasks.addAll(timers);
    timers.clear();
    runTasks();
  }

  public void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  @Override
  public long getTimeNanos() {
    timeNanos += clockStepNanos;
    return timeNanos;
  }

  @Override
  public void scheduleTask(Runnable task, long delayNanos) {
    lastTimerDelayNanos = delayNanos;
    timers.add(task);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void onDigestMismatch(StateVersion localVersion) {
    mismatchCount++;
  }

  @Override
  public void onEditsPurged(long purgedTxid) {
    throw new AssertionError("Unexpected purge");
  }

  @Override
  public void onRolledBack(Rollback rollback) {
    throw new AssertionError("Unexpected rollback");
  }

  @Override
  public void close() {
    state.close();
    blocks.close();
  }

  private final class Observer implements CallObserver {
    @Override
    public boolean isCongested() {
      return isObserverCongested;
    }

    @Override
    public void recordCall(
        RpcCall call, ObservedChange change, RemoteError error, long latencyNanos) {
      observedCalls.add(call);
    }
  }

  private final class WorkerThread extends SequencerThread {
    @Override
    public void execute(Runnable task) {
      (isWorkerPaused ? workerTasks : tasks).add(task);
    }
  }

  private class SequencerThread implements TaskScheduler {
    @Override
    public long getTimeNanos() {
      return timeNanos;
    }

    @Override
    public void scheduleTask(Runnable task, long delayNanos) {
      timers.add(task);
    }

    @Override
    public void execute(Runnable task) {
      (isSequencerPaused ? pausedSequencerTasks : tasks).add(task);
    }
  }
}
