package io.qjfs.blocks.policy;

import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockFlagProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;

/**
 * A writer's preferences for a new block. None reduces the replication or the spread.
 *
 * @param favoredNodes the first targets, each as {@code HOST:PORT}
 */
public record PlacementHints(List<String> favoredNodes, Locality locality) {
  /** Later ones are ignored, which bounds the heap of a queued change. HBase names three. */
  private static final int MAX_FAVORED_NODE_COUNT = 64;

  public static final PlacementHints NONE = new PlacementHints(List.of(), Locality.PREFER_HOST);

  /** What the writer's own location means for the targets. */
  public enum Locality {
    PREFER_HOST,
    IGNORE,
    AVOID_HOST
  }

  public static PlacementHints fromRequest(AddBlockRequestProto request) {
    List<AddBlockFlagProto> flags = request.getFlagsList();
    Locality locality = Locality.PREFER_HOST;
    if (flags.contains(AddBlockFlagProto.IGNORE_CLIENT_LOCALITY)) {
      locality = Locality.IGNORE;
    } else if (flags.contains(AddBlockFlagProto.NO_LOCAL_WRITE)) {
      locality = Locality.AVOID_HOST;
    }
    return new PlacementHints(
        request.getFavoredNodesList().stream().limit(MAX_FAVORED_NODE_COUNT).toList(), locality);
  }
}
