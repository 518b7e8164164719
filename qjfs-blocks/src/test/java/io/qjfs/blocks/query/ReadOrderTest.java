package io.qjfs.blocks.query;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node i is in zone {@code i % 2}, and shares its rack with the nodes 4 apart. */
class ReadOrderTest {
  @AutoClose private final TestServer server = new TestServer().finishEmptyLoad();
  private final List<TestNode> nodes = TestNode.createZonedNodes(12, 2, 2);

  private void addBlock(int replication, int... holderIndexes) {
    for (int i = 0; i < nodes.size(); i++) {
      nodes.get(i).address = InetAddress.ofLiteral("127.1.0." + i);
    }
    server.addCompleteBlock(BlockIds.FIRST_ID, replication);
    IntStream.of(holderIndexes).forEach(index -> nodes.get(index).storeReplica(BlockIds.FIRST_ID));
    server.joinNodes(nodes);
    server.journalRoster();
    server.advanceSeconds(1);
  }

  /** Counts the orders that 600 reads on the host of node 0 get. */
  private Map<String, Long> countOrders() {
    return Stream.generate(
            () ->
                server.locateBlock(
                    BlockIds.FIRST_ID, INITIAL_GENERATION_STAMP, nodes.getFirst().address))
        .limit(600)
        .map(
            block ->
                block.getLocsList().stream()
                    .map(info -> info.getId().getDatanodeUuid().replace("node-", ""))
                    .collect(Collectors.joining(" ")))
        .collect(Collectors.groupingBy(order -> order, Collectors.counting()));
  }

  /** With replication 5 the block is under-replicated, and takes the locator's other path. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void listsTheHostTheRackTheZoneAndTheRest(int replication) {
    addBlock(replication, 0, 1, 2, 4);

    assertThat(countOrders()).containsOnlyKeys("0 4 2 1");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void replicasAtEqualDistanceComeFirstEquallyOften(int replication) {
    addBlock(replication, 1, 4, 8);

    assertThat(countOrders())
        .containsOnlyKeys("4 8 1", "8 4 1")
        .allSatisfy((_, count) -> assertThat(count).isBetween(250L, 350L));
  }

  @Test
  void staleReplicaComesLastHoweverNear() {
    addBlock(3, 0, 1, 4);
    server.advanceSeconds(40);
    nodes.subList(1, nodes.size()).forEach(node -> server.sendHeartbeat(node, false));

    assertThat(countOrders()).containsOnlyKeys("4 1 0");
  }
}
