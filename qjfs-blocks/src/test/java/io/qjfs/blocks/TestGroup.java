package io.qjfs.blocks;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.StripeLayout;
import io.qjfs.store.inode.BlockConstruction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.BlockECReconstructionInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;

/** A complete block group, and what a DataNode does with the commands for it. */
public record TestGroup(long id, StripeLayout layout, long length) {
  public long getInternalId(int index) {
    return InternalIds.composeInternalId(id, index);
  }

  /** Returns the indexes of the internal blocks that have bytes. */
  public List<Integer> listIndexes() {
    return IntStream.range(0, layout.getTotalUnits())
        .filter(index -> layout.getInternalBlockLength(length, index) > 0)
        .boxed()
        .toList();
  }

  public StoredReplica createReplica(int index) {
    return new StoredReplica(
        getInternalId(index),
        INITIAL_GENERATION_STAMP,
        layout.getInternalBlockLength(length, index),
        ReplicaState.FINALIZED);
  }

  public void addOpenGroup(TestServer server, long[] targetKeys) {
    server.listener.onBlockAdded(
        id, INITIAL_GENERATION_STAMP, 0, layout.getCode(), BlockConstruction.ofTargets(targetKeys));
  }

  public void completeGroup(TestServer server) {
    server.listener.onBlockChanged(id, INITIAL_GENERATION_STAMP, length, layout.getCode(), null);
  }

  public LocatedBlockProto locateGroup(TestServer server) {
    ByteBuf output = Unpooled.buffer();
    server.manager.writeLocatedGroup(output, 1, id, INITIAL_GENERATION_STAMP, length, 0);
    return TestServer.parseLocatedBlock(output);
  }

  /** Returns the UUID of the node that a reader gets for each index. */
  public Map<Integer, String> getLocations(TestServer server) {
    LocatedBlockProto located = locateGroup(server);
    return IntStream.range(0, located.getLocsCount())
        .boxed()
        .collect(
            Collectors.toMap(
                i -> (int) located.getBlockIndices().byteAt(i),
                i -> located.getLocs(i).getId().getDatanodeUuid()));
  }

  /**
   * Returns the index that each target of a reconstruction receives, by UUID. The result is empty
   * unless {@code canRead} accepts the UUIDs and internal IDs of enough sources.
   */
  public Map<String, Integer> reconstructBlocks(
      BlockECReconstructionInfoProto command, BiPredicate<String, Long> canRead) {
    List<Integer> sourceIndexes = new ArrayList<>();
    command.getLiveBlockIndices().forEach(index -> sourceIndexes.add((int) index));
    List<DatanodeInfoProto> sources = command.getSourceDnInfos().getDatanodesList();
    List<DatanodeInfoProto> targets = command.getTargetDnInfos().getDatanodesList();
    List<Integer> lostIndexes =
        listIndexes().stream().filter(index -> !sourceIndexes.contains(index)).toList();
    assertThat(command.getBlock().getBlockId()).isEqualTo(getInternalId(0));
    assertThat(command.getBlock().getNumBytes()).isEqualTo(length);
    assertThat(command.getEcPolicy().getName()).isEqualTo(layout.getPolicyName());
    assertThat(sourceIndexes)
        .doesNotHaveDuplicates()
        .isSubsetOf(listIndexes())
        .hasSameSizeAs(sources)
        .hasSizeGreaterThanOrEqualTo(layout.countDataBlocks(length));
    assertThat(targets).hasSizeBetween(1, lostIndexes.size());
    long readableCount =
        IntStream.range(0, sources.size())
            .filter(
                i ->
                    canRead.test(
                        sources.get(i).getId().getDatanodeUuid(),
                        getInternalId(sourceIndexes.get(i))))
            .count();
    Map<String, Integer> indexesByUuid = new TreeMap<>();
    for (int i = 0; i < targets.size() && readableCount >= layout.countDataBlocks(length); i++) {
      indexesByUuid.put(targets.get(i).getId().getDatanodeUuid(), lostIndexes.get(i));
    }
    return indexesByUuid;
  }

  /** Returns the fewest distinct internal blocks that remain if one domain is lost. */
  public long countSurvivors(List<TestNode> nodes, Function<TestNode, String> domain) {
    return nodes.stream()
        .map(domain)
        .distinct()
        .mapToLong(
            lostDomain ->
                listIndexes().stream()
                    .filter(
                        index ->
                            nodes.stream()
                                .anyMatch(
                                    node ->
                                        node.replicas.containsKey(getInternalId(index))
                                            && !domain.apply(node).equals(lostDomain)))
                    .count())
        .min()
        .orElseThrow();
  }
}
