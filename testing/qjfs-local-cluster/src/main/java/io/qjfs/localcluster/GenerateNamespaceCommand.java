package io.qjfs.localcluster;

import io.qjfs.bench.generator.NamespaceGenerator;
import io.qjfs.bench.generator.SiteAttributes;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.CheckpointWriter;
import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OwnershipCheck;
import io.qjfs.cli.support.ProgressReporter;
import io.qjfs.cli.support.Units;
import io.qjfs.common.DataDirectory;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.server.ServerResources;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.storagesim.site.SiteParameters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code qjfs generate-namespace} command. */
@Command(
    name = "generate-namespace",
    description = {
      "Format namespace servers with a generated namespace, for benchmarks.",
      "Equal options give an equal namespace on every machine."
    },
    footer = "%nExample:%n  qjfs generate-namespace --id ns1 --scale 0.01 --nodes 40")
public final class GenerateNamespaceCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();
  @Mixin private ConfigOptions configOptions = new ConfigOptions();

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "ID of a namespace server. Repeatable, for servers on one file system.")
  private List<String> serverIds = new ArrayList<>();

  @Option(
      names = "--scale",
      required = true,
      paramLabel = "F",
      description = "1 is 400 million inodes.")
  private double scale;

  @Option(names = "--seed", paramLabel = "N", description = "Seed (default: 1).")
  private long seed = 1;

  @Option(
      names = "--nodes",
      required = true,
      paramLabel = "N",
      description = "Number of simulated storage nodes.")
  private int nodeCount;

  @Option(
      names = "--site",
      paramLabel = "AGE",
      description =
          "Variant of the namespace: aged, imported, zoned, striped or fresh (default: aged).")
  private SiteAge siteAge = SiteAge.AGED;

  @Option(
      names = "--groups-file",
      paramLabel = "FILE",
      description =
          "Write the security.user-groups section that the aged site's users need in the"
              + " configuration.")
  private @Nullable Path groupsFile;

  @Option(names = "--empty-files", description = "Generate files without blocks.")
  private boolean emptyFiles;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOptions.loadConfig();
    SiteParameters site = new SiteParameters(scale, seed, nodeCount, emptyFiles, siteAge);
    if (groupsFile != null) {
      Files.writeString(groupsFile, SiteAttributes.formatUserGroups());
    }
    CheckpointRepository generated = null;
    for (String id : serverIds) {
      try (DataDirectory directory =
          DataDirectory.format(
              config.getNamespaceServer(id).dataDirectory(), config.clusterId(), id)) {
        CheckpointRepository repository =
            ServerResources.openRepository(directory, config.clusterId());
        if (generated == null) {
          writeCheckpoint(site, repository);
          generated = repository;
        } else {
          repository.linkCheckpoint(generated, 0);
        }
        OwnershipCheck.warnIfWrittenByRoot(directory.getPath(), command);
      }
    }
    return ExitCodes.SUCCESS;
  }

  private static void writeCheckpoint(SiteParameters site, CheckpointRepository repository)
      throws IOException {
    AtomicLong writtenBytes = new AtomicLong();
    try (ProgressReporter progress = new ProgressReporter("Generating");
        CheckpointWriter writer = repository.createWriter(0)) {
      writer.commit(
          NamespaceGenerator.writeChunks(
              new SiteModel(site),
              (chunkType, chunk) -> {
                progress.setMessage(
                    "Generating: " + Units.formatBytes(writtenBytes.addAndGet(chunk.remaining())));
                writer.acceptChunk(chunkType, chunk);
              }));
    }
  }
}
