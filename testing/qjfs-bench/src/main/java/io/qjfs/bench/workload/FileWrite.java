package io.qjfs.bench.workload;

import static io.qjfs.protocol.wire.ProtoWriter.writeBooleanField;
import static io.qjfs.protocol.wire.ProtoWriter.writeBytesField;
import static io.qjfs.protocol.wire.ProtoWriter.writeVarintField;
import static io.qjfs.storagesim.site.SiteModel.BLOCK_SIZE;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.qjfs.bench.driver.CallType;
import io.qjfs.bench.driver.ClientIdentity;
import io.qjfs.bench.driver.Operation;
import io.qjfs.bench.driver.WrongAnswerException;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.storagesim.ReplicaState;
import io.qjfs.storagesim.ReplicaWriter;
import io.qjfs.storagesim.site.SiteModel;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a file as the stock client does: create, one addBlock for each block, complete. It
 * abandons a block whose pipeline has a silent or full node, and excludes that node.
 */
final class FileWrite implements Operation {
  private static final int CREATE_FLAG = 1;
  private static final int OVERWRITE_FLAG = 2;
  private static final int CRYPTO_PROTOCOL_VERSION = 2;

  // The stock client's rules for a complete call that returns false.
  private static final long FIRST_COMPLETE_DELAY_MILLIS = 400;
  private static final int MAXIMUM_COMPLETE_RETRIES = 5;

  /** The default of {@code dfs.client.block.write.retries}. */
  private static final int MAXIMUM_BLOCK_RETRIES = 3;

  /**
   * What the writes of one worker share.
   *
   * @param closeTimeout the time after which the stock client's close() throws if complete has
   *     returned false
   * @param reportsReceiving whether storage nodes also report the start of each replica
   */
  record Context(
      ReplyChecker checker,
      ReplicaWriter replicaWriter,
      StorageLoss storageLoss,
      Duration closeTimeout,
      boolean reportsReceiving) {}

  enum Mode {
    CREATE,
    OVERWRITE,
    /** Leaves the file open and its last block being written. */
    LEAVE_OPEN
  }

  private final Context context;
  private final WrittenFile file;
  private final int permission;
  private final Mode mode;
  private CallType callType = CallType.CREATE;
  private byte @Nullable [] poolId;
  private int addedBlockCount;
  private List<byte[]> excludedNodes = List.of();
  private long abandonedBlockId;
  private long abandonedStamp;
  private int blockRetryCount;
  private int completeRetryCount;
  private long completeStartNanos;

  FileWrite(Context context, WrittenFile file, int permission, Mode mode) {
    this.permission = permission;
    this.context = context;
    this.file = file;
    this.mode = mode;
  }

  @Override
  public CallType getCallType() {
    return callType;
  }

  @Override
  public void writeRequest(ByteBuf request, ClientIdentity client) {
    if (callType == CallType.ABANDON_BLOCK) {
      writeBlock(request, 1, abandonedBlockId, abandonedStamp, 0);
      file.writePath(request, 2);
      writeBytesField(request, 3, client.clientName());
      writeVarintField(request, 4, file.getInodeId());
      return;
    }
    file.writePath(request, 1);
    if (callType == CallType.CREATE) {
      file.setOwner(client.user());
      Changes.writePermissionField(request, 2, permission);
      writeBytesField(request, 3, client.clientName());
      writeVarintField(
          request, 4, mode == Mode.OVERWRITE ? CREATE_FLAG | OVERWRITE_FLAG : CREATE_FLAG);
      writeBooleanField(request, 5, true);
      writeVarintField(request, 6, SiteModel.REPLICATION);
      writeVarintField(request, 7, BLOCK_SIZE);
      writeVarintField(request, 8, CRYPTO_PROTOCOL_VERSION);
      return;
    }
    writeBytesField(request, 2, client.clientName());
    if (addedBlockCount > 0) {
      int lastIndex = addedBlockCount - 1;
      writeBlock(
          request,
          3,
          file.getBlockId(lastIndex),
          file.getGenerationStamp(lastIndex),
          getBlockLength(lastIndex));
    }
    for (int index = 0; callType == CallType.ADD_BLOCK && index < excludedNodes.size(); index++) {
      ProtoWriter.writeTag(request, 4, ProtoReader.LENGTH_DELIMITED);
      request.writeBytes(excludedNodes.get(index));
    }
    writeVarintField(request, callType == CallType.ADD_BLOCK ? 5 : 4, file.getInodeId());
  }

  private void writeBlock(ByteBuf request, int fieldNumber, long blockId, long stamp, long length) {
    int start = ProtoWriter.beginMessage(request, fieldNumber);
    writeBytesField(request, 1, requireNonNull(poolId));
    writeVarintField(request, 2, blockId);
    writeVarintField(request, 3, stamp);
    writeVarintField(request, 4, length);
    ProtoWriter.endMessage(request, start);
  }

  @Override
  public long processReply(ProtoReader reply) {
    if (callType == CallType.COMPLETE) {
      return ReplyChecker.readResult(reply) ? FINISHED : getCompleteDelayMillis();
    }
    if (callType == CallType.CREATE) {
      file.setInodeId(context.checker().checkCreate(reply, file));
    } else if (callType == CallType.ADD_BLOCK) {
      LocatedBlockReply block = readBlock(reply);
      for (int index = 0; index < block.locationCount; index++) {
        int nodeIndex = block.nodeIndexes[index];
        if (context.storageLoss().isSilent(nodeIndex)
            || !context.replicaWriter().acceptsBlocks(nodeIndex)) {
          prepareAbandonment(block, block.copyLocation(reply, index));
          return context.storageLoss().recordFailedTarget(nodeIndex);
        }
      }
      storeBlock(block);
    }
    if (addedBlockCount < file.getBlockCount()) {
      callType = CallType.ADD_BLOCK;
    } else if (mode == Mode.LEAVE_OPEN) {
      return FINISHED;
    } else {
      callType = CallType.COMPLETE;
      completeStartNanos = System.nanoTime();
    }
    return NEXT_CALL;
  }

  private LocatedBlockReply readBlock(ProtoReader reply) {
    LocatedBlockReply block = context.checker().checkAddBlock(reply, addedBlockCount);
    if (poolId == null) {
      poolId =
          Arrays.copyOfRange(
              reply.getArray(), block.poolIdOffset, block.poolIdOffset + block.poolIdLength);
    }
    return block;
  }

  private void prepareAbandonment(LocatedBlockReply block, byte[] failedNode) {
    if (blockRetryCount++ == MAXIMUM_BLOCK_RETRIES) {
      throw new WrongAnswerException(
          "targets", "usable nodes", "a failed pipeline until the stock client gives up");
    }
    excludedNodes = Stream.concat(excludedNodes.stream(), Stream.of(failedNode)).toList();
    abandonedBlockId = block.blockId;
    abandonedStamp = block.generationStamp;
    callType = CallType.ABANDON_BLOCK;
  }

  private void storeBlock(LocatedBlockReply block) {
    blockRetryCount = 0;
    boolean staysOpen = mode == Mode.LEAVE_OPEN && addedBlockCount == file.getBlockCount() - 1;
    if (staysOpen || context.reportsReceiving()) {
      storeReplicas(block, 0, ReplicaState.BEING_WRITTEN);
    }
    if (!staysOpen) {
      storeReplicas(block, getBlockLength(addedBlockCount), ReplicaState.FINALIZED);
    }
    file.setBlock(addedBlockCount++, block);
  }

  private void storeReplicas(LocatedBlockReply block, long length, ReplicaState state) {
    context
        .replicaWriter()
        .storeReplicas(
            block.blockId,
            block.generationStamp,
            length,
            state,
            block.nodeIndexes,
            block.locationCount);
  }

  private long getCompleteDelayMillis() {
    if (completeRetryCount == MAXIMUM_COMPLETE_RETRIES
        || System.nanoTime() - completeStartNanos > context.closeTimeout().toNanos()) {
      throw new WrongAnswerException(
          "result", true, "false until the stock client's close() fails");
    }
    return FIRST_COMPLETE_DELAY_MILLIS << completeRetryCount++;
  }

  private long getBlockLength(int blockIndex) {
    return Math.min(BLOCK_SIZE, file.getLength() - blockIndex * BLOCK_SIZE);
  }

  @Override
  public String getPath() {
    return file.getPath();
  }
}
