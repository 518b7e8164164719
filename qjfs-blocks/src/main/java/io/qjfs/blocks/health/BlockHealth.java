package io.qjfs.blocks.health;

import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto.AdminState;

/**
 * The replicas of one block, for administration commands.
 *
 * @param holders the nodes with a valid replica, with their administrative states
 * @param invalidCount replicas that are corrupt or have a wrong length or generation stamp
 * @param needsSecondRack whether the holders share one of several racks
 */
public record BlockHealth(
    boolean isComplete,
    List<DatanodeInfoProto> holders,
    int invalidCount,
    boolean needsSecondRack) {
  public int countHolders(AdminState... states) {
    List<AdminState> selected = List.of(states);
    return (int) holders.stream().filter(node -> selected.contains(node.getAdminState())).count();
  }
}
