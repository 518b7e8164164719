package io.qjfs.blocks.policy;

import io.qjfs.blocks.node.FaultDomain;
import io.qjfs.blocks.node.FaultDomain.Spread;
import io.qjfs.blocks.node.NodeRoster;
import io.qjfs.blocks.node.StorageNode;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.jspecify.annotations.Nullable;

/** The live nodes in service, by fault domain and by host, at one membership version. Immutable. */
final class Topology {
  /** The racks with an index from {@code start} to before {@code end}. */
  record RackRange(int start, int end) {}

  /** Racks are numbered so that those of a zone are adjacent. */
  record Rack(FaultDomain domain, RackRange rackRange, RackRange zoneRange) {}

  /** The nodes with one address. {@code rack} is null if they are in several racks. */
  record Host(List<StorageNode> nodes, @Nullable Rack rack) {}

  final long version;
  final List<StorageNode> nodes = new ArrayList<>();
  final List<List<StorageNode>> nodesByRack = new ArrayList<>();

  /** The spread that every block with several replicas should have. */
  final Spread spread;

  final GroupSpread groupSpread;

  private final @Nullable Rack[] racksByNodeIndex;
  private final Map<InetAddress, Host> hosts = new HashMap<>();
  private volatile @Nullable Map<String, List<StorageNode>> nodesByName;

  /** {@code clientDomains} locates the hosts that run no storage node. */
  Topology(long version, List<StorageNode> allNodes, Map<InetAddress, FaultDomain> clientDomains) {
    this.version = version;
    Map<String, Map<FaultDomain, List<StorageNode>>> zones = new TreeMap<>();
    for (StorageNode node : allNodes) {
      if (node.hasLocation()) {
        FaultDomain domain = node.getDomain();
        zones
            .computeIfAbsent(domain.zone(), _ -> new LinkedHashMap<>())
            .computeIfAbsent(domain, _ -> new ArrayList<>())
            .add(node);
      }
    }
    racksByNodeIndex = new Rack[allNodes.size() + 1];
    Map<String, Rack> racksByName = new HashMap<>();
    for (Map<FaultDomain, List<StorageNode>> zone : zones.values()) {
      var zoneRange = new RackRange(nodesByRack.size(), nodesByRack.size() + zone.size());
      zone.forEach(
          (domain, members) -> racksByName.put(domain.rack(), addRack(domain, zoneRange, members)));
    }
    spread = computeRequiredSpread();
    groupSpread = new GroupSpread(racksByNodeIndex, nodes);
    clientDomains.forEach(
        (address, domain) ->
            hosts.put(address, new Host(List.of(), racksByName.get(domain.rack()))));
    nodes.stream()
        .collect(Collectors.groupingBy(node -> node.getLocation().address()))
        .forEach(this::addHost);
  }

  private Rack addRack(FaultDomain domain, RackRange zoneRange, List<StorageNode> members) {
    int rackIndex = nodesByRack.size();
    var rack = new Rack(domain, new RackRange(rackIndex, rackIndex + 1), zoneRange);
    members.forEach(node -> racksByNodeIndex[node.getIndex()] = rack);
    members.removeIf(node -> !node.isLive() || !node.isInService());
    nodesByRack.add(members);
    nodes.addAll(members);
    return rack;
  }

  private void addHost(InetAddress address, List<StorageNode> members) {
    boolean hasOneRack = !Spread.RACKS.isReachedBy(members);
    hosts.put(address, new Host(members, hasOneRack ? findRack(members.getFirst()) : null));
  }

  /** Nodes without a zone form no second one, or a single such node would receive every block. */
  private Spread computeRequiredSpread() {
    List<FaultDomain> racks =
        nodesByRack.stream()
            .filter(members -> !members.isEmpty())
            .map(members -> members.getFirst().getDomain())
            .toList();
    if (racks.stream().map(FaultDomain::zone).filter(zone -> !zone.isEmpty()).distinct().count()
        > 1) {
      return Spread.ZONES;
    }
    return racks.size() > 1 ? Spread.RACKS : Spread.NONE;
  }

  /** Returns null for a node that has registered after this version. */
  @Nullable Rack findRack(StorageNode node) {
    return node.getIndex() < racksByNodeIndex.length ? racksByNodeIndex[node.getIndex()] : null;
  }

  /** Compares the shared {@link Rack}s, which is faster than reading each node's domain. */
  Spread computeSpread(List<StorageNode> members) {
    Rack first = findRack(members.getFirst());
    Spread widest = Spread.NONE;
    for (int i = 1; i < members.size() && first != null; i++) {
      Rack rack = findRack(members.get(i));
      if (rack != null && rack.zoneRange().start() != first.zoneRange().start()) {
        return Spread.ZONES;
      }
      if (rack != null && rack.rackRange().start() != first.rackRange().start()) {
        widest = Spread.RACKS;
      }
    }
    return widest;
  }

  @Nullable Host findHost(InetAddress address) {
    return hosts.get(address);
  }

  /**
   * Returns the node at {@code endpoint}, which is {@code HOST:PORT}, or else every node of that
   * host, because HBase names the port of its own server. Names are not resolved.
   */
  List<StorageNode> findNodes(String endpoint) {
    Map<String, List<StorageNode>> index = nodesByName;
    if (index == null) {
      index = indexNames();
      nodesByName = index;
    }
    String name = endpoint.toLowerCase(Locale.ROOT);
    String host = name.substring(0, Math.max(0, name.lastIndexOf(':')));
    return index.getOrDefault(name, index.getOrDefault(host, List.of()));
  }

  private Map<String, List<StorageNode>> indexNames() {
    Map<String, List<StorageNode>> index = new HashMap<>();
    for (StorageNode node : nodes) {
      DatanodeIDProto id = node.getLocation().info().getId();
      Stream.of(id.getHostName().toLowerCase(Locale.ROOT), id.getIpAddr())
          .distinct()
          .flatMap(host -> Stream.of(host, NodeRoster.formatAddress(host, id.getXferPort())))
          .forEach(name -> index.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(node));
    }
    return index;
  }
}
