package io.qjfs.blocks.copy;

import static io.qjfs.blocks.TestGroupCluster.MIB;
import static io.qjfs.common.StripeLayout.RS_3_2;
import static io.qjfs.common.StripeLayout.RS_6_3;
import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestGroup;
import io.qjfs.blocks.TestGroupCluster;
import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.index.ReplicaChecksums;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.StripeLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupCopyTest {
  @AutoClose private final TestGroupCluster cluster = new TestGroupCluster();

  @AutoClose
  private final TestServer receiver = new TestServer(options -> options.setMinChecksumReplicas(0));

  @Test
  void correctsStoredLocationOfMovedInternalBlock() throws Exception {
    List<TestNode> nodes = TestNode.createNodes(6, 6);
    cluster.startNodes(nodes);
    TestServer source = cluster.server;
    TestGroup group = cluster.writeGroup(RS_3_2, 9 * MIB, TestServer.getKeys(nodes.subList(0, 5)));
    List<byte[]> moves = new ArrayList<>();
    source.manager.updater.setRemovalListener(block -> moves.add(ReplicaMoves.encodeMove(block)));
    try (var copy = new TestCopy(source.manager.getCopies().newExport())) {
      copy.writeChunks().importStoredInto(receiver, 1, group.id());
    }
    cluster.storeReplica(nodes.getLast(), group.createReplica(1));
    source.sendIncrementalReport(
        nodes.get(1), group.createReplica(1).withState(ReplicaState.DELETED));

    receiver.manager.getCopies().newReplicaMoves().addMoves(ByteBuffer.wrap(moves.getFirst()));
    nodes.forEach(receiver::registerNode);
    assertThat(group.getLocations(receiver)).hasSize(5).containsEntry(1, nodes.getLast().uuid);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesEveryFormOfGroupWithItsChecksums(boolean isStored) throws Exception {
    List<TestNode> nodes = TestNode.createNodes(10, 10);
    cluster.startNodes(nodes);
    TestServer source = cluster.server;
    source.manager.becomeStandby();
    var custom = new StripeLayout(StripeLayout.Codec.RS, 4, 2, 4096);
    for (long length : new long[] {1, 2 * MIB, 768 * MIB, (1L << 32) + 1}) {
      cluster.writeGroup(RS_6_3, length);
      cluster.writeGroup(custom, length);
    }
    // A gap among the codes, a second replica of an index, and an open group.
    TestGroup group = cluster.writeGroup(RS_3_2, 9 * MIB);
    TestNode holder = cluster.findHolders(group, 1).getFirst();
    source.sendIncrementalReport(
        holder, holder.replicas.remove(group.getInternalId(1)).withState(ReplicaState.DELETED));
    long[] keys = TestServer.getKeys(nodes.subList(0, 5));
    cluster.storeReplica(
        nodes.getLast(), cluster.writeGroup(RS_3_2, 9 * MIB, keys).createReplica(3));
    cluster.storeReplica(nodes.get(2), cluster.openGroup(RS_3_2, 9 * MIB, keys).createReplica(2));
    source.advanceSeconds(1);
    List<Map<Integer, String>> locations =
        cluster.groups.stream().map(each -> each.getLocations(source)).toList();

    try (var copy = new TestCopy(source.manager.getCopies().newExport())) {
      // The undo log restores it.
      source.listener.onBlockRemoved(group.id(), INITIAL_GENERATION_STAMP);
      copy.writeChunks();
      if (isStored) {
        copy.importStoredInto(receiver, cluster.groups.size(), cluster.groups.getLast().id());
        nodes.forEach(receiver::registerNode);
      } else {
        copy.importInto(receiver, cluster.groups.size(), cluster.groups.getLast().id());
      }
    }
    receiver.advanceSeconds(1);
    assertThat(cluster.groups.stream().map(each -> each.getLocations(receiver)))
        .isEqualTo(locations);
    assertThat(receiver.eventApplier.getRequiredReplicaCount())
        .isEqualTo(source.eventApplier.getRequiredReplicaCount() + 5);
    for (TestNode node : nodes) {
      long expectedChecksum =
          node.replicas.values().stream()
              .mapToLong(
                  each ->
                      ReplicaChecksums.hashReplica(
                          each.blockId(),
                          each.generationStamp(),
                          each.length(),
                          each.state().ordinal()))
              .sum();
      assertThat(
              receiver
                  .index
                  .getChecksums()
                  .getChecksum(
                      receiver.registry.findNode(node.key).getIndex(),
                      ReplicaChecksums.getRangeIndex(group.id())))
          .isEqualTo(expectedChecksum);
    }
  }
}
