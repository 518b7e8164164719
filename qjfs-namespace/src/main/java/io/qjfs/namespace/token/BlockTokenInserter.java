package io.qjfs.namespace.token;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.qjfs.blocks.token.BlockTokens;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.namespace.request.MessageFields;
import io.qjfs.protocol.wire.ProtoMessages;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.protocol.wire.RemoteError;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.AccessModeProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the empty tokens in an encoded response.
 *
 * @param path for each level of nesting, the numbers of the fields that lead to located blocks
 */
record BlockTokenInserter(BlockTokens tokens, AccessModeProto mode, List<Set<Integer>> path) {
  /** The previous token of a response, in which a file's last block usually occurs twice. */
  private static final class PreviousToken {
    long blockId;
    byte @Nullable [] encoded;
  }

  /** Rewrites the response that begins at {@code startIndex} and ends with {@code reply}. */
  void insertTokens(ByteBuf reply, int startIndex) throws RemoteError {
    byte[] response = ByteBufUtil.getBytes(reply, startIndex, reply.writerIndex() - startIndex);
    copyMessage(new ProtoReader(response), reply.writerIndex(startIndex), 0, new PreviousToken());
  }

  private void copyMessage(ProtoReader input, ByteBuf output, int depth, PreviousToken previous)
      throws RemoteError {
    if (depth == path.size()) {
      copyLocatedBlock(input, output, previous);
      return;
    }
    while (input.hasRemaining()) {
      int fieldStart = input.getPosition();
      int tag = input.readTag();
      if (path.get(depth).contains(tag >>> 3)) {
        int enclosingLimit = input.beginMessage();
        int contentIndex = ProtoWriter.beginMessage(output, tag >>> 3);
        copyMessage(input, output, depth + 1, previous);
        ProtoWriter.endMessage(output, contentIndex);
        input.endMessage(enclosingLimit);
      } else {
        input.skipField(tag);
        output.writeBytes(input.getArray(), fieldStart, input.getPosition() - fieldStart);
      }
    }
  }

  private void copyLocatedBlock(ProtoReader input, ByteBuf output, PreviousToken previous)
      throws RemoteError {
    int messageStart = input.getPosition();
    skipToField(input, LocatedBlockProto.B_FIELD_NUMBER);
    var block = new MessageFields(input.readBytes(), ExtendedBlockProto.NUMBYTES_FIELD_NUMBER);
    long blockId = block.getLong(ExtendedBlockProto.BLOCKID_FIELD_NUMBER);
    if (InternalIds.isInternalId(blockId)) {
      copyLocatedGroup(
          Arrays.copyOfRange(input.getArray(), messageStart, input.getLimit()), output);
      return;
    }
    int tokenStart = skipToField(input, LocatedBlockProto.BLOCKTOKEN_FIELD_NUMBER);
    input.skipBytes(input.readLength());
    output.writeBytes(input.getArray(), messageStart, tokenStart - messageStart);
    if (previous.encoded == null || previous.blockId != blockId) {
      String poolId = block.getString(ExtendedBlockProto.POOLID_FIELD_NUMBER);
      previous.blockId = blockId;
      previous.encoded = tokens.createToken(poolId, blockId, mode).toByteArray();
    }
    ProtoWriter.writeBytesField(
        output, LocatedBlockProto.BLOCKTOKEN_FIELD_NUMBER, previous.encoded);
    output.writeBytes(
        input.getArray(), input.getPosition(), input.getLimit() - input.getPosition());
  }

  /** A block group has a further token for each of its internal blocks in {@code blockIndices}. */
  private void copyLocatedGroup(byte[] message, ByteBuf output) throws RemoteError {
    var group = ProtoMessages.parseMessage(LocatedBlockProto.parser(), message).toBuilder();
    ExtendedBlockProto block = group.getB();
    group
        .setBlockToken(tokens.createToken(block.getPoolId(), block.getBlockId(), mode))
        .clearBlockTokens();
    for (byte index : group.getBlockIndices().toByteArray()) {
      group.addBlockTokens(tokens.createToken(block.getPoolId(), block.getBlockId() + index, mode));
    }
    ProtoMessages.writeMessage(output, group.build());
  }

  /** Reads up to the value of a required field. Returns the position of its tag. */
  private static int skipToField(ProtoReader input, int fieldNumber) {
    while (true) {
      int fieldStart = input.getPosition();
      int tag = input.readTag();
      if (tag >>> 3 == fieldNumber) {
        return fieldStart;
      }
      input.skipField(tag);
    }
  }
}
