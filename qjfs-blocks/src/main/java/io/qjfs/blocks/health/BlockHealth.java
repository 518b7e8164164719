package io.qjfs.blocks.health;

import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto.AdminState;

/**
 * The replicas of one block, for administration commands.
 *
 * @param holders the nodes with a valid replica, with their administrative states
 * @param invalidCount replicas that are corrupt or have a wrong length or generation stamp
 * @param needsSecondRack whether the holders share one of several racks, or whether one rack or
 *     zone has more of a group than it could lose
 * @param indices for a group, the index of each holder's internal block; otherwise empty
 */
public record BlockHealth(
    boolean isComplete,
    List<DatanodeInfoProto> holders,
    int invalidCount,
    boolean needsSecondRack,
    List<Integer> indices) {
  public BlockHealth(
      boolean isComplete,
      List<DatanodeInfoProto> holders,
      int invalidCount,
      boolean needsSecondRack) {
    this(isComplete, holders, invalidCount, needsSecondRack, List.of());
  }

  public int countHolders(AdminState... states) {
    List<AdminState> selected = List.of(states);
    return (int) holders.stream().filter(node -> selected.contains(node.getAdminState())).count();
  }
}
