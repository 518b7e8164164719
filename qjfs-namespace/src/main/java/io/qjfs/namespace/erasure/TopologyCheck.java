package io.qjfs.namespace.erasure;

import io.qjfs.blocks.query.NodeReport;
import io.qjfs.common.StripeLayout;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto.AdminState;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ECTopologyVerifierResultProto;

/** Decides whether groups can have a node for each block, and survive the loss of a rack. */
final class TopologyCheck {
  private TopologyCheck() {}

  static ECTopologyVerifierResultProto checkTopology(
      List<StripeLayout> layouts, List<NodeReport> liveNodes) {
    List<DatanodeInfoProto> nodes =
        liveNodes.stream()
            .map(NodeReport::info)
            .filter(node -> node.getAdminState() == AdminState.NORMAL)
            .toList();
    long rackCount = nodes.stream().map(DatanodeInfoProto::getLocation).distinct().count();
    int minNodeCount = layouts.stream().mapToInt(StripeLayout::getTotalUnits).max().orElse(0);
    int minRackCount =
        layouts.stream()
            .mapToInt(layout -> Math.ceilDiv(layout.getTotalUnits(), layout.parityUnits()))
            .max()
            .orElse(0);
    return ECTopologyVerifierResultProto.newBuilder()
        .setIsSupported(nodes.size() >= minNodeCount && rackCount >= minRackCount)
        .setResultMessage(
            "The policies %s need %d DataNodes in %d racks. The cluster has %d DataNodes in service in %d racks."
                .formatted(
                    layouts.stream().map(StripeLayout::getPolicyName).toList(),
                    minNodeCount,
                    minRackCount,
                    nodes.size(),
                    rackCount))
        .build();
  }
}
