package io.qjfs.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode.StoredReplica;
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
  private final TestServer marking =
      new TestServer(options -> options.setMinChecksumReplicas(Long.MAX_VALUE));
  private final List<TestServer> servers = List.of(comparing, marking);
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
  void givesSameIndexAsMarksForSortedAndShuffledReports() {
    int reportCount = 40;
    for (int round = 0; round < reportCount; round++) {
      for (int i = random.nextInt(12); i > 0; i--) {
        changeRandomBlock();
      }
      sendReportAndCompareServers(round % 2 == 0);
    }
    assertThat(comparing.manager.getComparedReportCount()).isEqualTo(reportCount);
    assertThat(marking.manager.getComparedReportCount()).isZero();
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
    assertThat(comparing.manager.getComparedReportCount()).isZero();
  }

  @Test
  void ignoresValidTargetButFindsOmittedOutdatedTarget() {
    long blockId = node.replicas.lastKey() + 1;
    comparing.addOpenBlock(blockId, List.of(node));
    comparing.completeBlock(blockId, 1);
    comparing.sendFullReport(node);
    assertThat(comparing.manager.getComparedReportCount()).isOne();
    assertThat(comparing.getLocations(blockId)).containsExactly(node.uuid);

    comparing.listener.onBlockChanged(blockId, 1002, 5, 1, null);
    comparing.sendFullReport(node);
    assertThat(comparing.manager.getStatistics().replicaCount()).isEqualTo(BLOCK_COUNT);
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
    var storage = TestNode.encodeStorage(replicas, 1 + random.nextInt(20_000));
    for (TestServer server : servers) {
      server.manager.runMaintenance();
      server.sendCall(
          "blockReport",
          node.buildFullReport(server.requestLease(node), random.nextLong(), 0, 1, storage));
    }
    assertThat(describeIndex(comparing)).isEqualTo(describeIndex(marking));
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
