package io.qjfs.namespace.file;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.netty.buffer.ByteBuf;
import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.policy.PlacementHints;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.common.StripeLayout;
import io.qjfs.namespace.access.Quotas;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.Limits;
import io.qjfs.namespace.request.MessageFields;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.storage.NodeAddresses;
import io.qjfs.namespace.storage.ProcessRecords;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.tree.NamespacePrefetcher;
import io.qjfs.store.version.NamespaceReader;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;

/**
 * {@code addBlock}. After its format byte, the outcome has the varints block ID, generation stamp
 * and offset, then eight bytes for the key of each target. A block group has its negative ID.
 */
final class AddBlockChange extends BlockCommitChange {
  private static final long[] NO_NODES = {};

  private final long[] excludedKeys;
  private final PlacementHints hints;
  private long[] targetKeys = NO_NODES;
  private boolean areAddressesCommitted;
  private boolean areProcessesCommitted;

  AddBlockChange(BlockService blocks, Caller caller, byte[] bytes) throws RemoteError {
    var request = new MessageFields(bytes, AddBlockRequestProto.FLAGS_FIELD_NUMBER);
    super(blocks, caller, bytes, request, AddBlockRequestProto.FILEID_FIELD_NUMBER, false);
    excludedKeys =
        request.hasField(AddBlockRequestProto.EXCLUDENODES_FIELD_NUMBER)
            ? WritePipelineMethods.computeNodeKeys(
                parseMessage(AddBlockRequestProto.parser(), bytes).getExcludeNodesList())
            : NO_NODES;
    hints =
        request.hasField(AddBlockRequestProto.FAVOREDNODES_FIELD_NUMBER)
                || request.hasField(AddBlockRequestProto.FLAGS_FIELD_NUMBER)
            ? PlacementHints.fromRequest(parseMessage(AddBlockRequestProto.parser(), bytes))
            : PlacementHints.NONE;
  }

  @Override
  public void prepareChange(CallContext context) throws NotReadyException {
    super.prepareChange(context);
    boolean hasAllTargets;
    try {
      Inode file = leasedFile.findInode(context);
      if (file == null || !file.isOpen()) {
        return;
      }
      targetKeys = chooseTargets(leasedFile.checkLease(file));
      areAddressesCommitted = NodeAddresses.areCommitted(blocks, context.getView(), targetKeys);
      areProcessesCommitted = ProcessRecords.areStored(blocks, context.getView(), targetKeys);
      hasAllTargets = targetKeys.length >= file.getAttributes().getTargetCount();
    } catch (RemoteError _) {
      hasAllTargets = false;
    }
    // After a restart, storage nodes are still registering.
    context.waitUntil(hasAllTargets || blocks.hasInitialReports());
    context.waitUntil(blocks.areNextIdsUnused(context.getView().getLastBlockId()));
  }

  private long[] chooseTargets(Inode file) throws RemoteError {
    InodeAttributes attributes = file.getAttributes();
    StripeLayout layout = attributes.getStripeLayout();
    if (layout != null) {
      return blocks.chooseGroupTargets(
          layout,
          attributes.getBlockSize(),
          leasedFile.getCaller().clientAddress(),
          excludedKeys,
          hints);
    }
    return blocks.chooseTargets(
        attributes.getReplication(),
        attributes.getBlockSize(),
        leasedFile.getCaller().clientAddress(),
        excludedKeys,
        NO_NODES,
        hints);
  }

  @Override
  public void addPrefetchHints(NamespacePrefetcher prefetcher) {
    super.addPrefetchHints(prefetcher);
    prefetcher.addLoadedValue(targetKeys.length == 0 ? 0 : targetKeys[targetKeys.length - 1]);
  }

  @Override
  public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError {
    checkPool();
    Inode file = leasedFile.getFile(context);
    InodeAttributes attributes = file.getAttributes();
    int lastIndex = file.getBlockCount() - 1;
    if (!ClientBlock.matchesBlock(finishedBlock, file, lastIndex)
        && !isAppendAtBlockBoundary(file)) {
      return repeatAllocation(file);
    }
    Limits.checkRange("blockCount", file.getBlockCount() + 1L, 1, Limits.MAX_BLOCKS_PER_FILE);
    if (targetKeys.length == 0) {
      targetKeys = chooseTargets(file);
    }
    checkNextIds(blocks, context.getView());
    long offset = file.getLength();
    long spaceDelta = attributes.computeBlockSpace(0, false);
    if (finishedBlock != null && file.getConstruction() != null) {
      checkGroupIsFull(attributes, finishedBlock);
      LeasedFile.commitLastBlock(file, finishedBlock, edit);
      offset += finishedBlock.length() - file.getBlockLength(lastIndex);
      spaceDelta +=
          attributes.computeBlockSpace(finishedBlock.length(), true)
              - attributes.computeBlockSpace(file.getBlockLength(lastIndex), false);
    }

    try {
      Quotas.checkFileGrowth(context, file, leasedFile::formatPath, spaceDelta);
    } catch (RemoteError error) {
      // As in HDFS, the previous block is committed although no new one is allocated.
      return Outcomes.encodeError(error);
    }
    long blockId = blocks.allocateBlockId(context.getView().getLastBlockId());
    if (attributes.isStriped() && blockId > InternalIds.MAX_GROUP_ID) {
      throw new RemoteError(
          ErrorType.IO,
          "Restores and forced claims have used up the IDs of block groups, so new files must be"
              + " replicated: blockId="
              + blockId);
    }
    long generationStamp = NamespaceView.INITIAL_GENERATION_STAMP;
    edit.appendBlock(
        file.getId(), blockId, generationStamp, 0, BlockConstruction.ofTargets(targetKeys));
    if (!areAddressesCommitted) {
      NodeAddresses.storeAddresses(blocks, context.getView(), targetKeys, edit);
    }
    if (!areProcessesCommitted) {
      ProcessRecords.storeProcesses(blocks, context.getView(), targetKeys, edit);
    }
    return encodeOutcome(attributes, blockId, generationStamp, offset, targetKeys);
  }

  /** A client without erasure coding ends a group after one block, and nobody could read it. */
  private void checkGroupIsFull(InodeAttributes attributes, ClientBlock block) throws RemoteError {
    if (attributes.isStriped() && block.length() != attributes.getBlockCapacity()) {
      throw new RemoteError(
          ErrorType.IO,
          "The previous block group of %s is not full, so the client may not support erasure coding: length=%d, expectedLength=%d"
              .formatted(leasedFile, block.length(), attributes.getBlockCapacity()));
    }
  }

  static void checkNextIds(BlockService blocks, NamespaceView view) throws RemoteError {
    if (!blocks.areNextIdsUnused(view.getLastBlockId())) {
      throw new RemoteError(
          ErrorType.RETRIABLE,
          "The first block after a restore or forced claim waits for the storage nodes' reports");
    }
  }

  /** {@code append} returns no block if the last one is full, so the client cannot name it. */
  private boolean isAppendAtBlockBoundary(Inode file) {
    return finishedBlock == null
        && file.getConstruction() == null
        && file.getBlockLength(file.getBlockCount() - 1) >= file.getAttributes().getBlockCapacity();
  }

  /** Recognizes a resend with a new call ID, which the retry table cannot. */
  private byte[] repeatAllocation(Inode file) throws RemoteError {
    int lastIndex = file.getBlockCount() - 1;
    BlockConstruction construction = file.getConstruction();
    if (construction == null
        || file.getBlockLength(lastIndex) != 0
        || !ClientBlock.matchesBlock(finishedBlock, file, lastIndex - 1)) {
      throw new RemoteError(
          ErrorType.IO, "previous=" + finishedBlock + " is not the last block of " + leasedFile);
    }
    return encodeOutcome(
        file.getAttributes(),
        file.getBlockId(lastIndex),
        file.getBlockGenerationStamp(lastIndex),
        file.getLength(),
        construction.targetKeys());
  }

  private static byte[] encodeOutcome(
      InodeAttributes attributes,
      long storedId,
      long generationStamp,
      long offset,
      long[] nodeKeys) {

    long blockId = ClientBlock.getWireId(attributes, storedId);
    int headerSize =
        1
            + ProtoWriter.getVarintSize(blockId)
            + ProtoWriter.getVarintSize(generationStamp)
            + ProtoWriter.getVarintSize(offset);
    byte[] outcome = new byte[headerSize + nodeKeys.length * Long.BYTES];
    outcome[0] = Outcomes.ADD_BLOCK_FORMAT;
    int size = ProtoWriter.putVarint(outcome, 1, blockId);
    size = ProtoWriter.putVarint(outcome, size, generationStamp);
    ByteBuffer keys =
        ByteBuffer.wrap(outcome).position(ProtoWriter.putVarint(outcome, size, offset));
    for (long nodeKey : nodeKeys) {
      keys.putLong(nodeKey);
    }
    return outcome;
  }

  static boolean writeReply(
      BlockService blocks, byte[] outcome, NamespaceReader namespace, ByteBuf reply)
      throws RemoteError {
    ProtoReader reader = Outcomes.openOutcome(outcome, Outcomes.ADD_BLOCK_FORMAT);
    long blockId = reader.readVarint();
    long generationStamp = reader.readVarint();
    long offset = reader.readVarint();

    ByteBuffer keys = ByteBuffer.wrap(outcome).position(reader.getPosition());
    long[] nodeKeys = new long[keys.remaining() / Long.BYTES];
    for (int index = 0; index < nodeKeys.length; index++) {
      nodeKeys[index] = keys.getLong();
    }
    StoredAddresses addresses = nodeKey -> NodeAddresses.readAddress(namespace, nodeKey);
    if (InternalIds.isInternalId(blockId)) {
      return blocks.writeLocatedGroup(
          reply,
          AddBlockResponseProto.BLOCK_FIELD_NUMBER,
          InternalIds.getRowId(blockId),
          generationStamp,
          0,
          offset,
          nodeKeys,
          addresses);
    }
    return blocks.writeLocatedBlock(
        reply,
        AddBlockResponseProto.BLOCK_FIELD_NUMBER,
        blockId,
        generationStamp,
        0,
        offset,
        nodeKeys,
        addresses);
  }
}
