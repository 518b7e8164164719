package io.qjfs.cli.admin;

import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OutputOptions;
import io.qjfs.cli.support.ProgressReporter;
import io.qjfs.cli.support.TextTable;
import io.qjfs.cli.support.Units;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.server.report.ServerReport;
import io.qjfs.server.status.AdminApi;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code qjfs admin verify} command. */
@Command(
    name = "verify",
    description = {
      "Recompute each namespace server's digest and compare it with the journaled one.",
      "Exits with 3 if a digest differs or a server does not answer."
    },
    footer = "%nExample:%n  qjfs admin verify")
final class VerifyCommand implements Callable<Integer> {
  private record Result(boolean intact, List<ServerReport<AdminApi.VerifyReply>> servers) {}

  @Mixin private ConfigOptions configOptions = new ConfigOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    AdminSession session = AdminSession.open(configOptions);
    var servers =
        session.config().namespaceServers().stream()
            .map(server -> verifyServer(session, server))
            .toList();
    List<AdminApi.VerifyReply> replies = ServerReport.getStatuses(servers);
    TextTable table = new TextTable("SERVER", "TXID", "JOURNALED", "RECOMPUTED", "RESULT");
    for (ServerReport<AdminApi.VerifyReply> server : servers) {
      AdminApi.VerifyReply reply = server.status();
      if (reply == null) {
        table.addRow(server.id(), "not verified: " + server.error());
      } else {
        table.addRow(
            server.id(),
            reply.txid(),
            Units.formatDigest(reply.journaledDigest()),
            Units.formatDigest(reply.recomputedDigest()),
            isConsistent(reply, replies) ? "ok" : "MISMATCH");
      }
    }
    boolean intact =
        replies.size() == servers.size()
            && replies.stream().allMatch(reply -> isConsistent(reply, replies));
    output.printResult(new Result(intact, servers), table.toString());
    return intact ? ExitCodes.SUCCESS : ExitCodes.CHECK_FAILED;
  }

  /** Compares {@code reply} with every journaled digest at its txid, including its own. */
  static boolean isConsistent(AdminApi.VerifyReply reply, List<AdminApi.VerifyReply> replies) {
    return replies.stream()
        .filter(other -> other.txid() == reply.txid())
        .allMatch(other -> other.journaledDigest() == reply.recomputedDigest());
  }

  private static ServerReport<AdminApi.VerifyReply> verifyServer(
      AdminSession session, ServerConfig server) {
    try (ProgressReporter _ = new ProgressReporter("Verifying " + server.id())) {
      return new ServerReport<>(
          server.id(),
          server.host(),
          server.httpPort(),
          session.callServer(
              server.id(), AdminApi.VERIFY_PATH, Map.of(), AdminApi.VerifyReply.class),
          null);
    } catch (IOException e) {
      return new ServerReport<>(
          server.id(), server.host(), server.httpPort(), null, e.getMessage());
    }
  }
}
