package io.qjfs.faulttests.contents;

import io.qjfs.faulttests.timeline.CallKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/** The snapshots of one writer's directory. Only {@link #getFiles} is thread-safe. */
final class ContentSnapshots {
  private static final int MAXIMUM_SNAPSHOT_COUNT = 3;

  private record Snapshot(String name, List<ContentHistory> files) {}

  private final ContentRecorder recorder;
  private final DistributedFileSystem fileSystem;
  private final String directory;
  private final List<Snapshot> snapshots = new ArrayList<>();
  private final List<ContentHistory> files = new CopyOnWriteArrayList<>();
  private long createdCount;

  ContentSnapshots(ContentRecorder recorder, DistributedFileSystem fileSystem, String directory) {
    this.recorder = recorder;
    this.fileSystem = fileSystem;
    this.directory = directory;
  }

  /** Returns the files of all snapshots. */
  List<ContentHistory> getFiles() {
    return List.copyOf(files);
  }

  /** Keeps a file of an earlier run's snapshot. */
  void adoptFile(ContentHistory file) {
    files.add(file);
  }

  /** The server must know the length of each of {@code liveFiles}, which must not be empty. */
  void createSnapshot(List<ContentHistory> liveFiles, RandomGenerator random) throws IOException {
    Path root = new Path(directory);
    ContentHistory latestFile = liveFiles.getLast();
    if (snapshots.size() == MAXIMUM_SNAPSHOT_COUNT) {
      Snapshot deleted = snapshots.remove(random.nextInt(snapshots.size()));
      for (ContentHistory file : deleted.files()) {
        recorder.verifyFile(CallKind.READ, fileSystem, file);
        file.recordRemoval("deleteSnapshot");
      }
      files.removeAll(deleted.files());
      recorder.timeWrite(
          "deleteSnapshot", latestFile, () -> fileSystem.deleteSnapshot(root, deleted.name()));
    }
    String name = "s" + createdCount++;
    recorder.timeWrite(
        "createSnapshot",
        latestFile,
        () -> {
          fileSystem.allowSnapshot(root);
          fileSystem.createSnapshot(root, name);
        });
    List<ContentHistory> captured =
        liveFiles.stream()
            .filter(file -> file.getPath().startsWith(directory))
            .map(
                file ->
                    new ContentHistory(
                        file.getPath().replace(directory, directory + "/.snapshot/" + name),
                        file.getContent()))
            .toList();
    snapshots.add(new Snapshot(name, captured));
    files.addAll(captured);
  }
}
