package io.qjfs.blocks.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.policy.DeletionPolicy;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.protocol.FakeCall;
import io.qjfs.store.inode.BlockConstruction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NNHAStatusHeartbeatProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.RecoveringBlockProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodeCommandTest {
  private static final long BLOCK = BlockIds.FIRST_ID;

  private final TestServer server =
      new TestServer(options -> options.setMaxTransfersPerNode(2).setMaxQueuedDeletions(4))
          .finishEmptyLoad();
  private final List<TestNode> nodes = TestNode.createNodes(4, 2);
  private final TestNode node = nodes.getFirst();

  @BeforeEach
  void joinNodes() {
    server.becomeActive(1);
    server.joinNodes(nodes);
  }

  @AfterEach
  void closeServer() {
    server.close();
  }

  private void addBlock(long blockId, int replication, int... holderIndexes) {
    server.addCompleteBlock(blockId, replication);
    for (int index : holderIndexes) {
      server.sendIncrementalReport(nodes.get(index), nodes.get(index).storeReplica(blockId));
    }
  }

  /** Lets the background work run, and returns the commands of one heartbeat by node UUID. */
  private Map<String, DatanodeCommandProto> collectCommands(List<TestNode> senders) {
    server.advanceSeconds(15);
    Map<String, DatanodeCommandProto> commands = new HashMap<>();
    for (TestNode sender : senders) {
      server
          .sendHeartbeat(sender, false)
          .getCmdsList()
          .forEach(command -> assertThat(commands.put(sender.uuid, command)).isNull());
    }
    return commands;
  }

  @Test
  void sendsCommandsOnlyAfterConfirmRound() {
    addBlock(BLOCK, 2, 0, 1);
    server.manager.becomeStandby();
    server.listener.onBlockRemoved(BLOCK, 1001);
    assertThat(collectCommands(nodes)).isEmpty();
    List<CompletableFuture<Void>> rounds = new ArrayList<>();
    server.manager.becomeActive(
        5,
        () -> {
          rounds.add(new CompletableFuture<>());
          return rounds.getLast();
        });
    server.advanceSeconds(1);
    FakeCall confirmed = server.sendCall("sendHeartbeat", node.buildHeartbeat(false));
    FakeCall fenced = server.sendCall("sendHeartbeat", nodes.get(1).buildHeartbeat(true));
    assertThat(confirmed.isAnswered() || fenced.isAnswered()).isFalse();
    rounds.get(0).complete(null);
    rounds.get(1).completeExceptionally(new IOException("fenced"));

    HeartbeatResponseProto reply = confirmed.parseReply(HeartbeatResponseProto.parser());
    assertThat(reply.getHaStatus().getTxid()).isEqualTo(5L << 32);
    assertThat(reply.getCmds(0).getBlkCmd().getBlocks(0).getBlockId()).isEqualTo(BLOCK);
    reply = fenced.parseReply(HeartbeatResponseProto.parser());
    assertThat(reply.getHaStatus().getState()).isEqualTo(NNHAStatusHeartbeatProto.State.STANDBY);
    assertThat(reply.getCmdsList()).isEmpty();
    assertThat(reply.getFullBlockReportLeaseId()).isZero();
  }

  @Test
  void deletesOrphansButNeitherFutureNorForeignBlocks() {
    long liveId = BlockIds.composeId(65, 0);
    addBlock(liveId, 1, 1);
    // BLOCK has the slot, length and low wrap count bits of the live block.
    LongStream.of(BLOCK, liveId + 1, 1_073_741_825, -16).forEach(node::storeReplica);
    server.sendFullReport(node);
    assertThat(server.getLocations(liveId)).containsExactly("node-1");
    assertThat(collectCommands(nodes).get(node.uuid).getBlkCmd().getBlocksList())
        .extracting(BlockProto::getBlockId)
        .containsExactly(BLOCK);
  }

  @Test
  void findsOrphansAgainAfterDeletionQueueOverflows() {
    for (int i = 0; i < 6; i++) {
      addBlock(BLOCK + i, 1, 0);
      server.listener.onBlockRemoved(BLOCK + i, 1001);
    }
    collectCommands(nodes)
        .get(node.uuid)
        .getBlkCmd()
        .getBlocksList()
        .forEach(block -> node.replicas.remove(block.getBlockId()));
    assertThat(node.replicas).hasSize(2);
    assertThat(collectCommands(nodes).get(node.uuid).hasRegisterCmd()).isTrue();
    server.joinNodes(List.of(node));
    assertThat(collectCommands(nodes).get(node.uuid).getBlkCmd().getBlocksCount()).isEqualTo(2);
  }

  @Test
  void postponesExcessDeletionUntilReportsOfThisEpochAndKeepsBothRacks() {
    addBlock(BLOCK, 2, 0, 1, 2);
    nodes.get(1).remainingBytes = 1;
    long[] oldLeaseIds = nodes.stream().mapToLong(server::requestLease).toArray();
    server.becomeActive(2);
    for (int i = 0; i < nodes.size(); i++) {
      server.sendCall("blockReport", nodes.get(i).buildFullReport(oldLeaseIds[i]));
    }
    assertThat(collectCommands(nodes).values())
        .hasSize(3)
        .allMatch(DatanodeCommandProto::hasRegisterCmd);
    server.joinNodes(nodes);
    Map<String, DatanodeCommandProto> commands = collectCommands(nodes);
    assertThat(commands).hasSize(1).doesNotContainKey("node-1");
    assertThat(commands.values())
        .allMatch(
            command -> command.getBlkCmd().getAction() == BlockCommandProto.Action.INVALIDATE);
    assertThat(collectCommands(nodes)).isEmpty();
  }

  /**
   * HDFS-5496 and HDFS-6425: the work per step does not grow with the number of excess replicas.
   */
  @Test
  void pacesScanOfManyExcessReplicasAfterTakeover() {
    int blockCount = 100_000;
    for (int i = 0; i < blockCount; i++) {
      server.addCompleteBlock(BLOCK + i, 1);
      node.storeReplica(BLOCK + i);
      nodes.get(1).storeReplica(BLOCK + i);
    }
    server.addCompleteBlock(BLOCK + blockCount, 1);
    server.becomeActive(2);
    server.joinNodes(nodes);
    server.advanceSeconds(2);
    assertThat(server.manager.getStatistics().missingBlockCount())
        .as("the scan is incomplete")
        .isEqualTo(BlockStatistics.UNKNOWN_COUNT);
    assertThat(server.sendHeartbeat(node, false).getCmds(0).getBlkCmd().getBlocksCount())
        .isEqualTo(1024);
    server.advanceSeconds(5);
    assertThat(server.manager.getStatistics().missingBlockCount()).isOne();
  }

  @Test
  void throttlesReplicationAfterNodeDies() {
    for (int i = 0; i < 3; i++) {
      addBlock(BLOCK + i, 2, 0, 3);
    }
    List<TestNode> liveNodes = nodes.subList(0, 3);
    for (int seconds = 0; seconds < 600; seconds += 15) {
      assertThat(collectCommands(liveNodes)).isEmpty();
    }
    assertThat(server.getLocations(BLOCK)).containsExactly("node-0", "node-3");
    BlockCommandProto transfer = collectCommands(liveNodes).get(node.uuid).getBlkCmd();
    assertThat(server.getLocations(BLOCK)).containsExactly("node-0");
    assertThat(server.manager.getStatistics().underReplicatedBlockCount()).isEqualTo(3);
    assertThat(transfer.getTargetsList())
        .extracting(targets -> targets.getDatanodes(0).getId().getDatanodeUuid())
        .containsExactly("node-1", "node-1");
    assertThat(collectCommands(liveNodes).get(node.uuid).getBlkCmd().getBlocksCount()).isOne();
    for (int i = 0; i < 7; i++) {
      assertThat(collectCommands(liveNodes)).isEmpty();
    }
    assertThat(collectCommands(liveNodes).get(node.uuid).hasRegisterCmd()).isTrue();
    server.joinNodes(liveNodes);
    assertThat(collectCommands(liveNodes).get(node.uuid).getBlkCmd().getTargetsList())
        .as("reissued after the timeout")
        .isNotEmpty();
  }

  /** Returns the holders of a new block with one excess replica, the lower rank first. */
  private List<TestNode> addBlockWithExcessReplica() {
    addBlock(BLOCK, 1, 0, 1);
    return nodes.subList(0, 2).stream()
        .sorted(Comparator.comparingLong(holder -> DeletionPolicy.computeRank(BLOCK, holder.key)))
        .toList();
  }

  @Test
  void rankIsTheSameInEveryRelease() {
    assertThat(DeletionPolicy.computeRank(BLOCK, 12_345)).isEqualTo(0xBA67903E595523C2L);
  }

  @Test
  void newActiveKeepsSameReplicaWhileDeletionWaitsForDisk() {
    List<TestNode> holders = addBlockWithExcessReplica();
    assertThat(collectCommands(nodes)).containsOnlyKeys(holders.getFirst().uuid);

    holders.getLast().remainingBytes = 1;
    try (TestServer successor = new TestServer().finishEmptyLoad()) {
      successor.addCompleteBlock(BLOCK, 1);
      successor.becomeActive(2);
      successor.joinNodes(nodes);
      successor.advanceSeconds(15);
      assertThat(successor.sendHeartbeat(holders.getLast(), false).getCmdsList()).isEmpty();
      assertThat(successor.sendHeartbeat(holders.getFirst(), false).getCmdsList()).hasSize(1);
    }
  }

  @Test
  void successiveActivesDeleteOnlyTheExcessWhileDisksAreStalled() {
    nodes.forEach(holder -> holder.storeReplica(BLOCK));
    Set<TestNode> commandedNodes = new HashSet<>();
    for (TestNode fullestNode : nodes) {
      nodes.forEach(holder -> holder.remainingBytes = holder.equals(fullestNode) ? 1 : 1L << 40);
      try (TestServer successor = new TestServer().finishEmptyLoad()) {
        successor.addCompleteBlock(BLOCK, 3);
        successor.becomeActive(2 + nodes.indexOf(fullestNode));
        successor.joinNodes(nodes);
        successor.advanceSeconds(15);
        nodes.stream()
            .filter(holder -> successor.sendHeartbeat(holder, false).getCmdsCount() > 0)
            .forEach(commandedNodes::add);
      }
    }
    assertThat(commandedNodes).hasSize(1);
  }

  @Test
  void violatedInvariantInAnInlineCallReachesTheUncaughtExceptionHandler() {
    // The index has no such block, so applying the queued change fails.
    server.completeBlock(BLOCK, 1);
    List<Runnable> calls =
        List.of(
            () -> server.sendIncrementalReport(node, node.storeReplica(BLOCK)),
            () -> server.sendHeartbeat(node, false),
            () -> server.manager.reportBadReplica(BLOCK, 1001, node.key));
    List<Throwable> failures = new ArrayList<>();
    Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> failures.add(failure));
    try {
      calls.forEach(call -> assertThatThrownBy(call::run).hasMessageContaining("not in the index"));
    } finally {
      Thread.currentThread().setUncaughtExceptionHandler(null);
    }
    assertThat(failures).hasSameSizeAs(calls);
  }

  @Test
  void resendsOverdueDeletion() {
    String uuid = addBlockWithExcessReplica().getFirst().uuid;
    assertThat(collectCommands(nodes)).containsOnlyKeys(uuid);
    for (int i = 0; i < 4; i++) {
      assertThat(collectCommands(nodes)).isEmpty();
    }
    assertThat(collectCommands(nodes).get(uuid).hasRegisterCmd()).isTrue();
    server.joinNodes(nodes);
    Map<String, DatanodeCommandProto> commands = collectCommands(nodes);
    assertThat(commands).containsOnlyKeys(uuid);
    assertThat(commands.get(uuid).getBlkCmd().getBlocks(0).getBlockId()).isEqualTo(BLOCK);
  }

  /** The reported deletion may be another active's, while this server's is still pending. */
  @Test
  void neverReliesOnRecreatedReplica() {
    TestNode holder = addBlockWithExcessReplica().getLast();
    server.manager.reportBadReplica(BLOCK, 1001, holder.key);
    assertThat(collectCommands(nodes)).containsOnlyKeys(holder.uuid);
    StoredReplica replica = holder.storeReplica(BLOCK);
    server.sendIncrementalReport(holder, replica.withState(ReplicaState.DELETED));
    server.sendIncrementalReport(holder, replica);
    assertThat(collectCommands(nodes))
        .as("while its exclusion exists")
        .containsOnlyKeys(holder.uuid);

    server.sendIncrementalReport(holder, replica.withState(ReplicaState.DELETED));
    server.advanceSeconds(5);
    server.sendIncrementalReport(holder, replica);
    assertThat(collectCommands(nodes)).isEmpty();
  }

  @Test
  void neverReliesOnReplicaWithUnacknowledgedDeletion() {
    List<TestNode> holders = addBlockWithExcessReplica();
    assertThat(collectCommands(nodes)).containsOnlyKeys(holders.getFirst().uuid);

    server.manager.reportBadReplica(BLOCK, 1001, holders.getLast().key);
    List<DatanodeCommandProto> commands = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      commands.addAll(collectCommands(nodes).values());
    }
    assertThat(commands)
        .extracting(command -> command.getBlkCmd().getAction())
        .containsOnly(BlockCommandProto.Action.TRANSFER);
  }

  @Test
  void keepsUnfinalizedReplicaUntilNodeHasSentLaterChanges() {
    addBlock(BLOCK, 1, 1);
    node.storeReplica(StoredReplica.createFinalized(BLOCK).withState(ReplicaState.UNFINALIZED));
    server.sendFullReport(node);
    assertThat(collectCommands(nodes)).isEmpty();
    collectCommands(nodes);
    assertThat(collectCommands(nodes)).containsOnlyKeys(node.uuid);
  }

  @Test
  void ignoresOwnPause() {
    server.timeNanos += TimeUnit.HOURS.toNanos(1);
    server.advanceSeconds(1);
    assertThat(server.manager.getStatistics().liveNodeCount()).isEqualTo(4);
    assertThat(server.manager.getStatistics().staleNodeCount()).isZero();
  }

  @Test
  void dropsLocationsOfNodeThatReturnsWithNewUuid() {
    addBlock(BLOCK, 2, 0, 1);
    server.registerNode(new TestNode("reformatted", "node-0.rack-0"));
    assertThat(server.getLocations(BLOCK)).containsExactly("node-1");
  }

  @Test
  void replacesReplicaWithWrongLengthBeforeDeletingIt() {
    addBlock(BLOCK, 2, 0);
    server.sendIncrementalReport(
        nodes.get(1), new StoredReplica(BLOCK, 1001, 999, ReplicaState.FINALIZED));
    assertThat(server.getLocations(BLOCK)).containsExactly(node.uuid);
    assertThat(collectCommands(nodes)).containsOnlyKeys(node.uuid);
    server.sendIncrementalReport(nodes.get(3), nodes.get(3).storeReplica(BLOCK));
    assertThat(collectCommands(nodes).get("node-1").getBlkCmd().getAction())
        .isEqualTo(BlockCommandProto.Action.INVALIDATE);
  }

  @Test
  void keepsAndServesReplicasWhenAllAreCorrupt() {
    addBlock(BLOCK, 2, 0, 1);
    nodes.forEach(each -> server.manager.reportBadReplica(BLOCK, 1001, each.key));
    nodes.forEach(server::sendFullReport);
    assertThat(collectCommands(nodes)).isEmpty();
    assertThat(server.locateBlock(BLOCK).getCorrupt()).isTrue();
    assertThat(server.getLocations(BLOCK)).hasSize(2);
    assertThat(server.manager.isMissing(BLOCK)).isTrue();
  }

  @Test
  void issuesEachRecoveryIdOncePerHolder() {
    addBlock(BLOCK, 2, 0, 1);
    for (long recoveryId = 1002; recoveryId <= 1003; recoveryId++) {
      Map<String, DatanodeCommandProto> commands = startTruncation(recoveryId);
      assertThat(commands).containsOnlyKeys("node-0", "node-1");
      RecoveringBlockProto recovery = commands.get("node-1").getRecoveryCmd().getBlocks(0);
      assertThat(recovery.getNewGenStamp()).isEqualTo(recoveryId);
      assertThat(recovery.getTruncateBlock().getNumBytes()).isEqualTo(400);
      assertThat(recovery.getBlock().getLocsCount()).isEqualTo(1);
      server.advanceSeconds(1);
      assertThat(
              server
                  .manager
                  .findRecoveries()
                  .collectDecisions(StoredAddresses.NONE, StoredProcesses.NONE))
          .isEmpty();
      assertThat(collectCommands(nodes)).isEmpty();
      server.becomeActive(recoveryId);
      assertThat(collectCommands(nodes)).isEmpty();
    }
  }

  @Test
  void refusesRecoveryResultThatNoCommandAwaits() {
    addBlock(BLOCK, 2, 0, 1);
    var result =
        CommitBlockSynchronizationRequestProto.newBuilder()
            .setBlock(
                startTruncation(1003).get("node-1").getRecoveryCmd().getBlocks(0).getBlock().getB())
            .setNewGenStamp(1003)
            .setNewLength(400)
            .setCloseFile(true)
            .setDeleteBlock(false)
            .build();
    for (var invalid :
        List.of(
            result.toBuilder().setNewGenStamp(1002),
            result.toBuilder().setNewLength(-1),
            result.toBuilder().setBlock(result.getBlock().toBuilder().setNumBytes(3)))) {
      assertThat(server.sendCall("commitBlockSynchronization", invalid.build()).error)
          .hasMessageContaining("No recovery command awaits");
    }
    assertThat(server.sendCall("commitBlockSynchronization", result).error).isNull();
  }

  private Map<String, DatanodeCommandProto> startTruncation(long recoveryId) {
    server.listener.onBlockChanged(
        BLOCK,
        1001,
        400,
        2,
        new BlockConstruction(
            BlockConstruction.State.UNDER_TRUNCATION,
            recoveryId,
            server.manager.getReplicaNodeKeys(BLOCK)));
    server.manager.findRecoveries().collectDecisions(StoredAddresses.NONE, StoredProcesses.NONE);
    return collectCommands(nodes);
  }
}
