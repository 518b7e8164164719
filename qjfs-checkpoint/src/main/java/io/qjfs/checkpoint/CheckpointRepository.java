package io.qjfs.checkpoint;

import static java.util.Objects.requireNonNull;

import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.DataDirectory;
import io.qjfs.common.Epochs;
import io.qjfs.common.JournalId;
import io.qjfs.common.PrivateFiles;
import io.qjfs.common.StorageIdentity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory of files named {@code checkpoint-TXID}, owned by one process. Thread-safe. */
public final class CheckpointRepository {
  /** Oldest first. A rollback sets txids back, so the incarnation decides first. */
  public static final Comparator<CheckpointInfo> AGE_ORDER =
      Comparator.<CheckpointInfo>comparingLong(info -> Epochs.getIncarnation(info.epoch()))
          .thenComparingLong(CheckpointInfo::txid);

  /** Threads for copying and verifying: enough for several GB/s. */
  static final int COPY_THREAD_COUNT = 4;

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointRepository.class);
  private static final String PREFIX = "checkpoint-";
  private static final Pattern FILE_NAME = Pattern.compile(PREFIX + "(0|[1-9][0-9]{0,17})");
  private static final String DAMAGED_FILE_NAME = "damaged-checkpoint";

  private final Path directory;
  private final String clusterId;
  private final ServedFiles servedFiles = new ServedFiles();

  /** The modification time of each file whose last read failed, by txid. */
  private final Map<Long, FileTime> unreadableFiles = new ConcurrentHashMap<>();

  private volatile Runnable spaceReclaimer = () -> {};

  private CheckpointRepository(Path directory, String clusterId) {
    this.directory = directory;
    this.clusterId = clusterId;
  }

  /** Creates the directory if it is missing, and deletes the files of unfinished writers. */
  public static CheckpointRepository open(Path directory, String clusterId) throws IOException {
    PrivateFiles.createDirectory(directory);
    PrivateFiles.syncDirectory(requireNonNull(directory.toAbsolutePath().getParent()));
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            directory,
            "{%s*%s,%s%s*}"
                .formatted(
                    PREFIX,
                    CheckpointWriter.TEMPORARY_SUFFIX,
                    ServedFiles.REPLACED_PREFIX,
                    PREFIX))) {
      for (Path file : files) {
        PacedDeletion.deleteFile(file);
      }
    }
    return new CheckpointRepository(directory, clusterId);
  }

  public Path getPath(long txid) {
    return directory.resolve(PREFIX + txid);
  }

  /**
   * Returns the checkpoints, newest first. Reads headers only, and discards files with a damaged
   * one. Omits unreadable files. A file of another cluster or format version is an error.
   */
  public List<CheckpointInfo> listCheckpoints() throws IOException {
    List<CheckpointInfo> checkpoints = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        Matcher name = FILE_NAME.matcher(String.valueOf(file.getFileName()));
        if (name.matches()) {
          findCheckpoint(Long.parseLong(name.group(1))).ifPresent(checkpoints::add);
        }
      }
    }
    checkpoints.sort(AGE_ORDER.reversed());
    return checkpoints;
  }

  public Optional<CheckpointInfo> findLatest() throws IOException {
    return listCheckpoints().stream().findFirst();
  }

  /** Returns the header of the checkpoint at {@code txid}; discards the file if it is damaged. */
  public Optional<CheckpointInfo> findCheckpoint(long txid) throws IOException {
    try (CheckpointReader reader = openReader(txid)) {
      return isUnreadable(txid) ? Optional.empty() : Optional.of(reader.getInfo());
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (UnreadableCheckpointException e) {
      markUnreadable(txid, e);
      return Optional.empty();
    } catch (DamagedCheckpointException e) {
      discardCheckpoint(txid, String.valueOf(e.getMessage()));
      return Optional.empty();
    }
  }

  /** Starts the first checkpoint of a cluster whose storage nodes hold no blocks yet. */
  public CheckpointWriter createWriter(long txid) throws IOException {
    return createWriter(txid, null);
  }

  /** Starts the first checkpoint of a cluster that takes over the blocks of {@code storage}. */
  public CheckpointWriter createWriter(long txid, @Nullable StorageIdentity storage)
      throws IOException {
    return createWriter(
        txid, new ClusterIdentity(JournalId.UNKNOWN, storage), DiskPriority.FOREGROUND);
  }

  /** Starts a checkpoint. Refuses to replace one of another journal, such as an older backup. */
  public CheckpointWriter createWriter(long txid, ClusterIdentity identity, DiskPriority priority)
      throws IOException {
    Optional<CheckpointInfo> existing = findCheckpoint(txid);
    if (existing.isPresent()) {
      checkJournalId(existing.get(), identity.journalId());
    }
    return new CheckpointWriter(getPath(txid), clusterId, identity, txid, priority);
  }

  /**
   * Throws unless a file of {@code sizeBytes} fits, so that it cannot fill a journal's disk.
   * Deletes the discarded checkpoint if its space is needed.
   */
  private void checkFreeSpace(long sizeBytes) throws IOException {
    if (!hasSpace(sizeBytes)) {
      throw new IOException(
          "No space left in %s: usableBytes=%d, sizeBytes=%d"
              .formatted(directory, directory.toFile().getUsableSpace(), sizeBytes));
    }
  }

  /** Returns whether a file of {@code sizeBytes} fits, after {@link #reclaimSpace}. */
  public boolean hasSpace(long sizeBytes) throws IOException {
    reclaimSpace(sizeBytes);
    return directory.toFile().getUsableSpace() >= sizeBytes;
  }

  /** {@code reclaimer} deletes other dispensable files when {@link #reclaimSpace} needs space. */
  public void setSpaceReclaimer(Runnable reclaimer) {
    spaceReclaimer = reclaimer;
  }

  /** Deletes the discarded checkpoint if a file of about {@code sizeBytes} may need its space. */
  public void reclaimSpace(long sizeBytes) throws IOException {
    if (directory.toFile().getUsableSpace() < 2 * sizeBytes) {
      PacedDeletion.deleteFile(directory.resolve(DAMAGED_FILE_NAME));
      spaceReclaimer.run();
    }
  }

  /** Starts a copy of {@code source}. Keeps a file at its txid that is from before a rollback. */
  CheckpointWriter createCopyWriter(CheckpointInfo source, DiskPriority priority)
      throws IOException {
    checkFreeSpace(source.sizeBytes());
    CheckpointInfo existing = findCheckpoint(source.txid()).orElse(null);
    if (existing != null && precedesIncarnation(existing, source.epoch())) {
      checkJournalId(existing, source.identity().journalId());
      archiveCheckpoint(existing, source.epoch());
    }
    return createWriter(source.txid(), source.identity(), priority);
  }

  /** Throws unless the local {@code checkpoint} belongs to the journal {@code expectedId}. */
  void checkJournalId(CheckpointInfo checkpoint, JournalId expectedId) throws IOException {
    if (!checkpoint.identity().journalId().isCompatibleWith(expectedId)) {
      throw new IOException(
          "%s is from another format or restore, and is kept: journalId=%s, expected %s"
              .formatted(
                  getPath(checkpoint.txid()), checkpoint.identity().journalId(), expectedId));
    }
  }

  public CheckpointReader openReader(long txid) throws IOException {
    return checkIdentity(CheckpointReader.open(getPath(txid)), txid);
  }

  /** Returns {@code reader}, or closes it and throws if its cluster ID or txid differs. */
  CheckpointReader checkIdentity(CheckpointReader reader, long txid) throws IOException {
    CheckpointInfo info = reader.getInfo();
    if (info.clusterId().equals(clusterId) && info.txid() == txid) {
      return reader;
    }
    reader.close();
    throw new IOException(
        "Checkpoint %s has clusterId=%s and txid=%d, expected clusterId=%s and txid=%d"
            .formatted(reader, info.clusterId(), info.txid(), clusterId, txid));
  }

  /**
   * Checks every chunk and confirms that the file is durable.
   *
   * @throws DamagedCheckpointException after it has discarded the file
   */
  public CheckpointInfo verifyCheckpoint(long txid) throws IOException {
    try (CheckpointReader reader =
            checkIdentity(CheckpointReader.open(getPath(txid), DiskPriority.BACKGROUND), txid);
        FileChannel channel = FileChannel.open(getPath(txid))) {
      reader.verifyChunks(COPY_THREAD_COUNT, ProgressListener.NONE);
      // An operator may have copied the file here, or a crash may have followed the rename.
      channel.force(true);
      PrivateFiles.syncDirectory(directory);
      unreadableFiles.remove(txid);
      return reader.getInfo();
    } catch (UnreadableCheckpointException e) {
      markUnreadable(txid, e);
      throw e;
    } catch (DamagedCheckpointException e) {
      discardCheckpoint(txid, String.valueOf(e.getMessage()));
      throw e;
    }
  }

  /**
   * Omits a checkpoint from listings until it is verified or replaced. It keeps its name, because a
   * transient error must not remove the last copy.
   */
  public void markUnreadable(long txid, UnreadableCheckpointException cause) throws IOException {
    if (unreadableFiles.put(txid, Files.getLastModifiedTime(getPath(txid))) == null) {
      LOG.error("Ignoring the checkpoint at txid={}: {}", txid, cause.getMessage());
    }
  }

  private boolean isUnreadable(long txid) throws IOException {
    FileTime markedTime = unreadableFiles.get(txid);
    if (markedTime != null
        && (Files.notExists(getPath(txid))
            || !markedTime.equals(Files.getLastModifiedTime(getPath(txid))))) {
      unreadableFiles.remove(txid, markedTime);
    }
    return unreadableFiles.containsKey(txid);
  }

  List<Long> listUnreadableTxids() throws IOException {
    List<Long> txids = new ArrayList<>();
    for (long txid : unreadableFiles.keySet()) {
      if (isUnreadable(txid)) {
        txids.add(txid);
      }
    }
    return txids;
  }

  ServedFiles getServedFiles() {
    return servedFiles;
  }

  /** Removes an unusable checkpoint. The last such file is kept, renamed, for diagnosis. */
  public synchronized void discardCheckpoint(long txid, String reason) throws IOException {
    if (Files.exists(getPath(txid))) {
      LOG.error("Discarding the checkpoint at txid={}: {}", txid, reason);
      Files.move(
          getPath(txid), directory.resolve(DAMAGED_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /**
   * Renames the checkpoints that the log of {@code epoch} has rolled back. They may be the only
   * copy of the lost changes.
   */
  public void archiveRolledBack(long epoch, long txid) throws IOException {
    archiveCheckpoints(
        epoch, checkpoint -> precedesIncarnation(checkpoint, epoch) && checkpoint.txid() >= txid);
  }

  /**
   * Renames the checkpoints that match {@code isRolledBack}, with {@code epoch} in the new name.
   */
  public synchronized void archiveCheckpoints(long epoch, Predicate<CheckpointInfo> isRolledBack)
      throws IOException {
    for (CheckpointInfo checkpoint : listCheckpoints()) {
      if (isRolledBack.test(checkpoint)) {
        archiveCheckpoint(checkpoint, epoch);
      }
    }
  }

  /** Renames every checkpoint durably, with {@code epoch} in the new name. */
  public void archiveAllCheckpoints(long epoch) throws IOException {
    archiveCheckpoints(epoch, _ -> true);
    PrivateFiles.syncDirectory(directory);
  }

  private static boolean precedesIncarnation(CheckpointInfo checkpoint, long epoch) {
    return Epochs.getIncarnation(checkpoint.epoch()) < Epochs.getIncarnation(epoch);
  }

  private void archiveCheckpoint(CheckpointInfo checkpoint, long epoch) throws IOException {
    Path copy =
        directory.resolve(
            DataDirectory.ROLLBACK_COPY_PREFIX + epoch + "-" + PREFIX + checkpoint.txid());
    LOG.warn("Keeping a checkpoint from before a rollback as {}", copy);
    Files.move(getPath(checkpoint.txid()), copy, StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * Deletes all but the newest {@code count} checkpoints. One from before a rollback may hold lost
   * changes, so it is renamed instead. Open readers are not affected.
   */
  public synchronized void retainLatest(int count) throws IOException {
    if (count < 1) {
      throw new IllegalArgumentException("count=" + count + " would delete every checkpoint");
    }
    List<CheckpointInfo> checkpoints = listCheckpoints();
    for (int index = count; index < checkpoints.size(); index++) {
      CheckpointInfo checkpoint = checkpoints.get(index);
      long latestEpoch = checkpoints.getFirst().epoch();
      // A restored backup has no nonce, and holds no change that the later checkpoints lack.
      if (checkpoint.identity().journalId().hasNonce()
          && precedesIncarnation(checkpoint, latestEpoch)) {
        archiveCheckpoint(checkpoint, latestEpoch);
      } else {
        servedFiles.deleteFile(getPath(checkpoint.txid()));
      }
    }
    for (long txid : listUnreadableTxids()) {
      if (!checkpoints.isEmpty() && txid < checkpoints.getFirst().txid()) {
        discardCheckpoint(txid, "it is unreadable, and a newer one exists");
      }
    }
  }

  /** Adds a hard link to a checkpoint of this cluster on the same file system. */
  public void linkCheckpoint(CheckpointRepository source, long txid) throws IOException {
    checkIdentity(source.openReader(txid), txid).close();
    Files.createLink(getPath(txid), source.getPath(txid));
    PrivateFiles.syncDirectory(directory);
  }
}
