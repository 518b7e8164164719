package io.qjfs.namespace.file;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.storage.NodeAddresses;
import io.qjfs.protocol.wire.ProtoMessages;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.version.NamespaceReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;

/**
 * The outcome of {@code append}. It is the response, which earlier releases can repeat, unless the
 * addresses are too long for the retry table. Then it has a format byte, a two-byte count, the node
 * keys, and the response without locations.
 */
public final class AppendOutcome {
  private static final int MAX_RESPONSE_BYTES = 16 * 1024;
  private static final int KEYS_OFFSET = 1 + Character.BYTES;

  private AppendOutcome() {}

  static byte[] encodeOutcome(byte[] response) throws RemoteError {
    if (response.length <= MAX_RESPONSE_BYTES) {
      return response;
    }
    var message = parseMessage(AppendResponseProto.parser(), response).toBuilder();
    long[] nodeKeys = WritePipelineMethods.computeNodeKeys(message.getBlock().getLocsList());
    message.getBlockBuilder().clearLocs().clearIsCached().clearStorageTypes().clearStorageIDs();
    ByteBuf outcome =
        Unpooled.buffer().writeByte(Outcomes.APPEND_FORMAT).writeChar(nodeKeys.length);
    Arrays.stream(nodeKeys).forEach(outcome::writeLong);
    return ByteBufUtil.getBytes(outcome.writeBytes(message.build().toByteArray()));
  }

  /** Returns the response in {@code outcome}, which may lack its locations. */
  public static byte[] getResponse(byte[] outcome) {
    return hasNodeKeys(outcome)
        ? Arrays.copyOfRange(
            outcome, KEYS_OFFSET + getKeyCount(outcome) * Long.BYTES, outcome.length)
        : outcome;
  }

  static boolean writeReply(
      BlockService blocks, byte[] outcome, NamespaceReader namespace, ByteBuf reply)
      throws RemoteError {
    if (!hasNodeKeys(outcome)) {
      return Outcomes.copyResponse(outcome, reply);
    }
    long[] nodeKeys = new long[getKeyCount(outcome)];
    ByteBuffer.wrap(outcome).position(KEYS_OFFSET).asLongBuffer().get(nodeKeys);
    var response = parseMessage(AppendResponseProto.parser(), getResponse(outcome));
    LocatedBlockProto block = response.getBlock();
    ProtoMessages.writeMessage(reply, response.toBuilder().clearBlock().build());
    return blocks.writeLocatedBlock(
        reply,
        AppendResponseProto.BLOCK_FIELD_NUMBER,
        block.getB().getBlockId(),
        block.getB().getGenerationStamp(),
        block.getB().getNumBytes(),
        block.getOffset(),
        nodeKeys,
        nodeKey -> NodeAddresses.readAddress(namespace, nodeKey));
  }

  private static boolean hasNodeKeys(byte[] outcome) {
    return outcome.length > 0 && outcome[0] == Outcomes.APPEND_FORMAT;
  }

  private static int getKeyCount(byte[] outcome) {
    return ByteBuffer.wrap(outcome).getChar(1);
  }
}
