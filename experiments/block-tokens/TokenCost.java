package io.qjfs.namespace;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.token.BlockKeyRing;
import io.qjfs.blocks.token.BlockTokens;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.AccessModeProto;

/**
 * Prints the time that tokens add to a getBlockLocations response with three replicas per block.
 * Compile and run it with the jars of the distribution on the class path.
 */
final class TokenCost {
  private TokenCost() {}

  static void main() throws Exception {
    var tokens = new BlockTokens(Duration.ofHours(10), false, InstantSource.system());
    tokens.setKeys(BlockKeyRing.generateKeys(0, new Random(1)));
    var inserter =
        new BlockTokenInserter(tokens, AccessModeProto.READ, List.of(Set.of(1), Set.of(2, 4)));
    ByteBuf reply = Unpooled.buffer();
    for (int round = 0; round < 5; round++) {
      for (int blockCount : new int[] {1, 10}) {
        byte[] response = encodeResponse(blockCount);
        int callCount = 1_000_000 / blockCount;
        long startNanos = System.nanoTime();
        for (int call = 0; call < callCount; call++) {
          inserter.insertTokens(reply.clear().writeBytes(response), 0);
        }
        System.out.printf(
            "round=%d blockCount=%d nanos=%d bytes=%d->%d%n",
            round,
            blockCount,
            (System.nanoTime() - startNanos) / callCount,
            response.length,
            reply.writerIndex());
      }
    }
  }

  private static byte[] encodeResponse(int blockCount) {
    var response = GetBlockLocationsResponseProto.newBuilder();
    for (int index = 0; index < blockCount; index++) {
      var block = response.getLocationsBuilder().addBlocksBuilder().setOffset(0).setCorrupt(false);
      block.getBBuilder().setPoolId("BP-1234567891-0.0.0.0-0").setBlockId((1L << 34) + index);
      block.getBlockTokenBuilder().setKind("");
      for (int replica = 0; replica < 3; replica++) {
        block
            .addLocsBuilder()
            .setLocation("/rack-012")
            .getIdBuilder()
            .setIpAddr("192.0.2.17")
            .setHostName("node-00017.rack-012")
            .setDatanodeUuid(UUID.randomUUID().toString())
            .setXferPort(9866)
            .setInfoPort(9864)
            .setIpcPort(9867);
      }
      response.getLocationsBuilder().setLastBlock(block.buildPartial());
    }
    return response.buildPartial().toByteArray();
  }
}
