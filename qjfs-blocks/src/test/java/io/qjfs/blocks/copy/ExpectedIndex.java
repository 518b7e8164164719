package io.qjfs.blocks.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.index.ReplicaChecksums;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.StripeLayout;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.BlockListener;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** The blocks and the replicas that an index should have. It reads the lists at each check. */
record ExpectedIndex(List<TestNode> nodes, List<ExpectedIndex.Block> blocks) {
  record Block(long id, long stamp, long length, int replication, boolean isComplete) {
    static final StripeLayout LAYOUT = new StripeLayout(StripeLayout.Codec.RS, 2, 1, 1024);

    boolean isGroup() {
      return replication == LAYOUT.getCode();
    }

    int countRequiredReplicas() {
      if (!isGroup()) {
        return replication;
      }
      return LAYOUT.parityUnits()
          + (isComplete ? LAYOUT.countDataBlocks(length) : LAYOUT.dataUnits());
    }

    /** Each node stores the same index of every group. */
    long getReplicaId(TestNode node) {
      int nodeNumber = Integer.parseInt(node.uuid.substring("node-".length()));
      return isGroup()
          ? InternalIds.composeInternalId(id, nodeNumber % LAYOUT.getTotalUnits())
          : id;
    }

    /** Returns the block after an append, or complete and possibly with another replication. */
    Block changeRandomly(RandomGenerator random) {
      if (isGroup()) {
        return new Block(id, stamp, length, replication, true);
      }
      boolean isAppended = isComplete && random.nextInt(8) == 0;
      int increment = isAppended ? 1 : 0;
      return new Block(
          id,
          stamp + increment,
          length + increment,
          isComplete ? random.nextInt(1, 5) : replication,
          !isAppended);
    }

    void sendChange(BlockListener listener) {
      BlockConstruction construction = isComplete ? null : BlockConstruction.ofTargets(new long[0]);
      listener.onBlockChanged(id, stamp, length, replication, construction);
    }

    /** Stores or deletes the node's replica, and returns the entry of its report. */
    StoredReplica updateReplica(TestNode node, boolean isStored) {
      ReplicaState state = isStored ? ReplicaState.FINALIZED : ReplicaState.DELETED;
      long replicaId = getReplicaId(node);
      long replicaLength =
          isGroup()
              ? LAYOUT.getInternalBlockLength(length, InternalIds.getInternalIndex(replicaId))
              : length;
      var replica = new StoredReplica(replicaId, stamp, replicaLength, state);
      node.replicas.compute(replicaId, (_, _) -> isStored ? replica : null);
      return replica;
    }
  }

  void waitForScan(TestServer server) {
    for (int second = 0;
        second == 0 || !server.registry.getNodes().stream().allMatch(StorageNode::hasSingleParity);
        second++) {
      assertThat(second).isLessThan(600);
      server.advanceSeconds(1);
      nodes.forEach(node -> server.sendHeartbeat(node, false));
    }
  }

  void assertReplicas(TestServer server) {
    blocks.forEach(block -> assertHasReplicas(server, block));
  }

  static BlockRecord assertHasBlock(TestServer server, Block expected) {
    var record = new BlockRecord();
    assertThat(server.index.snapshotBlock(expected.id(), record)).isTrue();
    long length = record.isComplete() ? record.length : expected.length();
    assertThat(
            new Block(
                record.blockId,
                record.generationStamp,
                length,
                record.isGroup() ? record.getLayout().getCode() : record.replication,
                record.isComplete()))
        .isEqualTo(expected);
    return record;
  }

  private void assertHasReplicas(TestServer server, Block block) {
    BlockRecord record = assertHasBlock(server, block);
    record.retainCopiedReplicas(replica -> !replica.node.isOmittedParity(replica.reportParity));
    for (TestNode node : nodes) {
      Replica entry =
          record.findReplica(Objects.requireNonNull(server.registry.findNode(node.key)));
      StoredReplica replica = node.replicas.get(block.getReplicaId(node));
      if (entry == null || entry.state != ReplicaState.EXPECTED) {
        assertThat(
                entry == null
                    ? null
                    : new StoredReplica(
                        record.getReplicaId(entry),
                        entry.generationStamp,
                        entry.length,
                        entry.state))
            .isEqualTo(replica);
      }
    }
  }

  /** Compares the counters, which the receiver has computed from the rows. */
  void assertCounters(TestServer actual, long requiredReplicaCount) {
    assertThat(actual.index.getBlockCount()).isEqualTo(blocks.size());
    assertThat(actual.eventApplier.getRequiredReplicaCount()).isEqualTo(requiredReplicaCount);
    long[] entryCounts = new long[nodes.size() + 1];
    long[] checksums = new long[entryCounts.length];
    var record = new BlockRecord();
    for (Block block : blocks) {
      actual.index.snapshotBlock(block.id(), record);
      for (Replica replica : record.getReplicas()) {
        entryCounts[replica.node.getIndex()]++;
        checksums[replica.node.getIndex()] += ReplicaChecksums.hashEntry(record, replica);
      }
    }
    for (StorageNode node : actual.registry.getNodes()) {
      assertThat(node.hasSingleParity()).isTrue();
      assertThat(node.getEntryCount()).isEqualTo(entryCounts[node.getIndex()]);
      assertThat(actual.index.getChecksums().getChecksum(node.getIndex(), 0))
          .isEqualTo(checksums[node.getIndex()]);
    }
  }
}
