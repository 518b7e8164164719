package io.qjfs.systemtests.compatibility;

import static io.qjfs.systemtests.compatibility.ResultFormatter.formatResult;

import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.StockClients;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/** The stock clients and open streams of one side of the differential test. */
final class ComparedSystem implements AutoCloseable {
  static final String SUPERUSER = System.getProperty("user.name");
  static final String SNAPSHOT_INFIX = "/.snapshot/";

  /** An inode of {@link #listTree}, with the formatted result of each method that describes it. */
  record TreeEntry(String path, boolean isDirectory, long length, Map<String, String> details) {}

  final Deque<FSDataOutputStream> openStreams = new ArrayDeque<>();
  private final Map<String, DistributedFileSystem> fileSystems = new HashMap<>();
  private final Configuration configuration;
  private List<String> snapshottablePaths = List.of();

  ComparedSystem(LocalCluster cluster) {
    configuration = cluster.loadClientConfiguration();
    // HDFS does not deduplicate every method, so a timeout on a busy machine would change results.
    configuration.setInt("ipc.client.rpc-timeout.ms", 20_000);
    configuration.setInt("dfs.client.block.write.locateFollowingBlock.initial.delay.ms", 5);
    configuration.setInt("dfs.client.block.write.locateFollowingBlock.retries", 12);
    configuration.setInt("dfs.client.retry.window.base", 50);
  }

  DistributedFileSystem getFileSystem(String user) throws IOException {
    if (!fileSystems.containsKey(user)) {
      fileSystems.put(user, StockClients.openFileSystem(configuration, user));
    }
    return fileSystems.get(user);
  }

  ClientProtocol getProtocol(String user) throws IOException {
    return getFileSystem(user).getClient().getNamenode();
  }

  /** A client whose write has failed stops renewing, and the expiry would depend on speed. */
  void renewLeases() throws IOException {
    for (DistributedFileSystem fileSystem : fileSystems.values()) {
      DFSClient client = fileSystem.getClient();
      client.getNamenode().renewLease(client.getClientName(), null);
    }
  }

  /** Returns every inode with all its attributes, also in snapshots, in listing order. */
  List<TreeEntry> listTree() throws IOException {
    List<TreeEntry> entries = new ArrayList<>();
    snapshottablePaths = listSnapshottablePaths();
    addSubtree("/", getProtocol(SUPERUSER).getFileInfo("/"), entries);
    return entries;
  }

  private void addSubtree(String path, HdfsFileStatus status, List<TreeEntry> entries)
      throws IOException {
    ClientProtocol protocol = getProtocol(SUPERUSER);
    Map<String, String> details = new TreeMap<>();
    details.put("getListing", formatResult(status));
    details.put("getAclStatus", formatResult(protocol.getAclStatus(path)));
    details.put("getXAttrs", formatResult(protocol.getXAttrs(path, null)));
    // HDFS always marks the root as snapshottable, and the errors in its cached usage accumulate.
    boolean isRoot = path.equals("/");
    details.put("isSnapshotEnabled", formatResult(isRoot || status.isSnapshotEnabled()));
    ContentSummary summary = protocol.getContentSummary(path);
    if (path.contains(SNAPSHOT_INFIX)) {
      // The space of a file that was open is a documented difference.
      details.put(
          "counts",
          formatResult(
              List.of(summary.getFileCount(), summary.getDirectoryCount(), summary.getLength())));
    } else {
      details.put("getContentSummary", formatResult(summary));
      details.put("getQuotaUsage", formatResult(isRoot ? null : protocol.getQuotaUsage(path)));
      details.put(
          "isFileClosed", formatResult(!status.isDirectory() && protocol.isFileClosed(path)));
    }
    boolean isSnapshottable = snapshottablePaths.contains(path);
    if (isSnapshottable) {
      details.put("getSnapshotListing", formatResult(protocol.getSnapshotListing(path)));
    }
    entries.add(new TreeEntry(path, status.isDirectory(), status.getLen(), details));
    if (status.isDirectory()) {
      addChildren(path, entries);
    }
    if (isSnapshottable) {
      addChildren(getSnapshotDirectory(path), entries);
    }
  }

  private void addChildren(String path, List<TreeEntry> entries) throws IOException {
    // HDFS lists a snapshot's file with the blocks of the live file, or fails if they are too few.
    boolean needsLocations = !path.contains("/.snapshot");
    for (HdfsFileStatus child :
        getProtocol(SUPERUSER).getListing(path, new byte[0], needsLocations).getPartialListing()) {
      addSubtree(child.getFullName(path), child, entries);
    }
  }

  static String getSnapshotDirectory(String root) {
    return root.replaceAll("/$", "") + "/.snapshot";
  }

  List<String> listSnapshottablePaths() throws IOException {
    return Stream.ofNullable(getProtocol(SUPERUSER).getSnapshottableDirListing())
        .flatMap(Arrays::stream)
        .map(status -> status.getFullPath().toString())
        .toList();
  }

  /** Deletes everything and gives the root its initial attributes. */
  void resetNamespace() throws IOException {
    ClientProtocol protocol = getProtocol(SUPERUSER);
    for (String path : listSnapshottablePaths()) {
      String directory = getSnapshotDirectory(path);
      for (var snapshot : protocol.getListing(directory, new byte[0], false).getPartialListing()) {
        protocol.deleteSnapshot(path, snapshot.getLocalName());
      }
      protocol.disallowSnapshot(path);
    }
    for (HdfsFileStatus child : protocol.getListing("/", new byte[0], false).getPartialListing()) {
      protocol.delete(child.getFullName("/"), true);
    }
    for (var xattr : protocol.listXAttrs("/")) {
      protocol.removeXAttr("/", xattr);
    }
    protocol.removeAcl("/");
    protocol.setQuota("/", -1, -1, null);
    protocol.setOwner("/", SUPERUSER, "staff");
    protocol.setPermission("/", new FsPermission((short) 0777));
    protocol.setTimes("/", 0, 0);
  }

  @Override
  public void close() throws IOException {
    for (DistributedFileSystem fileSystem : fileSystems.values()) {
      fileSystem.getClient().closeAllFilesBeingWritten(true);
      fileSystem.close();
    }
  }
}
