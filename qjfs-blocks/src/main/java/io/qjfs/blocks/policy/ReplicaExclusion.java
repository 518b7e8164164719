package io.qjfs.blocks.policy;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.node.NodeKeys;
import io.qjfs.blocks.node.StorageNode;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;

/** A journaled reason not to count a replica that its node still reports. */
public record ReplicaExclusion(Reason reason, long blockId, long generationStamp, long nodeKey) {
  /** What the reports of a node do not show. */
  public enum Reason {
    /** The replica has failed its checksum. */
    CORRUPT,
    /** The node may have accepted a command to delete the replica. */
    DELETION,

    /** The node was sent several such commands, so one may be left for its next copy. */
    REPEATED_DELETION
  }

  /** Returns the exclusion for the current generation stamp of {@code block}. */
  public static ReplicaExclusion forReplica(Reason reason, BlockRecord block, StorageNode node) {
    return new ReplicaExclusion(reason, block.blockId, block.generationStamp, node.getKey());
  }

  /** Returns the replicas that one entry of a {@code reportBadBlocks} request names. */
  public static List<ReplicaExclusion> fromBadBlock(LocatedBlockProto block) {
    return block.getLocsList().stream()
        .map(
            location ->
                new ReplicaExclusion(
                    Reason.CORRUPT,
                    block.getB().getBlockId(),
                    block.getB().getGenerationStamp(),
                    NodeKeys.computeKey(location.getId().getDatanodeUuid())))
        .toList();
  }
}
