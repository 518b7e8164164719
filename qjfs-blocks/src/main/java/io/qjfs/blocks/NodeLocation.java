package io.qjfs.blocks;

import java.net.InetAddress;
import java.util.Arrays;
import java.util.Map;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;

/**
 * The address of a registered node.
 *
 * @param info ID and rack, as clients and other nodes receive them
 * @param encodedInfo {@code info} in wire format
 */
record NodeLocation(
    InetAddress address, int addressHash, String rack, DatanodeInfoProto info, byte[] encodedInfo) {
  private static final String DEFAULT_RACK = "/default-rack";
  private static final String RACK_LABEL_PREFIX = "rack-";

  /** Takes the rack from {@code topology}, or else from a host name label such as rack-12. */
  static NodeLocation resolveLocation(
      DatanodeIDProto id, InetAddress address, Map<String, String> topology) {
    String name = topology.getOrDefault(id.getIpAddr(), topology.get(id.getHostName()));
    if (name == null) {
      name =
          Arrays.stream(id.getHostName().split("\\.", -1))
              .skip(1)
              .filter(label -> label.startsWith(RACK_LABEL_PREFIX))
              .findFirst()
              .orElse(DEFAULT_RACK);
    }
    String rack = (name.startsWith("/") ? name : "/" + name).intern();
    DatanodeInfoProto info = DatanodeInfoProto.newBuilder().setId(id).setLocation(rack).build();
    return new NodeLocation(address, address.hashCode(), rack, info, info.toByteArray());
  }

  /** Compares the hashes first, which saves two cache misses. */
  boolean hasAddress(InetAddress other) {
    return addressHash == other.hashCode() && address.equals(other);
  }

  /** Returns a value that two running nodes never share. */
  String getEndpoint() {
    DatanodeIDProto id = info.getId();
    return id.getHostName() + "/" + id.getIpAddr() + ":" + id.getXferPort();
  }
}
