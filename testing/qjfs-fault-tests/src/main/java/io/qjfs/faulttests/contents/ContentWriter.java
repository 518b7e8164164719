package io.qjfs.faulttests.contents;

import io.qjfs.faulttests.timeline.CallKind;
import io.qjfs.faulttests.workload.ClusterEndpoints;
import io.qjfs.harness.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsDataOutputStream;
import org.apache.hadoop.hdfs.client.HdfsDataOutputStream.SyncFlag;

/**
 * One sequential client that changes its own files. Only {@link #getReadableFiles} is thread-safe.
 */
final class ContentWriter implements Closeable {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int BUFFER_BYTES = 4096;
  private static final int SMALL_WRITE_BYTES = 20_000;
  private static final int MAXIMUM_FILE_COUNT = 40;
  private static final int MAXIMUM_FLUSH_COUNT = 8;
  private static final int MAXIMUM_WRITE_DELAY_MILLIS = 200;
  private static final int MAXIMUM_STRIPED_BYTES = 4 * BLOCK_BYTES;
  private static final int SNAPSHOT_PERIOD = 6;
  private static final short REPLICATION = 3;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

  private final ContentRecorder recorder;
  private final ContentOptions options;
  private final RandomGenerator random;
  private final String directory;
  private final DistributedFileSystem fileSystem;

  /** Another lease holder, which takes over the files that {@link #fileSystem} left open. */
  private final DistributedFileSystem recoveryFileSystem;

  private final List<ContentHistory> files = new CopyOnWriteArrayList<>();

  /** Files that are no longer changed after a failed call. Their acknowledged bytes must remain. */
  private final List<ContentHistory> failedFiles = new ArrayList<>();

  private final ContentSnapshots snapshots;
  private long createdFileCount;

  ContentWriter(
      ClusterEndpoints endpoints,
      ContentRecorder recorder,
      ContentOptions options,
      RandomGenerator random,
      String directory)
      throws IOException {
    this.recorder = recorder;
    this.options = options;
    this.random = random;
    this.directory = directory;
    fileSystem = endpoints.openFileSystem();
    recoveryFileSystem = endpoints.openFileSystem();
    snapshots = new ContentSnapshots(recorder, recoveryFileSystem, directory);
  }

  /** Returns the files of the snapshots and the live files, with the one being changed last. */
  List<ContentHistory> getReadableFiles() {
    return Stream.concat(snapshots.getFiles().stream(), files.stream()).toList();
  }

  /** Verifies a file of an earlier run, and then changes it like any other. */
  void adoptFile(ContentHistory file) {
    recorder.verifyFile(CallKind.READ, fileSystem, file);
    recorder.countOperation("adopt");
    if (file.getPath().contains("/.snapshot/")) {
      snapshots.adoptFile(file);
    } else {
      files.add(file);
    }
  }

  void verifyFiles() {
    Stream.concat(getReadableFiles().stream(), failedFiles.stream())
        .forEach(file -> recorder.verifyDurability(fileSystem, file));
  }

  /** Creates, changes or deletes one file, and leaves it closed. */
  void runOperation() {
    boolean isNew = files.isEmpty() || random.nextInt(4) == 0;
    ContentHistory file =
        isNew
            ? new ContentHistory(directory + "/" + createdFileCount++, Content.EMPTY)
            : files.remove(random.nextInt(files.size()));
    try {
      if (isNew) {
        createFile(file);
      } else if (files.size() >= MAXIMUM_FILE_COUNT) {
        deleteFile(file);
      } else {
        files.add(file);
        changeFile(file);
      }
      if (isSnapshotDue()) {
        snapshots.createSnapshot(files, random);
      }
    } catch (IOException _) {
      // The recorder has counted the failure, which may have left the file open.
      if (files.remove(file)) {
        failedFiles.add(file);
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (recoveryFileSystem) {
      fileSystem.close();
    }
  }

  private boolean isSnapshotDue() {
    return options.usesSnapshots
        && createdFileCount > 0
        && !files.isEmpty()
        && random.nextInt(SNAPSHOT_PERIOD) == 0;
  }

  private void createFile(ContentHistory file) throws IOException {
    if (options.erasureCodingPolicy != null && random.nextBoolean()) {
      var builder =
          fileSystem
              .createFile(toPath(file))
              .recursive()
              .blockSize(BLOCK_BYTES)
              .ecPolicyName(options.erasureCodingPolicy);
      FSDataOutputStream stream =
          recorder.timeCall(CallKind.WRITE, "createStriped", file, builder::build);
      files.add(file);
      writeStripedStream(file, stream);
      return;
    }
    FSDataOutputStream stream =
        recorder.timeCall(
            CallKind.WRITE,
            "create",
            file,
            () ->
                fileSystem.create(
                    toPath(file),
                    FsPermission.getFileDefault(),
                    createFlags(CreateFlag.CREATE),
                    BUFFER_BYTES,
                    REPLICATION,
                    BLOCK_BYTES,
                    null));
    files.add(file);
    writeStream(file, stream);
  }

  private void deleteFile(ContentHistory file) throws IOException {
    recorder.verifyFile(CallKind.READ, fileSystem, file);
    file.recordRemoval("delete");
    recorder.timeWrite("delete", file, () -> fileSystem.delete(toPath(file), false));
  }

  private void changeFile(ContentHistory file) throws IOException {
    if (recorder
        .timeCall(
            CallKind.WRITE, "getFileStatus", file, () -> fileSystem.getFileStatus(toPath(file)))
        .isErasureCoded()) {
      // Such a file can only get new block groups, and would soon be too large to read often.
      if (file.getContent().computeLength() > MAXIMUM_STRIPED_BYTES) {
        files.remove(file);
        deleteFile(file);
      } else {
        var flags = EnumSet.of(CreateFlag.APPEND, CreateFlag.NEW_BLOCK);
        writeStripedStream(
            file,
            recorder.timeCall(
                CallKind.WRITE,
                "appendStriped",
                file,
                () -> fileSystem.append(toPath(file), flags, BUFFER_BYTES, null)));
      }
      return;
    }
    switch (random.nextInt(options.noTruncation ? 1 : 0, 10)) {
      case 0 -> truncateFile(file);
      case 1, 2 -> {
        short replication = (short) (REPLICATION - random.nextInt(2));
        file.recordEvent("setReplication=" + replication);
        recorder.timeWrite(
            "setReplication", file, () -> fileSystem.setReplication(toPath(file), replication));
      }
      default -> {
        EnumSet<CreateFlag> flags = createFlags(CreateFlag.APPEND);
        if (random.nextInt(4) == 0) {
          flags.add(CreateFlag.NEW_BLOCK);
        }
        file.recordEvent(flags.toString());
        writeStream(
            file,
            recorder.timeCall(
                CallKind.WRITE,
                "append",
                file,
                () -> fileSystem.append(toPath(file), flags, BUFFER_BYTES, null)));
      }
    }
  }

  private void truncateFile(ContentHistory file) throws IOException {
    int length = random.nextInt(file.getContent().computeLength() + 1);
    file.recordRemoval("truncate");
    recorder.timeWrite("truncate", file, () -> fileSystem.truncate(toPath(file), length));
    file.recordTruncation(length);
    recorder
        .timeCall(
            CallKind.RECOVERY,
            "truncateRecovery",
            file,
            () -> file.recordClosedLength(waitForClosedLength(file)))
        .ifPresent(recorder::addViolation);
  }

  private void writeStream(ContentHistory file, FSDataOutputStream stream) throws IOException {
    int ending = random.nextInt(12);
    try {
      for (int count = random.nextInt(MAXIMUM_FLUSH_COUNT + 1); count > 0; count--) {
        writeSegment(file, stream);
        boolean isSync = options.syncAllWrites || random.nextBoolean();
        String method = isSync ? "hsync" : "hflush";
        recorder.timeWrite(method, file, isSync ? stream::hsync : stream::hflush);
        file.recordAcknowledgement(method);
        Polling.sleepFor(Duration.ofMillis(random.nextInt(MAXIMUM_WRITE_DELAY_MILLIS)));
        if (random.nextInt(4) == 0 && isSnapshotDue()) {
          recorder.timeWrite(
              "updateLength",
              file,
              () -> ((HdfsDataOutputStream) stream).hsync(EnumSet.of(SyncFlag.UPDATE_LENGTH)));
          snapshots.createSnapshot(files, random);
        }
      }
      if (random.nextBoolean()) {
        writeSegment(file, stream);
      }
      if (ending > 1) {
        recorder.timeWrite("close", file, stream::close);
        file.recordAcknowledgement("close");
        return;
      }
    } catch (IOException _) {
      // The recorder has counted the failure. The acknowledged bytes must still survive.
      killWriter(file);
      return;
    }
    if (ending == 0) {
      killWriter(file);
    } else {
      fenceWriter(file, stream);
    }
  }

  /** A striped stream cannot flush, so only its close acknowledges bytes. */
  private void writeStripedStream(ContentHistory file, FSDataOutputStream stream)
      throws IOException {
    try {
      for (int count = random.nextInt(MAXIMUM_FLUSH_COUNT); count > 0; count--) {
        writeSegment(file, stream, random.nextInt(1, BLOCK_BYTES));
        Polling.sleepFor(Duration.ofMillis(random.nextInt(MAXIMUM_WRITE_DELAY_MILLIS)));
      }
      if (random.nextInt(4) > 0) {
        recorder.timeWrite("close", file, stream::close);
        file.recordAcknowledgement("close");
        return;
      }
    } catch (IOException _) {
      // The recorder has counted the failure. The acknowledged bytes must still survive.
    }
    killWriter(file);
  }

  private void writeSegment(ContentHistory file, FSDataOutputStream stream) throws IOException {
    int length =
        switch (random.nextInt(32)) {
          case 0 -> BLOCK_BYTES - file.getContent().computeLength() % BLOCK_BYTES;
          case 1 -> random.nextInt(1, BLOCK_BYTES);
          default -> random.nextInt(1, SMALL_WRITE_BYTES);
        };
    writeSegment(file, stream, length);
  }

  private void writeSegment(ContentHistory file, FSDataOutputStream stream, int length)
      throws IOException {
    var segment = new Content.Segment(random.nextLong(), length);
    file.recordWrite(segment);
    recorder.timeWrite("write", file, () -> stream.write(segment.generateBytes()));
  }

  /** Closes the pipeline without a last packet or a complete, as the death of the process does. */
  private void killWriter(ContentHistory file) throws IOException {
    fileSystem.getClient().closeAllFilesBeingWritten(true);
    recoverLease("killedWriter", file);
  }

  /** Takes the lease from a writer that is still connected, whose next flush must then fail. */
  private void fenceWriter(ContentHistory file, FSDataOutputStream stream) throws IOException {
    try {
      recoverLease("fencedWriter", file);
      if (canFlush(stream)) {
        recorder.addViolation(
            "A flush succeeded after the lease recovery: "
                + file.describeVersions(file.getVersionIndex()));
      }
    } finally {
      fileSystem.getClient().closeAllFilesBeingWritten(true);
    }
  }

  private static boolean canFlush(FSDataOutputStream stream) {
    try {
      stream.write(0);
      stream.hsync();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private void recoverLease(String cause, ContentHistory file) throws IOException {
    file.recordEvent(cause);
    long length =
        recorder.timeCall(
            CallKind.RECOVERY,
            cause,
            file,
            () -> {
              recoveryFileSystem.recoverLease(toPath(file));
              return waitForClosedLength(file);
            });
    file.recordClosedLength(length).ifPresent(recorder::addViolation);
  }

  private long waitForClosedLength(ContentHistory file) throws IOException {
    try {
      Polling.waitUntil(
          "the recovery", RECOVERY_TIMEOUT, () -> recoveryFileSystem.isFileClosed(toPath(file)));
    } catch (IllegalStateException e) {
      throw new IOException(e);
    }
    return recoveryFileSystem.getFileStatus(toPath(file)).getLen();
  }

  private EnumSet<CreateFlag> createFlags(CreateFlag mode) {
    return options.syncAllWrites ? EnumSet.of(mode, CreateFlag.SYNC_BLOCK) : EnumSet.of(mode);
  }

  private static Path toPath(ContentHistory file) {
    return new Path(file.getPath());
  }
}
