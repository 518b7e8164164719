package io.qjfs.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.junit.jupiter.api.Test;

class BlockLocatorTest {
  @Test
  void ordersHealthyNodesRandomlyAndStaleNodeLast() {
    try (TestServer server = new TestServer().finishEmptyLoad()) {
      List<TestNode> nodes = TestNode.createNodes(3, 2);
      server.addCompleteBlock(BlockIds.FIRST_ID, 3);
      nodes.forEach(node -> node.storeReplica(BlockIds.FIRST_ID));
      server.joinNodes(nodes);
      assertThat(collectLastLocations(server)).hasSize(3);

      server.advanceSeconds(40);
      nodes.subList(1, 3).forEach(node -> server.sendHeartbeat(node, false));
      assertThat(collectLastLocations(server)).containsExactly(nodes.getFirst().uuid);
      assertThat(server.getLocations(BlockIds.composeId(2, 0))).isEmpty();
    }
  }

  private static List<String> collectLastLocations(TestServer server) {
    return Stream.generate(() -> server.getLocations(BlockIds.FIRST_ID).getLast())
        .limit(50)
        .distinct()
        .toList();
  }

  @Test
  void ordersHostOfClientFirst() {
    var table = new LocationTable();
    List<NodeLocation> locations = new ArrayList<>();
    Row row = new Row();
    row.word = RowFormat.encodeBlock(3, 0);
    for (int nodeIndex = 1; nodeIndex <= 3; nodeIndex++) {
      InetAddress address = InetAddress.ofLiteral("192.0.2." + nodeIndex);
      var node = new StorageNode(nodeIndex, nodeIndex, StorageNode.createEntryCounts(), table);
      locations.add(
          new NodeLocation(
              address,
              address.hashCode(),
              null,
              "/rack",
              DatanodeInfoProto.getDefaultInstance(),
              address.getAddress()));
      node.setLocation(locations.getLast());
      node.setLiveness(StorageNode.Liveness.LIVE);
      row.word =
          RowFormat.setCode(row.word, nodeIndex - 1, RowFormat.encodeReplica(nodeIndex, 0, true));
    }
    Random random = new Random(1);
    for (int i = 0; i < 30; i++) {
      List<byte[]> result = new ArrayList<>();
      assertThat(table.tryAddLocations(row, locations.get(i % 3).address(), random, result))
          .isTrue();
      assertThat(result).hasSize(3).startsWith(locations.get(i % 3).encodedInfo());
    }
  }
}
