package io.qjfs.cli.server;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.checkpoint.CheckpointWriter;
import io.qjfs.checkpoint.ProgressListener;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OwnershipCheck;
import io.qjfs.cli.support.ProgressReporter;
import io.qjfs.common.DataDirectory;
import io.qjfs.common.StorageIdentity;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.JournalServerConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.server.JournalServerProcess;
import io.qjfs.server.ServerResources;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code qjfs restore} command. */
@Command(
    name = "restore",
    description = {
      "Create the data directories of a new cluster from a backup.",
      "Run it instead of format, with the same file for every server, before any server starts."
    },
    footer = "%nExample:%n  qjfs restore --id ns1 /backup/genomics/checkpoint-8123456")
public final class RestoreCommand implements Callable<Integer> {
  private static final int THREAD_COUNT = 4;

  @Spec private CommandSpec command = CommandSpec.create();
  @Mixin private NewServerOptions options = new NewServerOptions();

  @Parameters(paramLabel = "FILE", description = "A checkpoint file.")
  private Path backupFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = options.loadConfig();

    try (CheckpointReader reader = CheckpointReader.open(backupFile);
        ProgressReporter progress = new ProgressReporter("Restoring")) {
      long txid = reader.getInfo().txid();
      List<ServerConfig> servers = options.selectNewServers(config, txid);
      // A damaged backup must leave the directories empty, so that another one can be tried.
      reader.verifyChunks(THREAD_COUNT, progress.createListener("Verifying"));

      for (ServerConfig server : servers) {
        switch (server) {
          case JournalServerConfig _ -> JournalServerProcess.restore(config, server.id(), txid);
          case NamespaceServerConfig _ ->
              copyCheckpoint(
                  reader, config.clusterId(), server, progress.createListener("Copying"));
        }
        System.out.printf(
            "Restored server %s of cluster %s at txid %d%n", server.id(), config.clusterId(), txid);
        OwnershipCheck.warnIfWrittenByRoot(server.dataDirectory(), command);
      }
      printConsequences(reader.getInfo(), config.clusterId());
    }
    return ExitCodes.SUCCESS;
  }

  /**
   * Under another cluster ID the copy is a separate cluster, which must not delete the original's
   * blocks.
   */
  private static @Nullable StorageIdentity findInheritedStorage(
      CheckpointInfo backup, String clusterId) {
    return backup.clusterId().equals(clusterId)
        ? backup.identity().findStorageIdentity(clusterId).orElse(null)
        : null;
  }

  private static void printConsequences(CheckpointInfo backup, String clusterId) {
    System.out.printf(
        "The restored cluster lacks every change after txid %d.%nThe file was written at %s. If its"
            + " server was behind then, earlier changes are missing too.%n",
        backup.txid(), Instant.ofEpochMilli(backup.createdMillis()));
    System.out.println(
        findInheritedStorage(backup, clusterId) == null
            ? "It is a separate cluster, and refuses the DataNodes of cluster "
                + backup.clusterId()
                + "."
            : "DataNodes that connect to it permanently delete the blocks written since then.");
  }

  private static void copyCheckpoint(
      CheckpointReader reader, String clusterId, ServerConfig server, ProgressListener progress)
      throws IOException {
    try (DataDirectory directory =
            DataDirectory.format(server.dataDirectory(), clusterId, server.id());
        CheckpointWriter writer =
            ServerResources.openRepository(directory, clusterId)
                .createWriter(
                    reader.getInfo().txid(), findInheritedStorage(reader.getInfo(), clusterId))) {
      reader.readChunks(writer, THREAD_COUNT, progress);
      writer.commit(reader.getInfo().digest());
    }
  }
}
