package io.qjfs.faulttests.workload;

import io.qjfs.faulttests.history.NamespaceModel;
import io.qjfs.faulttests.timeline.CallKind;
import io.qjfs.faulttests.timeline.CallListener;
import io.qjfs.faulttests.workload.FailoverStrategy.RetryRule;
import io.qjfs.harness.Polling;
import io.qjfs.protocol.client.RpcTimeouts;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocolPB.PBHelperClient;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.StringUtils;

/**
 * Groups of concurrent clients whose calls are recorded and checked while they run. Groups share no
 * path, and linearizability is compositional, so each is checked by itself in bounded memory.
 */
public final class Workload implements AutoCloseable {
  /** The read timeout of the shipped client configuration, with pings added. */
  private static final RpcTimeouts TIMEOUTS = new RpcTimeouts(1000, 500, 1000);

  /** Long enough to receive what an isolated active answers when it steps down. */
  private static final RpcTimeouts NEW_CALL_ID_TIMEOUTS = new RpcTimeouts(1000, 10_000, 10_000);

  private static final int CLIENTS_PER_GROUP = 4;
  private static final int STANDBY_READER_INDEX = 2;
  private static final int GROUPS_PER_CONNECTION = 32;
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final WorkloadContext context;
  private final CallListener observer;
  private final List<ServerChannel> standbyChannels;
  private final SplittableRandom random;
  private final DistributedFileSystem fileSystem;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
  private final Map<RoundSequence, WorkloadClient> firstClientByGroup = new LinkedHashMap<>();

  /** Creates the workload's directory and starts the clients. */
  public Workload(ClusterEndpoints endpoints, WorkloadOptions options) throws IOException {
    this(endpoints, options, (_, _, _) -> {});
  }

  /** Also passes each call of a client that fails over to {@code observer}. */
  public Workload(ClusterEndpoints endpoints, WorkloadOptions options, CallListener observer)
      throws IOException {
    this.observer = observer;
    fileSystem = endpoints.openFileSystem();
    context = new WorkloadContext(endpoints, options);
    random = new SplittableRandom(options.seed());
    try {
      if (UserGroupInformation.isSecurityEnabled()) {
        context.token =
            PBHelperClient.convert(fileSystem.getDelegationToken(endpoints.superuser()));
      }
      standbyChannels = context.openStandbyChannels(TIMEOUTS);
      getStockProxy()
          .mkdirs(context.rootPath, new FsPermission(NamespaceModel.ROOT_PERMISSION), true);
      startClients();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Adds a client that changes a directory with snapshots, and checks that they never change. */
  public void startSnapshotClient() {
    startTask(new SnapshotClient(context, random.split())::runOperations);
  }

  public WorkloadReport getReport() {
    return context.statistics.createReport();
  }

  /** Adds a broken promise that was found outside the history. */
  public void addViolation(String description) {
    context.statistics.addViolation(description);
  }

  /** Returns whether a change that began after the {@link System#nanoTime} value has succeeded. */
  public boolean hasAcknowledgedChangeSince(long startNanos) {
    return context.statistics.latestAcknowledgedStartNanos.get() > startNanos;
  }

  /**
   * Returns the {@link System#nanoTime} value at which the latest answered read or successful
   * change began, or {@link Long#MIN_VALUE} if there is none.
   */
  public long getLatestServedStartNanos() {
    return Math.max(
        context.statistics.latestReadStartNanos.get(),
        context.statistics.latestAcknowledgedStartNanos.get());
  }

  /** Waits until {@code changeCount} more changes have succeeded, one of them begun after now. */
  public void waitForChanges(long changeCount) {
    long startNanos = System.nanoTime();
    long expectedCount = context.statistics.acknowledgedChanges.sum() + changeCount;
    Polling.waitForCount(
        expectedCount + " acknowledged changes",
        PROGRESS_TIMEOUT,
        context.statistics.acknowledgedChanges::sum,
        expectedCount);
    Polling.waitForValue(
        "the acknowledgment of a new change",
        PROGRESS_TIMEOUT,
        this::getReport,
        _ -> hasAcknowledgedChangeSince(startNanos));
  }

  /** Stops the clients and checks the remaining rounds. The cluster must be able to serve. */
  public WorkloadReport finishAndCheck() {
    context.finishing = true;
    tasks.forEach(CompletableFuture::join);
    firstClientByGroup.forEach(
        (rounds, client) ->
            startTask(
                () -> {
                  for (Round round : rounds.endAllRounds()) {
                    client.finishRound(round);
                  }
                }));
    tasks.forEach(CompletableFuture::join);
    return getReport();
  }

  /** Stops the clients without further checks. */
  @Override
  public void close() throws IOException {
    context.finishing = true;
    threads.shutdownNow();
    context.close();
    fileSystem.close();
  }

  private void startClients() {
    List<List<ServerChannel>> channelsByClient = new ArrayList<>();
    for (int group = 0; group < context.options.groupCount(); group++) {
      var rounds = new RoundSequence(context, "group" + group, random.split());
      if (group % GROUPS_PER_CONNECTION == 0) {
        channelsByClient.clear();
      }
      for (int index = 0; index < CLIENTS_PER_GROUP; index++) {
        // The clients of a group use different connections, and so different server threads.
        if (index == channelsByClient.size()) {
          channelsByClient.add(
              context.openChannels(
                  getRetryRule(index) == RetryRule.SAME_CALL_ID ? TIMEOUTS : NEW_CALL_ID_TIMEOUTS));
        }
        WorkloadClient client = createClient(group, index, channelsByClient.get(index));
        firstClientByGroup.putIfAbsent(rounds, client);
        startTask(() -> client.runOperations(rounds));
      }
    }
    if (context.endpoints.acceptsPipelinedClients()) {
      startProber(context.openChannels(RpcTimeouts.STOCK_DEFAULTS));
      startProber(context.openStandbyChannels(RpcTimeouts.STOCK_DEFAULTS));
    }
  }

  private void startProber(List<ServerChannel> channels) {
    var prober = new ServerProber(context, channels);
    List<RoundSequence> groups = List.copyOf(firstClientByGroup.keySet());
    SplittableRandom proberRandom = random.split();
    startTask(
        () ->
            prober.runProbes(
                groups, proberRandom, probe -> threads.execute(() -> runTask(probe::run))));
  }

  private WorkloadClient createClient(int group, int index, List<ServerChannel> channels) {
    boolean isStock =
        (index == 0 && group < context.options.stockClientCount())
            || !context.endpoints.acceptsPipelinedClients();
    String name = "group" + group + (isStock ? "-stock" : "-client") + index;
    var executor = new OperationExecutor(context, name);

    CallStrategy strategy =
        isStock
            ? operation -> executor.executeOperation(getStockProxy(), operation)
            : new FailoverStrategy(
                context, executor, channels, getRetryRule(index), random.split());
    if (index == STANDBY_READER_INDEX && !isStock) {
      strategy =
          new StandbyReadStrategy(context, executor, standbyChannels, strategy, random.split());
    }
    CallKind kind = isStock ? CallKind.METADATA : CallKind.PIPELINED;
    return new WorkloadClient(context, name, kind, observer, strategy, random.split());
  }

  private static RetryRule getRetryRule(int clientIndex) {
    return clientIndex == CLIENTS_PER_GROUP - 1 ? RetryRule.NEW_CALL_ID : RetryRule.SAME_CALL_ID;
  }

  private ClientProtocol getStockProxy() {
    return fileSystem.getClient().getNamenode();
  }

  private void startTask(Task task) {
    tasks.add(CompletableFuture.runAsync(() -> runTask(task), threads));
  }

  private void runTask(Task task) {
    try {
      task.run();
    } catch (IOException | InterruptedException | RuntimeException e) {
      addViolation("A client stopped with an exception: " + StringUtils.stringifyException(e));
    }
  }
}
