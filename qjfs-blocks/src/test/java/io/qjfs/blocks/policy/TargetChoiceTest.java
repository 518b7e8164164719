package io.qjfs.blocks.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.node.NodeRoster;
import io.qjfs.blocks.node.NodeUsage;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.PlacementHints.Locality;
import io.qjfs.protocol.wire.RemoteError;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockFlagProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The targets of new blocks among full, stale and busy nodes, and the writer's hints. */
class TargetChoiceTest {
  private static final long MIB = 1 << 20;
  private static final InetAddress REMOTE_CLIENT = InetAddress.ofLiteral("192.0.2.1");
  private static final InetAddress LISTED_CLIENT = InetAddress.ofLiteral("192.0.2.2");

  @AutoClose
  private final TestServer server =
      new TestServer(
              options -> options.setTopology(Map.of(LISTED_CLIENT.getHostAddress(), "/rack-1")))
          .finishEmptyLoad();

  private final List<TestNode> excluded = new ArrayList<>();
  private List<TestNode> nodes = List.of();
  private InetAddress client = REMOTE_CLIENT;
  private PlacementHints hints = PlacementHints.NONE;
  private long blockSize = MIB;

  /** Gives each node its own address. */
  private void joinNodes(List<TestNode> newNodes) {
    nodes = newNodes;
    for (int i = 0; i < nodes.size(); i++) {
      nodes.get(i).address = InetAddress.ofLiteral("127.1.%d.%d".formatted(i / 256, i % 256));
    }
    nodes.forEach(server::registerNode);
    server.journalRoster();
    sendHeartbeats(nodes);
  }

  private void sendHeartbeats(List<TestNode> senders) {
    senders.forEach(node -> server.sendHeartbeat(node, false));
    server.advanceSeconds(1);
  }

  private void setFreeBytes(int nodeCount, long freeBytes) {
    nodes.subList(0, nodeCount).forEach(node -> node.remainingBytes = freeBytes);
    sendHeartbeats(nodes);
  }

  private void makeStaleFrom(int firstIndex) {
    server.advanceSeconds(40);
    sendHeartbeats(nodes.subList(0, firstIndex));
  }

  /** Returns the indexes of the targets. */
  private List<Integer> chooseTargets(int replication) throws RemoteError {
    long[] keys =
        server.manager.chooseTargets(
            replication, blockSize, client, TestServer.getKeys(excluded), new long[0], hints);
    return LongStream.of(keys)
        .mapToObj(key -> server.registry.findNode(key).getIndex() - 1)
        .toList();
  }

  private List<List<Integer>> choosePipelines(int blockCount, int replication) throws RemoteError {
    List<List<Integer>> pipelines = new ArrayList<>();
    for (int i = 0; i < blockCount; i++) {
      pipelines.add(chooseTargets(replication));
    }
    assertThat(pipelines).allMatch(pipeline -> Set.copyOf(pipeline).size() == replication);
    return pipelines;
  }

  private Map<Integer, Long> countReplicas(int blockCount, int replication) throws RemoteError {
    return choosePipelines(blockCount, replication).stream()
        .flatMap(List::stream)
        .collect(Collectors.groupingBy(index -> index, Collectors.counting()));
  }

  @Test
  void staleNodesCompleteAPipeline() throws RemoteError {
    joinNodes(TestNode.createNodes(5, 1));
    makeStaleFrom(1);

    assertThat(choosePipelines(10, 3)).allMatch(pipeline -> pipeline.getFirst() == 0);
  }

  @Test
  void staleRackIsNotUsedForTheSpread() throws RemoteError {
    joinNodes(
        List.of(new TestNode(0, 0), new TestNode(1, 0), new TestNode(2, 0), new TestNode(3, 1)));
    makeStaleFrom(3);

    assertThat(countReplicas(20, 3)).containsOnlyKeys(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lastAttemptOfAWriterUsesNoDoubtfulNode(boolean areStale) throws RemoteError {
    joinNodes(TestNode.createNodes(10, 1));
    if (areStale) {
      makeStaleFrom(2);
    } else {
      nodes.subList(2, 10).forEach(node -> node.remainingBytes = 2 * MIB);
      sendHeartbeats(nodes);
    }
    for (int attempt = 1; attempt <= 3; attempt++) {
      List<Integer> pipeline = chooseTargets(3);
      assertThat(pipeline).hasSize(3).contains(0, 1);
      excluded.add(nodes.get(pipeline.getLast()));
    }

    assertThat(chooseTargets(3)).containsExactlyInAnyOrder(0, 1);
  }

  /** The bounds are about four standard deviations from the mean. */
  @ParameterizedTest
  @CsvSource({
    "36, 4, 1, 400, 1, 65, 135",
    "1000, 20, 1, 1000, 3, 105, 195",
    "1000, 20, 10, 1000, 3, 105, 195"
  })
  void newNodesAmongFullOnesGetEqualShares(
      int fullCount,
      int newCount,
      int rackCount,
      int blockCount,
      int replication,
      long min,
      long max)
      throws RemoteError {
    joinNodes(TestNode.createNodes(fullCount + newCount, rackCount));
    setFreeBytes(fullCount, 0);

    assertThat(countReplicas(blockCount, replication))
        .hasSize(newCount)
        .allSatisfy((_, count) -> assertThat(count).isBetween(min, max));
  }

  @Test
  void choiceIsUniformAmongTheNodesThatAWriterHasNotExcluded() throws RemoteError {
    joinNodes(TestNode.createNodes(40, 1));
    excluded.addAll(nodes.subList(0, 36));

    assertThat(countReplicas(400, 1))
        .hasSize(4)
        .allSatisfy((_, count) -> assertThat(count).isBetween(65L, 135L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5_000, 9_900})
  void workPerBlockDoesNotDependOnTheShareOfFullNodes(int fullCount) throws RemoteError {
    joinNodes(TestNode.createNodes(10_000, 25));
    setFreeBytes(fullCount, NodeUsage.RESERVE_BYTES);
    var pools = new TargetPools(new Topology(1, server.registry.getNodes(), Map.of()));
    var drawCount = new AtomicInteger();
    var source = new Random(1);
    RandomGenerator random =
        () -> {
          drawCount.incrementAndGet();
          return source.nextLong();
        };

    for (int i = 0; i < 1000; i++) {
      List<StorageNode> targets = new ArrayList<>();
      new TargetSelection(pools, random, targets, StorageTypeProto.DISK, MIB, 3)
          .addTargets(3, Suitability.LAST_RESORT);
      assertThat(targets).hasSize(3).allMatch(node -> node.getIndex() > fullCount);
    }

    // Each examined node takes one random number.
    assertThat(drawCount.get()).isBetween(3000, 4000);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, NodeUsage.RESERVE_BYTES})
  void scheduledBlocksReduceTheFreeSpace(long reserveBytes) throws RemoteError {
    joinNodes(TestNode.createNodes(10, 1));
    nodes.forEach(node -> node.remainingBytes = reserveBytes + 100 * MIB);
    setFreeBytes(5, reserveBytes + MIB * 3 / 2);

    assertThat(countReplicas(40, 3))
        .hasSize(10)
        .allSatisfy((index, count) -> assertThat(index >= 5 || count == 1).isTrue());
  }

  @Test
  void scheduledSpaceCountsEveryVolumeAndExpires() throws RemoteError {
    joinNodes(TestNode.createNodes(2, 1));
    nodes.getFirst().storageCount = 3;
    setFreeBytes(1, NodeUsage.RESERVE_BYTES + MIB * 3 / 2);
    assertThat(countReplicas(50, 1)).containsEntry(0, 3L);

    sendHeartbeats(nodes);
    assertThat(countReplicas(50, 1)).containsOnlyKeys(1);
    sendHeartbeats(nodes);
    assertThat(countReplicas(50, 1)).containsEntry(0, 3L);
  }

  @Test
  void manySmallBlocksNeitherFailNorGoToAStaleNode() throws RemoteError {
    joinNodes(TestNode.createNodes(4, 1));
    setFreeBytes(4, 2 * NodeUsage.RESERVE_BYTES);
    makeStaleFrom(3);
    blockSize = 128 * MIB;

    assertThat(countReplicas(1000, 3)).containsOnlyKeys(0, 1, 2);
  }

  @Test
  void nodeWithinItsReserveIsNoTarget() throws RemoteError {
    joinNodes(TestNode.createNodes(10, 2));
    setFreeBytes(5, NodeUsage.RESERVE_BYTES + MIB);

    assertThat(countReplicas(40, 3)).containsOnlyKeys(5, 6, 7, 8, 9);
  }

  @Test
  void nodeThatHasJustFreedSpaceCompletesAPipeline() throws RemoteError {
    joinNodes(TestNode.createNodes(3, 1));
    setFreeBytes(1, 0);
    assertThat(chooseTargets(3)).hasSize(2);

    nodes.getFirst().remainingBytes = MIB;
    server.sendHeartbeat(nodes.getFirst(), false);
    assertThat(chooseTargets(3)).hasSize(3);
  }

  @Test
  void busyNodeIsUsedOnlyForTheReplicationOrTheSpread() throws RemoteError {
    joinNodes(
        List.of(
            new TestNode(0, 0),
            new TestNode(1, 0),
            new TestNode(2, 0),
            new TestNode(3, 0),
            new TestNode(4, 1)));
    nodes.get(0).streamCount = 100;
    nodes.get(4).streamCount = 100;
    nodes.get(1).streamCount = 3;
    sendHeartbeats(nodes);

    assertThat(countReplicas(50, 1)).containsOnlyKeys(1, 2, 3);
    assertThat(countReplicas(50, 3)).containsOnlyKeys(1, 2, 3, 4).containsEntry(4, 50L);
    assertThat(chooseTargets(5)).hasSize(5);
  }

  @Test
  void secondReplicaIsInAnotherZoneOrElseInAnotherRack() throws RemoteError {
    joinNodes(TestNode.createZonedNodes(24, 2, 4));
    assertThat(choosePipelines(200, 3))
        .allMatch(pipeline -> pipeline.get(0) % 2 != pipeline.get(1) % 2)
        .allMatch(pipeline -> pipeline.get(1) % 8 == pipeline.get(2) % 8);

    IntStream.range(0, 12).forEach(index -> nodes.get(2 * index).remainingBytes = 0);
    sendHeartbeats(nodes);
    assertThat(choosePipelines(200, 2))
        .allMatch(pipeline -> pipeline.get(0) % 8 != pipeline.get(1) % 8);
  }

  @Test
  void nodeWithoutAZoneFormsNoSecondZone() throws RemoteError {
    List<TestNode> zoned = new ArrayList<>(TestNode.createZonedNodes(20, 1, 4));
    zoned.add(new TestNode("unlisted", "unlisted"));
    joinNodes(zoned);

    assertThat(countReplicas(200, 2).get(20)).isLessThan(50);
  }

  @Test
  void journaledLocationOverridesTheConfiguredOne() throws RemoteError {
    joinNodes(TestNode.createNodes(6, 1));
    NodeRoster roster = server.registry.getRoster();
    Map<Long, NodeRoster.KnownNode> known = new HashMap<>(roster.knownNodes());
    known.compute(
        nodes.getFirst().key,
        (_, node) ->
            new NodeRoster.KnownNode(node.info().toBuilder().setLocation("/other").build(), 0));
    server
        .manager
        .getNodeAdministration()
        .setRoster(new NodeRoster(roster.version() + 1, Map.of(), known));

    assertThat(countReplicas(50, 2)).containsEntry(0, 50L);
  }

  @Test
  void highReplicationLimitsTheReplicasPerRack() throws RemoteError {
    joinNodes(TestNode.createNodes(60, 6));

    for (List<Integer> pipeline : choosePipelines(100, 6)) {
      assertThat(pipeline.stream().collect(Collectors.groupingBy(index -> index % 6)).values())
          .allMatch(rack -> rack.size() <= 2);
    }
  }

  @Test
  void firstReplicaIsOnTheHostOrElseInTheRackOfTheWriter() throws RemoteError {
    joinNodes(TestNode.createNodes(8, 2));
    client = nodes.getFirst().address;
    assertThat(countReplicas(50, 1)).containsOnlyKeys(0);

    setFreeBytes(1, 0);
    assertThat(countReplicas(50, 1)).containsOnlyKeys(2, 4, 6);
    client = LISTED_CLIENT;
    assertThat(countReplicas(50, 1)).containsOnlyKeys(1, 3, 5, 7);
  }

  @Test
  void followsTheLocalityHints() throws RemoteError {
    joinNodes(TestNode.createNodes(4, 1));
    client = nodes.getFirst().address;
    hints =
        PlacementHints.fromRequest(
            AddBlockRequestProto.newBuilder()
                .addFlags(AddBlockFlagProto.IGNORE_CLIENT_LOCALITY)
                .buildPartial());
    assertThat(countReplicas(50, 1)).containsOnlyKeys(0, 1, 2, 3);

    hints =
        PlacementHints.fromRequest(
            AddBlockRequestProto.newBuilder()
                .addFlags(AddBlockFlagProto.NO_LOCAL_WRITE)
                .buildPartial());
    assertThat(countReplicas(50, 3)).containsOnlyKeys(1, 2, 3);
    assertThat(chooseTargets(4)).hasSize(4);
  }

  @Test
  void favoredNodesComeFirstUnlessTheyPreventTheSpread() throws RemoteError {
    joinNodes(TestNode.createNodes(8, 2));
    hints =
        new PlacementHints(
            List.of("unknown:1", "NODE-4.rack-0:1", "node-1.rack-1:16020", "node-2.rack-0:1"),
            Locality.PREFER_HOST);
    assertThat(chooseTargets(3)).containsExactly(4, 1, 2);
    assertThat(chooseTargets(1)).containsExactly(4);

    hints =
        new PlacementHints(
            List.of("node-0.rack-0:1", "node-2.rack-0:1", "node-4.rack-0:1"), Locality.PREFER_HOST);
    assertThat(choosePipelines(20, 3))
        .allMatch(
            pipeline ->
                pipeline.subList(0, 2).equals(List.of(0, 2)) && pipeline.getLast() % 2 == 1);
  }

  @Test
  void countsFailedVolumes() {
    joinNodes(TestNode.createNodes(3, 1));
    nodes.get(0).failedVolumeCount = 2;
    nodes.get(1).failedVolumeCount = 1;
    sendHeartbeats(nodes);

    assertThat(server.manager.getStatistics().failedVolumeCount()).isEqualTo(3);
  }
}
