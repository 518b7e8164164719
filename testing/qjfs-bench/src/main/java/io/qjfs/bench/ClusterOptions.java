package io.qjfs.bench;

import static java.util.Objects.requireNonNull;

import io.qjfs.bench.scenario.Scenario;
import io.qjfs.harness.LoopbackFaults;
import io.qjfs.harness.LossBursts;
import io.qjfs.harness.TopologyOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Stack;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options of {@code qjfs bench} that select the cluster. */
final class ClusterOptions {
  @Option(
      names = "--cluster",
      paramLabel = "CMD",
      description = "Use another launcher, such as testing/peer/hdfs-cluster.")
  @Nullable String launcher;

  @Option(
      names = "--cluster-option",
      paramLabel = "ARG",
      parameterConsumer = ArgumentConsumer.class,
      description =
          "Pass an argument to the launcher's start command, as in --cluster-option=--heap=8g."
              + " Repeatable.")
  List<String> startArguments = new ArrayList<>();

  /** How clients authenticate. */
  enum Authentication {
    SIMPLE,
    TOKEN
  }

  @Option(
      names = "--authentication",
      paramLabel = "METHOD",
      description =
          "simple, or token for a SASL handshake with a delegation token on every connection"
              + " (default: simple).")
  Authentication authentication = Authentication.SIMPLE;

  @Option(
      names = "--default-files",
      description = "Give the clients of a local cluster the files without --fast-failover.")
  boolean usesDefaultFiles;

  @Mixin TopologyOptions topology = new TopologyOptions();

  @Option(
      names = "--active-cores",
      paramLabel = "N",
      description = "Size the namespace servers for N cores, and confine the active to N cores.")
  @Nullable Integer activeCoreCount;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Create the cluster in this new directory and keep it (default: a temporary one).")
  @Nullable Path directory;

  @Option(
      names = "--client-config",
      paramLabel = "DIR",
      description = "Load a running cluster, whose core-site.xml and hdfs-site.xml are in DIR.")
  @Nullable Path clientDirectory;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "With --client-config: the cluster's configuration file, for digests and standby lag.")
  @Nullable Path configFile;

  @Option(
      names = "--simulator",
      paramLabel = "HOST:PORT",
      description = "With --client-config: the control address of a storage simulator. Repeatable.")
  List<String> simulators = new ArrayList<>();

  @Option(
      names = "--fault-command",
      paramLabel = "CMD",
      description =
          "With --client-config and --config: a shell command that injects faults. An action and a"
              + " server ID are appended.")
  @Nullable String faultCommand;

  @Option(
      names = "--fault-times",
      paramLabel = "FILE",
      description = "For observe: a file with the Unix time of each fault, read after the load.")
  @Nullable Path faultTimesFile;

  /** Also accepts an argument such as --set=KEY=VALUE, which names an option of this command. */
  static final class ArgumentConsumer implements IParameterConsumer {
    @Override
    public void consumeParameters(Stack<String> arguments, ArgSpec option, CommandSpec command) {
      if (arguments.isEmpty()) {
        throw new ParameterException(command.commandLine(), "--cluster-option needs an argument");
      }
      option.<List<String>>getValue().add(arguments.pop());
    }
  }

  /** Returns the arguments of qjfs that write the client files of the local cluster. */
  String[] getClientConfigArguments(Path clusterDirectory) {
    List<String> arguments = new ArrayList<>(List.of("client-config", "--force"));
    arguments.add("--config=" + clusterDirectory.resolve("qjfs.yaml"));
    arguments.add("--output=" + clusterDirectory.resolve("client"));
    if (!usesDefaultFiles) {
      arguments.add("--fast-failover");
    }
    return arguments.toArray(String[]::new);
  }

  List<String> getLauncherCommand() {
    return List.of(requireNonNull(launcher).strip().split("\\s+"));
  }

  /** Returns the launcher's file name without the suffix "-cluster". */
  String getSystemName() {
    return launcher == null
        ? "qjfs"
        : getLauncherCommand().getFirst().replaceAll("^.*/|-cluster$", "");
  }

  boolean isQjfs() {
    return getSystemName().equals("qjfs");
  }

  void checkActiveCores() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    if (activeCoreCount == null) {
      return;
    }
    if (clientDirectory != null || !isQjfs()) {
      throw new IllegalArgumentException("--active-cores needs a local qjfs cluster");
    }
    if (activeCoreCount < 1 || activeCoreCount > coreCount) {
      throw new IllegalArgumentException(
          "--active-cores must be between 1 and %d: %d".formatted(coreCount, activeCoreCount));
    }
  }

  /** Throws if this kind of cluster cannot run {@code scenario}. */
  void checkSupport(Scenario scenario) {
    if (authentication == Authentication.TOKEN
        && (clientDirectory != null || !isQjfs() || scenario == Scenario.METHODS)) {
      throw new IllegalArgumentException(
          "--authentication token needs a local qjfs cluster and a scenario other than methods");
    }
    if (clientDirectory != null) {
      checkRunningClusterSupport(scenario);
    } else if (faultCommand != null) {
      throw new IllegalArgumentException("--fault-command needs --client-config");
    } else if (scenario.isGrayFailure() && isQjfs() && !LoopbackFaults.isSupported()) {
      throw new IllegalArgumentException(
          scenario + " needs iproute2 and the right to create a network namespace with unshare");
    }
    if (scenario == Scenario.SOAK && LoopbackFaults.isSupported() && !LossBursts.isInstalled()) {
      throw new IllegalArgumentException("soak needs nft, from the package nftables");
    }
    if (scenario.getRequirement().needsQjfs() && !isQjfs()) {
      throw new IllegalArgumentException(
          scenario + " needs qjfs, so it cannot run with --cluster " + launcher);
    }
  }

  private void checkRunningClusterSupport(Scenario scenario) {
    String problem =
        switch (scenario.getRequirement()) {
          case NONE -> null;
          case ADMIN -> configFile == null ? "needs --config with --client-config" : null;
          case FAULTS, QJFS_FAULTS ->
              configFile == null || faultCommand == null
                  ? "needs --config and --fault-command with --client-config"
                  : null;
          case LOCAL, LOCAL_QJFS ->
              "controls the cluster's processes, so it cannot run with --client-config";
        };
    if (problem != null) {
      throw new IllegalArgumentException(scenario + " " + problem);
    }
  }
}
