package io.qjfs.cli.admin;

import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OutputOptions;
import io.qjfs.server.status.AdminApi;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists the block recoveries that wait, and ends them on request. */
@Command(
    name = "force-recovery",
    description = "List or close files whose recovery waits for a storage node. Can lose data.",
    footer = "%nExample:%n  qjfs admin force-recovery /hbase --accept-data-loss")
final class ForceRecoveryCommand implements Callable<Integer> {
  @Mixin private ConfigOptions configOptions = new ConfigOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Parameters(paramLabel = "PATH", description = "Absolute path of a file or directory.")
  private String path = "";

  @Option(
      names = "--accept-data-loss",
      description = "Proceed. Without it, the command only lists the files.")
  private boolean isConfirmed;

  @Override
  public Integer call() throws IOException {
    if (!path.startsWith("/")) {
      System.err.println("PATH must start with a slash: " + path);
      return ExitCodes.USAGE;
    }
    AdminSession session = AdminSession.open(configOptions);
    var reply =
        session.callServer(
            session.getActiveId(),
            AdminApi.FORCE_RECOVERY_PATH,
            new AdminApi.RecoveryRequest(path, isConfirmed),
            AdminApi.RecoveryReply.class);
    StringBuilder text = new StringBuilder();
    for (var file : reply.files()) {
      text.append(
          "%s: blk_%d has %d journaled bytes; %s%n"
              .formatted(
                  file.path().replaceAll("\\p{Cc}", "?"),
                  file.blockId(),
                  file.journaledLength(),
                  file.reason()));
    }
    output.printResult(reply, text + describeOutcome(reply));
    return ExitCodes.SUCCESS;
  }

  private String describeOutcome(AdminApi.RecoveryReply reply) {
    if (reply.files().isEmpty()) {
      return "No recovery is overdue at or below " + path;
    }
    return (isConfirmed
            ? "These files are being closed with the replicas that are reachable."
            : """
            Nothing was changed. If the absent nodes still have their disks, start them.
            To give up the bytes that only they hold, repeat the command with --accept-data-loss.\
            """)
        + (reply.isComplete() ? "" : "\nThe list is full; further files need another run.");
  }
}
