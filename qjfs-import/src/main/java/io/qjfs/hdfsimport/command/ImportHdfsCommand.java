package io.qjfs.hdfsimport.command;

import io.qjfs.checkpoint.CheckpointWriter;
import io.qjfs.cli.server.FormatCommand;
import io.qjfs.cli.server.NewServerOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OwnershipCheck;
import io.qjfs.cli.support.ProgressReporter;
import io.qjfs.common.ChunkSink;
import io.qjfs.common.DataDirectory;
import io.qjfs.common.StorageIdentity;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.JournalServerConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.hdfsimport.ImageImporter;
import io.qjfs.hdfsimport.ImportProgress;
import io.qjfs.hdfsimport.ImportReport;
import io.qjfs.hdfsimport.NameDirectory;
import io.qjfs.server.ServerResources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code qjfs import-hdfs} command. */
@Command(
    name = "import-hdfs",
    description = {
      "Create the data directories of a new cluster from a stopped HDFS NameNode's image.",
      "Run it instead of format, with the same image for every namespace server, before any server"
          + " starts. It never writes to the NameNode's directory."
    },
    footer = "%nExample:%n  qjfs import-hdfs --id ns1 --dry-run /data/dfs/name")
public final class ImportHdfsCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();
  @Mixin private NewServerOptions options = new NewServerOptions();

  @Parameters(paramLabel = "NAME_DIRECTORY", description = "A directory of dfs.namenode.name.dir.")
  private Path nameDirectory = Path.of("");

  @Option(
      names = "--dry-run",
      description = "Only print the memory needed and what qjfs cannot hold; exit with 3 if any.")
  private boolean isDryRun;

  @Option(
      names = "--edits-directory",
      paramLabel = "DIR",
      description = "The NameNode's or a JournalNode's edit log (default: NAME_DIRECTORY).")
  private @Nullable Path editsDirectory;

  @Option(
      names = "--temporary-directory",
      paramLabel = "DIR",
      description = "Has room for the uncompressed image (default: /var/tmp).")
  private Path temporaryDirectory = Path.of("/var/tmp");

  @Override
  public Integer call() throws IOException {
    var source = new NameDirectory(nameDirectory);
    StorageIdentity identity = source.readStorageIdentity();
    if (isDryRun) {
      ImportReport report = convertImage(source, (_, _) -> {});
      System.out.print(
          ImportText.formatContent(report, identity) + ImportText.formatRefusals(report));
      return report.refusals().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.CHECK_FAILED;
    }
    ClusterConfig config = options.loadConfig();
    List<ServerConfig> servers = new ArrayList<>(options.selectNewServers(config, 0));
    // A refused image must leave every directory empty.
    servers.sort(Comparator.comparing(server -> server instanceof JournalServerConfig));
    for (ServerConfig server : servers) {
      switch (server) {
        case JournalServerConfig _ -> FormatCommand.formatServer(config, server);
        case NamespaceServerConfig _ -> importImage(source, identity, config.clusterId(), server);
      }
      System.out.printf("Created %s for server %s%n", server.dataDirectory(), server.id());
      OwnershipCheck.warnIfWrittenByRoot(server.dataDirectory(), command);
    }
    System.out.println("No imported replica is deleted until 'qjfs admin finalize-import'.");
    return ExitCodes.SUCCESS;
  }

  private void importImage(
      NameDirectory source, StorageIdentity identity, String clusterId, ServerConfig server)
      throws IOException {
    DataDirectory directory = DataDirectory.format(server.dataDirectory(), clusterId, server.id());
    try (directory;
        CheckpointWriter writer =
            ServerResources.openRepository(directory, clusterId).createWriter(0, identity)) {
      ImportReport report = convertImage(source, writer);
      if (!report.refusals().isEmpty()) {
        throw new IOException("Nothing was imported. " + ImportText.formatRefusals(report).strip());
      }
      writer.commit(report.digest());
      System.out.print(ImportText.formatContent(report, identity));
    } catch (IOException | RuntimeException e) {
      directory.revertFormat();
      throw e;
    }
  }

  private ImportReport convertImage(NameDirectory source, ChunkSink sink) throws IOException {
    try (ProgressReporter reporter = new ProgressReporter("Reading")) {
      ImportProgress progress =
          (activity, completedCount, totalCount) ->
              reporter.setMessage(
                  totalCount == 0
                      ? activity
                      : "%s: %d%%".formatted(activity, 100 * completedCount / totalCount));
      Path edits = Objects.requireNonNullElse(editsDirectory, nameDirectory);
      return new ImageImporter(source, edits, temporaryDirectory, progress).writeChunks(sink);
    }
  }
}
