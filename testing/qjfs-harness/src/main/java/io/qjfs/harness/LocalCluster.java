package io.qjfs.harness;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.jspecify.annotations.Nullable;

/**
 * Controls a cluster of real processes through a launcher: {@code bin/qjfs cluster} or any other
 * program with the same commands, such as {@code testing/peer/hdfs-cluster}. Thread-safe.
 *
 * <pre>{@code
 * try (LocalCluster cluster = LocalCluster.newBuilder(directory).start();
 *     DistributedFileSystem fileSystem = cluster.openFileSystem()) {
 *   cluster.killNode(cluster.waitForActive());
 *   fileSystem.mkdirs(new Path("/a"));
 * }
 * }</pre>
 */
public final class LocalCluster implements AutoCloseable {
  private final Path directory;
  private final List<String> launcher;
  private final List<String> startArguments;
  private final Map<String, String> environment;
  private final Duration timeout;
  private final @Nullable PortRange portRange;
  private final @Nullable DiskFaults diskFaults;
  private final Optional<StatusProvider> statusProvider;
  private final ExitCommand stopAtExit;

  /** The settings of a cluster. */
  public static final class Builder {
    private final Path directory;
    private final List<String> startArguments = new ArrayList<>();
    private final Map<String, String> environment = new HashMap<>();
    private @Nullable List<String> launcher;
    private Duration timeout = Duration.ofMinutes(2);
    private boolean hasDiskFaults;

    private Builder(Path directory) {
      this.directory = directory.toAbsolutePath();
    }

    /** Replaces the default launcher, {@code bin/qjfs cluster}. */
    public Builder setLauncher(List<String> command) {
      launcher = List.copyOf(command);
      return this;
    }

    /** Adds arguments of {@code start}. Without {@code --base-port}, a free range is reserved. */
    public Builder addArguments(String... arguments) {
      startArguments.addAll(List.of(arguments));
      return this;
    }

    /** Overrides a configuration key of the servers. */
    public Builder setConfig(String key, Object value) {
      return addArguments("--set", key + "=" + value);
    }

    /** Sets an environment variable of the launcher, which the nodes inherit. */
    public Builder setEnvironment(String name, String value) {
      environment.put(name, value);
      return this;
    }

    /** Sets the timeout of the cluster's wait methods. The default is 2 minutes. */
    public Builder setTimeout(Duration timeout) {
      this.timeout = timeout;
      return this;
    }

    /** Makes {@link LocalCluster#getDiskFaults} available. Needs a C compiler. */
    public Builder enableDiskFaults() {
      hasDiskFaults = true;
      return this;
    }

    /** Starts the cluster and returns once an active serves requests. */
    public LocalCluster start() {
      LocalCluster cluster = new LocalCluster(this);
      try {
        cluster.startAllNodes();
      } catch (RuntimeException e) {
        try {
          cluster.close();
        } catch (RuntimeException closeFailure) {
          e.addSuppressed(closeFailure);
        }
        throw e;
      }
      return cluster;
    }
  }

  private LocalCluster(Builder builder) {
    directory = builder.directory;
    launcher =
        builder.launcher != null
            ? builder.launcher
            : List.of(findQjfsScript().toString(), "cluster");
    statusProvider =
        builder.launcher == null
            ? ServiceLoader.load(StatusProvider.class).findFirst()
            : Optional.empty();
    timeout = builder.timeout;
    startArguments = new ArrayList<>(builder.startArguments);
    environment = new HashMap<>(builder.environment);
    diskFaults = builder.hasDiskFaults ? DiskFaults.compileLibrary() : null;
    if (diskFaults != null) {
      environment.putAll(diskFaults.getEnvironment());
    }
    boolean hasBasePort = startArguments.stream().anyMatch(text -> text.startsWith("--base-port"));
    portRange = hasBasePort ? null : PortRange.reserveFreeRange();
    if (portRange != null) {
      startArguments.addAll(List.of("--base-port", Integer.toString(portRange.getBasePort())));
    }
    stopAtExit = new ExitCommand(buildCommand("stop", List.of()), environment);
  }

  /** Returns a builder for a cluster in {@code directory}, which is new, empty or a cluster's. */
  public static Builder newBuilder(Path directory) {
    return new Builder(directory);
  }

  /** Returns the IDs that a launcher gives to the nodes of one role, such as jn1, jn2 and jn3. */
  public static List<String> createIds(String prefix, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(number -> prefix + number).toList();
  }

  /** Returns the property {@code qjfs.launcher}, or bin/qjfs in or above the working directory. */
  public static Path findQjfsScript() {
    String configured = System.getProperty("qjfs.launcher");
    if (configured != null) {
      return Path.of(configured);
    }
    for (Path path = Path.of("").toAbsolutePath(); path != null; path = path.getParent()) {
      if (Files.isExecutable(path.resolve("bin/qjfs"))) {
        return path.resolve("bin/qjfs");
      }
    }
    throw new IllegalStateException("Cannot find bin/qjfs; set the system property qjfs.launcher");
  }

  /** Runs {@code bin/qjfs} with {@code arguments}. */
  public static Commands.Result runQjfs(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(findQjfsScript().toString());
    return Commands.runCommand(command, Map.of());
  }

  private Commands.Result runLauncher(String subcommand, List<String> arguments) {
    return Commands.runCommand(buildCommand(subcommand, arguments), environment);
  }

  private List<String> buildCommand(String subcommand, List<String> arguments) {
    List<String> command = new ArrayList<>(launcher);
    command.addAll(List.of(subcommand, "--dir", directory.toString()));
    command.addAll(arguments);
    return command;
  }

  /** Starts each node that is not running, and returns once an active serves requests. */
  public void startAllNodes() {
    runLauncher("start", startArguments).getOutputOrThrow();
  }

  /** Raises the number of Apache DataNodes, and starts every stopped node. */
  public void setDataNodeCount(int count) {
    runLauncher("start", List.of("--data-nodes=" + count)).getOutputOrThrow();
  }

  /** Stops every node and keeps the data. */
  public void stopAllNodes() {
    runLauncher("stop", List.of()).getOutputOrThrow();
  }

  /** Starts a stopped node without waiting for it to catch up. */
  public void startNode(String id) {
    runLauncher("start-node", List.of(id)).getOutputOrThrow();
  }

  public ClusterStatus getStatus() {
    try {
      return ClusterStatus.parseJson(
          statusProvider.isPresent()
              ? statusProvider.get().getStatusJson(directory)
              : runLauncher("status", List.of("--json")).getOutputOrThrow());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the PID with which node {@code id} was last started. */
  public long getPid(String id) {
    return Long.parseLong(readFile(directory.resolve(id).resolve("pid")).strip());
  }

  /** Returns whether the node's process exists, frozen or not. */
  public boolean isRunning(String id) {
    return ProcessStat.readState(directory.resolve(id), getPid(id)) != ProcessStat.State.ABSENT;
  }

  /** Sends {@code signal} to the node and returns at once. */
  public void sendSignal(String id, Signal signal) {
    signal.sendTo(getRunningPid(id));
  }

  private long getRunningPid(String id) {
    if (!isRunning(id)) {
      throw new IllegalStateException("The node is not running: id=" + id);
    }
    return getPid(id);
  }

  /** Like {@link #killNode}, but a namespace server's next process takes over its memory. */
  public void killJvm(String id) {
    killJvms(List.of(id));
  }

  /** Like {@link #killJvm}, for all of {@code ids} at once. */
  public void killJvms(List<String> ids) {
    ids.forEach(id -> sendSignal(id, Signal.KILL));
    ids.forEach(this::waitForExit);
  }

  /** Sends SIGKILL, waits until the process has exited, and discards its retained memory. */
  public void killNode(String id) {
    killNodes(List.of(id));
  }

  /** Like {@link #killNode}, for all of {@code ids} at once. */
  public void killNodes(List<String> ids) {
    killJvms(ids);
    ids.forEach(this::discardRetainedMemory);
  }

  /** Like {@link #killNode}, with SIGTERM. */
  public void terminateNode(String id) {
    sendSignal(id, Signal.TERM);
    waitForExit(id);
    discardRetainedMemory(id);
  }

  /** Makes a stopped namespace server start as after a reboot, from a peer or a checkpoint. */
  public void discardRetainedMemory(String id) {
    File[] markers =
        getDataDirectory(id).toFile().listFiles((_, name) -> name.startsWith("retained-memory-"));
    Stream.ofNullable(markers).flatMap(Arrays::stream).forEach(FileUtil::fullyDelete);
  }

  /** Stops the node and its watchdog, so that its connections stay open and silent. */
  public void freezeNode(String id) {
    signalChildren(id, Signal.STOP);
    freezeJvm(id);
  }

  /** Stops only the node's own process. A namespace server's watchdog resets its connections. */
  public void freezeJvm(String id) {
    sendSignal(id, Signal.STOP);
  }

  public void resumeNode(String id) {
    sendSignal(id, Signal.CONT);
    signalChildren(id, Signal.CONT);
  }

  private void signalChildren(String id, Signal signal) {
    for (ProcessHandle child :
        ProcessHandle.of(getRunningPid(id)).orElseThrow().children().toList()) {
      // It outlives a killed server, so nothing would resume it.
      if (child.info().commandLine().orElse("").contains("qjfs-memory-keeper")) {
        continue;
      }
      try {
        signal.sendTo(child.pid());
      } catch (IllegalStateException e) {
        if (child.isAlive()) {
          throw e;
        }
      }
    }
  }

  /** Deletes the data directory of a stopped node, as if its disk had been replaced. */
  public void wipeNode(String id) {
    if (isRunning(id)) {
      throw new IllegalStateException("Cannot wipe a running node: id=" + id);
    }
    Path dataDirectory = getDataDirectory(id);
    if (Files.exists(dataDirectory) && !FileUtil.fullyDelete(dataDirectory.toFile())) {
      throw new IllegalStateException("Cannot delete " + dataDirectory);
    }
  }

  public void waitForExit(String id) {
    Polling.waitUntil("the exit of " + id, timeout, () -> !isRunning(id));
  }

  /** Returns the first status that satisfies {@code condition}. */
  public ClusterStatus waitForStatus(String description, Predicate<ClusterStatus> condition) {
    return Polling.waitForValue(
        description + " in " + directory, timeout, this::getStatus, condition);
  }

  public void waitForState(String id, String state) {
    waitForStatus(id + "=" + state, status -> status.getNode(id).state().equals(state));
  }

  /** Waits for an active and returns its ID. */
  public String waitForActive() {
    return Objects.requireNonNull(
        waitForStatus("an active", status -> status.active() != null).active());
  }

  /** Waits for a standby that is ready to take over and returns its ID. */
  public String waitForStandby() {
    return waitForStatus("a standby", status -> !status.getStandbyIds().isEmpty())
        .getStandbyIds()
        .getFirst();
  }

  /** Waits until {@link ClusterStatus#isHealthy}. */
  public ClusterStatus waitUntilHealthy() {
    return Polling.waitForValue(
        "a healthy cluster in " + directory,
        timeout,
        Polling.CLUSTER_PROBE_INTERVAL,
        this::getStatus,
        ClusterStatus::isHealthy);
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getDataDirectory(String id) {
    return directory.resolve(id).resolve("data");
  }

  public String readLog(String id) {
    return readFile(directory.resolve(id).resolve("server.log"));
  }

  public DiskFaults getDiskFaults() {
    return Objects.requireNonNull(diskFaults, "Builder.enableDiskFaults was not called");
  }

  /** Returns a new copy of the configuration that the launcher wrote for stock clients. */
  public Configuration loadClientConfiguration() {
    return StockClients.loadConfiguration(directory.resolve("client"));
  }

  /** Opens a new stock client as the user who started the cluster, who is its superuser. */
  public DistributedFileSystem openFileSystem() throws IOException {
    return openFileSystem(System.getProperty("user.name"));
  }

  /** Opens a new stock client as {@code user}. The caller closes it. */
  public DistributedFileSystem openFileSystem(String user) throws IOException {
    return StockClients.openFileSystem(loadClientConfiguration(), user);
  }

  private static String readFile(Path path) {
    try {
      return Files.readString(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops every node and releases the ports. The directory stays. */
  @Override
  public void close() {
    try (portRange;
        diskFaults) {
      stopAllNodes();
      stopAtExit.cancelCommand();
    }
  }
}
