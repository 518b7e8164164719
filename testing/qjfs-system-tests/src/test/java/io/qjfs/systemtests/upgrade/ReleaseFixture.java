package io.qjfs.systemtests.upgrade;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.net.Transport;
import io.qjfs.faulttests.faults.ClusterProbe;
import io.qjfs.faulttests.workload.ServerChannel;
import io.qjfs.harness.LocalCluster;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.protocol.wire.Protocols;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import org.apache.hadoop.crypto.CryptoProtocolVersion;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.io.EnumSetWritable;
import org.apache.hadoop.ipc.RemoteException;

/** The calls that the writer of a release's fixture and its test have in common. */
final class ReleaseFixture implements AutoCloseable {
  /** The same workload runs below each: before the checkpoint, and after it. */
  static final List<String> ROOTS = List.of("/checkpointed", "/journaled");

  /** These have no snapshots or erasure coding, and their backups contain the whole state. */
  static final List<String> LEVEL_ZERO_RELEASES = List.of("0.1.0", "0.2.0", "988b1ed", "0.3.0");

  static final String DIGEST_FILE = "digest.txt";
  static final String LISTING_FILE = "listing.txt";
  static final String TOKEN_FILE = "tokens.txt";
  static final String BACKUP_FILE = "backup";
  static final String SUPERUSER = "admin";
  static final String LEASE_HOLDER = "fixture-writer";
  static final long BLOCK_SIZE = 1 << 20;

  final ClusterProbe probe;
  final String activeId;
  private final EventLoopGroup eventLoops = Transport.newEventLoopGroup("release-fixture", 1);
  private final ClientId clientId = ClientId.createRandom();
  private final ServerChannel channel;
  private int nextCallId;

  ReleaseFixture(LocalCluster cluster) throws IOException {
    ClusterConfig config = ClusterConfig.load(cluster.getDirectory().resolve("qjfs.yaml"));
    probe = new ClusterProbe(config);
    activeId = cluster.waitUntilHealthy().active();
    channel =
        new ServerChannel(
            new RpcClient(eventLoops.next(), new RpcTimeouts(60_000, 60_000, 60_000))
                .newConnection(
                    config.getNamespaceServer(activeId).getClientAddress(),
                    Protocols.CLIENT,
                    SUPERUSER));
  }

  /** Returns a proxy for one call. */
  ClientProtocol newCall() {
    return channel.createProxy(clientId, nextCallId++, 0);
  }

  static HdfsFileStatus createFile(ClientProtocol call, String path) throws IOException {
    return call.create(
        path,
        new FsPermission("640"),
        LEASE_HOLDER,
        new EnumSetWritable<>(EnumSet.of(CreateFlag.CREATE)),
        true,
        (short) 3,
        BLOCK_SIZE,
        CryptoProtocolVersion.supported(),
        null,
        null);
  }

  /** Sends changes with fixed call IDs. A second execution would change each returned result. */
  List<String> sendRetriedCalls(String root) throws IOException {
    var retryingId = new ClientId(1, ROOTS.indexOf(root));
    String path = root + "/retried";
    List<String> results = new ArrayList<>();
    try {
      channel.createProxy(retryingId, 0, 0).setTimes(path + "-renamed", 1, 1);
    } catch (RemoteException e) {
      results.add(path + " setTimes: " + e.getClassName());
    }
    HdfsFileStatus file = createFile(channel.createProxy(retryingId, 1, 0), path);
    results.add(path + " create: " + file.getFileId());
    boolean isRenamed = channel.createProxy(retryingId, 2, 0).rename(path, path + "-renamed");
    results.add(path + " rename: " + isRenamed);
    return results;
  }

  /** Returns one line per inode, also of snapshots, and per retried call. */
  List<String> listState() throws IOException {
    List<String> lines = listInodes();
    for (String root : ROOTS) {
      lines.addAll(sendRetriedCalls(root));
    }
    return lines;
  }

  List<String> listInodes() throws IOException {
    List<String> lines = new ArrayList<>();
    listSubtree("/", newCall().getFileInfo("/"), lines);
    return lines;
  }

  private void listChildren(String path, List<String> lines) throws IOException {
    for (var child :
        newCall().getListing(path, HdfsFileStatus.EMPTY_NAME, false).getPartialListing()) {
      listSubtree(child.getFullName(path), child, lines);
    }
  }

  private void listSubtree(String path, HdfsFileStatus status, List<String> lines)
      throws IOException {
    List<Object> fields =
        new ArrayList<>(
            Arrays.asList(
                status.getFileId(),
                status.getOwner(),
                status.getGroup(),
                status.getPermission(),
                status.getReplication(),
                status.getBlockSize(),
                status.getLen(),
                status.getModificationTime(),
                status.getAccessTime(),
                newCall().getAclStatus(path).getEntries()));
    for (var attribute : newCall().getXAttrs(path, null)) {
      fields.add(attribute.getName() + "=" + HexFormat.of().formatHex(attribute.getValue()));
    }
    if (status.isErasureCoded()) {
      fields.add(newCall().getErasureCodingPolicy(path).getName());
    }
    if (status.isSnapshotEnabled() && !path.contains("/.snapshot/")) {
      listChildren(path + "/.snapshot", lines);
    }
    if (status.isDirectory()) {
      fields.add(newCall().getContentSummary(path).toString().strip().replaceAll(" +", " "));
      listChildren(path, lines);
    } else {
      // getBlockLocations fails for an open block whose holders are absent.
      LocatedBlocks blocks =
          newCall().isFileClosed(path)
              ? newCall().getBlockLocations(path, 0, Integer.MAX_VALUE)
              : newCall().getLocatedFileInfo(path, false).getLocatedBlocks();
      fields.add("isFileClosed=" + newCall().isFileClosed(path));
      fields.add("isLastBlockComplete=" + blocks.isLastBlockComplete());
      for (var block : blocks.getLocatedBlocks()) {
        fields.add(block.getBlock() + "/" + block.getBlockSize());
      }
    }
    lines.add(path + " " + fields);
  }

  @Override
  public void close() {
    Transport.shutdownGroup(eventLoops);
  }
}
