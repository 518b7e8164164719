package io.qjfs.faulttests.workload;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;

/**
 * Creates, renames and deletes the snapshots of one directory, and checks that each equals the
 * directory at its creation and never changes. No client may change the directory during a call.
 */
final class SnapshotChecker {
  private static final int MAXIMUM_SNAPSHOT_COUNT = 6;

  /** Its name sorts first, and it stays until the workload ends. */
  private static final String PERMANENT_NAME = "s0";

  private final WorkloadStatistics statistics;
  private final ClientProtocol server;
  private final String root;
  private final Map<String, TreeImage> imagesByName = new TreeMap<>();
  private long nameCount;

  SnapshotChecker(WorkloadStatistics statistics, ClientProtocol server, String root) {
    this.statistics = statistics;
    this.server = server;
    this.root = root;
  }

  /** Creates a snapshot, after it has deleted one if there are enough, and checks a random one. */
  void rotateSnapshots(RandomGenerator random, ClientProtocol reader) throws IOException {
    if (imagesByName.size() == MAXIMUM_SNAPSHOT_COUNT) {
      String name = chooseName(random, 1);
      checkSnapshot(server, name);
      server.deleteSnapshot(root, name);
      imagesByName.remove(name);
    }
    createSnapshot();
    String name = chooseName(random, 0);
    checkSnapshot(reader, name);
    if (!name.equals(PERMANENT_NAME) && random.nextInt(4) == 0) {
      String newName = "s" + nameCount++;
      server.renameSnapshot(root, name, newName);
      imagesByName.put(newName, imagesByName.remove(name));
    }
    checkNames();
  }

  void checkAllSnapshots() throws IOException {
    checkNames();
    for (String name : imagesByName.keySet()) {
      checkSnapshot(server, name);
    }
  }

  void createSnapshot() throws IOException {
    String name = "s" + nameCount++;
    TreeImage before = TreeImage.readTree(server, root);
    server.createSnapshot(root, name);
    // The server changes a file by itself when it finishes a lease recovery.
    boolean isUnchanged = TreeImage.readTree(server, root).equals(before);
    imagesByName.put(name, isUnchanged ? before : TreeImage.readTree(server, getPath(name)));
    checkSnapshot(server, name);
  }

  private void checkSnapshot(ClientProtocol reader, String name) throws IOException {
    TreeImage actual = TreeImage.readTree(reader, getPath(name));
    statistics.checkedSnapshots.increment();
    imagesByName
        .getOrDefault(name, actual)
        .findDifference(actual)
        .ifPresent(
            difference ->
                statistics.addViolation(
                    "A snapshot has changed: snapshot=%s, %s"
                        .formatted(getPath(name), difference)));
  }

  private void checkNames() throws IOException {
    List<String> names =
        Stream.ofNullable(server.getSnapshotListing(root))
            .flatMap(Arrays::stream)
            .map(status -> status.getDirStatus().getLocalName())
            .sorted()
            .toList();
    if (!names.equals(List.copyOf(imagesByName.keySet()))) {
      statistics.addViolation(
          "The list of snapshots is wrong: root=%s, expected=%s, actual=%s"
              .formatted(root, imagesByName.keySet(), names));
    }
  }

  private String chooseName(RandomGenerator random, int firstIndex) {
    return List.copyOf(imagesByName.keySet()).get(random.nextInt(firstIndex, imagesByName.size()));
  }

  private String getPath(String name) {
    return root + "/.snapshot/" + name;
  }
}
