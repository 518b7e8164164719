package io.qjfs.cli.admin;

import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.OutputOptions;
import io.qjfs.cli.support.ProgressReporter;
import io.qjfs.common.Failures;
import io.qjfs.common.Majority;
import io.qjfs.common.admin.AdminException;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.MemberChange;
import io.qjfs.server.report.ClusterReport;
import io.qjfs.server.report.ServerReport;
import io.qjfs.server.report.ServerStates;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code qjfs admin journal} commands. */
@Command(
    name = "journal",
    description = "Add or remove one journal server while the cluster serves.",
    footer = "%nExample:%n  qjfs admin journal add jn4")
final class JournalCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** Time in which a server that has just started or reloaded is connected. */
  private static final Duration PRECONDITION_TIMEOUT = Duration.ofSeconds(15);

  /** The fewest members that survive the loss of one. */
  private static final int MIN_REDUNDANT_COUNT = 3;

  /** The arguments of both commands. */
  static final class ChangeOptions {
    @Mixin ConfigOptions config = new ConfigOptions();
    @Mixin OutputOptions output = new OutputOptions();

    @Parameters(paramLabel = "ID", description = "The server's ID in journal-servers.")
    String serverId = "";

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        description = "Stop waiting after this time (default: 3600). Repeat the command to resume.")
    int timeoutSeconds = 3600;
  }

  @Command(
      name = "add",
      description = {
        "Copy the log and a checkpoint to a running journal server, and then make it a member.",
        "Continues across failovers."
      },
      footer = "%nExample:%n  qjfs admin journal add jn4")
  void addMember(@Mixin ChangeOptions options) throws IOException, InterruptedException {
    AdminSession session = AdminSession.open(options.config);
    var change = new MemberChange(session.config().getJournalServer(options.serverId).id(), true);
    runChange(session, change, options, 0);
  }

  @Command(
      name = "remove",
      description = {
        "Remove a journal server, which may be down. Stop it afterwards.",
        "Continues across failovers."
      },
      footer = "%nExample:%n  qjfs admin journal remove jn1")
  void removeMember(
      @Mixin ChangeOptions options,
      @Option(
              names = "--accept-no-redundancy",
              description = "Allow fewer than three members, none of which may then fail.")
          boolean acceptsNoRedundancy)
      throws IOException, InterruptedException {
    runChange(
        AdminSession.open(options.config),
        new MemberChange(options.serverId, false),
        options,
        acceptsNoRedundancy ? 0 : MIN_REDUNDANT_COUNT);
  }

  private static void runChange(
      AdminSession session, MemberChange change, ChangeOptions options, int minMemberCount)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(options.timeoutSeconds).toNanos();
    try (var progress = new ProgressReporter("Checking the servers")) {
      String activeId = waitForPreconditions(session, change, minMemberCount);
      while (true) {
        String waitReason;
        try {
          AdminApi.MemberReply reply = requestStep(session, activeId, change);
          waitReason = reply.waitReason();
          if (waitReason == null) {
            options.output.printResult(reply, describeMembers(reply.memberIds()));
            return;
          }
        } catch (IOException e) {
          if (e instanceof AdminException refusal
              && refusal.getStatusCode() == AdminException.CONFLICT) {
            throw e;
          }
          waitReason = Failures.describeFailure(e);
          activeId = session.collectReport().readiness().activeId();
        }
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new IOException("The change is unfinished; repeat the command: " + waitReason);
        }
        progress.setMessage("Waiting: " + waitReason);
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private static AdminApi.MemberReply requestStep(
      AdminSession session, @Nullable String activeId, MemberChange change) throws IOException {
    if (activeId == null) {
      throw new IOException("No server is active");
    }
    return session
        .client()
        .call(
            session.config().getNamespaceServer(activeId).getAdminAddress(),
            AdminApi.MEMBERS_PATH,
            change,
            AdminApi.MemberReply.class,
            CALL_TIMEOUT);
  }

  /** Returns the active, if there is one. Throws unless the change can be expected to finish. */
  private static @Nullable String waitForPreconditions(
      AdminSession session, MemberChange change, int minMemberCount)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + PRECONDITION_TIMEOUT.toNanos();
    while (true) {
      ClusterReport report = session.collectReport();
      List<String> memberIds = report.journalServers().stream().map(ServerReport::id).toList();
      List<String> targetIds = change.applyTo(memberIds);
      if (!memberIds.contains(change.serverId())) {
        // A misspelled ID must not look like a completed removal.
        session.config().getJournalServer(change.serverId());
      } else if (targetIds.size() < minMemberCount) {
        throw new IOException(
            "%s would survive no failure. First add a server, or pass --accept-no-redundancy."
                .formatted(targetIds));
      }
      Optional<String> problem =
          targetIds.size() == memberIds.size()
              ? Optional.empty()
              : findProblem(report, change, targetIds);
      if (problem.isEmpty()) {
        return report.readiness().activeId();
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(problem.get());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static Optional<String> findProblem(
      ClusterReport report, MemberChange change, List<String> targetIds) {
    long voterCount =
        ServerReport.getStatuses(report.journalServers()).stream()
            .filter(status -> targetIds.contains(status.id()) && ServerStates.isVoter(status))
            .count();
    if (voterCount + (change.isAddition() ? 1 : 0) < Majority.computeSize(targetIds.size())) {
      return Optional.of("No majority of %s is up; see 'qjfs admin status'".formatted(targetIds));
    }
    return ServerReport.getStatuses(report.namespaceServers()).stream()
        .filter(_ -> change.isAddition())
        .flatMap(status -> findMissingConnection(status, change.serverId()).stream())
        .findFirst();
  }

  /** A standby that cannot reach the new member would need all others in order to take over. */
  private static Optional<String> findMissingConnection(
      NamespaceServerStatus status, String serverId) {
    NamespaceServerStatus.Namespace namespace = status.namespace();
    if (namespace == null) {
      return Optional.empty();
    }
    JournalStatus.Server server =
        Stream.of(namespace.journal().servers(), namespace.journal().otherServers())
            .flatMap(List::stream)
            .filter(each -> each.id().equals(serverId))
            .findAny()
            .orElse(null);
    if (server == null) {
      return Optional.of(
          "%s does not know %s. Add it to journal-servers there, and run 'qjfs admin reload'."
              .formatted(status.id(), serverId));
    }
    return server.status() != null
        ? Optional.empty()
        : Optional.ofNullable(server.refusal())
            .or(
                () ->
                    Optional.of(
                        "%s cannot reach %s. Start it with an empty data directory."
                            .formatted(status.id(), serverId)));
  }

  private static String describeMembers(List<String> memberIds) {
    return "The journal's members are %s. Tolerated failures: %d"
        .formatted(
            String.join(", ", memberIds),
            memberIds.size() - Majority.computeSize(memberIds.size()));
  }
}
