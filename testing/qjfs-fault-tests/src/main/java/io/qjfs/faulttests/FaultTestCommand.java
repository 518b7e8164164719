package io.qjfs.faulttests;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.faulttests.contents.ContentOptions;
import io.qjfs.faulttests.contents.ContentReport;
import io.qjfs.faulttests.contents.ContentWorkload;
import io.qjfs.faulttests.faults.ClusterProbe;
import io.qjfs.faulttests.faults.FaultCluster;
import io.qjfs.faulttests.faults.FaultType;
import io.qjfs.faulttests.timeline.CallLog;
import io.qjfs.faulttests.timeline.FaultReportCommand;
import io.qjfs.faulttests.timeline.ServedCallTimeline;
import io.qjfs.faulttests.workload.ClusterEndpoints;
import io.qjfs.faulttests.workload.Workload;
import io.qjfs.faulttests.workload.WorkloadOptions;
import io.qjfs.faulttests.workload.WorkloadReport;
import io.qjfs.harness.StockClients;
import io.qjfs.harness.TopologyOptions;
import io.qjfs.storagesim.AddressConverter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.security.UserGroupInformation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The {@code qjfs fault-test} command. */
@Command(
    name = "fault-test",
    subcommands = FaultReportCommand.class,
    description =
        "Run concurrent clients while nodes fail, and check their history for linearizability,"
            + " exactly-once execution and equal digests.",
    footer = "%nExample:%n  qjfs fault-test --seed 7 --seconds 120")
public final class FaultTestCommand implements Callable<Integer> {
  private static final int CHECK_FAILED_EXIT_CODE = 3;
  private static final int PROGRESS_INTERVAL_SECONDS = 10;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of the faults and operations (default: random).")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description =
          "Duration (default: 60). With --client-config, creating DIR/stop ends it sooner.")
  int seconds = 60;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "New directory for the cluster and the histories (default: temporary; kept on failure).")
  @Nullable Path directory;

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "Groups of four clients that share paths (default: 2).")
  int groupCount = 2;

  @Option(
      names = "--stock-clients",
      paramLabel = "N",
      description = "Groups that include an unmodified Hadoop client (default: 8).")
  int stockClientCount = 8;

  @Option(
      names = "--call-delay-micros",
      paramLabel = "N",
      description = "Mean delay between a client's operations (default: 0).")
  int callDelayMicros;

  @Option(
      names = "--no-repeats",
      description =
          "Do not send answered changes again. Apache HDFS would execute most of them twice.")
  boolean noRepeats;

  @Option(
      names = "--keep-history",
      description = "Write every call to DIR/history, not only those of failed checks.")
  boolean keepHistory;

  @Option(names = "--json", description = "Print the result as one line of JSON.")
  boolean json;

  @Option(
      names = "--faults",
      paramLabel = "FAULT",
      split = ",",
      description = "Faults to inject (default: all): ${COMPLETION-CANDIDATES}.")
  @Nullable List<FaultType> faultTypes;

  @Mixin TopologyOptions topology = new TopologyOptions();

  @Option(
      names = "--client-config",
      paramLabel = "DIR",
      description =
          "Start no cluster and inject no faults: check the running cluster that the Hadoop client"
              + " configuration in DIR names. Writes below /fault-test.")
  @Nullable Path clientConfigDirectory;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "With --client-config: the cluster's qjfs.yaml, to compare digests at the end.")
  @Nullable Path configFile;

  @Option(
      names = "--storage-sim",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description =
          "With --client-config: control address of a storage simulator. Without one, files get no"
              + " blocks.")
  List<InetSocketAddress> simulatorAddresses = new ArrayList<>();

  @Option(
      names = "--user",
      paramLabel = "NAME",
      description =
          "With --client-config: the cluster's superuser, or with --keytab its principal"
              + " (default: the current user).")
  String superuser = System.getProperty("user.name");

  @Option(
      names = "--keytab",
      paramLabel = "FILE",
      description =
          "With --client-config and Kerberos: the keys of --user (default: the ticket cache).")
  @Nullable Path keytabFile;

  @Mixin ContentOptions contentOptions = new ContentOptions();

  private @Nullable ContentReport contentReport;

  @Override
  public Integer call() throws IOException {
    boolean isRemote = clientConfigDirectory != null;
    if (isRemote && (faultTypes != null || !topology.overrides.isEmpty())) {
      throw new IllegalArgumentException("--faults and --set cannot be used with --client-config");
    }
    if (!isRemote
        && (configFile != null
            || !simulatorAddresses.isEmpty()
            || keytabFile != null
            || contentOptions.writerCount > 0)) {
      throw new IllegalArgumentException(
          "--keytab, --writers, --config and --storage-sim need --client-config");
    }
    Path outputDirectory =
        directory == null ? Files.createTempDirectory("qjfs-fault-test") : directory;
    var options =
        new WorkloadOptions(
            seed,
            groupCount,
            stockClientCount,
            Duration.of(callDelayMicros, ChronoUnit.MICROS),
            !noRepeats,
            outputDirectory.resolve("history"),
            keepHistory);
    printEvent("Starting: seed=%d, directory=%s".formatted(seed, outputDirectory));
    WorkloadReport report =
        clientConfigDirectory == null
            ? testLocalCluster(outputDirectory, options)
            : testRunningCluster(clientConfigDirectory, outputDirectory, options);
    boolean hasPassed = report.hasPassed() && (contentReport == null || contentReport.hasPassed());
    printReport(report, hasPassed);
    if (hasPassed && directory == null && !keepHistory) {
      FileUtil.fullyDelete(outputDirectory.toFile());
    }
    return hasPassed ? 0 : CHECK_FAILED_EXIT_CODE;
  }

  private WorkloadReport testLocalCluster(Path clusterDirectory, WorkloadOptions options)
      throws IOException {
    List<String> arguments = new ArrayList<>(FaultCluster.FREQUENT_CHECKPOINTS);
    topology.overrides.forEach(override -> arguments.add("--set=" + override));
    var proxiedTopology =
        new FaultCluster.Topology(
            topology.journalServerCount, topology.namespaceServerCount, true, arguments);
    try (var cluster = new FaultCluster(clusterDirectory, proxiedTopology, Map.of());
        var workload = new Workload(cluster.getEndpoints(), options)) {
      startSnapshotClient(workload);
      List<FaultType> types = Objects.requireNonNullElse(faultTypes, List.of(FaultType.values()));
      try {
        new FaultSchedule(cluster, workload, types, FaultTestCommand::printEvent)
            .runEpisodes(seed, Duration.ofSeconds(seconds));
        return cluster.finishAndCheck(workload);
      } catch (IllegalStateException e) {
        workload.addViolation("The cluster did not recover: " + e.getMessage());
        cluster.findInternalErrors().forEach(workload::addViolation);
        return workload.getReport();
      }
    }
  }

  private WorkloadReport testRunningCluster(
      Path clientDirectory, Path outputDirectory, WorkloadOptions options) throws IOException {
    var endpoints =
        new ClusterEndpoints(
            StockClients.loadConfiguration(clientDirectory), superuser, simulatorAddresses);
    ClusterProbe probe =
        configFile == null ? null : new ClusterProbe(ClusterConfig.load(configFile));
    UserGroupInformation.setConfiguration(endpoints.clientConfiguration());
    if (keytabFile != null) {
      UserGroupInformation.loginUserFromKeytab(superuser, keytabFile.toString());
    }
    try (var callLog = new CallLog(outputDirectory);
        var contents = new ContentWorkload(endpoints, contentOptions, seed, callLog);
        var workload = new Workload(endpoints, options, callLog);
        var timeline =
            new ServedCallTimeline(outputDirectory, workload::getLatestServedStartNanos)) {
      startSnapshotClient(workload);
      Path stopFile = outputDirectory.resolve("stop");
      for (int elapsed = 1; elapsed <= seconds && Files.notExists(stopFile); elapsed++) {
        timeline.recordCalls(Duration.ofSeconds(1));
        if (elapsed % PROGRESS_INTERVAL_SECONDS == 0) {
          printProgress(workload.getReport(), contents.getReport());
        }
      }
      if (contentOptions.writerCount > 0) {
        contentReport = contents.finishAndCheck();
      }
      workload.finishAndCheck();
      if (probe == null) {
        printEvent("Digests are not compared without --config");
      } else {
        probe.compareDigests().forEach(workload::addViolation);
        probe
            .findEarlyEviction(workload.getReport().expiredRepeats())
            .ifPresent(workload::addViolation);
      }
      return workload.getReport();
    }
  }

  private void startSnapshotClient(Workload workload) {
    if (contentOptions.usesSnapshots) {
      workload.startSnapshotClient();
    }
  }

  private static void printProgress(WorkloadReport report, ContentReport contents) {
    printEvent(
        "recordedCalls=%d, checkedCalls=%d, failovers=%d, failedCalls=%d, violations=%d"
            .formatted(
                report.recordedCalls(),
                report.checkedCalls(),
                report.failovers(),
                report.failedCalls() + contents.failedCalls(),
                report.violationCount() + contents.violationCount()));
  }

  private static void printEvent(String description) {
    System.err.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + description);
  }

  private void printReport(WorkloadReport report, boolean hasPassed) {
    if (json) {
      ObjectNode result = JsonMapper.shared().valueToTree(report);
      if (contentReport != null) {
        result.set("contents", JsonMapper.shared().valueToTree(contentReport));
      }
      System.out.println(result);
      return;
    }
    if (contentReport != null) {
      contentReport.violations().forEach(text -> System.out.println("VIOLATION: " + text));
      System.out.printf(
          """
          Data operations      %s
          Failed data calls    %d
          Data violations      %d
          """,
          contentReport.operationCounts(),
          contentReport.failedCalls(),
          contentReport.violationCount());
    }
    report.violations().forEach(violation -> System.out.println("VIOLATION: " + violation));
    System.out.printf(
        """
        Linearizable calls   %d of %d
        Successful changes   %d
        Unknown outcomes     %d
        Repeated changes     %d with the original result, %d expired
        Standby reads        %d
        Checked snapshots    %d
        Missing locations    %d
        Failovers            %d
        Longest call         %d ms
        Failed calls         %d
        Violations           %d
        %s (seed %d)
        """,
        report.checkedCalls(),
        report.recordedCalls(),
        report.acknowledgedChanges(),
        report.unknownOutcomes(),
        report.repeatedChanges(),
        report.expiredRepeats(),
        report.standbyReads(),
        report.checkedSnapshots(),
        report.missingLocations(),
        report.failovers(),
        report.longestCallMillis(),
        report.failedCalls(),
        report.violationCount(),
        hasPassed ? "PASSED" : "FAILED",
        seed);
  }
}
