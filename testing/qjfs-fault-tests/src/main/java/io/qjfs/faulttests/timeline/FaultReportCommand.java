package io.qjfs.faulttests.timeline;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** The {@code qjfs fault-test report} command. */
@Command(
    name = "report",
    description =
        "Print the longest stall and the failed calls of each fault that you injected during a run"
            + " with --client-config, and check that no call was served without a quorum.",
    footer = "%nExample:%n  qjfs fault-test report --dir results faults.csv")
public final class FaultReportCommand implements Callable<Integer> {
  private static final int CHECK_FAILED_EXIT_CODE = 3;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The run's --dir.")
  Path directory = Path.of("");

  @Option(names = "--json", description = "Print the result as one line of JSON.")
  boolean json;

  @Parameters(
      arity = "1..*",
      paramLabel = "FAULT_LOG",
      description =
          "A file with a line EPOCH_MILLIS,DESCRIPTION for each fault. The descriptions '"
              + FaultReport.NO_QUORUM
              + "' and '"
              + FaultReport.QUORUM
              + "' enclose an outage of the journal majority.")
  List<Path> faultLogs = List.of();

  @Override
  public Integer call() throws IOException {
    List<FaultReport> reports = FaultReport.createReports(directory, faultLogs);
    if (json) {
      System.out.println(JsonMapper.shared().writeValueAsString(reports));
    } else {
      System.out.print("Longest call in ms (failed calls)\nUTC     ");
      for (CallKind kind : CallKind.values()) {
        System.out.printf(" %12s", kind.name().toLowerCase(Locale.ROOT));
      }
      System.out.println("  fault");
      reports.forEach(FaultReportCommand::printRow);
    }
    return reports.stream().allMatch(FaultReport::hasPassed) ? 0 : CHECK_FAILED_EXIT_CODE;
  }

  private static void printRow(FaultReport report) {
    System.out.printf(
        "%tT", LocalTime.ofInstant(Instant.ofEpochMilli(report.startMillis()), ZoneOffset.UTC));
    for (CallKind kind : CallKind.values()) {
      Long stallMillis = report.stallMillis().get(kind);
      Long failedCount = report.failedCalls().get(kind);
      System.out.printf(
          " %12s",
          (stallMillis == null ? "-" : stallMillis)
              + (failedCount == null ? "" : " (" + failedCount + ")"));
    }
    System.out.println("  " + report.fault());
    if (report.servedWithoutQuorum() > 0) {
      System.out.println("VIOLATION: servedWithoutQuorum=" + report.servedWithoutQuorum());
    }
  }
}
