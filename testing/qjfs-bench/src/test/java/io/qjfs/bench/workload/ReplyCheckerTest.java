package io.qjfs.bench.workload;

import static io.qjfs.protocol.wire.ProtoWriter.writeBytesField;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.bench.driver.WrongAnswerException;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.storagesim.site.NodeTopology;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.DirectoryListing;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus.Flags;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DirectoryListingProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;
import org.apache.hadoop.hdfs.protocolPB.PBHelperClient;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.Message;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks accept replies that Hadoop encodes from the model, and reject each corruption. */
class ReplyCheckerTest {
  /** A node to which every block was re-replicated. */
  private static final int COPY_NODE = 998;

  private final SiteModel model = new SiteModel(0.0001, 7, SiteAge.AGED);
  private final SiteNamespace namespace = new SiteNamespace(model, true);
  private final StorageLoss storageLoss = new StorageLoss();
  private final ReplyChecker checker = new ReplyChecker(_ -> Set.of(COPY_NODE), storageLoss);

  @Test
  void checksEveryFieldOfAStatus() {
    ModelInode file = findInode(inode -> inode.getBlockCount() == 3 && inode.hasAcl());
    HdfsFileStatusProto status = PBHelperClient.convert(createStatus(file.getSiteInode(), ""));
    assertAcceptsOnlyFirst(
        reply -> checker.checkFileInfo(reply, file),
        status.toBuilder(),
        status.toBuilder().setFileType(HdfsFileStatusProto.FileType.IS_DIR),
        status.toBuilder().setLength(status.getLength() + 1),
        status.toBuilder().setFileId(status.getFileId() + 1),
        status.toBuilder().setOwner(status.getOwner() + "0"),
        status.toBuilder().setGroup("lab999"),
        status.toBuilder().setModificationTime(1),
        status.toBuilder().setBlockReplication(status.getBlockReplication() + 1),
        status.toBuilder().setBlocksize(1),
        status.toBuilder().setPermission(PBHelperClient.convert(new FsPermission(0600))),
        status.toBuilder().clearFlags(),
        status.toBuilder().clearLength());
    assertThatThrownBy(() -> checker.checkFileInfo(new ProtoReader(), file))
        .isInstanceOf(WrongAnswerException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void checksEveryBlockAndLocation(int replication) {
    ModelInode file =
        findInode(inode -> inode.getBlockCount() == 3 && inode.getReplication() == replication);
    List<LocatedBlock> blocks =
        IntStream.range(0, 3).mapToObj(index -> createBlock(file, index)).toList();
    LocatedBlocksProto located =
        PBHelperClient.convert(
            new LocatedBlocks(file.getLength(), false, blocks, blocks.getLast(), true, null, null));
    LocatedBlockProto block = located.getBlocks(1);
    Function<LocatedBlockProto.Builder, Message.Builder> replaceBlock =
        replacement -> located.toBuilder().setBlocks(1, replacement);
    checker.checkBlockLocations(
        encodeReply(
            replaceBlock.apply(
                block.toBuilder().setLocs(2, PBHelperClient.convert(createNode(COPY_NODE))))),
        file);
    assertAcceptsOnlyFirst(
        reply -> checker.checkBlockLocations(reply, file),
        located.toBuilder(),
        located.toBuilder().setFileLength(1),
        located.toBuilder().setUnderConstruction(true),
        located.toBuilder().removeBlocks(2),
        located.toBuilder().addBlocks(block),
        located.toBuilder().clearLastBlock(),
        located.toBuilder().setLastBlock(block),
        located.toBuilder().setLastBlock(located.getLastBlock().toBuilder().setCorrupt(true)),
        replaceBlock.apply(block.toBuilder().removeLocs(2)),
        replaceBlock.apply(block.toBuilder().setLocs(2, block.getLocs(0))),
        replaceBlock.apply(block.toBuilder().setLocs(2, PBHelperClient.convert(createNode(999)))),
        replaceBlock.apply(block.toBuilder().setCorrupt(true)),
        replaceBlock.apply(block.toBuilder().setOffset(0)),
        replaceBlock.apply(block.toBuilder().setB(block.getB().toBuilder().setBlockId(1))),
        replaceBlock.apply(block.toBuilder().setB(block.getB().toBuilder().setNumBytes(1))),
        replaceBlock.apply(block.toBuilder().setB(block.getB().toBuilder().setGenerationStamp(1))));
  }

  @Test
  void storageLossExcusesOnlyTheLostLocations() {
    ModelInode file = findInode(inode -> inode.getBlockCount() == 1 && inode.getReplication() == 3);
    int[] nodes = new int[SiteModel.MAXIMUM_REPLICATION];
    file.getReplicaNodes(0, nodes);
    storageLoss.startLoss(Arrays.stream(nodes, 0, 3).min().orElseThrow() + 1, Duration.ZERO);
    LocatedBlock block = createBlock(file, 0);
    LocatedBlocksProto.Builder located =
        PBHelperClient.convert(
            new LocatedBlocks(file.getLength(), false, List.of(block), block, true, null, null))
            .toBuilder();
    LocatedBlockProto.Builder shortened = located.getBlocks(0).toBuilder();

    assertAcceptsOnlyFirst(
        reply -> checker.checkBlockLocations(reply, file),
        located.clone().setBlocks(0, shortened.removeLocs(0).build()),
        located.clone().setBlocks(0, shortened.removeLocs(0).build()));
  }

  @Test
  void checksTheEntriesAndOrderOfAListing() {
    ModelInode directory = findInode(inode -> inode.getChildCount() == 4);
    HdfsFileStatus[] entries =
        IntStream.range(0, 4)
            .mapToObj(position -> directory.getChild(position).getSiteInode())
            .map(inode -> createStatus(inode, inode.getName()))
            .toArray(HdfsFileStatus[]::new);
    DirectoryListingProto listing = PBHelperClient.convert(new DirectoryListing(entries, 0));
    HdfsFileStatusProto first = listing.getPartialListing(0);
    assertAcceptsOnlyFirst(
        reply -> checker.checkListing(reply, directory, 0, Reads.LISTING_PAGE_SIZE),
        listing.toBuilder(),
        listing.toBuilder().setRemainingEntries(1),
        listing.toBuilder().removePartialListing(3),
        listing.toBuilder().addPartialListing(first),
        listing.toBuilder().removePartialListing(0).addPartialListing(first),
        listing.toBuilder()
            .setPartialListing(0, first.toBuilder().setPath(ByteString.copyFromUtf8("other"))));
  }

  private static void assertAcceptsOnlyFirst(
      Consumer<ProtoReader> check, Message.Builder correct, Message.Builder... corrupted) {
    check.accept(encodeReply(correct));
    for (Message.Builder reply : corrupted) {
      assertThatThrownBy(() -> check.accept(encodeReply(reply)), "%s", reply)
          .isInstanceOf(WrongAnswerException.class);
    }
  }

  private static ProtoReader encodeReply(Message.Builder result) {
    ByteBuf reply = Unpooled.buffer();
    writeBytesField(reply, 1, result.buildPartial().toByteArray());
    return new ProtoReader(ByteBufUtil.getBytes(reply));
  }

  private ModelInode findInode(Predicate<SiteInode> condition) {
    return new ModelInode(
        namespace,
        LongStream.range(1, model.getInodeCount())
            .mapToObj(index -> model.newInode().selectInode(index))
            .filter(condition)
            .findFirst()
            .orElseThrow());
  }

  private static HdfsFileStatus createStatus(SiteInode inode, String name) {
    return new HdfsFileStatus.Builder()
        .isdir(inode.isDirectory())
        .path(name.getBytes(US_ASCII))
        .length(inode.getLength())
        .replication(inode.getReplication())
        .flags(inode.hasAcl() ? EnumSet.of(Flags.HAS_ACL) : EnumSet.noneOf(Flags.class))
        .blocksize(inode.isDirectory() ? 0 : SiteModel.BLOCK_SIZE)
        .mtime(inode.getModificationTime())
        .perm(new FsPermission(inode.getPermission()))
        .owner(inode.getOwner())
        .group(inode.getGroup())
        .fileId(inode.getInodeId())
        .children(inode.getChildCount())
        .build();
  }

  private static LocatedBlock createBlock(ModelInode file, int index) {
    int[] nodeIndexes = new int[file.getReplication()];
    file.getReplicaNodes(index, nodeIndexes);
    var block =
        new LocatedBlock(
            new ExtendedBlock(
                "pool",
                file.getBlockId(index),
                file.getSiteInode().getBlockLength(index),
                file.getGenerationStamp(index)),
            IntStream.range(0, nodeIndexes.length)
                .mapToObj(replica -> createNode(nodeIndexes[(replica + 2) % nodeIndexes.length]))
                .toArray(DatanodeInfo[]::new));
    block.setStartOffset(index * SiteModel.BLOCK_SIZE);
    return block;
  }

  private static DatanodeInfo createNode(int nodeIndex) {
    return new DatanodeInfo.DatanodeInfoBuilder()
        .setNodeID(
            new DatanodeID("127.0.0.1", "localhost", NodeTopology.getUuid(nodeIndex), 1, 2, 3, 4))
        .setCapacity(12_345)
        .build();
  }
}
