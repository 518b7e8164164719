package io.qjfs.namespace;

import static io.qjfs.protocol.ProtoMessages.parseMessage;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.NodeKeys;
import io.qjfs.blocks.StoredAddresses;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.BlockConstruction;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AbandonBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.FsyncRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetAdditionalDatanodeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetAdditionalDatanodeResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdateBlockForPipelineRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdateBlockForPipelineResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdatePipelineRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;

/** The methods with which a writer flushes its last block or repairs that block's pipeline. */
final class PipelineMethods {
  /** Above the largest planned cluster, since a client may exclude every node. */
  private static final int MAX_NODE_COUNT = 16_384;

  private PipelineMethods() {}

  static void registerMethods(ClientMethods methods) {
    methods.registerChange("fsync", PipelineMethods::parseFsync);
    methods.registerChange("abandonBlock", PipelineMethods::parseAbandonBlock);
    methods.registerRead("getAdditionalDatanode", PipelineMethods::getAdditionalDatanode);
    methods.registerChange("updateBlockForPipeline", PipelineMethods::parseUpdateBlockForPipeline);
    methods.registerChange("updatePipeline", PipelineMethods::parseUpdatePipeline);
  }

  static long[] computeNodeKeys(List<DatanodeInfoProto> nodes) throws RemoteError {
    Limits.checkRange("nodeCount", nodes.size(), 0, MAX_NODE_COUNT);
    return computeDistinctKeys(nodes.stream().map(DatanodeInfoProto::getId));
  }

  static long[] computeTargetKeys(List<DatanodeIDProto> targets) throws RemoteError {
    Limits.checkRange("targetCount", targets.size(), 0, Limits.MAX_REPLICATION);
    return computeDistinctKeys(targets.stream());
  }

  private static long[] computeDistinctKeys(Stream<DatanodeIDProto> nodes) {
    return nodes
        .mapToLong(node -> NodeKeys.computeKey(node.getDatanodeUuid()))
        .distinct()
        .toArray();
  }

  private static Change parseFsync(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(FsyncRequestProto.parser(), bytes);
    return new FsyncChange(
        new LeasedFile(
            caller,
            bytes,
            FsyncRequestProto.SRC_FIELD_NUMBER,
            request.getFileId(),
            request.getClientBytes().toByteArray()),
        request.getLastBlockLength());
  }

  private static Change parseAbandonBlock(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(AbandonBlockRequestProto.parser(), bytes);
    return new LeasedFileChange(
        new LeasedFile(
            caller,
            bytes,
            AbandonBlockRequestProto.SRC_FIELD_NUMBER,
            request.getFileId(),
            request.getHolderBytes().toByteArray())) {
      @Override
      byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
        Inode file = leasedFile.getFile(context);
        if (file.getConstruction() != null
            && file.getBlockId(file.getBlockCount() - 1) == request.getB().getBlockId()) {
          long length = file.getBlockLength(file.getBlockCount() - 1);
          boolean hasBytes =
              request.getB().getNumBytes() > 0
                  || context.blocks.hasReportedBytes(request.getB().getBlockId());
          if (!LeasedFile.mayHaveEmptyLastBlock(file) || (length > 0 && hasBytes)) {
            throw new RemoteError(
                ErrorType.IO,
                "Cannot abandon a block with synced bytes: length=%d, file=%s"
                    .formatted(length, leasedFile));
          }
          edit.truncateBlocks(file.getId(), file.getBlockCount() - 1);
        }
        return Outcomes.EMPTY;
      }
    };
  }

  private static void getAdditionalDatanode(
      CallContext context, Caller caller, byte[] bytes, ByteBuf reply)
      throws RemoteError, NotReadyException {
    var request = parseMessage(GetAdditionalDatanodeRequestProto.parser(), bytes);
    SafeMode.checkDisabled(context.getView());
    Limits.checkRange(
        "numAdditionalNodes", request.getNumAdditionalNodes(), 0, Limits.MAX_REPLICATION);
    Inode file =
        new LeasedFile(
                caller,
                bytes,
                GetAdditionalDatanodeRequestProto.SRC_FIELD_NUMBER,
                request.getFileId(),
                request.getClientNameBytes().toByteArray())
            .getFile(context);
    ClientBlock block = ClientBlock.fromMessage(request.getBlk());
    block.checkPool(context);
    if (file.getConstruction() == null
        || file.getBlockId(file.getBlockCount() - 1) != block.blockId()) {
      throw new RemoteError(
          ErrorType.IO, block + " is not the incomplete block of the leased file");
    }
    List<DatanodeInfoProto> existingNodes = request.getExistingsList();
    long[] existingKeys = computeNodeKeys(existingNodes);
    long[] excludedKeys = computeNodeKeys(request.getExcludesList());
    // After a restart, storage nodes are still registering, also those of the pipeline.
    boolean knowsAllNodes = !context.blocks.isAwaitingReports();
    long[] registeredKeys;
    try {
      registeredKeys =
          context.blocks.chooseTargets(
              request.getNumAdditionalNodes(),
              file.getAttributes().getBlockSize(),
              caller.remoteAddress(),
              excludedKeys,
              existingKeys);
    } catch (RemoteError e) {
      context.waitForTargets(block.blockId(), knowsAllNodes);
      throw e;
    }
    long[] nodeKeys =
        LongStream.concat(Arrays.stream(existingKeys), Arrays.stream(registeredKeys))
            .distinct()
            .toArray();
    context.waitForTargets(
        block.blockId(),
        knowsAllNodes || nodeKeys.length >= existingKeys.length + request.getNumAdditionalNodes());
    Map<Long, byte[]> existingAddresses = new HashMap<>();
    existingNodes.forEach(
        node ->
            existingAddresses.put(
                NodeKeys.computeKey(node.getId().getDatanodeUuid()), node.toByteArray()));
    context.blocks.writeLocatedBlock(
        reply,
        GetAdditionalDatanodeResponseProto.BLOCK_FIELD_NUMBER,
        block.blockId(),
        block.generationStamp(),
        block.length(),
        -1,
        nodeKeys,
        existingAddresses::get);
  }

  private static Change parseUpdateBlockForPipeline(Caller caller, byte[] bytes)
      throws RemoteError {
    var request = parseMessage(UpdateBlockForPipelineRequestProto.parser(), bytes);
    return new LastBlockChange(request.getBlock()) {
      @Override
      byte[] planBlockEdit(CallContext context, Inode file, long timeMillis, EditBuilder edit)
          throws RemoteError {
        checkWriter(file, caller, request.getClientNameBytes());
        // The Go client states its final length here, and in no repetition of complete.
        LeasedFile.raiseStatedLength(file, block.length(), edit);
        long generationStamp = LeasedFile.computeNextStamp(context, file);
        edit.raiseCounters(0, 0, generationStamp);
        ProcessRecords.replaceProcesses(
            context, requireNonNull(file.getConstruction()).targetKeys(), edit);
        ByteBuf response = Unpooled.buffer();
        context.blocks.writeLocatedBlock(
            response,
            UpdateBlockForPipelineResponseProto.BLOCK_FIELD_NUMBER,
            block.blockId(),
            generationStamp,
            block.length(),
            -1,
            new long[0],
            StoredAddresses.NONE);
        return ByteBufUtil.getBytes(response);
      }
    };
  }

  private static Change parseUpdatePipeline(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(UpdatePipelineRequestProto.parser(), bytes);
    ClientBlock newBlock = ClientBlock.fromMessage(request.getNewBlock());
    long[] targetKeys = computeTargetKeys(request.getNewNodesList());
    Limits.checkRange("targetCount", targetKeys.length, 1, Limits.MAX_REPLICATION);
    // The change must not retain the request's repeated fields.
    var clientName = request.getClientNameBytes();
    return new LastBlockChange(request.getOldBlock()) {
      @Override
      public void prepare(CallContext context) throws NotReadyException {
        // After a restart, storage nodes are still registering.
        context.waitUntil(
            context.blocks.isWarm()
                || Arrays.stream(targetKeys).allMatch(context.blocks::isNodeLive));
      }

      @Override
      byte[] planBlockEdit(CallContext context, Inode file, long timeMillis, EditBuilder edit)
          throws RemoteError {
        checkWriter(file, caller, clientName);
        Limits.checkRange(
            "generationStamp",
            newBlock.generationStamp(),
            file.getBlockGenerationStamp(file.getBlockCount() - 1) + 1,
            context.getView().getLastGenerationStamp());
        LeasedFile.checkLastBlockLength(newBlock.length());
        for (int index = 0; index < targetKeys.length; index++) {
          if (!NodeAddresses.isKnownNode(context, file, targetKeys[index])) {
            throw new RemoteError(
                ErrorType.IO, "The storage node newNodes[" + index + "] has not registered");
          }
        }
        edit.updateLastBlock(
            file.getId(),
            newBlock.generationStamp(),
            Math.max(newBlock.length(), file.getBlockLength(file.getBlockCount() - 1)),
            BlockConstruction.ofTargets(targetKeys));
        return Outcomes.EMPTY;
      }
    };
  }
}
