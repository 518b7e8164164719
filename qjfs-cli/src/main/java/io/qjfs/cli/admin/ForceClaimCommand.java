package io.qjfs.cli.admin;

import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OutputOptions;
import io.qjfs.cli.support.TextTable;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.report.ClusterReport;
import io.qjfs.server.report.ServerReport;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.ForcedClaimPlan;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code qjfs admin force-claim} command. */
@Command(
    name = "force-claim",
    description = "Make a server active although the safety rules forbid it. Can lose data.",
    footer = "%nExample:%n  qjfs admin force-claim --id ns1 --exclude jn3 --accept-data-loss")
final class ForceClaimCommand implements Callable<Integer> {
  @Mixin private ConfigOptions configOptions = new ConfigOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "The namespace server to promote.")
  private String id = "";

  @Option(
      names = "--exclude",
      paramLabel = "ID",
      split = ",",
      description =
          "Give up the changes that only this server holds. Needed for each unreachable server.")
  private Set<String> excludedIds = new TreeSet<>();

  @Option(
      names = "--accept-data-loss",
      description = "Proceed. Without it, the command only prints its plan.")
  private boolean isConfirmed;

  @Override
  public Integer call() throws IOException {
    AdminSession session = AdminSession.open(configOptions);
    // Both reject an ID that is not configured.
    session.config().getNamespaceServer(id);
    excludedIds.forEach(session.config()::getServer);
    ClusterReport report = session.collectReport();
    System.err.println(StatusText.formatReadiness(report.readiness()));
    Optional<ForcedClaimPlan> plan = planClaim(report);
    System.err.print(
        plan.map(ForceClaimCommand::formatPlan)
            .orElse(
                "\nThe journal needs no override. If %s has a digest mismatch, it would serve its own, possibly wrong, namespace.\n"
                    .formatted(id)));
    if (plan.isPresent() && !plan.get().refusalReasons().isEmpty()) {
      System.err.println("\nNothing was changed, because:");
      plan.get().refusalReasons().forEach(reason -> System.err.println("- " + reason));
      return ExitCodes.USAGE;
    }
    if (!isConfirmed) {
      System.err.println(
          "Nothing was changed. To proceed, repeat the command with --accept-data-loss.");
      return ExitCodes.USAGE;
    }
    var reply =
        session.callServer(
            id,
            AdminApi.FORCE_CLAIM_PATH,
            new AdminApi.OverrideRequest(excludedIds),
            AdminApi.OverrideReply.class);
    if (!reply.forcedClaimQuorum() && !reply.ignoredDigestMismatch()) {
      throw new IOException(
          id
              + " has nothing that it can override. "
              + StatusText.formatReadiness(session.collectReport().readiness()));
    }
    output.printResult(
        reply,
        "%s overrides the %s"
            .formatted(id, reply.forcedClaimQuorum() ? "claim quorum" : "digest mismatch"));
    return ExitCodes.SUCCESS;
  }

  /** Returns no plan if a claim quorum exists. */
  private Optional<ForcedClaimPlan> planClaim(ClusterReport report) throws IOException {
    Map<String, Optional<JournalStatus>> peers = new LinkedHashMap<>();
    for (ServerReport<NamespaceServerStatus> server : report.namespaceServers()) {
      peers.put(
          server.id(),
          Optional.ofNullable(server.status())
              .map(NamespaceServerStatus::namespace)
              .map(NamespaceServerStatus.Namespace::journal));
    }
    JournalStatus claimant =
        peers
            .getOrDefault(id, Optional.empty())
            .orElseThrow(
                () -> new IOException(id + " is unreachable or has not loaded a checkpoint"));
    peers.remove(id);
    return claimant.claimObstacle() == null
        ? Optional.empty()
        : Optional.of(ForcedClaimPlan.createPlan(id, claimant, peers, excludedIds));
  }

  private static String formatPlan(ForcedClaimPlan plan) {
    TextTable table = new TextTable("SERVER", "EPOCH", "TXID", "NOTE");
    for (ForcedClaimPlan.Copy copy : plan.copies()) {
      LogPosition position = copy.position();
      if (position == null) {
        table.addRow(copy.id(), "-", "-", "unreachable or loading");
      } else {
        table.addRow(
            copy.id(), position.epoch(), position.txid(), copy.dataLost() ? "has lost data" : "-");
      }
    }
    return """

    %s
    Plan: continue after txid %d of %s.
    Acknowledged changes after that txid, if there are any, are lost permanently,
    and storage nodes delete their blocks. A lost disk or an unreachable server may have held some.
    Journal servers keep what they must remove in files named before-rollback-*.
    A server with a digest mismatch serves its own, possibly wrong, namespace.
    """
        .formatted(table, plan.position().txid(), plan.sourceId());
  }
}
