package io.qjfs.blocks.balance;

import static io.qjfs.blocks.TestNode.BLOCK_LENGTH;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.policy.DeletionPolicy;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.protocol.wire.RemoteError;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;
import org.apache.hadoop.hdfs.protocol.proto.NamenodeProtocolProtos.GetBlocksRequestProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A model of Apache's balancer against the real placement and deletion rules. */
class BalancingTest {
  private static final int CAPACITY_BLOCKS = 1000;
  private static final int DEFAULT_THRESHOLD_BLOCKS = CAPACITY_BLOCKS / 10;
  private static final int MAX_IDLE_ITERATIONS = 5;
  private static final int BLOCKS_PER_CALL = 16;
  private static final int MAX_BLOCKS_PER_ITERATION = 80;

  private record Move(TestNode source, long blockId) {}

  @AutoClose private final TestServer server = new TestServer().finishEmptyLoad();
  private final MovableBlocks movableBlocks = server.manager.createMovableBlocks();
  private final Random random = new Random(1);
  private final List<TestNode> nodes = new ArrayList<>();
  private final List<Move> moves = new ArrayList<>();
  private final Set<Long> movedBlockIds = new HashSet<>();
  private long epoch = 1;
  private long moveCount;
  private long freedCount;

  @ParameterizedTest
  @CsvSource({
    // Old nodes, zones, racks per zone, whether the new nodes form racks of their own.
    "4, 1, 1, false, 0.99",
    "40, 1, 5, false, 0.9",
    "40, 1, 5, true, 0.8",
    "48, 3, 2, false, 0.9"
  })
  void balancesAQuarterMoreNodes(
      int oldCount, int zoneCount, int rackCount, boolean hasNewRacks, double minFreedShare)
      throws RemoteError {
    List<TestNode> allNodes =
        new ArrayList<>(TestNode.createZonedNodes(oldCount * 5 / 4, zoneCount, rackCount));
    for (int i = oldCount; hasNewRacks && i < allNodes.size(); i++) {
      allNodes.set(i, new TestNode("new-" + i, "new-%d.rack-zone0/new%d".formatted(i, i % 2)));
    }
    fillNodes(allNodes.subList(0, oldCount), oldCount * CAPACITY_BLOCKS * 7 / 10 / 3);
    addNodes(allNodes.subList(oldCount, allNodes.size()));
    int replicaCount = countReplicas();

    assertThat(runBalancer(DEFAULT_THRESHOLD_BLOCKS)).isTrue();
    assertThat(computeFreedShare()).isGreaterThanOrEqualTo(minFreedShare);

    // The balancer moves each block once per run, which a tighter threshold can exhaust.
    for (int runCount = 1; !runBalancer(DEFAULT_THRESHOLD_BLOCKS / 2); runCount++) {
      assertThat(runCount).isLessThan(3);
    }
    assertThat(computeFreedShare()).isGreaterThanOrEqualTo(minFreedShare);
    assertThat(countReplicas()).isEqualTo(replicaCount);
  }

  @Test
  void offersExactlyTheBlocksThatTheOnlyTargetFreesAndRotatesThem() throws RemoteError {
    TestNode source = fillThreeNodesAndAddOne();
    List<Long> expectedIds =
        source.replicas.keySet().stream()
            .filter(
                blockId ->
                    Collections.min(
                            nodes,
                            Comparator.comparingLong(
                                node -> DeletionPolicy.computeRank(blockId, node.key)))
                        .equals(source))
            .toList();

    Set<Long> offeredIds = new HashSet<>();
    for (int call = 0; call < Math.ceilDiv(expectedIds.size(), BLOCKS_PER_CALL); call++) {
      List<Long> blockIds = listBlocks(createRequest(source));
      assertThat(blockIds).hasSize(BLOCKS_PER_CALL);
      offeredIds.addAll(blockIds);
    }

    assertThat(offeredIds).containsExactlyInAnyOrderElementsOf(expectedIds);
  }

  @Test
  void offersNoBlockThatIsSmallRetainedOrUnhealthy() throws RemoteError {
    TestNode source = fillThreeNodesAndAddOne();
    assertThat(listBlocks(createRequest(source).setMinBlockSize(BLOCK_LENGTH))).isNotEmpty();
    assertThat(listBlocks(createRequest(source).setMinBlockSize(BLOCK_LENGTH + 1))).isEmpty();
    assertThat(listBlocks(createRequest(source).setStorageType(StorageTypeProto.ARCHIVE)))
        .isEmpty();

    server.manager.setImport(Long.MAX_VALUE, true);
    assertThat(listBlocks(createRequest(source))).isEmpty();
    server.manager.setImport(0, false);

    nodes.get(1).replicas.clear();
    server.sendFullReport(nodes.get(1));
    assertThat(listBlocks(createRequest(source))).isEmpty();
  }

  @Test
  void refusesAnUnknownNodeAndAnEmptySize() {
    TestNode source = fillThreeNodesAndAddOne();
    assertThatThrownBy(() -> listBlocks(createRequest(new TestNode(99, 0))))
        .hasMessageContaining("datanodeUuid=node-99");
    assertThatThrownBy(() -> listBlocks(createRequest(source).setSize(0)))
        .hasMessageContaining("size=0");
  }

  private TestNode fillThreeNodesAndAddOne() {
    List<TestNode> allNodes = TestNode.createNodes(4, 1);
    fillNodes(allNodes.subList(0, 3), 200);
    addNodes(allNodes.subList(3, 4));
    return nodes.getFirst();
  }

  /** Places each block like a writer on a random node. */
  private void fillNodes(List<TestNode> oldNodes, int blockCount) {
    server.becomeActive(epoch);
    nodes.addAll(oldNodes);
    server.joinNodes(nodes);
    server.journalRoster();
    server.advanceSeconds(1);
    for (long blockId = BlockIds.FIRST_ID; blockId < BlockIds.FIRST_ID + blockCount; blockId++) {
      server.addCompleteBlock(blockId, 3);
      long[] keys = chooseTargets();
      for (TestNode node : nodes) {
        if (Arrays.stream(keys).anyMatch(key -> key == node.key)) {
          node.storeReplica(blockId);
        }
      }
    }
    nodes.forEach(server::sendFullReport);
  }

  private long[] chooseTargets() {
    long[] firstKey = {nodes.get(random.nextInt(nodes.size())).key};
    try {
      return server.manager.chooseTargets(2, 1, TestServer.LOOPBACK, new long[0], firstKey);
    } catch (RemoteError e) {
      throw new AssertionError(e);
    }
  }

  private void addNodes(List<TestNode> newNodes) {
    nodes.addAll(newNodes);
    server.joinNodes(newNodes);
    server.journalRoster();
    runHeartbeats();
  }

  private int countReplicas() {
    return nodes.stream().mapToInt(node -> node.replicas.size()).sum();
  }

  private int getImbalance(TestNode node) {
    return node.replicas.size() - countReplicas() / nodes.size();
  }

  /** Returns whether every node is within the threshold. Another epoch begins in each run. */
  private boolean runBalancer(int thresholdBlocks) throws RemoteError {
    int replicaCount = countReplicas();
    movedBlockIds.clear();
    for (int iteration = 0, idleCount = 0; idleCount < MAX_IDLE_ITERATIONS; iteration++) {
      if (nodes.stream().allMatch(node -> Math.abs(getImbalance(node)) <= thresholdBlocks)) {
        return true;
      }
      moves.clear();
      runIteration(thresholdBlocks);
      idleCount = moves.isEmpty() ? idleCount + 1 : 0;
      if (iteration == 1) {
        server.manager.becomeStandby();
        server.becomeActive(++epoch);
      }
      for (int second = 0; countReplicas() > replicaCount; second++) {
        assertThat(second).isLessThan(600);
        runHeartbeats();
      }
      runHeartbeats();
      moveCount += moves.size();
      freedCount +=
          moves.stream().filter(move -> !move.source.replicas.containsKey(move.blockId)).count();
    }
    return false;
  }

  private double computeFreedShare() {
    return (double) freedCount / moveCount;
  }

  /** Pairs nodes within a rack first, then any, until each node's quota is used. */
  private void runIteration(int thresholdBlocks) throws RemoteError {
    Collections.shuffle(nodes, random);
    Map<TestNode, Integer> imbalances = nodes.stream().collect(toMap(n -> n, this::getImbalance));
    Map<TestNode, Integer> quotas = new HashMap<>(imbalances);
    quotas.replaceAll((_, imbalance) -> Math.min(Math.abs(imbalance), MAX_BLOCKS_PER_ITERATION));
    for (boolean needsSameRack : new boolean[] {true, false}) {
      for (TestNode source : nodes.stream().filter(node -> imbalances.get(node) > 0).toList()) {
        for (TestNode target : nodes.stream().filter(node -> imbalances.get(node) < 0).toList()) {
          if ((!needsSameRack || getRack(source).equals(getRack(target)))
              && Math.max(imbalances.get(source), -imbalances.get(target)) > thresholdBlocks) {
            int count = Math.min(quotas.get(source), quotas.get(target));
            moveBlocks(source, target, count);
            quotas.merge(source, -count, Integer::sum);
            quotas.merge(target, -count, Integer::sum);
          }
        }
      }
    }
  }

  private String getRack(TestNode node) {
    return server.registry.findNode(node.key).getDomain().rack();
  }

  private void moveBlocks(TestNode source, TestNode target, int maxCount) throws RemoteError {
    int endCount = moves.size() + maxCount;
    for (int fetchedCount = 0; fetchedCount < 2 * maxCount && moves.size() < endCount; ) {
      for (long blockId : listBlocks(createRequest(source))) {
        if (moves.size() < endCount
            && !target.replicas.containsKey(blockId)
            && keepsRacks(blockId, source, target)
            && movedBlockIds.add(blockId)) {
          moves.add(new Move(source, blockId));
          server.sendIncrementalReport(target, target.storeReplica(blockId));
        }
      }
      fetchedCount += BLOCKS_PER_CALL;
    }
  }

  private boolean keepsRacks(long blockId, TestNode source, TestNode target) {
    Stream<TestNode> others =
        nodes.stream().filter(node -> !node.equals(source) && node.replicas.containsKey(blockId));
    return getRack(source).equals(getRack(target))
        || others.anyMatch(node -> !getRack(node).equals(getRack(target)));
  }

  private void runHeartbeats() {
    server.advanceSeconds(1);
    for (TestNode node : nodes) {
      node.capacityBytes = CAPACITY_BLOCKS * BLOCK_LENGTH;
      node.remainingBytes = (CAPACITY_BLOCKS - node.replicas.size()) * BLOCK_LENGTH;
      server.sendHeartbeat(node, false).getCmdsList().forEach(each -> executeCommand(node, each));
    }
  }

  private void executeCommand(TestNode node, DatanodeCommandProto command) {
    if (command.hasRegisterCmd()) {
      server.joinNodes(List.of(node));
      return;
    }
    assertThat(command.getBlkCmd().getAction()).isEqualTo(BlockCommandProto.Action.INVALIDATE);
    for (var block : command.getBlkCmd().getBlocksList()) {
      server.sendIncrementalReport(
          node, node.replicas.remove(block.getBlockId()).withState(ReplicaState.DELETED));
    }
  }

  private static GetBlocksRequestProto.Builder createRequest(TestNode source) {
    return GetBlocksRequestProto.newBuilder()
        .setDatanode(DatanodeIDProto.newBuilder().setDatanodeUuid(source.uuid).buildPartial())
        .setSize(BLOCKS_PER_CALL * BLOCK_LENGTH)
        .setMinBlockSize(1);
  }

  private List<Long> listBlocks(GetBlocksRequestProto.Builder request) throws RemoteError {
    return movableBlocks.selectBlocks(request.buildPartial()).getBlocksList().stream()
        .map(block -> block.getBlock().getBlockId())
        .toList();
  }
}
