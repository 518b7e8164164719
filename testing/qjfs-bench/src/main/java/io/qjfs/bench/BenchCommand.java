package io.qjfs.bench;

import static io.qjfs.bench.driver.ClientGroup.RESERVED_DESCRIPTOR_COUNT;

import io.qjfs.bench.driver.ClientCredentials;
import io.qjfs.bench.driver.ClientGroup;
import io.qjfs.bench.report.ProgressLog;
import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.scenario.CheckpointAging;
import io.qjfs.bench.scenario.Scenario;
import io.qjfs.bench.scenario.ScenarioRunner;
import io.qjfs.bench.scenario.TargetCluster;
import io.qjfs.bench.workload.LoadSettings;
import io.qjfs.bench.workload.Mix;
import io.qjfs.bench.workload.SiteLoad;
import io.qjfs.bench.workload.SiteNamespace;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.harness.ClusterNetwork;
import io.qjfs.harness.LocalCluster;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.storagesim.site.SiteParameters;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.net.NetUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code qjfs bench}: starts a cluster, runs scenarios on it and stops it. */
@Command(
    name = "bench",
    description = "Run benchmark scenarios under the site workload, and check every answer.",
    footer = "%nExample:%n  qjfs bench steady failover-kill --scale 0.01 --json")
public final class BenchCommand implements Callable<Integer> {
  /** The exit code of every qjfs command whose check has found a problem. */
  static final int CHECK_FAILED = 3;

  private static final int SITE_EDITS_PER_SECOND = 26_000;
  private static final long MINIMUM_USABLE_BYTES = 256 << 20;
  private static final int MINIMUM_SIMULATOR_HEAP_MIB = 512;
  private static final int MAXIMUM_SIMULATOR_HEAP_MIB = 4096;

  @Parameters(
      arity = "1..*",
      paramLabel = "SCENARIO",
      completionCandidates = ScenarioNames.class,
      description = "One of: ${COMPLETION-CANDIDATES}; or gray-failure for its three parts.")
  List<String> scenarioNames = new ArrayList<>();

  List<Scenario> scenarios = new ArrayList<>();

  @Option(
      names = "--scale",
      paramLabel = "F",
      description =
          "Size of the namespace; 1 is 400 million inodes on 4,000 storage nodes (default: 0.01).")
  double scale = 0.01;

  @Option(
      names = "--site",
      paramLabel = "AGE",
      description =
          "Variant of the namespace and the traffic: aged, imported, zoned, striped or fresh"
              + " (default: aged).")
  SiteAge siteAge = SiteAge.AGED;

  @Option(
      names = "--load",
      paramLabel = "F",
      description = "Traffic; 1 is 69,000 operations/s (default: 1).")
  double load = 1;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of the namespace and the traffic (default: 1).")
  long seed = 1;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Duration of each scenario's main phase.")
  @Nullable Double seconds;

  @Option(
      names = "--scenario-seconds",
      split = ",",
      paramLabel = "SCENARIO=N",
      description = "Like --seconds, for single scenarios.")
  Map<Scenario, Double> secondsByScenario = new HashMap<>();

  @Option(
      names = "--warmup-seconds",
      paramLabel = "N",
      description = "Unmeasured load before the first scenario (default: 10).")
  double warmupSeconds = 10;

  @Option(
      names = "--mix",
      split = ",",
      paramLabel = "MIX",
      defaultValue = "site",
      description = "For throughput, overload and flood: site, reads or changes (default: site).")
  List<Mix> mixes = new ArrayList<>();

  @Option(names = "--json", description = "Print each result as one line of JSON.")
  boolean json;

  @Option(
      names = "--output-dir",
      paramLabel = "DIR",
      description = "Write latency timelines and plots to DIR.")
  @Nullable Path outputDirectory;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Client connections (default: 10,000, fewer below load 1).")
  @Nullable Integer connectionCount;

  @Option(
      names = "--storage-nodes",
      paramLabel = "N",
      description = "Simulated storage nodes (default: 4,000 times the scale).")
  @Nullable Integer storageNodeCount;

  @Option(
      names = "--driver-threads",
      paramLabel = "N",
      description = "Threads that send the load (default: 5/16 of the cores).")
  int threadCount = LoadSettings.getDefaultThreadCount();

  @Option(
      names = "--report-interval-ms",
      paramLabel = "N",
      description =
          "Minimum time between a storage node's incremental reports in pipelined scenarios"
              + " (default: 10).")
  int reportIntervalMillis = 10;

  @Option(
      names = "--empty-files",
      description = "Use files without blocks. Implied by a --cluster other than qjfs.")
  boolean emptyFiles;

  @Option(
      names = "--write-namespace",
      description =
          "Create the namespace through client calls. Implied by a --cluster other than qjfs.")
  boolean writeNamespace;

  @Option(
      names = "--generate-namespace",
      description =
          "Let another launcher generate the namespace, as testing/peer/hdfs-cluster can.")
  boolean generateNamespace;

  @Option(names = "--restored", description = "Restore the generated namespace as a backup.")
  boolean restored;

  @Option(names = "--standby-reads", description = "Send the reads to the standbys.")
  boolean standbyReads;

  @Mixin ClusterOptions clusterOptions = new ClusterOptions();

  /** Runs while the cluster starts. */
  private CompletableFuture<Void> driverWarmup = CompletableFuture.completedFuture(null);

  /** The names in the help text. */
  static final class ScenarioNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Stream.of(Scenario.values()).map(Scenario::toString).iterator();
    }
  }

  @Override
  public Integer call() throws IOException {
    scenarioNames.forEach(name -> scenarios.addAll(Scenario.parseName(name)));
    return runScenarios(new ProgressLog(System.err), this::printResult) ? 0 : CHECK_FAILED;
  }

  private void printResult(ScenarioResult result) {
    System.out.println(json ? result.formatJson() : result.formatText());
    if (json) {
      System.err.print(result.formatPhases());
    }
  }

  /** Returns false if {@link ScenarioRunner#hasFailed}, a node has died or the disk is full. */
  boolean runScenarios(ProgressLog log, Consumer<ScenarioResult> output) throws IOException {
    checkOptions();
    driverWarmup = CompletableFuture.runAsync(() -> SiteLoad.warmUpDriver(getConnectionCount()));
    int nodeCount =
        Objects.requireNonNullElse(
            storageNodeCount, SiteParameters.getDefaultNodeCount(scale, siteAge));
    boolean qjfs = clusterOptions.isQjfs();
    var model =
        new SiteModel(new SiteParameters(scale, seed, nodeCount, emptyFiles || !qjfs, siteAge));
    var namespace = new SiteNamespace(model, (qjfs || generateNamespace) && !writeNamespace);
    if (clusterOptions.clientDirectory != null) {
      List<InetSocketAddress> simulators =
          clusterOptions.simulators.stream().map(NetUtils::createSocketAddr).toList();
      return runOnCluster(
          TargetCluster.openRunning(
              clusterOptions.clientDirectory, clusterOptions.configFile, simulators),
          ClientCredentials.SIMPLE,
          namespace,
          log,
          output,
          Optional::empty);
    }
    List<String> overrides = qjfs && namespace.isGenerated() ? checkDiskSpace(model) : List.of();
    overrides.forEach(override -> log.printEvent("Disk space is low; setting " + override));
    Path directory =
        clusterOptions.directory != null
            ? clusterOptions.directory
            : Files.createTempDirectory("qjfs-bench");
    log.printEvent(
        "Starting a cluster for %,d inodes and %,d blocks in %s"
            .formatted(model.getInodeCount(), model.getBlockCount(), directory));
    boolean passed = false;
    try (ClusterNetwork network = createNetwork(directory);
        TokenRealm realm =
            clusterOptions.authentication == ClusterOptions.Authentication.TOKEN
                ? new TokenRealm()
                : null;
        LocalCluster cluster = startCluster(directory, namespace, overrides, realm)) {
      ClientCredentials credentials = ClientCredentials.SIMPLE;
      if (realm != null) {
        // The warm-up needs simple authentication, which is a global setting of Hadoop's client.
        driverWarmup.join();
        log.printEvent("Obtaining delegation tokens");
        credentials = realm.issueTokens(cluster.loadClientConfiguration(), getConnectionCount());
      }
      TargetCluster target = TargetCluster.openLocal(cluster, network, qjfs);
      passed =
          runOnCluster(
              target,
              credentials,
              namespace,
              log,
              output,
              () -> findFullDisk(directory).or(target::findDeadNode));
      if (passed && clusterOptions.directory == null) {
        target.killAllNodes();
      }
    } finally {
      if (!passed) {
        log.printEvent("The cluster's data and logs remain in " + directory);
      } else if (clusterOptions.directory == null) {
        FileUtil.fullyDelete(directory.toFile());
      }
    }
    return passed;
  }

  /** Returns the settings that a small disk needs, or throws if the run does not fit. */
  private List<String> checkDiskSpace(SiteModel model) throws IOException {
    double loadSeconds = warmupSeconds;
    for (Scenario scenario : scenarios) {
      loadSeconds +=
          Objects.requireNonNullElse(findSeconds(scenario), (double) scenario.getDefaultSeconds());
    }
    boolean agesCheckpoint =
        model.getParameters().isAged() && scenarios.stream().anyMatch(Scenario::restartsServer);
    long editCount =
        Math.round(
            SITE_EDITS_PER_SECOND * load * loadSeconds
                + (agesCheckpoint ? CheckpointAging.SITE_AGE_EDITS * scale : 0));
    Path directory =
        Objects.requireNonNullElse(
            clusterOptions.directory, Path.of(System.getProperty("java.io.tmpdir")));
    return DiskBudget.estimateBudget(model, clusterOptions.topology, scenarios, editCount)
        .addCheckpoints(restored ? clusterOptions.topology.namespaceServerCount : 0)
        .selectOverrides(DiskBudget.getUsableBytes(directory), directory);
  }

  private static Optional<String> findFullDisk(Path directory) throws IOException {
    long usableBytes = DiskBudget.getUsableBytes(directory);
    return usableBytes < MINIMUM_USABLE_BYTES
        ? Optional.of("The disk of %s is full: usableBytes=%d".formatted(directory, usableBytes))
        : Optional.empty();
  }

  private @Nullable Double findSeconds(Scenario scenario) {
    return secondsByScenario.containsKey(scenario) ? secondsByScenario.get(scenario) : seconds;
  }

  private void checkOptions() {
    checkPositive("--load", load);
    checkPositive("--seconds", Objects.requireNonNullElse(seconds, 1.0));
    checkPositive("--warmup-seconds", warmupSeconds);
    checkPositive("--connections", getConnectionCount());
    checkPositive("--driver-threads", threadCount);
    checkPositive("--report-interval-ms", reportIntervalMillis);
    secondsByScenario.values().forEach(value -> checkPositive("--scenario-seconds", value));
    scenarios.forEach(clusterOptions::checkSupport);
    clusterOptions.checkActiveCores();
    if (restored
        && (writeNamespace || clusterOptions.clientDirectory != null || !clusterOptions.isQjfs())) {
      throw new IllegalArgumentException("--restored needs a generated local qjfs cluster");
    }
    if (scenarios.contains(Scenario.JOURNAL_DELAYS) && Set.copyOf(scenarios).size() > 1) {
      throw new IllegalArgumentException(
          "journal-delays routes edits through proxies, so it cannot run with other scenarios");
    }
    if (clusterOptions.directory != null && Files.exists(clusterOptions.directory)) {
      throw new IllegalArgumentException("--dir already exists: " + clusterOptions.directory);
    }
    if (clusterOptions.clientDirectory != null
        && clusterOptions.simulators.isEmpty()
        && !emptyFiles) {
      throw new IllegalArgumentException(
          "--client-config needs either --simulator or --empty-files");
    }
    long descriptorLimit = ClientGroup.getDescriptorLimit();
    if (getConnectionCount() > descriptorLimit - RESERVED_DESCRIPTOR_COUNT) {
      throw new IllegalArgumentException(
          ("%d connections need %d file descriptors, but the limit is %d. Raise it with ulimit -n,"
                  + " lower --connections, or divide the load among several drivers with"
                  + " --client-config.")
              .formatted(
                  getConnectionCount(),
                  getConnectionCount() + RESERVED_DESCRIPTOR_COUNT,
                  descriptorLimit));
    }
  }

  private static void checkPositive(String option, double value) {
    if (!(value > 0 && Double.isFinite(value))) {
      throw new IllegalArgumentException(option + " must be a positive number: " + value);
    }
  }

  private int getConnectionCount() {
    return Objects.requireNonNullElse(
        connectionCount, LoadSettings.getDefaultConnectionCount(load));
  }

  private ClusterNetwork createNetwork(Path directory) throws IOException {
    var network =
        new ClusterNetwork(directory, () -> ClusterConfig.load(directory.resolve("qjfs.yaml")));
    if (scenarios.contains(Scenario.JOURNAL_DELAYS)) {
      network.addDelayedJournalLinks(
          LocalCluster.createIds("ns", clusterOptions.topology.namespaceServerCount),
          LocalCluster.createIds("jn", clusterOptions.topology.journalServerCount));
    }
    return network;
  }

  private LocalCluster startCluster(
      Path directory, SiteNamespace namespace, List<String> overrides, @Nullable TokenRealm realm) {
    SiteParameters site = namespace.getModel().getParameters();
    LocalCluster.Builder builder =
        LocalCluster.newBuilder(directory).setTimeout(TargetCluster.TIMEOUT);
    // These precede the user's settings, which replace them.
    overrides.forEach(override -> builder.addArguments("--set", override));
    // The storage port reserves an eighth for other users than that of the nodes.
    long storageConnectionCount = site.nodeCount() * 7L / 6;
    if (clusterOptions.isQjfs() && storageConnectionCount > ClientGroup.getDescriptorLimit() / 4) {
      builder.addArguments("--set", "resources.storage-connections=" + storageConnectionCount);
    }
    if (scenarios.contains(Scenario.STORAGE_LOSS)) {
      builder.setConfig("storage.dead-timeout", "1m");
    }
    builder
        .addArguments(clusterOptions.topology.getStartArguments().toArray(String[]::new))
        .addArguments(
            "--storage-nodes="
                + (clusterOptions.isQjfs() || storageNodeCount != null ? site.nodeCount() : 0))
        .addArguments(clusterOptions.startArguments.toArray(String[]::new));
    if (clusterOptions.launcher != null) {
      builder.setLauncher(clusterOptions.getLauncherCommand());
    }
    if (namespace.isGenerated()) {
      builder.addArguments(
          "--generate-scale=" + scale, "--generate-seed=" + seed, "--site=" + siteAge);
      if (clusterOptions.launcher == null) {
        builder.addArguments("--link-checkpoint");
      }
      if (restored) {
        builder.addArguments("--restore-generated");
      }
      if (site.emptyFiles()) {
        builder.addArguments("--generate-empty-files");
      }
    }
    // A growing heap blocks the simulator's event loops in page faults, which delays reports.
    long heapMebibytes =
        Math.min(
            MAXIMUM_SIMULATOR_HEAP_MIB,
            MINIMUM_SIMULATOR_HEAP_MIB + Math.round(2048 * scale + 512 * load));
    String simulatorVariable = "QJFS_STORAGE_SIM_OPTS";
    builder.setEnvironment(
        simulatorVariable,
        "-Xms%1$dm -XX:SoftMaxHeapSize=%1$dm -XX:+AlwaysPreTouch %2$s"
            .formatted(heapMebibytes, System.getenv().getOrDefault(simulatorVariable, "")));
    if (clusterOptions.activeCoreCount != null) {
      // Either server can become the active, so both size their thread pools for these cores.
      String variable = "QJFS_NAMESPACE_SERVER_OPTS";
      builder.setEnvironment(
          variable,
          System.getenv().getOrDefault(variable, "")
              + " -XX:ActiveProcessorCount="
              + clusterOptions.activeCoreCount);
    }
    if (scenarios.contains(Scenario.SLOW_JOURNAL) || scenarios.contains(Scenario.JOURNAL_DELAYS)) {
      builder.enableDiskFaults();
    }
    if (scenarios.contains(Scenario.MAINTENANCE) || scenarios.contains(Scenario.DECOMMISSION)) {
      builder.setEnvironment("QJFS_DISTINCT_ADDRESSES", "true");
      builder.setConfig("storage.exclude-file", directory.toAbsolutePath().resolve("exclude"));
    }
    if (realm != null) {
      realm.configureCluster(builder);
    }
    LocalCluster local = builder.start();
    if (clusterOptions.launcher == null) {
      // A local cluster's own client files have a longer timeout than the shipped ones.
      LocalCluster.runQjfs(clusterOptions.getClientConfigArguments(directory)).getOutputOrThrow();
    }
    return local;
  }

  private boolean runOnCluster(
      TargetCluster cluster,
      ClientCredentials credentials,
      SiteNamespace namespace,
      ProgressLog log,
      Consumer<ScenarioResult> output,
      RunSupervisor.Check check)
      throws IOException {
    if (clusterOptions.faultCommand != null) {
      cluster.setFaultCommand(clusterOptions.faultCommand);
    }
    if (standbyReads) {
      cluster.enableStandbyReads();
    }
    cluster.setFaultTimesFile(clusterOptions.faultTimesFile);
    var loadSettings =
        new LoadSettings(
            load, getConnectionCount(), threadCount, clusterOptions.isQjfs(), reportIntervalMillis);
    var settings =
        new ScenarioRunner.Settings(
            mixes,
            this::findSeconds,
            warmupSeconds,
            outputDirectory,
            clusterOptions.getSystemName(),
            clusterOptions.activeCoreCount);
    try (cluster;
        SiteLoad siteLoad = cluster.createLoad(namespace, credentials, loadSettings)) {
      var runner = new ScenarioRunner(cluster, siteLoad, log, settings);
      return RunSupervisor.superviseRun(
          () -> {
            runner.prepareCluster();
            driverWarmup.join();
            scenarios.forEach(scenario -> runner.runScenario(scenario, output));
            return !runner.hasFailed();
          },
          check,
          log);
    }
  }
}
