package io.qjfs.cli.server;

import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OwnershipCheck;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.JournalServerConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.server.JournalServerProcess;
import io.qjfs.server.NamespaceServer;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code qjfs format} command. */
@Command(
    name = "format",
    description = {
      "Create the data directories of a new cluster's servers on this machine.",
      "Existing data is never overwritten. Do not format a replacement or an additional server:"
          + " start it with an empty directory."
    },
    footer = "%nExample:%n  qjfs format --id jn1")
public final class FormatCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();
  @Mixin private NewServerOptions options = new NewServerOptions();

  /** Formats one server without asking whether its cluster is already in use. */
  public static void formatServer(ClusterConfig config, ServerConfig server) throws IOException {
    switch (server) {
      case NamespaceServerConfig _ -> NamespaceServer.format(config, server.id());
      case JournalServerConfig _ -> JournalServerProcess.format(config, server.id());
    }
  }

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = options.loadConfig();
    for (ServerConfig server : options.selectNewServers(config, 0)) {
      formatServer(config, server);
      System.out.printf(
          "Formatted %s for server %s of cluster %s%n",
          server.dataDirectory(), server.id(), config.clusterId());
      OwnershipCheck.warnIfWrittenByRoot(server.dataDirectory(), command);
    }
    return ExitCodes.SUCCESS;
  }
}
