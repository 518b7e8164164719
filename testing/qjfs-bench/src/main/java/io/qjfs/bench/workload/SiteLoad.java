package io.qjfs.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.EventLoop;
import io.qjfs.bench.driver.CallSpan;
import io.qjfs.bench.driver.ClientCredentials;
import io.qjfs.bench.driver.ClientGroup;
import io.qjfs.bench.driver.Connections;
import io.qjfs.bench.driver.DriverWarmup;
import io.qjfs.bench.driver.Measurement;
import io.qjfs.bench.driver.Operation;
import io.qjfs.storagesim.ReplicaWriter;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.storagesim.site.SiteParameters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.ipc.Client;
import org.jspecify.annotations.Nullable;

/**
 * The site's traffic against one cluster: a fast driver, three kinds of stock client and the
 * holders of open files, plus task clients for work outside the site workload. One thread controls
 * it.
 */
public final class SiteLoad implements AutoCloseable {
  /** The parent of every run's directory. The load changes nothing outside it. */
  public static final String BENCH_DIRECTORY = "/bench";

  public static final int PIPELINED_CONNECTION_COUNT = 256;

  private static final String SUPERUSER = System.getProperty("user.name");
  private static final int STOCK_THREAD_COUNT = 32;
  private static final int STOCK_OPERATIONS_PER_SECOND = 320;
  private static final int STOCK_WARMUP_OPERATION_COUNT = 10_000;
  private static final double REPLACEMENTS_PER_CONNECTION_SECOND =
      50.0 / LoadSettings.SITE_CONNECTION_COUNT;
  private static final int OUTPUT_DIRECTORY_COUNT = 64;
  private static final int SITE_LEDGER_FILE_COUNT = 60_000;
  private static final int MINIMUM_LEDGER_FILE_COUNT = 512;
  private static final int SITE_OPEN_FILE_COUNT = 50_000;
  private static final int HOLDER_CONNECTION_COUNT = 32;
  private static final String HOLDER_USER = SiteModel.getOwnerName(SiteModel.OWNER_COUNT - 1);
  private static final int BULK_DEPTH = 8;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration PROGRESS_INTERVAL = Duration.ofMinutes(2);

  private final SiteNamespace namespace;
  private final Configuration configuration;
  private final ClientCredentials credentials;
  private final List<InetSocketAddress> simulators;
  private final LongFunction<Set<Integer>> replicaNodesByBlock;
  private final LoadSettings settings;
  private final SplittableRandom random;
  private final String runDirectory;
  private final List<String> outputDirectories;
  private final List<Clients> allClients = new ArrayList<>();
  private final StorageLoss storageLoss = new StorageLoss();
  private final Clients fastClients;
  private final Clients stockClients;
  private final Clients providerClients;
  private final Clients taskClients;
  private final Clients defaultTimeoutClients;
  private final Clients holderClients;
  private final OpenFiles openFiles;
  private final boolean aged;

  /** The user of the task clients. */
  private String taskUser = "";

  private Measurement errors = new Measurement();
  private long sampleStartNanos = System.nanoTime();

  /** A group with one generator for each of its workers. */
  private record Clients(ClientGroup group, List<OperationGenerator> generators) {
    void startOpenLoop(Mix mix, double operationsPerSecond) {
      group.startOpenLoop(
          index -> () -> generators.get(index).newOperation(mix), operationsPerSecond);
    }

    void startClosedLoop(Function<OperationGenerator, Iterator<Operation>> source, int depth) {
      group.startClosedLoop(index -> source.apply(generators.get(index)), depth);
    }

    void startClosedLoop(Mix mix, int depth) {
      startClosedLoop(
          generator -> Stream.generate(() -> generator.newOperation(mix)).iterator(), depth);
    }
  }

  /**
   * {@code simulators} are the control addresses of the storage simulator's processes, and {@code
   * replicaNodesByBlock} asks them which nodes store a block.
   */
  public SiteLoad(
      SiteNamespace namespace,
      Configuration configuration,
      ClientCredentials credentials,
      List<InetSocketAddress> simulators,
      LongFunction<Set<Integer>> replicaNodesByBlock,
      LoadSettings settings) {
    this.namespace = namespace;
    this.configuration = configuration;
    this.credentials = credentials;
    this.simulators = simulators;
    this.replicaNodesByBlock = replicaNodesByBlock;
    this.settings = settings;
    random = new SplittableRandom(~namespace.getModel().getParameters().seed());
    // Not seeded, so that several drivers can share a cluster.
    runDirectory =
        BENCH_DIRECTORY
            + "/run-"
            + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    outputDirectories =
        IntStream.range(0, OUTPUT_DIRECTORY_COUNT)
            .mapToObj(
                index ->
                    "%s/sequencing-department-%d/variant-calling-project-%02d/pipeline-output-batch-%02d"
                        .formatted(getLedgerDirectory(), index % 4, index % 16, index))
            .toList();
    int threadCount = Math.min(settings.threadCount(), settings.connectionCount());
    fastClients =
        addClients(
            ClientGroup.createFastGroup("driver", threadCount, configuration, credentials, random),
            (int)
                Math.max(
                    MINIMUM_LEDGER_FILE_COUNT,
                    SITE_LEDGER_FILE_COUNT * Math.min(1, settings.load()) / threadCount));
    stockClients =
        addClients(
            ClientGroup.createStockGroup("stock", configuration, credentials, random),
            MINIMUM_LEDGER_FILE_COUNT);

    providerClients =
        addClients(
            ClientGroup.createStockGroup(
                "provider", ClientConfigurations.addProvider(configuration), credentials, random),
            MINIMUM_LEDGER_FILE_COUNT);
    taskClients =
        addClients(
            ClientGroup.createFastGroup("task", threadCount, configuration, credentials, random),
            SITE_LEDGER_FILE_COUNT);
    Configuration defaultTimeouts = ClientConfigurations.restoreDefaultTimeouts(configuration);
    defaultTimeoutClients =
        addClients(
            ClientGroup.createStockGroup("default-timeout", defaultTimeouts, credentials, random),
            defaultTimeouts,
            MINIMUM_LEDGER_FILE_COUNT);
    holderClients =
        addClients(ClientGroup.createFastGroup("holder", 1, configuration, credentials, random), 0);
    SiteParameters site = namespace.getModel().getParameters();
    aged = site.isAged();
    openFiles =
        new OpenFiles(
            runDirectory + "/logs",
            aged ? (int) (SITE_OPEN_FILE_COUNT * Math.min(1, settings.load())) : 0,
            !site.emptyFiles());
  }

  private Clients addClients(ClientGroup group, int ledgerFileCount) {
    return addClients(group, configuration, ledgerFileCount);
  }

  private Clients addClients(
      ClientGroup group, Configuration groupConfiguration, int ledgerFileCount) {
    int timeoutMillis = Client.getRpcTimeout(groupConfiguration);
    Duration closeTimeout =
        Duration.ofMillis(timeoutMillis > 0 ? timeoutMillis : Integer.MAX_VALUE);
    List<OperationGenerator> generators = new ArrayList<>();
    for (EventLoop eventLoop : group.getEventLoops()) {
      var context =
          new FileWrite.Context(
              new ReplyChecker(replicaNodesByBlock, storageLoss),
              new ReplicaWriter(eventLoop, simulators),
              storageLoss,
              closeTimeout,
              namespace.getModel().getParameters().isAged());
      String workerName = "task%d.%d".formatted(allClients.size(), generators.size());
      var ledger =
          new ChangeLedger(
              namespace.getModel(),
              context,
              outputDirectories,
              workerName,
              ledgerFileCount,
              random.split());
      generators.add(new OperationGenerator(namespace, context, ledger, random.split()));
    }
    allClients.add(new Clients(group, generators));
    return allClients.getLast();
  }

  public LoadSettings getSettings() {
    return settings;
  }

  public StorageLoss getStorageLoss() {
    return storageLoss;
  }

  public SiteNamespace getNamespace() {
    return namespace;
  }

  /**
   * Returns a directory that belongs to this run. The load uses its children {@code output}, {@code
   * logs} and {@code large}.
   */
  public String getRunDirectory() {
    return runDirectory;
  }

  private String getLedgerDirectory() {
    return runDirectory + "/output";
  }

  public DistributedFileSystem openSuperuserFileSystem() throws IOException {
    return credentials.openFileSystem(configuration, SUPERUSER);
  }

  /** Returns the user of heavy operations, who on the aged site is the owner of the root. */
  private String getOperator() {
    return aged && namespace.isGenerated() ? namespace.getModel().newInode().getOwner() : SUPERUSER;
  }

  public DistributedFileSystem openOperatorFileSystem() throws IOException {
    return credentials.openFileSystem(configuration, getOperator());
  }

  /** Makes the JVM compile the driver's reconnection path. It needs no cluster. */
  public static void warmUpDriver(int connectionCount) {
    try {
      DriverWarmup.runWarmup(
          new Reads.GetMissingFileInfo(BENCH_DIRECTORY.getBytes(US_ASCII)), 3 * connectionCount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Creates the clients, the output directories, and the files that the first changes act on. */
  public void prepareClients() throws IOException {
    try (DistributedFileSystem fileSystem = openSuperuserFileSystem()) {
      List<String> directories = new ArrayList<>(outputDirectories);
      if (aged) {
        directories.add(openFiles.getDirectory());
      }
      for (String directory : directories) {
        var path = new org.apache.hadoop.fs.Path(directory);
        fileSystem.mkdirs(path);
        fileSystem.setPermission(path, new FsPermission(0777));
      }
    }
    var threads = new Connections(STOCK_THREAD_COUNT, SiteModel::getOwnerName, false, 0);
    stockClients.group.setConnections(threads);
    if (settings.providerClients()) {
      providerClients.group.setConnections(threads);
    }
    if (aged) {
      defaultTimeoutClients.group.setConnections(threads);
    }
    if (openFiles.getFileCount() > 0) {
      holderClients.group.setConnections(
          new Connections(HOLDER_CONNECTION_COUNT, _ -> HOLDER_USER, false, 0));
      runIndexedOperations(
          holderClients,
          BULK_DEPTH,
          openFiles.getFileCount(),
          (generator, index) -> openFiles.newCreate(generator.getContext(), index));
    }
    setPipelined(false);
    List<Clients> siteClients =
        List.of(fastClients, stockClients, providerClients, defaultTimeoutClients);
    siteClients.forEach(
        clients ->
            clients.startClosedLoop(generator -> generator.getLedger().newInitialCreates(), 1));
    // At their regular rate, the stock clients' code would be compiled during the scenarios.
    for (Clients clients : List.of(stockClients, providerClients, defaultTimeoutClients)) {
      finishOperations(clients);
      clients.startClosedLoop(
          generator ->
              Stream.generate(() -> generator.newOperation(Mix.SITE))
                  .limit(Math.round(STOCK_WARMUP_OPERATION_COUNT * Math.min(1, settings.load())))
                  .iterator(),
          1);
    }
    siteClients.forEach(this::finishOperations);
  }

  /** Replaces the fast driver's clients by 256 pipelining ones, or by the site's. */
  public void setPipelined(boolean pipelined) {
    int count = pipelined ? PIPELINED_CONNECTION_COUNT : settings.connectionCount();
    setClients(
        new Connections(
            count,
            index -> SiteModel.getOwnerName(index % SiteModel.OWNER_COUNT),
            pipelined,
            pipelined ? 0 : count * REPLACEMENTS_PER_CONNECTION_SECOND));
  }

  /** Replaces the fast driver's clients. */
  public void setClients(Connections connections) {
    fastClients.group.setConnections(connections);
  }

  /** Stops the fast driver, whose clients disconnect and resend their calls after the pause. */
  public void pauseClients(Duration duration) {
    fastClients.group.pauseClients(duration);
  }

  /** Returns the number of the fast driver's clients. */
  public int getClientCount() {
    return fastClients.group.getClientCount();
  }

  /** Returns the CPU time of each of the fast driver's threads. */
  public long[] getThreadCpuNanos() {
    return fastClients.group.getThreadCpuNanos();
  }

  /** Starts the site mix at the configured load. */
  public void startSiteLoad() {
    startOpenLoop(Mix.SITE, getConfiguredRate(Mix.SITE));
  }

  /** Returns the operations per second of {@code mix} at the configured load. */
  public double getConfiguredRate(Mix mix) {
    return mix.getOperationsPerSecond() * settings.load();
  }

  /** Sets the fast driver's rate. The other clients add a small fixed rate. */
  public void startOpenLoop(Mix mix, double operationsPerSecond) {
    fastClients.startOpenLoop(mix, operationsPerSecond);
    stockClients.startOpenLoop(mix, STOCK_OPERATIONS_PER_SECOND);
    providerClients.startOpenLoop(mix, STOCK_OPERATIONS_PER_SECOND);
    defaultTimeoutClients.startOpenLoop(mix, STOCK_OPERATIONS_PER_SECOND);
    startRenewals();
  }

  private void startRenewals() {
    holderClients.group.startOpenLoop(_ -> openFiles::newRenewal, openFiles.getRenewalsPerSecond());
  }

  /** Makes each stock client with the shipped configuration keep one operation running. */
  public void startStockClosedLoop(Mix mix) {
    stockClients.startClosedLoop(mix, 1);
  }

  /** Makes each client of the fast driver keep {@code depth} operations running. */
  public void startClosedLoop(Mix mix, int depth) {
    fastClients.startClosedLoop(mix, depth);
    startRenewals();
  }

  /** Adds one client that keeps {@code depth} operations running, until {@link #stopTaskLoad}. */
  public void startFlood(Mix mix, int depth) {
    connectTaskClients(getOperator(), 1);
    taskClients.startClosedLoop(mix, depth);
  }

  /** Writes the files that {@link #startReadFlood} needs. */
  public void writeLargeFiles() {
    runTask(
        SUPERUSER,
        ExpensiveRead.FILE_COUNT,
        1,
        ExpensiveRead.FILE_COUNT,
        (generator, index) ->
            ExpensiveRead.newFileWrite(
                generator, namespace.getModel(), getLargeFileDirectory(), index));
  }

  private String getLargeFileDirectory() {
    return runDirectory + "/large";
  }

  /** Adds clients that each repeat {@code read}. */
  public void startReadFlood(Connections connections, ExpensiveRead read) {
    replaceTaskClients(connections);
    taskClients.startClosedLoop(
        generator ->
            Stream.generate(
                    () ->
                        read.newOperation(generator, namespace.getModel(), getLargeFileDirectory()))
                .iterator(),
        1);
  }

  /** Adds clients with an open-loop load of their own. */
  public void startTaskLoad(Connections connections, Mix mix, double operationsPerSecond) {
    replaceTaskClients(connections);
    taskClients.startOpenLoop(mix, operationsPerSecond);
  }

  private void replaceTaskClients(Connections connections) {
    taskUser = "";
    taskClients.group.setConnections(connections);
  }

  /** Returns the added clients' calls since the previous measurement. */
  public Measurement takeTaskMeasurement() {
    return takeMeasurement(taskClients);
  }

  /** Like {@link #takeTaskMeasurement}, but first ends their load and waits for its operations. */
  public Measurement stopTaskLoad() {
    taskClients.group.stopLoad();
    return finishOperations(taskClients);
  }

  /** Stops all load and waits for the running operations. */
  public void stopLoad() {
    allClients.forEach(clients -> clients.group.stopLoad());
    for (Clients clients : allClients) {
      if (!clients.group.waitUntilIdle(DRAIN_TIMEOUT)) {
        throw new IllegalStateException(
            "Calls are unanswered %d s after the load stopped"
                .formatted(DRAIN_TIMEOUT.toSeconds()));
      }
    }
  }

  /** Returns the calls that have finished since the previous sample. */
  public LoadSample takeSample() {
    Measurement fast = takeMeasurement(fastClients);
    long nowNanos = System.nanoTime();
    double seconds = (nowNanos - sampleStartNanos) / 1e9;
    sampleStartNanos = nowNanos;
    Measurement stock = takeMeasurement(stockClients);
    return new LoadSample(
        seconds,
        fast.addMeasurement(stock).addMeasurement(takeMeasurement(holderClients)),
        stock,
        takeMeasurement(providerClients),
        takeMeasurement(defaultTimeoutClients));
  }

  /** Starts to record the slowest call of each client that counts toward the stall. */
  public void trackSlowestCalls(LongPredicate isTrackedDueTime) {
    Stream.of(fastClients, stockClients, holderClients)
        .forEach(clients -> clients.group.trackSlowestCalls(isTrackedDueTime));
  }

  /** Ends {@link #trackSlowestCalls}, and returns those calls. */
  public List<CallSpan> takeSlowestCalls() {
    return Stream.of(fastClients, stockClients, holderClients)
        .flatMap(clients -> clients.group.takeSlowestCalls().stream())
        .toList();
  }

  /** Every measurement passes through here, so that no error is dropped with a warm-up sample. */
  private Measurement takeMeasurement(Clients clients) {
    Measurement measurement = clients.group.takeMeasurement();
    errors.addErrors(measurement);
    return measurement;
  }

  /** Counts a wrong answer that a scenario has found by itself. */
  public void recordWrongAnswer(String description) {
    errors.recordWrongAnswer(description);
  }

  /** Returns all wrong answers and failed calls since the previous call of this method. */
  public Measurement takeErrors() {
    allClients.forEach(this::takeMeasurement);
    Measurement result = errors;
    errors = new Measurement();
    return result;
  }

  /** Returns how often the server that answers the fast driver has changed. */
  public int getFailoverCount() {
    return fastClients.group.getFailoverCount();
  }

  /**
   * Reads back every file that the acknowledged changes have left, and checks that no other exists
   * and that the open files are still open. The load must be stopped and all written replicas
   * reported.
   *
   * @return the number of files
   */
  public long verifyChanges() {
    runIndexedOperations(
        holderClients,
        BULK_DEPTH,
        openFiles.getFileCount(),
        (_, index) -> openFiles.newCheck(index));
    connectTaskClients(getOperator(), PIPELINED_CONNECTION_COUNT);
    allClients.forEach(clients -> clients.startClosedLoop(OperationGenerator::newLedgerReads, 1));
    allClients.forEach(this::finishOperations);
    List<ChangeLedger> ledgers =
        allClients.stream()
            .flatMap(clients -> clients.generators.stream())
            .map(OperationGenerator::getLedger)
            .toList();
    List<WrittenEntry> entries =
        ledgers.stream().flatMap(ledger -> ledger.getEntries().stream()).toList();
    List<WrittenFile> files =
        entries.stream().flatMap(entry -> entry.getCompleteFiles().stream()).toList();
    // An aborted operation has an unknown effect, and was already counted as an error.
    if (ledgers.stream().allMatch(ChangeLedger::isComplete)) {
      long length = files.stream().mapToLong(WrittenFile::getLength).sum();
      long directoryCount =
          countFixedDirectories() + entries.stream().filter(WrittenEntry::isDirectory).count();
      checkContentSummary(
          getLedgerDirectory(),
          ExpectedSummary.createForWrittenFiles(files.size(), directoryCount, length));
    }
    return files.size();
  }

  /** Counts the ledger directory, the output directories and those between them. */
  private long countFixedDirectories() {
    return outputDirectories.stream()
        .flatMap(
            directory ->
                Stream.iterate(
                    directory,
                    path -> !path.equals(runDirectory),
                    path -> path.substring(0, path.lastIndexOf('/'))))
        .distinct()
        .count();
  }

  private void checkContentSummary(String path, ExpectedSummary expected) {
    runTask(getOperator(), 1, 1, 1, (_, _) -> new Reads.GetContentSummary(path, expected));
  }

  /** Creates the site's directories through client calls. */
  public Measurement writeDirectories() {
    return writeInodes(1, namespace.getModel().getDirectoryCount() - 1);
  }

  /** Creates or replaces every file of the site through client calls. The load must be stopped. */
  public Measurement writeFiles() {
    return writeInodes(
        namespace.getModel().getDirectoryCount(), namespace.getModel().getFileCount());
  }

  private Measurement writeInodes(long firstIndex, long count) {
    namespace.markRewritten();
    startRenewals();
    return runTask(
        SUPERUSER,
        PIPELINED_CONNECTION_COUNT,
        BULK_DEPTH,
        count,
        (generator, index) -> generator.newInodeWrite(firstIndex + index));
  }

  /** Creates {@code count} empty files outside the ledgers. */
  public Measurement writeEmptyFiles(long count, LongFunction<String> pathByIndex) {
    return runTask(
        SUPERUSER,
        PIPELINED_CONNECTION_COUNT,
        BULK_DEPTH,
        count,
        (generator, index) ->
            generator.newUntrackedWrite(
                pathByIndex.apply(index).getBytes(US_ASCII), 0, 0644, 0644));
  }

  /** Runs {@code count} reads of the site workload. */
  public Measurement runReads(int count) {
    return runTask(
        getOperator(),
        PIPELINED_CONNECTION_COUNT,
        1,
        count,
        (generator, _) -> generator.newOperation(Mix.READS));
  }

  /** Lists every page of one of the site's directories. */
  public Measurement listDirectory(long directoryIndex) {
    return runTask(
        getOperator(), 1, 1, 1, (generator, _) -> generator.newFullListing(directoryIndex));
  }

  /** Runs {@code count} operations as the superuser, one at a time on each of the clients. */
  public Measurement runOperations(
      int clientCount, long count, LongFunction<Operation> operationByIndex) {
    return runTask(SUPERUSER, clientCount, 1, count, (_, index) -> operationByIndex.apply(index));
  }

  private Measurement runTask(
      String user,
      int clientCount,
      int depth,
      long count,
      BiFunction<OperationGenerator, Long, @Nullable Operation> factory) {
    connectTaskClients(user, clientCount);
    return runIndexedOperations(taskClients, depth, count, factory);
  }

  private Measurement runIndexedOperations(
      Clients clients,
      int depth,
      long count,
      BiFunction<OperationGenerator, Long, @Nullable Operation> factory) {
    var nextIndex = new AtomicLong();
    clients.startClosedLoop(
        generator ->
            Stream.generate(nextIndex::getAndIncrement)
                .takeWhile(index -> index < count)
                .<Operation>mapMulti(
                    (index, sink) ->
                        Optional.ofNullable(factory.apply(generator, index)).ifPresent(sink))
                .iterator(),
        depth);
    return finishOperations(clients);
  }

  private void connectTaskClients(String user, int clientCount) {
    if (taskClients.group.getClientCount() != clientCount || !user.equals(taskUser)) {
      taskUser = user;
      taskClients.group.setConnections(new Connections(clientCount, _ -> user, true, 0));
    }
  }

  /** Waits for a closed loop of any length, as long as it makes progress. */
  private Measurement finishOperations(Clients clients) {
    var total = new Measurement();
    while (!clients.group.waitUntilIdle(PROGRESS_INTERVAL)) {
      Measurement period = takeMeasurement(clients);
      if (period.getOperationCount() == 0) {
        throw new IllegalStateException(
            "No operation succeeded in %d s".formatted(PROGRESS_INTERVAL.toSeconds()));
      }
      total.addMeasurement(period);
    }
    return total.addMeasurement(takeMeasurement(clients));
  }

  @Override
  public void close() {
    allClients.forEach(clients -> clients.group.close());
  }
}
