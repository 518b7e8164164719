package io.qjfs.cli.admin;

import static io.qjfs.server.status.AdminApi.CallLoad.ALL;

import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OutputOptions;
import io.qjfs.cli.support.TextTable;
import io.qjfs.cli.support.Units;
import io.qjfs.common.Failures;
import io.qjfs.server.report.ServerReport;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.AdminApi.CallLoad;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows which users, methods and jobs cause the load. */
@Command(
    name = "top",
    description =
        "Show which users, methods and jobs cause the load now, on all namespace servers.",
    footer = "%nExample:%n  qjfs admin top --seconds 10")
final class TopCommand implements Callable<Integer> {
  private static final int MAX_SECONDS = 600;

  /** Each list is in descending order of calls. */
  private record Result(
      int seconds,
      List<CallLoad> users,
      List<CallLoad> methods,
      List<CallLoad> pairs,
      List<CallLoad> jobs) {}

  @Mixin private ConfigOptions configOptions = new ConfigOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Duration of the sample (default: 5).")
  private int seconds = 5;

  @Option(names = "--rows", paramLabel = "N", description = "Rows of each table (default: 10).")
  private int rowCount = 10;

  @Override
  public Integer call() throws IOException {
    if (seconds < 1 || seconds > MAX_SECONDS || rowCount < 1) {
      System.err.printf("--seconds must be between 1 and %d, and --rows positive%n", MAX_SECONDS);
      return ExitCodes.USAGE;
    }
    List<AdminApi.TopReply> replies = sampleServers(AdminSession.open(configOptions));
    List<CallLoad> loads = replies.stream().flatMap(reply -> reply.loads().stream()).toList();
    List<CallLoad> jobLoads = replies.stream().flatMap(reply -> reply.jobLoads().stream()).toList();
    var result =
        new Result(
            seconds,
            sumLoads(loads, CallLoad::user, _ -> ALL),
            sumLoads(loads, _ -> ALL, CallLoad::method),
            sumLoads(loads, CallLoad::user, CallLoad::method),
            sumLoads(jobLoads, CallLoad::user, CallLoad::method));
    long totalCount = loads.stream().mapToLong(CallLoad::callCount).sum();
    output.printResult(
        result,
        Stream.concat(
                Stream.of(result.users(), result.methods(), result.pairs())
                    .map(rows -> formatTable(rows, totalCount, "METHOD", CallLoad::method)),
                Stream.of(result.jobs())
                    .filter(rows -> !rows.isEmpty())
                    .map(rows -> formatTable(rows, totalCount, "JOB", CallLoad::job)))
            .collect(
                Collectors.joining(
                    "\n", "%,d calls in %d s%n%n".formatted(totalCount, seconds), "")));
    return ExitCodes.SUCCESS;
  }

  private List<AdminApi.TopReply> sampleServers(AdminSession session) throws IOException {
    var servers = ServerReport.getStatuses(session.collectReport().namespaceServers());
    if (servers.isEmpty()) {
      throw new IOException("No namespace server is reachable");
    }
    var request = new AdminApi.TopRequest(seconds);
    List<Future<AdminApi.TopReply>> replies = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (NamespaceServerStatus server : servers) {
        replies.add(
            threads.submit(
                () ->
                    session.callServer(
                        server.id(), AdminApi.TOP_PATH, request, AdminApi.TopReply.class)));
      }
    }
    for (Future<AdminApi.TopReply> reply : replies) {
      if (reply.state() == Future.State.FAILED) {
        throw new IOException(Failures.describeFailure(reply.exceptionNow()), reply.exceptionNow());
      }
    }
    return replies.stream().map(Future::resultNow).toList();
  }

  private List<CallLoad> sumLoads(
      List<CallLoad> loads, Function<CallLoad, String> user, Function<CallLoad, String> method) {
    return loads.stream()
        .collect(
            Collectors.groupingBy(
                load -> List.of(user.apply(load), method.apply(load), load.job())))
        .values()
        .stream()
        .map(
            group ->
                new CallLoad(
                    user.apply(group.getFirst()),
                    method.apply(group.getFirst()),
                    group.getFirst().job(),
                    group.stream().mapToLong(CallLoad::callCount).sum(),
                    group.stream().mapToLong(CallLoad::errorCount).sum(),
                    group.stream().mapToLong(CallLoad::totalLatencyMicros).sum()))
        .sorted(Comparator.comparingLong(CallLoad::callCount).reversed())
        .limit(rowCount)
        .toList();
  }

  private String formatTable(
      List<CallLoad> rows, long totalCount, String heading, Function<CallLoad, String> column) {
    TextTable table =
        new TextTable("USER", heading, "CALLS/S", "SHARE", "ERRORS/S", "MEAN LATENCY");
    for (CallLoad row : rows) {
      table.addRow(
          replaceControlCharacters(row.user()),
          replaceControlCharacters(column.apply(row)),
          "%,.1f".formatted((double) row.callCount() / seconds),
          "%.1f%%".formatted(100.0 * row.callCount() / totalCount),
          "%,.1f".formatted((double) row.errorCount() / seconds),
          Units.formatMicros(row.totalLatencyMicros() / Math.max(1, row.callCount())));
    }
    return table.toString();
  }

  private static String replaceControlCharacters(String clientText) {
    return clientText.replaceAll("[\\p{Cc}\\p{Cf}]", "?");
  }
}
