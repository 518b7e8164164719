package io.qjfs.cli.admin;

import static java.util.Objects.requireNonNull;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OutputOptions;
import io.qjfs.cli.support.ProgressReporter;
import io.qjfs.cli.support.Units;
import io.qjfs.server.report.ClusterReport;
import io.qjfs.server.report.FailoverReadiness;
import io.qjfs.server.status.AdminApi;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code qjfs admin} commands. */
@Command(
    name = "admin",
    description = "Show the status of a running cluster, and control it.",
    footer = "%nExample:%n  qjfs admin status",
    subcommands = {
      JournalCommand.class,
      ReloadCommand.class,
      TopCommand.class,
      VerifyCommand.class,
      StoreImageCommand.class,
      ForceClaimCommand.class,
      ForceRecoveryCommand.class
    })
public final class AdminCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Command(
      name = "status",
      description = {
        "Show whether a failover is possible now, and every server's state.",
        "Exits with 3 if it is not."
      },
      footer = "%nExample:%n  qjfs admin status --wait 300")
  int printStatus(
      @Mixin ConfigOptions configOptions,
      @Mixin OutputOptions output,
      @Option(
              names = "--wait",
              paramLabel = "SECONDS",
              description = "Wait until every server is ready; exit with 3 after this timeout.")
          @Nullable Integer timeoutSeconds)
      throws IOException, InterruptedException {
    AdminSession session = AdminSession.open(configOptions);
    Predicate<ClusterReport> isReady =
        candidate ->
            candidate.readiness().canFailOver()
                && (timeoutSeconds == null || candidate.areAllServersReady());
    long deadlineNanos =
        System.nanoTime() + TimeUnit.SECONDS.toNanos(Objects.requireNonNullElse(timeoutSeconds, 0));
    ClusterReport report = session.collectReport();
    try (ProgressReporter progress = new ProgressReporter("Waiting")) {
      while (!isReady.test(report) && System.nanoTime() - deadlineNanos < 0) {
        progress.setMessage(
            Stream.concat(report.readiness().obstacles().stream(), report.warnings().stream())
                .collect(Collectors.joining("; ")));
        Thread.sleep(POLL_INTERVAL);
        report = session.collectReport();
      }
    }
    output.printResult(report, StatusText.formatReport(report));
    return isReady.test(report) ? ExitCodes.SUCCESS : ExitCodes.CHECK_FAILED;
  }

  @Command(
      name = "failover",
      description = "Hand the active role over to a standby.",
      footer = "%nExample:%n  qjfs admin failover --to ns2")
  void requestFailover(
      @Mixin ConfigOptions configOptions,
      @Mixin OutputOptions output,
      @Option(
              names = "--to",
              paramLabel = "ID",
              description = "The new active (default: the most caught-up standby).")
          @Nullable String targetId)
      throws IOException {
    AdminSession session = AdminSession.open(configOptions);
    var request =
        new AdminApi.FailoverRequest(
            targetId == null ? null : session.config().getNamespaceServer(targetId).id());
    FailoverReadiness readiness = session.collectReport().readiness();
    if (!readiness.canFailOver()) {
      throw new IOException(StatusText.formatReadiness(readiness));
    }
    var reply =
        session.callServer(
            requireNonNull(readiness.activeId()),
            AdminApi.FAILOVER_PATH,
            request,
            AdminApi.FailoverReply.class);
    output.printResult(reply, reply.activeId() + " is active");
  }

  @Command(
      name = "finalize-import",
      description = "Allow the deletion of imported replicas. The old NameNode is then unusable.",
      footer = "%nExample:%n  qjfs admin finalize-import")
  void finalizeImport(@Mixin ConfigOptions configOptions, @Mixin OutputOptions output)
      throws IOException {
    AdminSession session = AdminSession.open(configOptions);
    var reply =
        session.callServer(
            session.getActiveId(),
            AdminApi.FINALIZE_IMPORT_PATH,
            Map.of(),
            AdminApi.FinalizeReply.class);
    output.printResult(
        reply, reply.wasPending() ? "The import is finalized" : "No import is pending");
  }

  @Command(
      name = "checkpoint",
      description = "Write a checkpoint now.",
      footer = "%nExample:%n  qjfs admin checkpoint")
  void writeCheckpoint(
      @Mixin ConfigOptions configOptions,
      @Mixin OutputOptions output,
      @Option(
              names = "--id",
              paramLabel = "ID",
              description = "The server that writes it (default: a standby, or else the active).")
          @Nullable String requestedId)
      throws IOException {
    AdminSession session = AdminSession.open(configOptions);
    String id = session.selectCheckpointServer(requestedId);
    CheckpointInfo checkpoint = session.writeCheckpoint(id);
    output.printResult(
        checkpoint,
        "%s has a checkpoint at txid %d (%s)"
            .formatted(id, checkpoint.txid(), Units.formatBytes(checkpoint.sizeBytes())));
  }
}
