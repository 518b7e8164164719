package io.qjfs.blocks.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.policy.ReplicaExclusion.Reason;
import io.qjfs.blocks.transfer.ReplicaReader;
import io.qjfs.common.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.PacketHeaderProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ChecksumTypeProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Invalid input to the verification of reported replicas. The system tests use real DataNodes. */
@Timeout(120)
class ReplicaVerifierTest {
  private static final byte[] DATA = {1, 2, 3};

  private static byte[] encodeResponse() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    var response = BlockOpResponseProto.newBuilder().setStatus(Status.SUCCESS);
    response
        .getReadOpChecksumInfoBuilder()
        .setChunkOffset(0)
        .getChecksumBuilder()
        .setType(ChecksumTypeProto.CHECKSUM_CRC32)
        .setBytesPerChecksum(512);
    response.build().writeDelimitedTo(output);
    var header =
        PacketHeaderProto.newBuilder()
            .setOffsetInBlock(0)
            .setSeqno(0)
            .setLastPacketInBlock(true)
            .setDataLen(DATA.length)
            .build();
    output.writeInt(2 * Integer.BYTES + DATA.length);
    output.writeShort(header.getSerializedSize());
    header.writeTo(output);
    CRC32 checksum = new CRC32();
    checksum.update(DATA);
    output.writeInt((int) checksum.getValue());
    output.write(DATA);
    return bytes.toByteArray();
  }

  private static boolean hasChecksumMismatch(byte[] response) throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, TestServer.LOOPBACK)) {
      Thread.startVirtualThread(
          () -> {
            try (Socket socket = listener.accept()) {
              socket.getOutputStream().write(response);
              socket.shutdownOutput();
              socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            } catch (IOException _) {
              // The reader resets the connection if it stops early.
            }
          });
      return new ReplicaReader("pool", null)
          .hasChecksumMismatch(
              (InetSocketAddress) listener.getLocalSocketAddress(), 1, 1001, DATA.length);
    }
  }

  @Test
  void interruptedTransferIsNoChecksumMismatch() throws Exception {
    byte[] response = encodeResponse();
    assertThat(hasChecksumMismatch(response)).isFalse();
    for (int length = 0; length < response.length; length++) {
      byte[] prefix = Arrays.copyOf(response, length);
      assertThatIOException().isThrownBy(() -> hasChecksumMismatch(prefix));
    }
  }

  @Test
  void flippedBitCausesNoUncheckedExceptionAndIsDetectedInThePayload() throws Exception {
    int length = encodeResponse().length;
    for (int bit = 0; bit < length * Byte.SIZE; bit++) {
      byte[] response = encodeResponse();
      response[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      boolean isInPayload = bit / Byte.SIZE >= length - Integer.BYTES - DATA.length;
      try {
        assertThat(hasChecksumMismatch(response) || !isInPayload).as("bit=%d", bit).isTrue();
      } catch (IOException e) {
        assertThat(isInPayload).as("bit=%d, error=%s", bit, e).isFalse();
      }
    }
  }

  @ExpectedFailure("reports that are verified")
  void verifiesEveryReportOfOneUser() {
    SuspectedReplicas suspects = new SuspectedReplicas();
    for (int blockId = 1; blockId <= 100; blockId++) {
      suspects.addReplica("bob", new ReplicaExclusion(Reason.CORRUPT, blockId, 1001, 7));
    }

    assertThat(Stream.generate(suspects::pollReplica).takeWhile(Objects::nonNull).count())
        .as("reports that are verified")
        .isEqualTo(100);
  }

  @Test
  void oneReporterNeitherDelaysAnotherNorExceedsItsLimit() {
    SuspectedReplicas suspects = new SuspectedReplicas();
    for (int blockId = 1; blockId <= 1000; blockId++) {
      suspects.addReplica("bob", new ReplicaExclusion(Reason.CORRUPT, blockId, 1001, 7));
    }
    suspects.addReplica("alice", new ReplicaExclusion(Reason.CORRUPT, 2000, 1001, 7));

    List<Long> blockIds =
        Stream.generate(suspects::pollReplica)
            .takeWhile(Objects::nonNull)
            .map(ReplicaExclusion::blockId)
            .toList();

    assertThat(blockIds)
        .startsWith(1L, 2000L, 2L)
        .hasSize(SuspectedReplicas.MAX_COUNT_PER_REPORTER + 1);
  }
}
