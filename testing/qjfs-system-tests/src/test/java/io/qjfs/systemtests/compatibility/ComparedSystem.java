package io.qjfs.systemtests.compatibility;

import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.StockClients;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/** The stock clients and open streams of one side of the differential test. */
final class ComparedSystem implements AutoCloseable {
  static final String SUPERUSER = System.getProperty("user.name");

  /** An inode of {@link #listTree}. */
  record TreeEntry(
      String path, boolean isDirectory, long length, boolean isClosed, String details) {}

  final Deque<FSDataOutputStream> openStreams = new ArrayDeque<>();
  private final Map<String, DistributedFileSystem> fileSystems = new HashMap<>();
  private final Configuration configuration;

  ComparedSystem(LocalCluster cluster) {
    configuration = cluster.loadClientConfiguration();
    // HDFS does not deduplicate every method, so a timeout on a busy machine would change results.
    configuration.setInt("ipc.client.rpc-timeout.ms", 20_000);
    configuration.setInt("dfs.client.block.write.locateFollowingBlock.initial.delay.ms", 5);
    configuration.setInt("dfs.client.block.write.locateFollowingBlock.retries", 12);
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

  /** Returns every inode with all its attributes, in listing order. */
  List<TreeEntry> listTree() throws IOException {
    List<TreeEntry> entries = new ArrayList<>();
    addSubtree("/", getProtocol(SUPERUSER).getFileInfo("/"), entries);
    return entries;
  }

  private void addSubtree(String path, HdfsFileStatus status, List<TreeEntry> entries)
      throws IOException {
    ClientProtocol protocol = getProtocol(SUPERUSER);
    List<Object> details =
        List.of(
            status,
            protocol.getAclStatus(path),
            protocol.getXAttrs(path, null),
            protocol.getContentSummary(path));
    boolean isClosed = !status.isDirectory() && protocol.isFileClosed(path);
    entries.add(
        new TreeEntry(
            path,
            status.isDirectory(),
            status.getLen(),
            isClosed,
            ResultFormatter.formatResult(details)));
    if (status.isDirectory()) {
      for (HdfsFileStatus child :
          protocol.getListing(path, new byte[0], true).getPartialListing()) {
        addSubtree(child.getFullName(path), child, entries);
      }
    }
  }

  /** Deletes everything and gives the root its initial attributes. */
  void resetNamespace() throws IOException {
    ClientProtocol protocol = getProtocol(SUPERUSER);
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
