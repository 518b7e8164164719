package io.qjfs.bench.driver;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.client.RpcClient;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;

/**
 * Clients of one kind, divided among workers that each have a thread. One thread controls the
 * group; the arguments named {@code ...ByWorker} are evaluated on each worker's own thread.
 */
public final class ClientGroup implements AutoCloseable {
  /** Descriptors for jars, event loops, stock clients and the holders of open files. */
  private static final int BASE_DESCRIPTOR_COUNT = 1000;

  /** Those and the clients of the methods scenario. */
  public static final int RESERVED_DESCRIPTOR_COUNT = BASE_DESCRIPTOR_COUNT + 2000;

  private final EventLoopGroup eventLoops;
  private final List<Worker> workers;
  private final List<Function<String, Session>> sessionFactories;
  private int clientCount;

  private ClientGroup(
      String name,
      int workerCount,
      SplittableRandom random,
      Function<Worker, Function<String, Session>> sessionFactoryByWorker) {
    eventLoops = Transport.newEventLoopGroup(name, workerCount);
    workers =
        Stream.generate(() -> new Worker(eventLoops.next(), random.split()))
            .limit(workerCount)
            .toList();
    sessionFactories = workers.stream().map(sessionFactoryByWorker).toList();
  }

  /** Creates asynchronous clients that follow the retry rules in {@code configuration}. */
  public static ClientGroup createFastGroup(
      String name,
      int workerCount,
      Configuration configuration,
      ClientCredentials credentials,
      SplittableRandom random) {
    return createFastGroup(
        name, workerCount, ClientSettings.fromConfiguration(configuration), credentials, random);
  }

  static ClientGroup createFastGroup(
      String name,
      int workerCount,
      ClientSettings settings,
      ClientCredentials credentials,
      SplittableRandom random) {
    return new ClientGroup(
        name,
        workerCount,
        random,
        worker -> {
          var client = new RpcClient(worker.getEventLoop(), settings.timeouts());
          int descriptorCount =
              (int) ((getDescriptorLimit() - BASE_DESCRIPTOR_COUNT) / workerCount);
          var idleConnections =
              new IdleConnections(
                  worker.getEventLoop(), () -> descriptorCount - worker.getSessionCount());
          return user ->
              new FastSession(
                  worker, client, idleConnections, settings, user, credentials.findToken(user));
        });
  }

  /** Creates unmodified Hadoop clients, each with a thread of its own. */
  public static ClientGroup createStockGroup(
      String name,
      Configuration configuration,
      ClientCredentials credentials,
      SplittableRandom random) {
    return new ClientGroup(
        name,
        1,
        random,
        worker ->
            user -> new StockSession(worker.getEventLoop(), configuration, credentials, user));
  }

  public static long getDescriptorLimit() {
    return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
        .getMaxFileDescriptorCount();
  }

  public int getClientCount() {
    return clientCount;
  }

  public List<EventLoop> getEventLoops() {
    return workers.stream().map(Worker::getEventLoop).toList();
  }

  /** Stops the load and replaces every client. Clients connect on their first call. */
  public void setConnections(Connections connections) {

    clientCount = connections.count();
    int workerCount = workers.size();
    runOnWorkers(
        (worker, workerIndex) ->
            worker.replaceSessions(
                Math.ceilDiv(clientCount - workerIndex, workerCount),
                index ->
                    sessionFactories
                        .get(workerIndex)
                        .apply(connections.users().apply(index * workerCount + workerIndex)),
                connections.pipelined(),
                connections.replacementsPerSecond() / workerCount));
  }

  /** Replaces the current load by {@code operationsPerSecond} for the whole group. */
  public void startOpenLoop(
      IntFunction<Supplier<Operation>> sourceByWorker, double operationsPerSecond) {
    runOnWorkers(
        (worker, index) ->
            worker.startOpenLoop(sourceByWorker.apply(index), operationsPerSecond / clientCount));
  }

  /** Replaces the current load by {@code depth} concurrent operations for each client. */
  public void startClosedLoop(
      IntFunction<Iterator<? extends Operation>> operationsByWorker, int depth) {
    runOnWorkers((worker, index) -> worker.startClosedLoop(operationsByWorker.apply(index), depth));
  }

  /** Starts no further operations. Running ones continue. */
  public void stopLoad() {
    runOnWorkers((worker, _) -> worker.stopLoad());
  }

  /** Stops the load and closes all connections. Pending calls are resent after {@code duration}. */
  public void pauseClients(Duration duration) {
    runOnWorkers((worker, _) -> worker.pauseSessions(duration));
  }

  /** Returns whether every operation finished within {@code timeout}. */
  public boolean waitUntilIdle(Duration timeout) {
    var futures = new CompletableFuture<?>[workers.size()];
    runOnWorkers((worker, index) -> futures[index] = worker.getIdleFuture());
    return CompletableFuture.allOf(futures)
        .thenApply(_ -> true)
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  /** Returns what was recorded since the previous call. */
  public Measurement takeMeasurement() {
    // Allocated here, so that the workers only exchange a reference.
    Measurement[] measurements =
        workers.stream().map(_ -> new Measurement()).toArray(Measurement[]::new);
    runOnWorkers(
        (worker, index) -> measurements[index] = worker.swapMeasurement(measurements[index]));
    return Arrays.stream(measurements).reduce(Measurement::addMeasurement).orElseThrow();
  }

  /** The workers call {@code isTrackedDueTime} on their own threads. */
  public void trackSlowestCalls(LongPredicate isTrackedDueTime) {
    runOnWorkers((worker, _) -> worker.trackSlowestCalls(isTrackedDueTime));
  }

  /** Ends {@link #trackSlowestCalls}, and returns the slowest call of each client since then. */
  public List<CallSpan> takeSlowestCalls() {
    Queue<CallSpan> calls = new ConcurrentLinkedQueue<>();
    runOnWorkers((worker, _) -> calls.addAll(worker.takeSlowestCalls()));
    return List.copyOf(calls);
  }

  /** Returns how often the server that answers fast clients has changed. */
  public int getFailoverCount() {
    int[] versions = new int[workers.size()];
    runOnWorkers((worker, index) -> versions[index] = worker.getActiveVersion());
    return Math.max(0, Arrays.stream(versions).max().orElseThrow() - 1);
  }

  /** Returns the CPU time of each worker's thread. */
  public long[] getThreadCpuNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long[] nanos = new long[workers.size()];
    runOnWorkers((_, index) -> nanos[index] = threads.getCurrentThreadCpuTime());
    return nanos;
  }

  private void runOnWorkers(BiConsumer<Worker, Integer> action) {
    var futures = new CompletableFuture<?>[workers.size()];
    Arrays.setAll(
        futures,
        index ->
            CompletableFuture.runAsync(
                () -> action.accept(workers.get(index), index), workers.get(index).getEventLoop()));
    CompletableFuture.allOf(futures).join();
  }

  @Override
  public void close() {
    runOnWorkers((worker, _) -> worker.closeSessions());
    Transport.shutdownGroup(eventLoops);
  }
}
