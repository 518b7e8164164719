package io.qjfs.bench.workload;

import static io.qjfs.protocol.wire.ProtoReader.LENGTH_DELIMITED;
import static io.qjfs.protocol.wire.ProtoReader.VARINT;
import static io.qjfs.storagesim.site.SiteModel.BLOCK_SIZE;
import static io.qjfs.storagesim.site.SiteModel.REPLICATION;

import io.qjfs.bench.driver.WrongAnswerException;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.storagesim.site.InternalBlocks;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import java.util.Arrays;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ContentSummaryProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DirectoryListingProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;

/**
 * Compares replies with expected values, and throws {@link WrongAnswerException} at the first
 * difference. Not thread-safe.
 */
final class ReplyChecker {
  /** The number of blocks that the stock client requests when it opens a file. */
  static final int PREFETCH_BLOCK_COUNT = 10;

  private final FileStatusReply status = new FileStatusReply();
  private final LocatedBlockReply block = new LocatedBlockReply();
  private final byte[] name = new byte[SiteInode.MAXIMUM_NAME_LENGTH];

  private final int[] expectedNodes = new int[SiteModel.MAXIMUM_REPLICATION];
  private final LongFunction<Set<Integer>> replicaNodesByBlock;
  private final StorageLoss storageLoss;

  /** {@code replicaNodesByBlock} may block; it is called only for an unexpected location. */
  ReplyChecker(LongFunction<Set<Integer>> replicaNodesByBlock, StorageLoss storageLoss) {
    this.storageLoss = storageLoss;
    this.replicaNodesByBlock = replicaNodesByBlock;
  }

  static void checkValue(String field, long expected, long actual) {
    if (expected != actual && expected != ExpectedInode.UNKNOWN) {
      throw new WrongAnswerException(field, expected, actual);
    }
  }

  /** Advances {@code reader} to the length prefix of a field that must be present. */
  static void seekMessageField(ProtoReader reader, int fieldNumber, String field) {
    while (reader.hasRemaining()) {
      int tag = reader.readTag();
      if (tag == ((fieldNumber << 3) | LENGTH_DELIMITED)) {
        return;
      }
      reader.skipField(tag);
    }
    throw new WrongAnswerException(field, "present", "absent");
  }

  /** Returns the result of a response whose only field is a boolean. */
  static boolean readResult(ProtoReader reply) {
    checkValue("tag", (1 << 3) | VARINT, reply.readTag());
    return reply.readBoolean();
  }

  static void checkResultIsTrue(ProtoReader reply) {
    if (!readResult(reply)) {
      throw new WrongAnswerException("result", true, false);
    }
  }

  void checkFileInfo(ProtoReader reply, ExpectedInode expected) {
    seekMessageField(reply, 1, "status");
    checkStatus(reply, expected);
    status.name.checkEquals("name", "");
  }

  private void checkStatus(ProtoReader reply, ExpectedInode expected) {
    checkAttributes(reply, expected);
    checkValue("length", expected.getLength(), status.length);
  }

  private void checkAttributes(ProtoReader reply, ExpectedInode expected) {
    status.readMessage(reply);
    boolean directory = expected.isDirectory();
    checkValue(
        "type",
        directory ? FileStatusReply.DIRECTORY_TYPE : FileStatusReply.FILE_TYPE,
        status.type);
    checkValue("inodeId", expected.getInodeId(), status.inodeId);
    checkValue("permission", expected.getPermission(), status.permission);
    checkValue("modificationTime", expected.getModificationTime(), status.modificationTime);
    checkValue("replication", expected.getReplication(), status.replication);
    checkValue("blockSize", directory ? 0 : BLOCK_SIZE, status.blockSize);
    checkValue("childCount", expected.getChildCount(), status.childCount);
    expected.checkOwnership(status);
  }

  /** Returns the inode ID of the new file. */
  long checkCreate(ProtoReader reply, ExpectedInode expected) {
    seekMessageField(reply, 1, "status");
    checkAttributes(reply, expected);
    checkValue("length", 0, status.length);
    return status.inodeId;
  }

  /** Returns the new block, which is valid until the next check. */
  LocatedBlockReply checkAddBlock(ProtoReader reply, int blockIndex) {
    seekMessageField(reply, 1, "block");
    block.readMessage(reply);
    checkValue("blockOffset", blockIndex * BLOCK_SIZE, block.fileOffset);
    checkValue("blockLength", 0, block.length);
    checkValue("targetCount", REPLICATION, block.locationCount);
    return block;
  }

  void checkBlockLocations(ProtoReader reply, ExpectedInode expected) {
    seekMessageField(reply, 1, "locations");
    reply.beginMessage();
    long expectedLength = expected.getLength();
    int expectedBlockCount = expected.getBlockCount();
    long length = -1;
    int underConstruction = -1;
    int blockCount = 0;
    int lastBlockCount = 0;
    int checkedStart = 0;
    int checkedEnd = 0;
    while (reply.hasRemaining()) {
      int tag = reply.readTag();
      switch (tag) {
        case (1 << 3) | VARINT -> length = reply.readVarint();
        case (2 << 3) | LENGTH_DELIMITED -> {
          checkedStart = reply.getPosition();
          checkBlock(reply, expected, expectedLength, blockCount++);
          checkedEnd = reply.getPosition();
        }
        case (3 << 3) | VARINT -> underConstruction = reply.readInt();
        case (4 << 3) | LENGTH_DELIMITED -> {
          if (blockCount == expectedBlockCount && isRepeated(reply, checkedStart, checkedEnd)) {
            reply.skipField(tag);
          } else {
            checkBlock(reply, expected, expectedLength, Math.max(0, expectedBlockCount - 1));
          }
          lastBlockCount++;
        }
        default -> reply.skipField(tag);
      }
    }
    checkValue("fileLength", expectedLength, length);
    checkValue("underConstruction", 0, underConstruction);
    checkValue(
        "blockCount",
        Math.min(
            expectedBlockCount,
            Math.ceilDiv(PREFETCH_BLOCK_COUNT * BLOCK_SIZE, expected.getBlockCapacity())),
        blockCount);
    checkValue("lastBlockCount", Math.min(expectedBlockCount, 1), lastBlockCount);
  }

  /** Returns whether the next bytes repeat those from {@code start} to {@code end}. */
  private static boolean isRepeated(ProtoReader reply, int start, int end) {
    int position = reply.getPosition();
    int nextEnd = Math.min(reply.getLimit(), position + end - start);
    return end > start
        && Arrays.equals(reply.getArray(), start, end, reply.getArray(), position, nextEnd);
  }

  private void checkBlock(
      ProtoReader reply, ExpectedInode expected, long fileLength, int blockIndex) {
    long offset = blockIndex * expected.getBlockCapacity();
    if (offset >= fileLength) {
      throw new WrongAnswerException("blockCount", blockIndex, "more");
    }
    block.readMessage(reply);
    checkValue("blockId", expected.getBlockId(blockIndex), block.blockId);
    checkValue("generationStamp", expected.getGenerationStamp(blockIndex), block.generationStamp);
    checkValue("blockOffset", offset, block.fileOffset);
    checkValue(
        "blockLength", Math.min(expected.getBlockCapacity(), fileLength - offset), block.length);
    checkValue("corrupt", 0, block.corrupt ? 1 : 0);
    expected.getReplicaNodes(blockIndex, expectedNodes);
    if (expected.isStriped()) {
      checkGroupLocations(reply, expected.getMinimumLocationCount());
      return;
    }
    int replication = expected.getReplication();
    int unmatchedMask = 0;
    for (int index = 0; index < block.locationCount; index++) {
      // No branch for each node, because the order of the locations is unpredictable.
      int smallestDifference = Integer.MAX_VALUE;
      for (int replica = 0; replica < replication; replica++) {
        smallestDifference =
            Math.min(
                smallestDifference, Math.abs(expectedNodes[replica] - block.nodeIndexes[index]));
      }
      if (smallestDifference != 0 && expectedNodes[0] != ExpectedInode.UNKNOWN) {
        unmatchedMask |= 1 << index;
      }
    }
    int minimumCount = expected.getMinimumLocationCount();
    int affectedNodeCount = storageLoss.getAffectedNodeCount();
    if (affectedNodeCount > 0) {
      long intactCount =
          Arrays.stream(expectedNodes, 0, replication)
              .filter(node -> node >= affectedNodeCount)
              .count();
      if (intactCount < replication) {
        minimumCount = (int) Math.min(minimumCount, intactCount);
        // Its copies come and go, so the simulator's answer may be newer than the server's.
        unmatchedMask = 0;
      }
    }
    if (block.locationCount < minimumCount
        || (unmatchedMask != 0 && !areReplicasStored(unmatchedMask))) {
      throw new WrongAnswerException(
          "locations of block " + block.blockId,
          Arrays.toString(Arrays.copyOf(expectedNodes, replication)),
          Arrays.toString(Arrays.copyOf(block.nodeIndexes, block.locationCount)));
    }
  }

  /** Each location must have the internal block with its index, originally or by reconstruction. */
  private void checkGroupLocations(ProtoReader reply, int minimumCount) {
    int blockCount = InternalBlocks.countBlocks(block.length);
    int affectedNodeCount = storageLoss.getAffectedNodeCount();
    int intactCount = 0;
    int locatedIndexes = 0;
    for (int position = 0; position < blockCount; position++) {
      intactCount += expectedNodes[position] >= affectedNodeCount ? 1 : 0;
    }
    checkValue("hasBlockIndexes", 1, block.indexesOffset < 0 ? 0 : 1);
    for (int location = 0; location < block.locationCount; location++) {
      int blockIndex = reply.getArray()[block.indexesOffset + location];
      int position = InternalBlocks.getPosition(block.length, blockIndex);
      int nodeIndex = block.nodeIndexes[location];
      locatedIndexes |= 1 << blockIndex;
      // During a storage loss, the simulator's answer may be newer than the server's.
      if (position < 0
          || (expectedNodes[position] != nodeIndex
              && intactCount == blockCount
              && !replicaNodesByBlock.apply(block.blockId + blockIndex).contains(nodeIndex))) {
        throw new WrongAnswerException(
            "location of block " + (block.blockId + blockIndex), "a holder", nodeIndex);
      }
    }
    int expectedCount = Math.min(minimumCount, intactCount);
    if (Integer.bitCount(locatedIndexes) < expectedCount) {
      throw new WrongAnswerException(
          "located blocks of group " + block.blockId,
          expectedCount,
          Integer.bitCount(locatedIndexes));
    }
  }

  /** A location other than the original ones is correct if the block was re-replicated to it. */
  private boolean areReplicasStored(int locationMask) {
    Set<Integer> nodes = replicaNodesByBlock.apply(block.blockId);
    return IntStream.range(0, block.locationCount)
        .allMatch(
            index ->
                (locationMask & (1 << index)) == 0 || nodes.contains(block.nodeIndexes[index]));
  }

  /** Checks the page that starts at {@code firstPosition}, and returns the position after it. */
  int checkListing(ProtoReader reply, ModelInode directory, int firstPosition, int pageSize) {
    seekMessageField(reply, 1, "listing");
    reply.beginMessage();
    int childCount = directory.getChildCount();
    int expectedEnd = Math.min(childCount, firstPosition + pageSize);
    int position = firstPosition;
    int remainingCount = -1;
    ModelInode child = directory.newView();
    while (reply.hasRemaining()) {
      int tag = reply.readTag();
      switch (tag) {
        case (1 << 3) | LENGTH_DELIMITED -> {
          if (position == expectedEnd) {
            throw new WrongAnswerException("entryCount", expectedEnd - firstPosition, "more");
          }
          child.getSiteInode().selectChild(directory.getSiteInode().getIndex(), position++);
          checkStatus(reply, child);
          status.name.checkEquals("name", name, child.getSiteInode().writeName(name, 0));
        }
        case (2 << 3) | VARINT -> remainingCount = reply.readInt();
        default -> reply.skipField(tag);
      }
    }
    checkValue("entryCount", expectedEnd - firstPosition, position - firstPosition);
    checkValue("remainingEntries", childCount - position, remainingCount);
    return position;
  }

  /** Checks only the numbers of files and blocks, so that the driver is faster than the server. */
  static void checkLocatedListing(
      ProtoReader reply, int expectedFileCount, int expectedBlockCount) {
    seekMessageField(reply, 1, "listing");
    reply.beginMessage();
    int fileCount = 0;
    while (reply.readTag() >>> 3 == DirectoryListingProto.PARTIALLISTING_FIELD_NUMBER) {
      int listingLimit = reply.beginMessage();
      checkBlockCount(reply, HdfsFileStatusProto.LOCATIONS_FIELD_NUMBER, expectedBlockCount);
      reply.endMessage(listingLimit);
      fileCount++;
    }
    checkValue("remainingEntries", expectedFileCount - Math.max(1, fileCount), reply.readInt());
  }

  /** Checks the number of blocks in a field of the type LocatedBlocksProto. */
  static void checkBlockCount(ProtoReader reply, int fieldNumber, int expectedBlockCount) {
    seekMessageField(reply, fieldNumber, "locations");
    int outerLimit = reply.beginMessage();
    int blockCount = 0;
    while (reply.hasRemaining()) {
      int tag = reply.readTag();
      blockCount += tag >>> 3 == LocatedBlocksProto.BLOCKS_FIELD_NUMBER ? 1 : 0;
      reply.skipField(tag);
    }
    checkValue("blockCount", expectedBlockCount, blockCount);
    reply.endMessage(outerLimit);
  }

  static void checkContentSummary(ProtoReader reply, ExpectedSummary expected) {
    seekMessageField(reply, 1, "summary");
    reply.beginMessage();
    long length = -1;
    long fileCount = -1;
    long directoryCount = -1;
    long spaceConsumed = -1;
    long nameQuota = -1;
    long spaceQuota = -1;
    while (reply.hasRemaining()) {
      int tag = reply.readTag();
      switch (tag) {
        case (1 << 3) | VARINT -> length = reply.readVarint();
        case (2 << 3) | VARINT -> fileCount = reply.readVarint();
        case (3 << 3) | VARINT -> directoryCount = reply.readVarint();
        case (5 << 3) | VARINT -> spaceConsumed = reply.readVarint();
        // What snapshots keep is excluded, as by "hdfs dfs -count -x". These fields follow the
        // totals.
        case (ContentSummaryProto.SNAPSHOTLENGTH_FIELD_NUMBER << 3) | VARINT ->
            length -= reply.readVarint();
        case (ContentSummaryProto.SNAPSHOTFILECOUNT_FIELD_NUMBER << 3) | VARINT ->
            fileCount -= reply.readVarint();
        case (ContentSummaryProto.SNAPSHOTDIRECTORYCOUNT_FIELD_NUMBER << 3) | VARINT ->
            directoryCount -= reply.readVarint();
        case (ContentSummaryProto.SNAPSHOTSPACECONSUMED_FIELD_NUMBER << 3) | VARINT ->
            spaceConsumed -= reply.readVarint();
        case (ContentSummaryProto.QUOTA_FIELD_NUMBER << 3) | VARINT ->
            nameQuota = reply.readVarint();
        case (ContentSummaryProto.SPACEQUOTA_FIELD_NUMBER << 3) | VARINT ->
            spaceQuota = reply.readVarint();
        default -> reply.skipField(tag);
      }
    }
    var actual = new SiteInode.Summary(fileCount, directoryCount, length, spaceConsumed);
    if (!actual.equals(expected.totals())) {
      throw new WrongAnswerException("summary", expected.totals(), actual);
    }
    checkValue("nameQuota", expected.nameQuota(), nameQuota);
    checkValue("spaceQuota", expected.spaceQuota(), spaceQuota);
  }
}
