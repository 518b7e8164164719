package io.qjfs.cli.admin;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.CheckpointTransfer;
import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OutputOptions;
import io.qjfs.cli.support.ProgressReporter;
import io.qjfs.cli.support.Units;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code qjfs backup} command. */
@Command(
    name = "backup",
    description = "Write a checkpoint on a running cluster, download it and verify the copy.",
    footer = "%nExample:%n  qjfs backup --output /backup")
public final class BackupCommand implements Callable<Integer> {
  private record Result(String file, CheckpointInfo checkpoint) {}

  @Mixin private ConfigOptions configOptions = new ConfigOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "The copy becomes DIR/CLUSTER-ID/checkpoint-TXID.")
  private Path outputDirectory = Path.of("");

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The source (default: a standby, or else the active).")
  private @Nullable String requestedId;

  @Override
  public Integer call() throws IOException {
    AdminSession session = AdminSession.open(configOptions);
    String clusterId = session.config().clusterId();
    CheckpointRepository repository =
        CheckpointRepository.open(outputDirectory.resolve(clusterId), clusterId);
    String id = session.selectCheckpointServer(requestedId);
    long txid = session.writeCheckpoint(id).txid();
    try (ProgressReporter progress = new ProgressReporter("Downloading")) {
      new CheckpointTransfer(repository, session.client())
          .downloadCheckpoint(
              session.config().getServer(id).getAdminAddress(),
              txid,
              progress.createListener("Downloading"));
      progress.setMessage("Verifying the copy");
      Result result =
          new Result(repository.getPath(txid).toString(), repository.verifyCheckpoint(txid));
      output.printResult(
          result,
          "Saved %s (%s)"
              .formatted(result.file(), Units.formatBytes(result.checkpoint().sizeBytes())));
    }
    return ExitCodes.SUCCESS;
  }
}
