package io.qjfs.blocks.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.blocks.index.ReplicaChecksums;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReportComparisonTest {
  private static final int BLOCK_COUNT = 4000;

  /** 50 ranges, of which pairs share a checksum. */
  private static long getBlockId(int index) {
    long rangeNumber = index / 160 + (index / 80 % 2) * (long) ReplicaChecksums.RANGE_COUNT;
    return BlockIds.FIRST_ID + (rangeNumber << 20) + index % 80;
  }

  private final TestServer comparing = new TestServer(options -> options.setMinChecksumReplicas(0));
  private final TestServer rewriting =
      new TestServer(options -> options.setMinChecksumReplicas(Long.MAX_VALUE));
  private final TestServer exhausted =
      new TestServer(options -> options.setMinChecksumReplicas(0).setMaxSortedReportBytes(1 << 20));
  private final List<TestServer> servers = List.of(comparing, rewriting, exhausted);
  private final TestNode node = new TestNode(0, 0);
  private final Random random = new Random(1);
  private final List<Long> liveIds = new ArrayList<>();

  @BeforeEach
  void loadBlocks() {
    for (int i = 0; i < BLOCK_COUNT; i++) {
      liveIds.add(node.storeReplica(getBlockId(i)).blockId());
    }
    for (TestServer server : servers) {
      liveIds.forEach(blockId -> server.addCompleteBlock(blockId, 1));
      server.manager.finishLoad(node.replicas.lastKey());
      server.joinNodes(List.of(node));
    }
  }

  @AfterEach
  void closeServers() {
    servers.forEach(TestServer::close);
  }

  @Test
  void givesSameIndexAsRewritingForSortedAndShuffledReports() {
    int reportCount = 40;
    for (int round = 0; round < reportCount; round++) {
      for (int i = random.nextInt(12); i > 0; i--) {
        changeRandomBlock();
      }
      sendReportAndCompareServers(round % 2 == 0);
    }
    assertThat(comparing.comparedReportCount).isEqualTo(reportCount);
    assertThat(rewriting.comparedReportCount).isZero();
    assertThat(exhausted.comparedReportCount).isZero();
  }

  @Test
  void findsOmittedReplicaAlthoughReplicaCountIsUnchanged() {
    StoredReplica returning = node.replicas.get(getBlockId(2000));
    servers.forEach(
        server -> server.sendIncrementalReport(node, returning.withState(ReplicaState.DELETED)));
    node.replicas.remove(getBlockId(2001));
    sendReportAndCompareServers(false);

    assertThat(comparing.getLocations(getBlockId(2000))).containsExactly(node.uuid);
    assertThat(comparing.getLocations(getBlockId(2001))).isEmpty();
    assertThat(comparing.comparedReportCount).isZero();
  }

  @Test
  void ignoresValidTargetButFindsOmittedOutdatedTarget() {
    long blockId = node.replicas.lastKey() + 1;
    comparing.addOpenBlock(blockId, List.of(node));
    comparing.completeBlock(blockId, 1);
    comparing.sendFullReport(node);
    assertThat(comparing.comparedReportCount).isOne();
    assertThat(comparing.getLocations(blockId)).containsExactly(node.uuid);

    comparing.listener.onBlockChanged(blockId, 1002, 5, 1, null);
    comparing.sendFullReport(node);
    assertThat(comparing.manager.getStatistics().replicaCount()).isEqualTo(BLOCK_COUNT);
  }

  @Test
  void incrementalReportOverridesEarlierRpcOfFullReport() {
    List<StoredReplica> replicas = List.copyOf(node.replicas.values());
    long leaseId = comparing.requestLease(node);
    sendReportRpc(comparing, leaseId, replicas, 0, 2);
    comparing.sendIncrementalReport(node, replicas.getFirst().withState(ReplicaState.DELETED));
    sendReportRpc(comparing, leaseId, replicas, 1, 2);

    assertThat(comparing.getLocations(replicas.getFirst().blockId())).isEmpty();
    assertThat(comparing.manager.getStatistics().replicaCount()).isEqualTo(BLOCK_COUNT - 1);
  }

  @Test
  void repeatedRpcHidesNoOmittedReplica() {
    long omittedId = node.replicas.pollFirstEntry().getKey();
    long leaseId = comparing.requestLease(node);
    for (int rpcIndex : List.of(0, 0, 1)) {
      sendReportRpc(comparing, leaseId, List.copyOf(node.replicas.values()), rpcIndex, 2);
    }

    assertThat(comparing.getLocations(omittedId)).isEmpty();
    assertThat(comparing.manager.getStatistics().replicaCount()).isEqualTo(BLOCK_COUNT - 1);
  }

  private void changeRandomBlock() {
    int position = random.nextInt(liveIds.size());
    long blockId = liveIds.get(position);
    StoredReplica replica =
        node.storeReplica(
            new StoredReplica(
                blockId,
                1001 + random.nextInt(5) / 4,
                TestNode.BLOCK_LENGTH + random.nextInt(5) / 4,
                random.nextInt(5) == 0 ? ReplicaState.UNFINALIZED : ReplicaState.FINALIZED));
    int action = random.nextInt(6);
    for (TestServer server : servers) {
      switch (action) {
        case 0 -> server.listener.onBlockRemoved(blockId, 1001);
        case 1 -> server.listener.onBlockChanged(blockId, 1002, replica.length(), 1, null);
        case 2 -> server.sendIncrementalReport(node, replica.withState(ReplicaState.DELETED));
        case 3 -> server.sendIncrementalReport(node, replica);
        case 4 -> server.manager.reportBadReplica(blockId, 1001, node.key);
        default -> {}
      }
    }
    if (action == 0) {
      liveIds.remove(position);
    }
  }

  private void sendReportAndCompareServers(boolean isShuffled) {
    List<StoredReplica> replicas = new ArrayList<>(node.replicas.values());
    if (isShuffled) {
      Collections.shuffle(replicas, random);
    }
    int rpcCount = 1 + random.nextInt(4);
    for (TestServer server : servers) {
      server.manager.runMaintenance();
      long leaseId = server.requestLease(node);
      for (int rpcIndex = 0; rpcIndex < rpcCount; rpcIndex++) {
        sendReportRpc(server, leaseId, replicas, rpcIndex, rpcCount);
      }
    }
    assertThat(describeIndex(rewriting))
        .isEqualTo(describeIndex(comparing))
        .isEqualTo(describeIndex(exhausted));
  }

  private void sendReportRpc(
      TestServer server, long leaseId, List<StoredReplica> replicas, int rpcIndex, int rpcCount) {
    int size = replicas.size();
    var storage =
        TestNode.encodeStorage(
            replicas.subList(rpcIndex * size / rpcCount, (rpcIndex + 1) * size / rpcCount),
            1 + random.nextInt(20_000));
    server.sendCall(
        "blockReport", node.buildFullReport(leaseId, leaseId, rpcIndex, rpcCount, storage));
  }

  private List<Object> describeIndex(TestServer server) {
    BlockStatistics statistics = server.manager.getStatistics();
    List<Object> values =
        new ArrayList<>(
            List.of(
                statistics.replicaCount(),
                statistics.pendingDeletionCount(),
                statistics.fullReportCount()));
    for (StoredReplica replica : node.replicas.values()) {
      values.add(server.manager.isMissing(replica.blockId()));
      values.add(
          server.manager.hasFinalizedReplica(
              replica.blockId(), replica.generationStamp(), replica.length()));
    }
    return values;
  }
}
