package io.qjfs.namespace.file;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.node.NodeKeys;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.common.StripeLayout;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.call.SafeMode;
import io.qjfs.namespace.lease.BlockReopening;
import io.qjfs.namespace.request.Limits;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.storage.NodeAddresses;
import io.qjfs.namespace.storage.ProcessRecords;
import io.qjfs.namespace.storage.ReplicaWaits;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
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
public final class WritePipelineMethods {
  /** Above the largest planned cluster, since a client may exclude every node. */
  private static final int MAX_NODE_COUNT = 16_384;

  private final BlockService blocks;
  private final ReplicaWaits replicaWaits;

  public WritePipelineMethods(BlockService blocks, ReplicaWaits replicaWaits) {
    this.blocks = blocks;
    this.replicaWaits = replicaWaits;
  }

  public void registerMethods(MethodTable methods) {
    methods.registerChange("fsync", this::parseFsync);
    methods.registerChange("abandonBlock", this::parseAbandonBlock);
    methods.registerRead("getAdditionalDatanode", this::getAdditionalDatanode);
    methods.registerChange("updateBlockForPipeline", this::parseUpdateBlockForPipeline);
    methods.registerChange("updatePipeline", this::parseUpdatePipeline);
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

  private Change parseFsync(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(FsyncRequestProto.parser(), bytes);
    return new FsyncChange(
        blocks,
        replicaWaits,
        new LeasedFile(
            caller,
            bytes,
            FsyncRequestProto.SRC_FIELD_NUMBER,
            request.getFileId(),
            request.getClientBytes().toByteArray()),
        request.getLastBlockLength());
  }

  private Change parseAbandonBlock(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(AbandonBlockRequestProto.parser(), bytes);
    return new LeasedFileChange(
        new LeasedFile(
            caller,
            bytes,
            AbandonBlockRequestProto.SRC_FIELD_NUMBER,
            request.getFileId(),
            request.getHolderBytes().toByteArray())) {
      @Override
      public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
          throws RemoteError {
        Inode file = leasedFile.getFile(context);
        // As in HDFS, a block group is never abandoned.
        if (file.getConstruction() != null
            && !file.getAttributes().isStriped()
            && file.getBlockId(file.getBlockCount() - 1) == request.getB().getBlockId()) {
          long length = file.getBlockLength(file.getBlockCount() - 1);
          boolean hasBytes =
              request.getB().getNumBytes() > 0
                  || blocks.hasReportedBytes(request.getB().getBlockId());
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

  private void getAdditionalDatanode(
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
    block.checkPool(blocks);
    if (file.getConstruction() == null
        || file.getBlockId(file.getBlockCount() - 1) != block.blockId()) {
      throw new RemoteError(
          ErrorType.IO, block + " is not the incomplete block of the leased file");
    }
    if (file.getAttributes().isStriped()) {
      throw new RemoteError(
          ErrorType.IO, block + " is a block group, whose nodes cannot be replaced");
    }
    List<DatanodeInfoProto> existingNodes = request.getExistingsList();
    long[] existingKeys = computeNodeKeys(existingNodes);
    long[] excludedKeys = computeNodeKeys(request.getExcludesList());
    // After a restart, storage nodes are still registering, also those of the pipeline.
    boolean knowsAllNodes = !blocks.isAwaitingReports();
    long[] registeredKeys;
    try {
      registeredKeys =
          blocks.chooseTargets(
              request.getNumAdditionalNodes(),
              file.getAttributes().getBlockSize(),
              caller.clientAddress(),
              excludedKeys,
              existingKeys);
    } catch (RemoteError e) {
      replicaWaits.waitForTargets(context, block.blockId(), knowsAllNodes);
      throw e;
    }
    long[] nodeKeys =
        LongStream.concat(Arrays.stream(existingKeys), Arrays.stream(registeredKeys))
            .distinct()
            .toArray();
    replicaWaits.waitForTargets(
        context,
        block.blockId(),
        knowsAllNodes || nodeKeys.length >= existingKeys.length + request.getNumAdditionalNodes());
    Map<Long, byte[]> existingAddresses = new HashMap<>();
    existingNodes.forEach(
        node ->
            existingAddresses.put(
                NodeKeys.computeKey(node.getId().getDatanodeUuid()), node.toByteArray()));
    blocks.writeLocatedBlock(
        reply,
        GetAdditionalDatanodeResponseProto.BLOCK_FIELD_NUMBER,
        block.blockId(),
        block.generationStamp(),
        block.length(),
        -1,
        nodeKeys,
        existingAddresses::get);
  }

  private Change parseUpdateBlockForPipeline(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(UpdateBlockForPipelineRequestProto.parser(), bytes);
    return new LastBlockChange(blocks, request.getBlock()) {
      @Override
      byte[] planBlockEdit(CallContext context, Inode file, long timeMillis, EditBuilder edit)
          throws RemoteError {
        checkWriter(file, caller, request.getClientNameBytes());
        // The Go client states its final length here, and in no repetition of complete.
        LeasedFile.raiseStatedLength(file, block.length(), edit);
        long generationStamp = BlockReopening.computeNextStamp(blocks, context.getView(), file);
        edit.raiseCounters(0, 0, generationStamp);
        ProcessRecords.replaceProcesses(
            blocks, context.getView(), requireNonNull(file.getConstruction()).targetKeys(), edit);
        ByteBuf response = Unpooled.buffer();
        blocks.writeLocatedBlock(
            response,
            UpdateBlockForPipelineResponseProto.BLOCK_FIELD_NUMBER,
            ClientBlock.getWireId(file.getAttributes(), block.blockId()),
            generationStamp,
            block.length(),
            -1,
            new long[0],
            StoredAddresses.NONE);
        StripeLayout layout = file.getAttributes().getStripeLayout();
        return layout == null
            ? ByteBufUtil.getBytes(response)
            : GroupPipelines.addBlockIndexes(ByteBufUtil.getBytes(response), layout);
      }
    };
  }

  private Change parseUpdatePipeline(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(UpdatePipelineRequestProto.parser(), bytes);
    ClientBlock newBlock = ClientBlock.fromMessage(request.getNewBlock());
    boolean isGroup = InternalIds.isInternalId(request.getOldBlock().getBlockId());
    long[] targetKeys =
        isGroup
            ? GroupPipelines.computeKeysByIndex(request.getNewNodesList())
            : computeTargetKeys(request.getNewNodesList());
    Limits.checkRange("targetCount", targetKeys.length, 1, Limits.MAX_REPLICATION);
    // The change must not retain the request's repeated fields.
    var clientName = request.getClientNameBytes();
    return new LastBlockChange(blocks, request.getOldBlock()) {
      @Override
      public void prepareChange(CallContext context) throws NotReadyException {
        // After a restart, storage nodes are still registering.
        context.waitUntil(
            blocks.hasInitialReports()
                || Arrays.stream(targetKeys)
                    .allMatch(key -> key == GroupPipelines.NO_NODE || blocks.isNodeLive(key)));
      }

      @Override
      byte[] planBlockEdit(CallContext context, Inode file, long timeMillis, EditBuilder edit)
          throws RemoteError {
        checkWriter(file, caller, clientName);
        if (isGroup) {
          GroupPipelines.checkTargets(file, targetKeys);
        }
        Limits.checkRange(
            "generationStamp",
            newBlock.generationStamp(),
            file.getBlockGenerationStamp(file.getBlockCount() - 1) + 1,
            context.getView().getLastGenerationStamp());
        LeasedFile.checkLastBlockLength(newBlock.length());
        for (int index = 0; index < targetKeys.length; index++) {
          if (targetKeys[index] != GroupPipelines.NO_NODE
              && !NodeAddresses.isKnownNode(blocks, context.getView(), file, targetKeys[index])) {
            throw new RemoteError(
                ErrorType.IO, "The storage node newNodes[" + index + "] has not registered");
          }
        }
        edit.updateLastBlock(
            file.getId(),
            newBlock.generationStamp(),
            Math.max(
                isGroup ? 0 : newBlock.length(), file.getBlockLength(file.getBlockCount() - 1)),
            BlockConstruction.ofTargets(targetKeys));
        return Outcomes.EMPTY;
      }
    };
  }
}
