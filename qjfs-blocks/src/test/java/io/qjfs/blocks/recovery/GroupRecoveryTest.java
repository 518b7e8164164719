package io.qjfs.blocks.recovery;

import static io.qjfs.common.StripeLayout.RS_3_2;
import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestGroup;
import io.qjfs.blocks.TestGroupCluster;
import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.store.inode.BlockConstruction;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.RecoveringBlockProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lease recovery of an RS-3-2 group, whose writer has left a number of KiB on each node. */
class GroupRecoveryTest {
  private static final long OPEN = -1;
  private static final int KIB = 1024;

  @AutoClose private final TestGroupCluster cluster = new TestGroupCluster();
  private final TestServer server = cluster.server;
  private final List<TestNode> nodes = TestNode.createNodes(5, 5);
  private TestGroup group;
  private long lastStamp = INITIAL_GENERATION_STAMP;
  private long closedLength = OPEN;

  /** A length with a minus sign is on a node that has stopped. */
  private void startRecovery(String lengthsKib, long journaledKib, boolean hasTargets) {
    cluster.startNodes(nodes);
    cluster.executesReconstructions = false;
    cluster.recoveryHandler = this::recoverReplica;
    long[] targetKeys = hasTargets ? TestServer.getKeys(nodes) : new long[0];
    group = cluster.openGroup(RS_3_2, 0, targetKeys);
    String[] lengths = lengthsKib.split(" +", -1);
    for (int index = 0; index < lengths.length; index++) {
      long length = Math.abs(Long.parseLong(lengths[index])) * KIB;
      if (length > 0) {
        cluster.storeReplica(
            nodes.get(index),
            new StoredReplica(
                group.getInternalId(index),
                INITIAL_GENERATION_STAMP,
                length,
                ReplicaState.UNFINALIZED));
      }
      if (lengths[index].startsWith("-")) {
        cluster.runningNodes.remove(nodes.get(index));
      }
    }
    startAttempt(BlockConstruction.State.UNDER_RECOVERY, journaledKib * KIB, targetKeys);
  }

  private void startAttempt(BlockConstruction.State state, long length, long[] targetKeys) {
    server.listener.onBlockChanged(
        group.id(),
        INITIAL_GENERATION_STAMP,
        length,
        RS_3_2.getCode(),
        new BlockConstruction(state, ++lastStamp, targetKeys));
  }

  private void recoverReplica(TestNode node, RecoveringBlockProto command) {
    ExtendedBlockProto block = command.getBlock().getB();
    StoredReplica replica = node.replicas.get(block.getBlockId());
    long length = replica == null ? 0 : replica.length();
    if (replica != null && command.hasTruncateBlock()) {
      assertThat(command.getTruncateBlock().getBlockId()).isEqualTo(block.getBlockId());
      assertThat(command.getTruncateBlock().getNumBytes()).isBetween(1L, length);
      length = command.getTruncateBlock().getNumBytes();
    }
    if (replica != null) {
      cluster.storeReplica(
          node,
          new StoredReplica(
              block.getBlockId(), command.getNewGenStamp(), length, ReplicaState.FINALIZED));
    }
    server.sendCall(
        "commitBlockSynchronization",
        CommitBlockSynchronizationRequestProto.newBuilder()
            .setBlock(block)
            .setNewGenStamp(command.getNewGenStamp())
            .setNewLength(length)
            .setCloseFile(true)
            .setDeleteBlock(replica == null)
            .build());
  }

  private void runRecovery() {
    for (int second = 0; second < 30 && closedLength == OPEN; second++) {
      cluster.runSeconds(1);
      server
          .manager
          .findRecoveries()
          .collectDecisions(StoredAddresses.NONE, StoredProcesses.NONE)
          .forEach(this::journalDecision);
    }
  }

  private void journalDecision(RecoveryDecision decision) {
    assertThat(decision.action()).isNotEqualTo(RecoveryDecision.Action.RETRY);
    if (decision.action() == RecoveryDecision.Action.TRUNCATE) {
      startAttempt(
          BlockConstruction.State.UNDER_TRUNCATION, decision.length(), decision.holderKeys());
      return;
    }
    closedLength = decision.length();
    if (closedLength > 0) {
      var holders = BlockConstruction.ofTargets(decision.holderKeys());
      server.listener.onBlockChanged(
          group.id(), lastStamp, closedLength, RS_3_2.getCode(), holders);
      server.listener.onBlockChanged(group.id(), lastStamp, closedLength, RS_3_2.getCode(), null);
    }
  }

  @ParameterizedTest
  @CsvSource({
    // Internal blocks, journaled length; resulting length, valid internal blocks, attempts.
    "2048 2048 2048 2048 2048,       0, 6144, 5, 1",
    "2500 2100 2048 2048 2048,       0, 6144, 5, 2",
    "3072 3072 1000 2100 1024,       0, 6144, 3, 2",
    "-2048 2048 2048 -2048 2048,     0, 6144, 3, 1",
    "2500 2048 -2048 2048 2048,      0, 6144, 4, 2",
    // A partial last stripe has full parity cells.
    "2048 1500 1024 2048 2048,       0, 3072, 5, 2",
    "2048 2048 -1024 2048 2048,      0, 3072, 4, 2",
    "1024 500 0 1024 1024,           0,    0, 0, 1",
    "2048 2048 -2048 2048 2048,   6144, 6144, 4, 1",
    "2048 1500 1024 2048 2048,    4572, 4572, 5, 1",
    "-10 0 0 -10 10,                10,   10, 1, 1",
    "2048 2048 1500 2048 2048,    4572, 3072, 5, 2",
    "500 -0 0 0 0,                   0,    0, 0, 1",
    "0 0 0 0 0,                      0,    0, 0, 1"
  })
  void keepsTheStripesThatCanBeDecoded(
      String lengthsKib, long journaledKib, long expectedKib, int holderCount, int attemptCount) {
    startRecovery(lengthsKib, journaledKib, true);
    runRecovery();
    assertThat(closedLength).isEqualTo(expectedKib * KIB);
    assertThat(lastStamp - INITIAL_GENERATION_STAMP).isEqualTo(attemptCount);
    if (closedLength > 0) {
      Map<Integer, String> locations = group.getLocations(server);
      assertThat(locations).hasSize(holderCount);
      for (int index : locations.keySet()) {
        long blockId = group.getInternalId(index);
        assertThat(nodes.get(index).replicas.get(blockId))
            .isEqualTo(
                new StoredReplica(
                    blockId,
                    lastStamp,
                    RS_3_2.getInternalBlockLength(closedLength, index),
                    ReplicaState.FINALIZED));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"-2048 -2048 -2048 2048 2048, 0", "1024 1024 -2048 2048 2048, 6144"})
  void waitsForHolderThatTheGroupNeeds(String lengthsKib, long journaledKib) {
    startRecovery(lengthsKib, journaledKib, true);
    runRecovery();
    assertThat(closedLength).isEqualTo(OPEN);
    assertThat(server.manager.findRecoveries().findOverdueReason(group.id())).contains("absent");

    cluster.runningNodes.add(nodes.get(2));
    runRecovery();
    assertThat(closedLength).isEqualTo(6144 * KIB);
  }

  @Test
  void forcedRecoveryKeepsWhatIsReachable() {
    startRecovery("1024 1024 -2048 2048 2048", 6144, true);
    runRecovery();
    server.manager.findRecoveries().forceRecovery(group.id());
    runRecovery();
    assertThat(closedLength).isEqualTo(3072 * KIB);
  }

  @Test
  void findsHoldersOfImportedGroupInReports() {
    startRecovery("2500 2048 2048 0 0", 0, false);
    runRecovery();
    assertThat(closedLength).isEqualTo(6144 * KIB);
  }

  @Test
  void keepsImportedGroupWhoseHoldersHaveNotReported() {
    startRecovery("2500 2048 0 0 0", 0, false);
    runRecovery();
    assertThat(closedLength).isEqualTo(OPEN);
  }
}
