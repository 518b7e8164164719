package io.qjfs.blocks.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.protocol.FakeCall;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.StorageBlockReportProto;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.junit.jupiter.api.Test;

class ReportDecoderTest {
  private final Random random = new Random(1);
  private final TestNode node = new TestNode(0, 0);

  private List<StoredReplica> createReplicas(int count) {
    return Stream.generate(
            () ->
                new StoredReplica(
                    random.nextLong() >> random.nextInt(64),
                    random.nextBoolean() ? 1001 : random.nextLong() >>> random.nextInt(64),
                    random.nextLong() >>> random.nextInt(16, 64),
                    random.nextBoolean() ? ReplicaState.FINALIZED : ReplicaState.UNFINALIZED))
        .limit(count)
        .sorted(Comparator.comparing(StoredReplica::state))
        .toList();
  }

  private static StorageBlockReportProto encodeLongList(List<StoredReplica> replicas) {
    long finalizedCount =
        replicas.stream().filter(replica -> replica.state() == ReplicaState.FINALIZED).count();
    var storage =
        StorageBlockReportProto.newBuilder()
            .addBlocks(finalizedCount)
            .addBlocks(replicas.size() - finalizedCount);
    storage.getStorageBuilder().setStorageUuid("storage");
    replicas.stream()
        .limit(finalizedCount)
        .forEach(
            replica ->
                storage.addAllBlocks(
                    List.of(replica.blockId(), replica.length(), replica.generationStamp())));
    storage.addAllBlocks(List.of(-1L, -1L, -1L));
    replicas.stream()
        .skip(finalizedCount)
        .forEach(
            replica ->
                storage.addAllBlocks(
                    List.of(replica.blockId(), replica.length(), replica.generationStamp(), 1L)));
    return storage.build();
  }

  @Test
  void decodesEveryEncodingAtAnyChunkSize() {
    ReportDecoder decoder = new ReportDecoder();
    List<StoredReplica> decoded = new ArrayList<>();
    Consumer<ReplicaBatch> sink =
        batch -> {
          for (int i = 0; i < batch.count; i++) {
            decoded.add(
                new StoredReplica(
                    batch.blockIds[i],
                    batch.generationStamps[i],
                    batch.lengths[i],
                    batch.getState(i)));
          }
        };
    for (int i = 0; i < 200; i++) {
      List<StoredReplica> replicas = createReplicas(random.nextInt(1 << (i % 12)));
      for (var storage :
          List.of(
              TestNode.encodeStorage(replicas, 1 + random.nextInt(1 << (i % 17))),
              encodeLongList(replicas))) {
        decoder.decodeFullReport(
            ByteBuffer.wrap(node.buildFullReport(0, 1, 0, 1, storage).toByteArray()), sink);
        assertThat(decoded).isEqualTo(replicas);
        decoded.clear();
      }
      decoder.decodeIncrementalReport(
          ByteBuffer.wrap(node.buildIncrementalReport(replicas).toByteArray()), sink);
      assertThat(decoded).isEqualTo(replicas);
      decoded.clear();
    }
  }

  @Test
  void dropsNoLocationOnTruncatedReport() {
    try (TestServer server = new TestServer().finishEmptyLoad()) {
      for (int i = 0; i < 5; i++) {
        server.addCompleteBlock(node.storeReplica(BlockIds.FIRST_ID + i).blockId(), 1);
      }
      server.joinNodes(List.of(node));
      StorageBlockReportProto storage = TestNode.encodeStorage(node.replicas.values(), 1000);
      for (int size = 0; size < storage.getBlocksBuffers(0).size(); size++) {
        var truncated =
            storage.toBuilder()
                .setBlocksBuffers(0, storage.getBlocksBuffers(0).substring(0, size))
                .build();
        assertThat(
                server.sendCall("blockReport", node.buildFullReport(0, size, 0, 1, truncated))
                    .error)
            .hasMessageContaining("numberOfBlocks=5");
        assertThat(server.manager.getStatistics().replicaCount()).isEqualTo(5);
      }
    }
  }

  @Test
  void answersEveryMutatedRequestAndRecoversWithNextReport() {
    try (TestServer server = new TestServer().finishEmptyLoad()) {
      for (int i = 0; i < 20; i++) {
        server.addCompleteBlock(node.storeReplica(BlockIds.FIRST_ID + i).blockId(), 1);
      }
      server.becomeActive(1);
      List<StoredReplica> replicas = List.copyOf(node.replicas.values());
      List<Map.Entry<String, MessageLite>> requests =
          List.of(
              Map.entry("registerDatanode", new TestNode(1, 0).buildRegistration()),
              Map.entry("sendHeartbeat", node.buildHeartbeat(false)),
              Map.entry("blockReport", node.buildFullReport(0)),
              Map.entry("blockReport", node.buildFullReport(0, 9, 0, 1, encodeLongList(replicas))),
              Map.entry("blockReceivedAndDeleted", node.buildIncrementalReport(replicas)));
      int errorCount = 0;
      for (int i = 0; i < 50_000; i++) {
        if (i % 200 == 0) {
          server.registerNode(node);
          server.advanceSeconds(1);
        }
        var request = requests.get(random.nextInt(requests.size()));
        byte[] bytes = request.getValue().toByteArray();
        for (int mutation = random.nextInt(3); mutation >= 0; mutation--) {
          int start = random.nextInt(bytes.length);
          Arrays.fill(
              bytes,
              start,
              Math.min(bytes.length, start + (random.nextInt(8) == 0 ? 12 : 1)),
              (byte) random.nextInt());
        }
        FakeCall call =
            server.sendCall(
                request.getKey(),
                random.nextInt(10) == 0
                    ? Arrays.copyOf(bytes, random.nextInt(bytes.length))
                    : bytes);
        assertThat(call.isAnswered()).as("iteration=%d", i).isTrue();
        errorCount += call.error == null ? 0 : 1;
      }
      assertThat(errorCount).isBetween(5000, 45_000);
      server.advanceSeconds(20);
      server.joinNodes(List.of(node));
      assertThat(replicas).noneMatch(replica -> server.manager.isMissing(replica.blockId()));
    }
  }
}
