package io.qjfs.cli.admin;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.CheckpointTransfer;
import io.qjfs.checkpoint.ProgressListener;
import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OutputOptions;
import io.qjfs.cli.support.ProgressReporter;
import io.qjfs.cli.support.Units;
import io.qjfs.common.ChunkSink;
import io.qjfs.common.PrivateFiles;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.retry.RetryTableLoader;
import io.qjfs.store.chunk.SecretFilter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
  private static final String LOCK_FILE = ".lock";
  private static final int THREAD_COUNT = 4;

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

  @Option(
      names = "--accept-stale",
      description = "Proceed even if the source may lack acknowledged changes.")
  private boolean acceptsStale;

  @Override
  public Integer call() throws IOException {
    AdminSession session = AdminSession.open(configOptions);
    String clusterId = session.config().clusterId();
    Path directory = outputDirectory.resolve(clusterId);
    PrivateFiles.createDirectory(directory);
    // A repository has one owner: opening it deletes every unfinished file.
    try (FileChannel lockFile =
        PrivateFiles.openFile(
            directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      try (ProgressReporter _ =
          new ProgressReporter("Waiting for another backup to " + directory)) {
        lockFile.lock();
      }
      saveCheckpoint(session, CheckpointRepository.open(directory, clusterId));
    }
    return ExitCodes.SUCCESS;
  }

  private CheckpointInfo writeCheckpoint(AdminSession session, String id) throws IOException {
    if (acceptsStale) {
      return session.writeCheckpoint(id);
    }
    LogPosition current = BackupFreshness.waitUntilCurrent(session, id);
    CheckpointInfo checkpoint = session.writeCheckpoint(id);
    if (checkpoint.txid() < current.txid()) {
      // The source has restarted, or is an active that had yet to apply its last commit.
      BackupFreshness.waitUntilCurrent(session, id);
      checkpoint = session.writeCheckpoint(id);
    }
    if (checkpoint.txid() < current.txid()) {
      throw new IOException(
          "A backup of %s may lack acknowledged changes: it has returned from txid %d to txid %d. Repeat the command."
              .formatted(id, current.txid(), checkpoint.txid()));
    }
    return checkpoint;
  }

  /** Also omits the retry table, whose outcomes contain the passwords of issued tokens. */
  private static long copyWithoutSecrets(
      CheckpointReader source, ChunkSink target, ProgressListener progress) throws IOException {
    var filter = new SecretFilter(target);
    source.readChunks(
        (chunkType, chunk) -> {
          if (!RetryTableLoader.isRetryChunk(chunkType)) {
            filter.acceptChunk(chunkType, chunk);
          }
        },
        THREAD_COUNT,
        progress);
    return filter.finishChunks();
  }

  /** A copy without secrets has its own digest. */
  private static boolean isSameState(
      CheckpointInfo copy, CheckpointInfo original, boolean omitsSecrets) {
    return copy.digest() == original.digest()
        || (omitsSecrets
            && copy.epoch() == original.epoch()
            && copy.identity().equals(original.identity()));
  }

  private void saveCheckpoint(AdminSession session, CheckpointRepository repository)
      throws IOException {
    String id = session.selectCheckpointServer(requestedId);
    InetSocketAddress source = session.config().getNamespaceServer(id).getAdminAddress();
    CheckpointInfo checkpoint = writeCheckpoint(session, id);
    long txid = checkpoint.txid();
    boolean omitsSecrets = session.config().security().kerberos().isPresent();
    // After a forced claim, one txid can denote two states.
    if (repository
        .findCheckpoint(txid)
        .filter(existing -> !isSameState(existing, checkpoint, omitsSecrets))
        .isPresent()) {
      throw new IOException(
          "%s has other content, from before a forced claim, format or restore, and is kept. Use another --output."
              .formatted(repository.getPath(txid)));
    }
    try (ProgressReporter progress = new ProgressReporter("Downloading")) {
      var transfer = new CheckpointTransfer(repository, session.client());
      ProgressListener listener = progress.createListener("Downloading");
      if (omitsSecrets) {
        transfer.downloadRewritten(
            source, txid, (reader, target) -> copyWithoutSecrets(reader, target, listener));
      } else {
        transfer.downloadCheckpoint(source, txid, listener);
      }
      progress.setMessage("Verifying the copy");
      Result result =
          new Result(repository.getPath(txid).toString(), repository.verifyCheckpoint(txid));
      output.printResult(
          result,
          "Saved %s (%s)"
              .formatted(result.file(), Units.formatBytes(result.checkpoint().sizeBytes())));
    }
  }
}
