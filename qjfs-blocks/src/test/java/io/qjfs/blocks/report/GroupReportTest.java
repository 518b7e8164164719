package io.qjfs.blocks.report;

import static io.qjfs.blocks.TestGroupCluster.MIB;
import static io.qjfs.common.StripeLayout.RS_3_2;
import static io.qjfs.common.StripeLayout.RS_6_3;
import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestGroup;
import io.qjfs.blocks.TestGroupCluster;
import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.GroupIndexes;
import io.qjfs.blocks.health.UnhealthyBlockCounts;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.StripeLayout;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.BlockConstruction;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports of internal blocks, and the locations and counts that follow from them. */
class GroupReportTest {
  @AutoClose private final TestGroupCluster cluster = new TestGroupCluster();
  private final TestServer server = cluster.server;
  private final List<TestNode> nodes = TestNode.createNodes(16, 16);
  private final long[] keys = TestServer.getKeys(nodes.subList(0, 5));

  @BeforeEach
  void startNodes() {
    cluster.startNodes(nodes);
  }

  static Stream<StripeLayout> listLayouts() {
    return Stream.concat(
        StripeLayout.SYSTEM_LAYOUTS.stream(),
        Stream.of(new StripeLayout(StripeLayout.Codec.RS, 12, 4, 1024)));
  }

  @ParameterizedTest
  @MethodSource("listLayouts")
  void locatesEachInternalBlockWithBytes(StripeLayout layout) throws RemoteError {
    long cell = layout.cellSize();
    long stripe = cell * layout.dataUnits();
    for (long length :
        new long[] {
          1, cell, cell + 1, stripe - 1, stripe, stripe + 1, 128 * stripe, (1L << 36) + 1
        }) {
      TestGroup group = cluster.writeGroup(layout, length);
      cluster.assertHealthy(group);
      LocatedBlockProto located = group.locateGroup(server);
      assertThat(located.getB().getBlockId()).isEqualTo(group.getInternalId(0)).isNegative();
      assertThat(located.getB().getNumBytes()).isEqualTo(length);
      assertThat(located.getBlockTokensCount()).isEqualTo(located.getLocsCount());
      assertThat(server.manager.findHealthyBlocks(new long[] {group.id()}).get(0)).isTrue();
      assertThat(server.manager.findBlockHealth(group.id()).indices())
          .isEqualTo(group.listIndexes());
    }
    nodes.forEach(server::sendFullReport);
    assertThat(server.comparedReportCount)
        .isGreaterThanOrEqualTo(
            (int) nodes.stream().filter(node -> !node.replicas.isEmpty()).count());
    cluster.runSeconds(10);
    cluster.groups.forEach(cluster::assertHealthy);
    assertThat(server.manager.getStatistics().underReplicatedBlockCount()).isZero();
    assertThat(server.index.getExcessBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1048577, 2", "9000000, 3"})
  void isFinalizedOnceReaderHasEnoughDistinctBlocks(long length, int requiredCount) {
    TestGroup group = cluster.openGroup(RS_3_2, length, keys);
    List<Integer> indexes = group.listIndexes().reversed();
    for (int i = 0; i < requiredCount; i++) {
      server.applyChanges();
      assertThat(server.manager.hasFinalizedReplica(group.id(), INITIAL_GENERATION_STAMP, length))
          .isFalse();
      var wasNotified = new AtomicBoolean();
      server.manager.notifyOnReport(group.id(), () -> wasNotified.set(true));
      cluster.storeReplica(nodes.get(indexes.get(i)), group.createReplica(indexes.get(i)));
      cluster.storeReplica(nodes.get(10 + i), group.createReplica(indexes.get(i)));
      assertThat(wasNotified).isTrue();
    }
    assertThat(server.manager.hasFinalizedReplica(group.id(), INITIAL_GENERATION_STAMP, length))
        .isTrue();
    assertThat(server.manager.hasFinalizedReplica(group.id(), INITIAL_GENERATION_STAMP, 3 * length))
        .isFalse();
  }

  @Test
  void defersInternalBlocksUntilTheirEdit() {
    var group = new TestGroup(BlockIds.FIRST_ID, RS_3_2, 5 * MIB);
    group
        .listIndexes()
        .forEach(index -> cluster.storeReplica(nodes.get(index), group.createReplica(index)));
    cluster.runSeconds(5);
    assertThat(server.manager.getStatistics().deferredReplicaCount()).isEqualTo(5);

    server.listener.onBlockAdded(
        group.id(), INITIAL_GENERATION_STAMP, group.length(), RS_3_2.getCode(), null);
    cluster.runSeconds(1);
    cluster.assertHealthy(group);
  }

  @Test
  void fullReportRemovesOnlyTheOmittedOfTwoInternalBlocks() {
    server.manager.becomeStandby();
    TestNode node = nodes.getFirst();
    keys[1] = node.key;
    TestGroup group = cluster.writeGroup(RS_3_2, 5 * MIB, keys);
    assertThat(group.getLocations(server)).containsEntry(0, node.uuid).containsEntry(1, node.uuid);

    node.replicas.remove(group.getInternalId(0));
    server.sendFullReport(node);
    cluster.runSeconds(5);
    assertThat(group.getLocations(server)).containsOnlyKeys(1, 2, 3, 4);
    assertThat(server.registry.findNode(node.key).getReplicaCount()).isOne();
  }

  @Test
  void hidesOutdatedShortAndCorruptInternalBlocks() {
    server.manager.becomeStandby();
    TestGroup group = cluster.writeGroup(RS_3_2, 5 * MIB, keys);
    server.addCompleteBlock(group.id() + 1, 1);
    nodes
        .get(0)
        .storeReplica(
            new StoredReplica(group.getInternalId(0), 1000, 2 * MIB, ReplicaState.FINALIZED));
    nodes
        .get(1)
        .storeReplica(
            new StoredReplica(
                group.getInternalId(1), INITIAL_GENERATION_STAMP, MIB, ReplicaState.FINALIZED));
    nodes.subList(0, 2).forEach(server::sendFullReport);
    cluster.runSeconds(20);
    assertThat(group.getLocations(server)).containsOnlyKeys(2, 3, 4);
    assertThat(server.manager.isMissing(group.id())).isFalse();
    assertThat(server.manager.getTotals().blockCounts().groups())
        .isEqualTo(new UnhealthyBlockCounts.Share(0, 1, 1));

    server.manager.reportBadReplica(group.getInternalId(4), INITIAL_GENERATION_STAMP, keys[4]);
    // A group's own ID names no replica.
    server.manager.reportBadReplica(group.id(), INITIAL_GENERATION_STAMP, keys[2]);
    cluster.runSeconds(5);
    assertThat(group.getLocations(server)).containsOnlyKeys(2, 3);
    assertThat(group.locateGroup(server).getCorrupt()).isTrue();
    assertThat(server.manager.isMissing(group.id())).isTrue();
    UnhealthyBlockCounts.Snapshot counts = server.manager.getTotals().blockCounts();
    assertThat(counts.groups()).isEqualTo(new UnhealthyBlockCounts.Share(1, 1, 1));
    assertThat(counts.getReplicatedShare()).isEqualTo(new UnhealthyBlockCounts.Share(1, 1, 0));
  }

  @Test
  void pipelineUpdateLeavesTheFailedTargetOut() {
    TestGroup group = cluster.openGroup(RS_3_2, 5 * MIB, keys);
    keys[1] = GroupIndexes.NO_NODE_KEY;
    server.listener.onBlockChanged(
        group.id(), 2000, 0, RS_3_2.getCode(), BlockConstruction.ofTargets(keys));
    server.listener.onBlockChanged(group.id(), 2000, group.length(), RS_3_2.getCode(), null);
    assertThat(group.getLocations(server)).containsOnlyKeys(0, 2, 3, 4);
    assertThat(server.registry.findNode(GroupIndexes.NO_NODE_KEY)).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {INITIAL_GENERATION_STAMP, 2000})
  void deletesInternalBlocksOfRemovedGroup(long stamp) {
    var group = new TestGroup(BlockIds.FIRST_ID, RS_3_2, 3 * MIB);
    server.listener.onBlockAdded(group.id(), stamp, group.length(), RS_3_2.getCode(), null);
    for (int index : group.listIndexes()) {
      cluster.storeReplica(
          nodes.get(index),
          new StoredReplica(group.getInternalId(index), stamp, MIB, ReplicaState.FINALIZED));
    }
    server.listener.onBlockRemoved(group.id(), stamp);
    cluster.runSeconds(5);
    assertThat(cluster.deletionCount).isEqualTo(5);
    assertThat(server.manager.getStatistics().replicaCount()).isZero();
  }

  @Test
  void keepsGroupAndBlockWithTheSameNumberApart() {
    TestGroup group = cluster.writeGroup(RS_3_2, 3 * MIB, keys);
    long blockId = group.id() + 1;
    server.addCompleteBlock(blockId, 1);
    TestNode node = nodes.getLast();
    cluster.storeReplica(node, StoredReplica.createFinalized(group.id()));
    cluster.storeReplica(
        node, StoredReplica.createFinalized(InternalIds.composeInternalId(blockId, 0)));
    assertThat(server.getLocations(blockId)).isEmpty();
    assertThat(server.registry.findNode(node.key).getReplicaCount()).isZero();
    cluster.assertHealthy(group);
  }

  @Test
  void retainsInternalBlocksWhileTheirImportIsPending() {
    server.manager.setImport(BlockIds.FIRST_ID, true);
    TestGroup group = cluster.writeGroup(RS_3_2, 3 * MIB, keys);
    TestGroup laterGroup = cluster.writeGroup(RS_3_2, 3 * MIB, keys);
    cluster.groups.forEach(
        each -> server.listener.onBlockRemoved(each.id(), INITIAL_GENERATION_STAMP));
    cluster.runSeconds(5);
    assertThat(cluster.findHolders(group, 0)).hasSize(1);
    assertThat(cluster.findHolders(laterGroup, 0)).isEmpty();
  }

  @Test
  void storesGroupOfNineBlocksInThirtyBytes() {
    int groupCount = 1_000_000;
    long initialBytes = server.manager.getIndexBytes();
    for (int i = 0; i < groupCount; i++) {
      server.listener.onBlockAdded(
          BlockIds.FIRST_ID + i, INITIAL_GENERATION_STAMP, 768 * MIB, RS_6_3.getCode(), null);
    }
    assertThat(server.manager.getIndexBytes() - initialBytes).isLessThan(30L * groupCount);
  }
}
