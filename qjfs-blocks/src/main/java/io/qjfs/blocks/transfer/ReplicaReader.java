package io.qjfs.blocks.transfer;

import io.qjfs.blocks.token.BlockTokens;
import io.qjfs.protocol.wire.RemoteError;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.ChecksumProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpReadBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.PacketHeaderProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.AccessModeProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ChecksumTypeProto;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.jspecify.annotations.Nullable;

/** Reads a replica from a DataNode and compares its bytes with their stored checksums. */
public final class ReplicaReader {
  private static final byte READ_BLOCK_OPCODE = 81;
  private static final int FIRST_UNPRIVILEGED_PORT = 1024;
  private static final int MAX_PACKET_BYTES = 16 << 20;
  private static final int SOCKET_TIMEOUT_MILLIS = 10_000;
  private static final long READ_TIMEOUT_SECONDS = 300;

  private final String poolId;
  private final @Nullable BlockTokens tokens;

  /** {@code tokens} is null if the DataNodes require none. */
  public ReplicaReader(String poolId, @Nullable BlockTokens tokens) {
    this.poolId = poolId;
    this.tokens = tokens;
  }

  /** Blocks until the first mismatch or the end of the replica. */
  public boolean hasChecksumMismatch(
      InetSocketAddress address, long blockId, long generationStamp, long length)
      throws IOException, RemoteError {
    var request = OpReadBlockProto.newBuilder().setOffset(0).setLen(length);
    var header = request.getHeaderBuilder().setClientName("qjfs-verifier").getBaseHeaderBuilder();
    header
        .getBlockBuilder()
        .setPoolId(poolId)
        .setBlockId(blockId)
        .setGenerationStamp(generationStamp)
        .setNumBytes(length);
    try (Socket socket = new Socket()) {
      socket.setSoTimeout(SOCKET_TIMEOUT_MILLIS);
      socket.connect(address, SOCKET_TIMEOUT_MILLIS);
      TransferChannel channel = new TransferChannel(socket);
      if (tokens != null) {
        TokenProto token = tokens.createToken(poolId, blockId, AccessModeProto.READ);
        header.setToken(token);
        if (tokens.isTransferEncrypted()) {
          channel.authenticateWithKey(tokens.createEncryptionKey(poolId));
        } else if (address.getPort() >= FIRST_UNPRIVILEGED_PORT) {
          channel.authenticateWithToken(token);
        }
      }
      channel.sendRequest(READ_BLOCK_OPCODE, request.build());
      BlockOpResponseProto response = channel.readMessage(BlockOpResponseProto.parser());
      ChecksumProto format = response.getReadOpChecksumInfo().getChecksum();
      if (response.getStatus() != Status.SUCCESS || format.getBytesPerChecksum() <= 0) {
        throw new IOException("The node does not send the replica: status=" + response.getStatus());
      }
      return format.getType() != ChecksumTypeProto.CHECKSUM_NULL
          && hasMismatchingPacket(channel.getInput(), format);
    }
  }

  /** Packet layout: | payload length | header length | header | checksums | data |. */
  private static boolean hasMismatchingPacket(DataInputStream input, ChecksumProto format)
      throws IOException {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(READ_TIMEOUT_SECONDS)) {
      // The payload length counts its own field, but not the header.
      int payloadBytes = input.readInt() - Integer.BYTES;
      var header =
          PacketHeaderProto.parseFrom(
              TransferChannel.readBytes(input, input.readUnsignedShort(), MAX_PACKET_BYTES));
      byte[] payload = TransferChannel.readBytes(input, payloadBytes, MAX_PACKET_BYTES);
      if (hasMismatchingChunk(payload, header.getDataLen(), format)) {
        return true;
      }
      if (header.getLastPacketInBlock()) {
        return false;
      }
    }
    throw new IOException("The read has exceeded timeoutSeconds=" + READ_TIMEOUT_SECONDS);
  }

  private static boolean hasMismatchingChunk(byte[] payload, int dataBytes, ChecksumProto format)
      throws IOException {
    int chunkBytes = format.getBytesPerChecksum();
    long chunkCount = Math.ceilDiv(dataBytes, chunkBytes);
    if (dataBytes < 0 || payload.length != chunkCount * Integer.BYTES + dataBytes) {
      throw new IOException(
          "Malformed packet: payloadBytes=%d, dataBytes=%d".formatted(payload.length, dataBytes));
    }
    Checksum checksum =
        format.getType() == ChecksumTypeProto.CHECKSUM_CRC32 ? new CRC32() : new CRC32C();
    ByteBuffer storedChecksums = ByteBuffer.wrap(payload);
    for (int remainingBytes = dataBytes; remainingBytes > 0; remainingBytes -= chunkBytes) {
      checksum.reset();
      checksum.update(
          payload, payload.length - remainingBytes, Math.min(chunkBytes, remainingBytes));
      if ((int) checksum.getValue() != storedChecksums.getInt()) {
        return true;
      }
    }
    return false;
  }
}
