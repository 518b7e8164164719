package io.qjfs.inventory;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.cli.admin.StandbyCheckpoints;
import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OutputOptions;
import io.qjfs.cli.support.Units;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.parquet.io.LocalOutputFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code qjfs inventory} command. */
@Command(
    name = "inventory",
    description = "Write every file and directory as a row of a Parquet or CSV file.",
    footer = "%nExample:%n  qjfs inventory --output inventory.parquet")
public final class InventoryCommand implements Callable<Integer> {
  private static final int MAX_THREAD_COUNT = 16;

  private record Result(String file, long rowCount, long sizeBytes, CheckpointInfo checkpoint) {}

  @Spec private CommandSpec command = CommandSpec.create();
  @Mixin private ConfigOptions configOptions = new ConfigOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "Ends with .parquet, .csv or .csv.gz. It is replaced once it is complete.")
  private Path outputFile = Path.of("");

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The server that writes the checkpoint (default: a standby).")
  private @Nullable String requestedId;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "1 to 16 (default: the number of cores, at most 16).")
  private int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());

  @Parameters(
      arity = "0..1",
      paramLabel = "CHECKPOINT",
      description = "A checkpoint or backup file to read instead of the running cluster.")
  private @Nullable Path checkpointFile;

  @Override
  public Integer call() throws IOException {
    checkArguments();
    Path directory = requireNonNull(outputFile.toAbsolutePath().getParent());
    // Only the owner can read it, because it has the names in private directories too.
    Path partialFile = Files.createTempFile(directory, ".inventory-", ".partial");
    partialFile.toFile().deleteOnExit();
    try (CheckpointReader checkpoint =
            checkpointFile == null
                ? StandbyCheckpoints.openNewCheckpoint(configOptions, requestedId)
                : CheckpointReader.open(checkpointFile);
        FileChannel channel = FileChannel.open(partialFile, WRITE)) {
      long rowCount = writeTable(checkpoint, partialFile);
      channel.force(true);
      Files.move(partialFile, outputFile, StandardCopyOption.ATOMIC_MOVE);
      CheckpointInfo info = checkpoint.getInfo();
      output.printResult(
          new Result(outputFile.toString(), rowCount, channel.size(), info),
          "Wrote %,d inodes, as of %s, to %s (%s)"
              .formatted(
                  rowCount,
                  Instant.ofEpochMilli(info.createdMillis()),
                  outputFile,
                  Units.formatBytes(channel.size())));
    } finally {
      Files.deleteIfExists(partialFile);
    }
    return ExitCodes.SUCCESS;
  }

  private void checkArguments() {
    if (!hasExtension(".parquet") && !hasExtension(".csv") && !hasExtension(".csv.gz")) {
      throw createUsageError("--output must end with .parquet, .csv or .csv.gz: " + outputFile);
    }
    if (Files.isDirectory(outputFile) || !Files.isDirectory(outputFile.resolveSibling("."))) {
      throw createUsageError("--output must name a file in an existing directory: " + outputFile);
    }
    if (threadCount < 1 || threadCount > MAX_THREAD_COUNT) {
      throw createUsageError("--threads must be between 1 and " + MAX_THREAD_COUNT);
    }
    if (checkpointFile != null && requestedId != null) {
      throw createUsageError("--id and CHECKPOINT are mutually exclusive");
    }
  }

  private ParameterException createUsageError(String message) {
    return new ParameterException(command.commandLine(), message);
  }

  private boolean hasExtension(String extension) {
    return outputFile.toString().toLowerCase(Locale.ROOT).endsWith(extension);
  }

  private long writeTable(CheckpointReader checkpoint, Path file) throws IOException {
    if (hasExtension(".parquet")) {
      CheckpointInfo info = checkpoint.getInfo();
      var metadata =
          Map.of(
              "qjfs.cluster_id", info.clusterId(),
              "qjfs.txid", Long.toString(info.txid()),
              "qjfs.time", Instant.ofEpochMilli(info.createdMillis()).toString());
      return InventoryExport.exportInodes(
          checkpoint, new ParquetTableWriter(new LocalOutputFile(file), metadata), threadCount);
    }
    try (OutputStream stream = Files.newOutputStream(file)) {
      return InventoryExport.exportInodes(
          checkpoint, new CsvTableWriter(stream, hasExtension(".gz")), threadCount);
    }
  }
}
