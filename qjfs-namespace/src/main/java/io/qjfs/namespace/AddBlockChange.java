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
import io.qjfs.store.NamespaceView;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;
import org.jspecify.annotations.Nullable;

/**
 * {@code addBlock}. After its format byte, the outcome has the varints block ID, generation stamp
 * and offset, then eight bytes for the key of each target.
 */
final class AddBlockChange extends LeasedFileChange {
  private static final long[] NO_NODES = {};

  private final @Nullable ClientBlock previous;
  private final long[] excludedKeys;
  private long[] targetKeys = NO_NODES;

  /** The field numbers are those of {@code AddBlockRequestProto}. */
  private AddBlockChange(Caller caller, MessageFields request, long[] excludedKeys)
      throws RemoteError {
    super(caller, request.getPath(1), request.getLongOrZero(5), request.getBytes(2));
    previous = ClientBlock.fromField(request, 3);
    this.excludedKeys = excludedKeys;
  }

  static Change parse(Caller caller, byte[] bytes) throws RemoteError {
    MessageFields request = new MessageFields(bytes, 5);
    long[] excludedKeys =
        request.hasField(AddBlockRequestProto.EXCLUDENODES_FIELD_NUMBER)
            ? PipelineMethods.computeNodeKeys(
                parseMessage(AddBlockRequestProto.parser(), bytes).getExcludeNodesList())
            : NO_NODES;
    return new AddBlockChange(caller, request, excludedKeys);
  }

  @Override
  public void prepare(CallContext context) throws NotReadyException {
    boolean hasAllTargets;
    try {
      Inode file = leasedFile.findInode(context);
      if (file == null || !file.isOpen()) {
        return;
      }
      targetKeys = chooseTargets(context, file);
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
        leasedFile.caller().remoteAddress(),
        excludedKeys,
        NO_NODES);
  }

  @Override
  public void addPrefetchHints(NamespacePrefetcher prefetcher) {
    prefetcher.addOpenFile(leasedFile.fileId(), false);
  }

  @Override
  byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
    if (previous != null) {
      previous.checkPool(context);
    }
    Inode file = leasedFile.getFile(context);
    InodeAttributes attributes = file.getAttributes();
    int lastIndex = file.getBlockCount() - 1;
    if (!ClientBlock.matchesBlock(previous, file, lastIndex) && !isAppendAtBlockBoundary(file)) {
      return repeatAllocation(file);
    }
    context.checkCapacity();
    Limits.checkRange("blockCount", file.getBlockCount() + 1L, 1, Limits.MAX_BLOCKS_PER_FILE);
    if (targetKeys.length == 0) {
      targetKeys = chooseTargets(context, file);
    }
    long offset = file.getLength();
    if (previous != null && file.getConstruction() != null) {
      LeasedFile.commitLastBlock(file, previous, edit);
      offset += previous.length() - file.getBlockLength(lastIndex);
    }
    long spaceConsumed = (offset + attributes.getBlockSize()) * attributes.getReplication();
    try {
      Quotas.checkFileGrowth(
          context, file, leasedFile.path(), spaceConsumed - file.getSpaceConsumed());
    } catch (RemoteError error) {
      // As in HDFS, the previous block is committed although no new one is allocated.
      return Outcomes.encodeError(error);
    }
    long blockId = context.blocks.allocateBlockId(context.getView().getLastBlockId());
    long generationStamp = NamespaceView.INITIAL_GENERATION_STAMP;
    edit.appendBlock(
        file.getId(), blockId, generationStamp, 0, BlockConstruction.ofTargets(targetKeys));
    return encodeOutcome(blockId, generationStamp, offset, targetKeys);
  }

  /** {@code append} returns no block if the last one is full, so the client cannot name it. */
  private boolean isAppendAtBlockBoundary(Inode file) {
    return previous == null
        && file.getConstruction() == null
        && file.getBlockLength(file.getBlockCount() - 1) >= file.getAttributes().getBlockSize();
  }

  /** Recognizes a resend with a new call ID, which the retry table cannot. */
  private byte[] repeatAllocation(Inode file) throws RemoteError {
    int lastIndex = file.getBlockCount() - 1;
    BlockConstruction construction = file.getConstruction();
    if (construction == null
        || file.getBlockLength(lastIndex) != 0
        || !ClientBlock.matchesBlock(previous, file, lastIndex - 1)) {
      throw new RemoteError(
          ErrorType.IO, "previous=" + previous + " is not the last block of " + leasedFile);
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

  static boolean writeReply(BlockService blocks, byte[] outcome, ByteBuf reply) throws RemoteError {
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
        nodeKeys);
  }
}
