package io.qjfs.server.warmup;

import java.io.IOException;
import java.util.Random;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateFlagProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetContentSummaryRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenewLeaseRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** One ordinary user who writes, reads, renames and deletes files in the scratch namespace. */
final class WarmUpClient {
  private static final long BLOCK_BYTES = 128L << 20;
  private static final int MAX_BLOCK_COUNT = 4;
  private static final int MAX_FILE_COUNT = 6;

  private final WarmUpConnection connection;
  private final WarmUpStorageNodes storageNodes;
  private final String homePath;
  private final Random random = new Random();

  WarmUpClient(WarmUpConnection connection, WarmUpStorageNodes storageNodes, String homePath) {
    this.connection = connection;
    this.storageNodes = storageNodes;
    this.homePath = homePath;
  }

  /** Fills a temporary directory, and then renames or deletes it. */
  void runJob() throws IOException {
    String directory = createPath(homePath);
    createDirectory(directory, 0755);
    for (int count = random.nextInt(MAX_FILE_COUNT); count > 0; count--) {
      String path = createPath(directory);
      writeFile(path);
      readFile(path);
      if (random.nextBoolean()) {
        renameOrDelete(path);
      }
    }
    connection.callMethod(
        "getContentSummary", GetContentSummaryRequestProto.newBuilder().setPath(directory));
    connection.callMethod(
        "renewLease", RenewLeaseRequestProto.newBuilder().setClientName(homePath));
    listDirectory(homePath);
    renameOrDelete(directory);
  }

  void createDirectory(String path, int permission) {
    connection.callMethod(
        "mkdirs",
        MkdirsRequestProto.newBuilder()
            .setSrc(path)
            .setCreateParent(true)
            .setMasked(FsPermissionProto.newBuilder().setPerm(permission)));
  }

  private void writeFile(String path) throws IOException {
    CreateRequestProto.Builder create =
        CreateRequestProto.newBuilder()
            .setSrc(path)
            .setClientName(homePath)
            .setMasked(FsPermissionProto.newBuilder().setPerm(0644))
            .setCreateFlag(CreateFlagProto.CREATE_VALUE)
            .setCreateParent(true)
            .setReplication(3)
            .setBlockSize(BLOCK_BYTES);
    long fileId =
        CreateResponseProto.parseFrom(connection.callMethod("create", create)).getFs().getFileId();
    AddBlockRequestProto.Builder addBlock =
        AddBlockRequestProto.newBuilder().setSrc(path).setClientName(homePath).setFileId(fileId);
    CompleteRequestProto.Builder complete =
        CompleteRequestProto.newBuilder().setSrc(path).setClientName(homePath).setFileId(fileId);
    for (int count = random.nextInt(MAX_BLOCK_COUNT); count > 0; count--) {
      LocatedBlockProto located =
          AddBlockResponseProto.parseFrom(connection.callMethod("addBlock", addBlock)).getBlock();
      long length = count == 1 ? random.nextLong(1, BLOCK_BYTES) : BLOCK_BYTES;
      ExtendedBlockProto block = located.getB().toBuilder().setNumBytes(length).build();
      located.getLocsList().forEach(node -> storageNodes.reportReplica(node.getId(), block));
      addBlock.setPrevious(block);
      complete.setLast(block);
    }
    connection.callMethod("complete", complete);
  }

  private void readFile(String path) {
    connection.disconnect();
    connection.callMethod(
        "getBlockLocations",
        GetBlockLocationsRequestProto.newBuilder()
            .setSrc(path)
            .setOffset(0)
            .setLength(2 * BLOCK_BYTES));
    connection.callMethod("getFileInfo", GetFileInfoRequestProto.newBuilder().setSrc(path));
    connection.callMethod(
        "getFileInfo",
        GetFileInfoRequestProto.newBuilder()
            .setSrc(random.nextBoolean() ? homePath : createPath(homePath)));
    connection.disconnect();
    listDirectory(path.substring(0, path.lastIndexOf('/')));
  }

  private void listDirectory(String path) {
    connection.callMethod(
        "getListing",
        GetListingRequestProto.newBuilder()
            .setSrc(path)
            .setStartAfter(ByteString.EMPTY)
            .setNeedLocation(random.nextInt(8) == 0));
  }

  private void renameOrDelete(String path) {
    if (random.nextBoolean()) {
      connection.callMethod(
          "rename", RenameRequestProto.newBuilder().setSrc(path).setDst(createPath(homePath)));
    } else {
      connection.callMethod(
          "delete", DeleteRequestProto.newBuilder().setSrc(path).setRecursive(true));
    }
  }

  private String createPath(String directory) {
    return directory
        + "/part-"
        + random.nextInt(1000)
        + "-"
        + Integer.toHexString(random.nextInt())
        + ".parquet";
  }
}
