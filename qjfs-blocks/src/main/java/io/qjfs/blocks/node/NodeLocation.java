package io.qjfs.blocks.node;

import io.qjfs.protocol.auth.AuthenticationMethod;
import io.qjfs.protocol.auth.Caller;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.jspecify.annotations.Nullable;

/**
 * The address of a registered node.
 *
 * @param principal the Kerberos principal, or null with simple authentication
 * @param info ID and rack, as clients and other nodes receive them
 * @param encodedInfo {@code info} in wire format
 */
public record NodeLocation(
    InetAddress address,
    int addressHash,
    @Nullable String principal,
    String rack,
    DatanodeInfoProto info,
    byte[] encodedInfo) {
  private static final String DEFAULT_RACK = "/default-rack";
  private static final String RACK_LABEL_PREFIX = "rack-";

  /** Takes the rack from {@code topology}, or else from a host name label such as rack-12. */
  static NodeLocation resolveLocation(
      DatanodeIDProto id, Caller caller, Map<String, String> topology) {
    return resolveLocation(id, caller.remoteAddress(), findPrincipal(caller), topology);
  }

  /** Returns this address in the rack that {@code topology} gives it. */
  NodeLocation resolveRack(Map<String, String> topology) {
    return resolveLocation(info.getId(), address, principal, topology);
  }

  private static NodeLocation resolveLocation(
      DatanodeIDProto id,
      InetAddress address,
      @Nullable String principal,
      Map<String, String> topology) {
    String name = topology.getOrDefault(id.getIpAddr(), topology.get(id.getHostName()));
    if (name == null) {
      name =
          Arrays.stream(id.getHostName().split("\\.", -1))
              .skip(1)
              .filter(label -> label.startsWith(RACK_LABEL_PREFIX))
              .findFirst()
              .orElse(DEFAULT_RACK);
    }
    String rack = FaultDomain.parseLocation(name).rack();
    DatanodeInfoProto info = DatanodeInfoProto.newBuilder().setId(id).setLocation(rack).build();
    return new NodeLocation(address, address.hashCode(), principal, rack, info, info.toByteArray());
  }

  private static @Nullable String findPrincipal(Caller caller) {
    return caller.authenticationMethod() == AuthenticationMethod.KERBEROS ? caller.user() : null;
  }

  /** Returns whether {@code caller} has the address and the principal of the registration. */
  public boolean isRegisteredBy(Caller caller) {
    return address.equals(caller.remoteAddress())
        && Objects.equals(principal, findPrincipal(caller));
  }

  /** Compares the hashes first, which saves two cache misses. */
  public boolean hasAddress(InetAddress other) {
    return addressHash == other.hashCode() && address.equals(other);
  }

  /** Returns a value that two running nodes never share. */
  public String getEndpoint() {
    return formatEndpoint(info.getId());
  }

  public static String formatEndpoint(DatanodeIDProto id) {
    return id.getHostName() + "/" + id.getIpAddr() + ":" + id.getXferPort();
  }
}
