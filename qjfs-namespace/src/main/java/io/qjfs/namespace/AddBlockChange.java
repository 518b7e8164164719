package io.qjfs.namespace;

import static io.qjfs.protocol.ProtoMessages.parseMessage;

import io.netty.buffer.ByteBuf;
import io.qjfs.blocks.BlockService;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.ProtoReader;
import io.qjfs.protocol.ProtoWriter;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.BlockConstruction;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
import io.qjfs.store.InodeAttributes;
import io.qjfs.store.NamespacePrefetcher;
import io.qjfs.store.NamespaceReader;
import io.qjfs.store.NamespaceView;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;

/**
 * {@code addBlock}. After its format byte, the outcome has the varints block ID, generation stamp
 * and offset, then eight bytes for the key of each target.
 */
final class AddBlockChange extends BlockCommitChange {
  private static final long[] NO_NODES = {};

  private final long[] excludedKeys;
  private long[] targetKeys = NO_NODES;
  private boolean areAddressesCommitted;
  private boolean areProcessesCommitted;

  private AddBlockChange(Caller caller, byte[] bytes, MessageFields request, long[] excludedKeys)
      throws RemoteError {
    super(caller, bytes, request, AddBlockRequestProto.FILEID_FIELD_NUMBER, false);
    this.excludedKeys = excludedKeys;
  }

  static Change parse(Caller caller, byte[] bytes) throws RemoteError {
    MessageFields request = new MessageFields(bytes, 5);
    long[] excludedKeys =
        request.hasField(AddBlockRequestProto.EXCLUDENODES_FIELD_NUMBER)
            ? PipelineMethods.computeNodeKeys(
                parseMessage(AddBlockRequestProto.parser(), bytes).getExcludeNodesList())
            : NO_NODES;
    return new AddBlockChange(caller, bytes, request, excludedKeys);
  }

  @Override
  public void prepare(CallContext context) throws NotReadyException {
    super.prepare(context);
    boolean hasAllTargets;
    try {
      Inode file = leasedFile.findInode(context);
      if (file == null || !file.isOpen()) {
        return;
      }
      targetKeys = chooseTargets(context, leasedFile.checkLease(file));
      areAddressesCommitted = NodeAddresses.areCommitted(context, targetKeys);
      areProcessesCommitted = ProcessRecords.areStored(context, targetKeys);
      hasAllTargets = targetKeys.length >= file.getAttributes().getReplication();
    } catch (RemoteError _) {
      hasAllTargets = false;
    }
    // After a restart, storage nodes are still registering.
    context.waitUntil(hasAllTargets || context.blocks.isWarm());
  }

  private long[] chooseTargets(CallContext context, Inode file) throws RemoteError {
    InodeAttributes attributes = file.getAttributes();
    return context.blocks.chooseTargets(
        attributes.getReplication(),
        attributes.getBlockSize(),
        leasedFile.getCaller().remoteAddress(),
        excludedKeys,
        NO_NODES);
  }

  @Override
  public void addPrefetchHints(NamespacePrefetcher prefetcher) {
    super.addPrefetchHints(prefetcher);
    prefetcher.addLoadedValue(targetKeys.length == 0 ? 0 : targetKeys[targetKeys.length - 1]);
  }

  @Override
  byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
    checkPool(context);
    Inode file = leasedFile.getFile(context);
    InodeAttributes attributes = file.getAttributes();
    int lastIndex = file.getBlockCount() - 1;
    if (!ClientBlock.matchesBlock(finishedBlock, file, lastIndex)
        && !isAppendAtBlockBoundary(file)) {
      return repeatAllocation(file);
    }
    Limits.checkRange("blockCount", file.getBlockCount() + 1L, 1, Limits.MAX_BLOCKS_PER_FILE);
    if (targetKeys.length == 0) {
      targetKeys = chooseTargets(context, file);
    }
    long offset = file.getLength();
    if (finishedBlock != null && file.getConstruction() != null) {
      LeasedFile.commitLastBlock(file, finishedBlock, edit);
      offset += finishedBlock.length() - file.getBlockLength(lastIndex);
    }
    long spaceConsumed = (offset + attributes.getBlockSize()) * attributes.getReplication();
    try {
      Quotas.checkFileGrowth(context, file, leasedFile, spaceConsumed - file.getSpaceConsumed());
    } catch (RemoteError error) {
      // As in HDFS, the previous block is committed although no new one is allocated.
      return Outcomes.encodeError(error);
    }
    long blockId = context.blocks.allocateBlockId(context.getView().getLastBlockId());
    long generationStamp = NamespaceView.INITIAL_GENERATION_STAMP;
    edit.appendBlock(
        file.getId(), blockId, generationStamp, 0, BlockConstruction.ofTargets(targetKeys));
    if (!areAddressesCommitted) {
      NodeAddresses.storeAddresses(context, targetKeys, edit);
    }
    if (!areProcessesCommitted) {
      ProcessRecords.storeProcesses(context, targetKeys, edit);
    }
    return encodeOutcome(blockId, generationStamp, offset, targetKeys);
  }

  /** {@code append} returns no block if the last one is full, so the client cannot name it. */
  private boolean isAppendAtBlockBoundary(Inode file) {
    return finishedBlock == null
        && file.getConstruction() == null
        && file.getBlockLength(file.getBlockCount() - 1) >= file.getAttributes().getBlockSize();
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
        file.getBlockId(lastIndex),
        file.getBlockGenerationStamp(lastIndex),
        file.getLength(),
        construction.targetKeys());
  }

  private static byte[] encodeOutcome(
      long blockId, long generationStamp, long offset, long[] nodeKeys) {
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
    return blocks.writeLocatedBlock(
        reply,
        AddBlockResponseProto.BLOCK_FIELD_NUMBER,
        blockId,
        generationStamp,
        0,
        offset,
        nodeKeys,
        nodeKey -> NodeAddresses.readAddress(namespace, nodeKey));
  }
}
