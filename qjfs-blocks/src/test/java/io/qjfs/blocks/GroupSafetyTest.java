package io.qjfs.blocks;

import static io.qjfs.blocks.TestGroupCluster.MIB;
import static io.qjfs.common.StripeLayout.RS_3_2;
import static io.qjfs.common.StripeLayout.XOR_2_1;
import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.ReplicaModel.Node;
import io.qjfs.blocks.ReplicaModel.Session;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.StripeLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.BlockECReconstructionInfoProto;
import org.junit.jupiter.api.Test;

/** The servers, nodes and faults of {@link ReplicaSafetyTest}, with block groups. */
class GroupSafetyTest {
  private static final int GROUP_COUNT = 4;

  /** Each internal block is a block of the scenario, with the replication 1. */
  private static final class GroupScenario extends ReplicaModel.Scenario {
    final StripeLayout layout;
    final Map<Long, TestGroup> groups = new TreeMap<>();

    /** The internal blocks that have lost a replica to anything but a deletion command. */
    final Set<Long> damagedIds = new HashSet<>();

    int reconstructionCount;

    GroupScenario(int seed, StripeLayout layout, int spareCount) {
      super(
          seed,
          0,
          1,
          TestNode.createNodes(layout.getTotalUnits() + spareCount, 1 + seed / 2 % 4),
          false);
      this.layout = layout;
    }

    TestGroup getGroup(long internalId) {
      return groups.get(InternalIds.getRowId(internalId));
    }

    List<TestGroup> listLiveGroups() {
      return groups.values().stream()
          .filter(group -> replicationByBlock.containsKey(group.getInternalId(0)))
          .toList();
    }

    @Override
    StoredReplica createReplica(long blockId) {
      return getGroup(blockId).createReplica(InternalIds.getInternalIndex(blockId));
    }

    @Override
    void changeNamespace() {
      List<Node> writable = new ArrayList<>(nodes.stream().filter(Node::isWritable).toList());
      Collections.shuffle(writable, random);
      List<TestGroup> liveGroups = listLiveGroups();
      if (liveGroups.size() < GROUP_COUNT && writable.size() >= layout.getTotalUnits()) {
        writeGroup(writable.subList(0, layout.getTotalUnits()));
      } else if (liveGroups.size() == GROUP_COUNT && random.nextInt(40) == 0) {
        TestGroup group = chooseElement(liveGroups);
        committedEdits.add(
            server -> server.listener.onBlockRemoved(group.id(), INITIAL_GENERATION_STAMP));
        group.listIndexes().forEach(index -> replicationByBlock.remove(group.getInternalId(index)));
      } else if (!liveGroups.isEmpty() && !writable.isEmpty() && random.nextInt(4) == 0) {
        // The balancer copies an internal block.
        TestGroup group = chooseElement(liveGroups);
        copyReplica(
            group.getInternalId(chooseElement(group.listIndexes())),
            writable.getFirst().storage.uuid);
      }
      applyEdits(active, committedEdits.size());
    }

    void writeGroup(List<Node> targets) {
      var group = new TestGroup(nextBlockId++, layout, random.nextLong(1, 5 * MIB));
      groups.put(group.id(), group);
      long[] targetKeys = targets.stream().mapToLong(node -> node.storage.key).toArray();
      committedEdits.add(server -> group.addOpenGroup(server, targetKeys));
      committedEdits.add(group::completeGroup);
      for (int index : group.listIndexes()) {
        copyReplica(group.getInternalId(index), targets.get(index).storage.uuid);
        setReplication(group.getInternalId(index), 1);
      }
    }

    /** Corrupts or erases as many internal blocks of each group as it has parity blocks. */
    void damageGroups() {
      while (groups.size() < GROUP_COUNT) {
        changeNamespace();
      }
      hasCorruption = true;
      runWithoutFaults(30, false);
      for (TestGroup group : groups.values()) {
        List<Integer> indexes = new ArrayList<>(group.listIndexes());
        Collections.shuffle(indexes, random);
        for (int index : indexes.subList(0, layout.parityUnits())) {
          damageBlock(group.getInternalId(index));
        }
      }
      active.process.advanceSeconds(1);
    }

    void damageBlock(long blockId) {
      damagedIds.add(blockId);
      for (Node node : nodes) {
        if (!node.storage.replicas.containsKey(blockId)) {
          continue;
        }
        if (random.nextBoolean()) {
          node.corruptBlockIds.add(blockId);
          active.process.manager.reportBadReplica(
              blockId, INITIAL_GENERATION_STAMP, node.storage.key);
        } else {
          node.recordChange(node.storage.replicas.remove(blockId).withState(ReplicaState.DELETED));
          node.sessions.forEach(Session::sendReports);
        }
      }
    }

    @Override
    void executeCommand(Session session) {
      DatanodeCommandProto command = session.commands.peek();
      if (command != null && session.node.activeSession == session) {
        command
            .getBlkECReconstructionCmd()
            .getBlockECReconstructioninfoList()
            .forEach(this::reconstructBlocks);
      }
      super.executeCommand(session);
    }

    void reconstructBlocks(BlockECReconstructionInfoProto command) {
      TestGroup group = getGroup(command.getBlock().getBlockId());
      reconstructionCount++;
      group
          .reconstructBlocks(
              command,
              (uuid, id) ->
                  nodes.stream()
                      .anyMatch(
                          node ->
                              node.storage.uuid.equals(uuid)
                                  && !node.isStopped
                                  && isIntact(node, id)))
          .forEach((uuid, index) -> copyReplica(group.getInternalId(index), uuid));
    }

    static boolean isIntact(Node node, long blockId) {
      return node.storage.replicas.containsKey(blockId) && !node.corruptBlockIds.contains(blockId);
    }

    List<Node> findKeepers(long blockId) {
      return nodes.stream()
          .filter(node -> isIntact(node, blockId) && !node.acceptedDeletions.contains(blockId))
          .toList();
    }

    @Override
    void checkReplicasRemain(long blockId) {
      if (!replicationByBlock.containsKey(blockId)) {
        return;
      }
      if (!damagedIds.contains(blockId)) {
        assertThat(findKeepers(blockId)).as("nodes that keep blockId=%d", blockId).isNotEmpty();
      }
      TestGroup group = getGroup(blockId);
      assertThat(group.listIndexes())
          .as("internal blocks of %s that running nodes keep", group)
          .filteredOn(
              index ->
                  findKeepers(group.getInternalId(index)).stream()
                      .anyMatch(node -> !node.isStopped))
          .hasSizeGreaterThanOrEqualTo(layout.countDataBlocks(group.length()));
    }

    @Override
    void checkCorruptReplicasAreExcluded(Node node) {
      for (long blockId : node.corruptBlockIds) {
        assertThat(getGroup(blockId).getLocations(active.process))
            .doesNotContainEntry(InternalIds.getInternalIndex(blockId), node.storage.uuid);
      }
    }

    @Override
    void checkConvergence() {
      // The faults leave nodes nearly full, but each must have room for an internal block.
      nodes.forEach(node -> node.storage.remainingBytes += 16 * MIB);
      runWithoutFaults(120, false);
      if (!journal.records.isEmpty()
          || listLiveGroups().stream().anyMatch(this::hasExcessReplica)) {
        // A new copy on the node of a deleted replica justifies no deletion for 1,200 heartbeats.
        runWithoutFaults(1200, false);
      }
      assertThat(journal.records).isEmpty();
      List<TestNode> storages = nodes.stream().map(node -> node.storage).toList();
      for (Node node : nodes) {
        assertThat(node.corruptBlockIds).isEmpty();
        assertThat(node.storage.replicas.keySet()).isSubsetOf(replicationByBlock.keySet());
      }
      for (TestGroup group : listLiveGroups()) {
        Map<Integer, String> locations = group.getLocations(active.process);
        assertThat(locations.keySet()).as("%s", group).hasSameElementsAs(group.listIndexes());
        locations.forEach(
            (index, uuid) -> assertThat(findHolders(group.getInternalId(index))).contains(uuid));
        assertThat(group.countSurvivors(storages, node -> node.uuid))
            .as(
                "internal blocks of %s without any one node: %s",
                group,
                group.listIndexes().stream()
                    .map(index -> findHolders(group.getInternalId(index)))
                    .toList())
            .isGreaterThanOrEqualTo(group.listIndexes().size() - 1);
      }
    }

    boolean hasExcessReplica(TestGroup group) {
      return group.listIndexes().stream()
          .anyMatch(index -> findHolders(group.getInternalId(index)).size() > 1);
    }
  }

  /** Returns the sum of the results. */
  private static long runSeeds(int minSpareCount, ToIntFunction<GroupScenario> test) {
    return ReplicaSafetyTest.getSeeds()
        .mapToLong(
            seed -> {
              try (var scenario =
                  new GroupScenario(
                      seed, seed % 2 == 0 ? XOR_2_1 : RS_3_2, minSpareCount + seed / 8 % 3)) {
                return test.applyAsInt(scenario);
              } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("Failed with seed=" + seed + ": " + e.getMessage(), e);
              }
            })
        .sum();
  }

  @Test
  void neverDeletesLastReplicaOfInternalBlockAndConverges() {
    long deletionCount =
        runSeeds(
            1,
            scenario -> {
              scenario.runFaults(15_000);
              scenario.checkConvergence();
              return scenario.liveDeletionCount;
            });
    assertThat(deletionCount).isGreaterThan(5 * ReplicaSafetyTest.getSeeds().count());
  }

  @Test
  void reconstructsAsManyDamagedBlocksAsThePolicyAllows() {
    long reconstructionCount =
        runSeeds(
            0,
            scenario -> {
              scenario.damageGroups();
              scenario.runFaults(6000);
              scenario.checkConvergence();
              return scenario.reconstructionCount;
            });
    assertThat(reconstructionCount)
        .isGreaterThan(GROUP_COUNT * ReplicaSafetyTest.getSeeds().count());
  }

  @Test
  void operatorMayStopEveryDrainedNode() {
    long stopCount =
        runSeeds(
            2,
            scenario -> {
              var operator = new ReplicaSafetyTest.Operator(scenario);
              for (int round = 0; round < 400; round++) {
                scenario.runFaults(50);
                operator.stopDrainedNodes();
                if (scenario.random.nextInt(40) == 0) {
                  operator.changeRandomRule();
                }
              }
              return operator.stopCount;
            });
    assertThat(stopCount).isGreaterThan(ReplicaSafetyTest.getSeeds().count() / 2);
  }
}
