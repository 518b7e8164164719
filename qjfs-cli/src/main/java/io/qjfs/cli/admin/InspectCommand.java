package io.qjfs.cli.admin;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OutputOptions;
import io.qjfs.cli.support.ProgressReporter;
import io.qjfs.cli.support.TextTable;
import io.qjfs.cli.support.Units;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.DataDirectory;
import io.qjfs.common.Failures;
import io.qjfs.common.JournalId;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.Membership;
import io.qjfs.journal.runtime.SegmentInspector;
import io.qjfs.server.JournalServerProcess;
import io.qjfs.server.checkpoint.JournalIdFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code qjfs inspect} command. */
@Command(
    name = "inspect",
    description = {
      "Print and verify the files of a data directory, without a running server.",
      "Changes nothing. Exits with 3 if a file is damaged."
    },
    footer = "%nExample:%n  qjfs inspect /var/lib/qjfs/journal")
public final class InspectCommand implements Callable<Integer> {
  private static final int THREAD_COUNT = 4;

  private record CheckpointResult(
      String file, @Nullable CheckpointInfo header, @Nullable String error) {}

  private record Result(
      boolean intact,
      SegmentInspector.@Nullable Report journal,
      List<CheckpointResult> checkpoints,
      List<String> damagedFiles) {}

  @Mixin private OutputOptions output = new OutputOptions();

  @Option(names = "--batches", description = "First print one line for each journal batch.")
  private boolean printsBatches;

  @Parameters(paramLabel = "PATH", description = "A server's data directory, or a checkpoint file.")
  private Path path = Path.of("");

  @Override
  public Integer call() throws IOException {
    Path journalDirectory = path.resolve(JournalServerProcess.JOURNAL_DIRECTORY);
    boolean hasJournal = Files.isDirectory(journalDirectory);
    SegmentInspector.Report journal =
        hasJournal && SegmentInspector.hasValidState(journalDirectory)
            ? SegmentInspector.inspect(journalDirectory, this::printBatch)
            : null;
    List<CheckpointResult> checkpoints =
        findCheckpointFiles().stream().map(InspectCommand::verifyCheckpoint).toList();
    if (!hasJournal && checkpoints.isEmpty()) {
      throw new IOException(path + " is neither a data directory nor a checkpoint file");
    }
    List<Path> damagedFiles = new ArrayList<>();
    if (hasJournal) {
      damagedFiles.addAll(SegmentInspector.listDamagedStateFiles(journalDirectory));
    }
    if (hasJournal || Files.isDirectory(path.resolve("checkpoints"))) {
      DataDirectory.findDamagedVersionFile(path).ifPresent(damagedFiles::add);
      findDamagedJournalIdFile(checkpoints).ifPresent(damagedFiles::add);
    }
    boolean intact =
        damagedFiles.isEmpty()
            && (journal == null || journal.isIntact())
            && checkpoints.stream().allMatch(checkpoint -> checkpoint.error() == null);
    output.printResult(
        new Result(
            intact, journal, checkpoints, damagedFiles.stream().map(Path::toString).toList()),
        (journal == null ? "" : formatJournal(journal))
            + checkpoints.stream()
                .map(InspectCommand::formatCheckpoint)
                .collect(Collectors.joining())
            + damagedFiles.stream()
                .map(file -> file + ": DAMAGED\n")
                .collect(Collectors.joining()));
    return intact ? ExitCodes.SUCCESS : ExitCodes.CHECK_FAILED;
  }

  /** The file's check value covers the origin that the checkpoints record. */
  private Optional<Path> findDamagedJournalIdFile(List<CheckpointResult> checkpoints)
      throws IOException {
    Path file = path.resolve("journal-id");
    for (CheckpointResult checkpoint : checkpoints) {
      if (checkpoint.header() != null && Files.exists(file)) {
        ClusterIdentity identity = checkpoint.header().identity();
        JournalId origin =
            JournalId.createUnassigned(
                identity.journalId().originTxid(), identity.journalId().originDigest());
        if (!new JournalIdFile(path)
            .completeIdentity(identity.withJournalId(origin))
            .journalId()
            .hasNonce()) {
          return Optional.of(file);
        }
      }
    }
    return Optional.empty();
  }

  private List<Path> findCheckpointFiles() throws IOException {
    if (Files.isRegularFile(path)) {
      return List.of(path);
    }
    List<Path> files = new ArrayList<>();
    for (Path entry : listEntries(path)) {
      // Only root can read that directory at the top of an ext4 disk.
      boolean isSearched = Files.isDirectory(entry) && !entry.endsWith("lost+found");
      files.addAll(isSearched ? listEntries(entry) : List.of(entry));
    }
    return files.stream()
        .filter(file -> file.getFileName().toString().matches("checkpoint-[0-9]+"))
        .filter(Files::isRegularFile)
        .toList();
  }

  private static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  private static CheckpointResult verifyCheckpoint(Path file) {
    try (CheckpointReader reader = CheckpointReader.open(file);
        ProgressReporter progress = new ProgressReporter("Verifying")) {
      reader.verifyChunks(THREAD_COUNT, progress.createListener("Verifying " + file));
      return new CheckpointResult(file.toString(), reader.getInfo(), null);
    } catch (IOException e) {
      return new CheckpointResult(file.toString(), null, Failures.describeFailure(e));
    }
  }

  private void printBatch(Batch batch) {
    if (printsBatches) {
      record BatchLine(long epoch, long firstTxid, long lastTxid) {}
      BatchLine line = new BatchLine(batch.getEpoch(), batch.getFirstTxid(), batch.getLastTxid());
      output.printResult(
          line,
          "batch: epoch %d, txids %d to %d"
              .formatted(line.epoch(), line.firstTxid(), line.lastTxid()));
    }
  }

  private static String formatJournal(SegmentInspector.Report journal) {
    TextTable table =
        new TextTable("SEGMENT", "FIRST TXID", "LAST TXID", "BATCHES", "SIZE", "CONDITION");
    for (SegmentInspector.Segment segment : journal.segments()) {
      table.addRow(
          segment.fileName(),
          segment.firstTxid(),
          segment.lastTxid(),
          segment.batchCount(),
          Units.formatBytes(segment.validBytes()),
          segment.condition());
    }
    JournalIdentity identity = journal.state().identity();
    Membership membership = journal.state().supersessions().membership();
    return "Journal: promised epoch %d, purged through txid %d%n  %s%n%s"
        .formatted(
            journal.state().promisedEpoch(),
            journal.state().purgedTxid(),
            identity == null
                ? "no journal ID yet"
                : "journal ID %s, members %s"
                    .formatted(
                        identity.journalId(),
                        membership.isJournaled() ? membership.memberIds() : identity.memberIds()),
            table);
  }

  private static String formatCheckpoint(CheckpointResult result) {
    CheckpointInfo header = result.header();
    return header == null
        ? "%s: DAMAGED: %s%n".formatted(result.file(), result.error())
        : "%s: INTACT%n  cluster %s, txid %d, digest %s%n  journal ID %s%n  %s in %d chunks, written %s%n"
            .formatted(
                result.file(),
                header.clusterId(),
                header.txid(),
                Units.formatDigest(header.digest()),
                header.identity().journalId(),
                Units.formatBytes(header.sizeBytes()),
                header.chunkCount(),
                Instant.ofEpochMilli(header.createdMillis()));
  }
}
