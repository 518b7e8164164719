package io.qjfs.blocks;

import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assigns node indexes and tracks registration and liveness. Lookups take no lock. */
final class NodeRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRegistry.class);
  private static final int INITIAL_CAPACITY = 16;
  private static final int HASH_SLOTS_PER_NODE = 8;

  /** Nodes that only an edit or a heartbeat names leave the other indexes to registrations. */
  private static final int MAX_UNREGISTERED_INDEX = RowFormat.MAX_NODE_INDEX / 4 * 3;

  private final BlockOptions options;
  private final ServiceClock clock;
  private final Map<String, StorageNode> nodesByUuid = new ConcurrentHashMap<>();
  private final Map<String, StorageNode> nodesByEndpoint = new HashMap<>();
  private final AtomicLong membershipVersion = new AtomicLong();
  private final AtomicLong declaredDeadCount = new AtomicLong();
  private final AtomicLongArray entryCounts = StorageNode.createEntryCounts();
  private final LocationTable locationTable = new LocationTable();

  /** The node with index i is at position i - 1. */
  private volatile StorageNode[] nodes = new StorageNode[INITIAL_CAPACITY];

  private volatile int nodeCount;

  /** Open addressing, because the sequencer resolves three keys per new block. */
  private volatile AtomicReferenceArray<@Nullable StorageNode> nodesByKey =
      new AtomicReferenceArray<>(INITIAL_CAPACITY * HASH_SLOTS_PER_NODE);

  private volatile long lastJoinMillis;

  NodeRegistry(BlockOptions options, ServiceClock clock) {
    this.options = options;
    this.clock = clock;
  }

  LocationTable getLocationTable() {
    return locationTable;
  }

  StorageNode getNode(int nodeIndex) {
    return nodes[nodeIndex - 1];
  }

  /** Returns every node, in index order. */
  List<StorageNode> getNodes() {
    int count = nodeCount;
    return Arrays.asList(nodes).subList(0, count);
  }

  /** Returns a counter that changes with the set of live nodes and their locations. */
  long getMembershipVersion() {
    return membershipVersion.get();
  }

  /** Returns when a node that was not live last registered. */
  long getLastJoinMillis() {
    return lastJoinMillis;
  }

  @Nullable StorageNode findNode(long key) {
    AtomicReferenceArray<@Nullable StorageNode> slots = nodesByKey;
    for (int probe = (int) key; ; probe++) {
      StorageNode node = slots.get(probe & (slots.length() - 1));
      if (node == null || node.getKey() == key) {
        return node;
      }
    }
  }

  /** Returns the node if it is live and {@code caller} has registered it. */
  @Nullable StorageNode findLiveNode(String uuid, Caller caller) {
    StorageNode node = nodesByUuid.get(uuid);
    return node != null && node.isLive() && node.getLocation().isRegisteredBy(caller) ? node : null;
  }

  /** Returns the node, adding it as unregistered if necessary, or null if no index is free. */
  @Nullable StorageNode findOrAddNode(long key) {
    StorageNode node = findNode(key);
    return node != null ? node : addNode(key, MAX_UNREGISTERED_INDEX);
  }

  private synchronized @Nullable StorageNode addNode(long key, int maxNewIndex) {
    StorageNode node = findNode(key);
    if (node != null) {
      return node;
    }
    int count = nodeCount;
    if (count >= maxNewIndex) {
      return reuseNode(key);
    }
    if (count == nodes.length) {
      nodes = Arrays.copyOf(nodes, 2 * count);
      rebuildKeyTable();
    }
    node = new StorageNode(count + 1, key, entryCounts, locationTable);
    nodes[count] = node;
    nodeCount = count + 1;
    insertNode(nodesByKey, node);
    return node;
  }

  private @Nullable StorageNode reuseNode(long key) {
    for (StorageNode node : getNodes()) {
      if (!node.isLive()
          && node.getEntryCount() == 0
          && node.getReports().deferredReplicas.getMinBlockId() == Long.MAX_VALUE) {
        if (node.hasLocation()) {
          nodesByUuid.remove(node.getLocation().info().getId().getDatanodeUuid(), node);
          nodesByEndpoint.remove(getEndpoint(node.getLocation()), node);
        }
        node.setLiveness(StorageNode.Liveness.UNREGISTERED);
        // A new object, so that the new node inherits neither the address nor the report state.
        var newNode = new StorageNode(node.getIndex(), key, entryCounts, locationTable);
        nodes[node.getIndex() - 1] = newNode;
        rebuildKeyTable();
        return newNode;
      }
    }
    return null;
  }

  private void rebuildKeyTable() {
    AtomicReferenceArray<@Nullable StorageNode> slots =
        new AtomicReferenceArray<>(nodes.length * HASH_SLOTS_PER_NODE);
    getNodes().forEach(node -> insertNode(slots, node));
    nodesByKey = slots;
  }

  private static void insertNode(
      AtomicReferenceArray<@Nullable StorageNode> slots, StorageNode node) {
    int probe = (int) node.getKey();
    while (!slots.compareAndSet(probe & (slots.length() - 1), null, node)) {
      probe++;
    }
  }

  /** Registers a node. Its known replicas stay readable, but are unverified until it reports. */
  synchronized void registerNode(DatanodeIDProto id, Caller caller, UUID clientId)
      throws RemoteError {
    NodeLocation location = NodeLocation.resolveLocation(id, caller, options.topology());
    checkNoConflict(id.getDatanodeUuid(), location, caller);
    StorageNode node = addNode(NodeKeys.computeKey(id.getDatanodeUuid()), RowFormat.MAX_NODE_INDEX);
    if (node == null) {
      throw new RemoteError(
          ErrorType.IO, "Too many storage nodes: limit=" + RowFormat.MAX_NODE_INDEX);
    }

    boolean isUnchanged = node.isLive() && node.getLocation().info().equals(location.info());
    if (node.hasLocation()) {
      nodesByEndpoint.remove(getEndpoint(node.getLocation()), node);
    }
    StorageNode replacedNode = nodesByEndpoint.put(getEndpoint(location), node);
    node.setReplaced(false);
    if (replacedNode != null) {
      replacedNode.setReplaced(
          !node.hasLocation()
              && replacedNode.getLocation().getEndpoint().equals(location.getEndpoint()));
    }
    if (replacedNode != null && replacedNode.isLive()) {
      LOG.warn("Storage node was replaced by one with another UUID: node={}", replacedNode);
      declareDead(replacedNode);
    }
    node.getReports().recordRegistration(clientId);
    node.getHeartbeats().recordArrival(clock.getTimeMillis(), options);
    node.getRegisterBackoff().recordRegistration();
    node.setLocation(location);
    node.setLastContactMillis(clock.getTimeMillis());
    node.setLiveness(StorageNode.Liveness.LIVE);
    nodesByUuid.put(id.getDatanodeUuid(), node);
    if (!isUnchanged) {
      lastJoinMillis = clock.getTimeMillis();
      membershipVersion.incrementAndGet();
      LOG.debug("Registered storage node: node={}, rack={}", node, location.rack());
    }
  }

  /** A refused node repeats its registration, which succeeds once the other node is stale. */
  private void checkNoConflict(String uuid, NodeLocation location, Caller caller)
      throws RemoteError {
    StorageNode node = findNode(NodeKeys.computeKey(uuid));
    if (node != null && node.isResponsive() && !node.getLocation().isRegisteredBy(caller)) {
      throw new RemoteError(
          ErrorType.IO,
          "A live storage node with this UUID has another address or principal: node=" + node);
    }
    StorageNode hostNode = nodesByEndpoint.get(getEndpoint(location));
    if (isSingleNodeHost(location)
        && hostNode != null
        && !hostNode.equals(node)
        && hostNode.isResponsive()) {
      throw new RemoteError(
          ErrorType.IO,
          "address=%s already runs node=%s and is not in security.multi-node-networks"
              .formatted(location.address().getHostAddress(), hostNode));
    }
  }

  /** Without Kerberos, any process on a host could outvote real replicas with invented nodes. */
  private boolean isSingleNodeHost(NodeLocation location) {
    return location.principal() == null && !options.multiNodeHosts().test(location.address());
  }

  /** Returns a value that two live nodes never share. */
  private String getEndpoint(NodeLocation location) {
    return isSingleNodeHost(location)
        ? location.address().getHostAddress()
        : location.getEndpoint();
  }

  void recordContact(StorageNode node) {
    node.setLastContactMillis(clock.getTimeMillis());
    if (!node.isResponsive()) {
      updateLiveness(node);
    }
  }

  /** Declares silent nodes stale or dead. */
  void expireNodes() {
    long deadlineMillis =
        clock.getTimeMillis() - Math.min(options.staleTimeoutMillis(), options.deadTimeoutMillis());
    for (StorageNode node : getNodes()) {
      if (node.isLive() && node.getLastContactMillis() < deadlineMillis) {
        updateLiveness(node);
      }
    }
  }

  private synchronized void updateLiveness(StorageNode node) {
    if (!node.isLive()) {
      return;
    }
    long silenceMillis = clock.getTimeMillis() - node.getLastContactMillis();
    if (silenceMillis > options.deadTimeoutMillis()) {
      LOG.warn(
          "Storage node is dead: node={}, silenceMillis={}, replicaCount={}",
          node,
          silenceMillis,
          node.getReplicaCount());
      declareDead(node);
    } else {
      boolean isStale = silenceMillis > options.staleTimeoutMillis();
      node.setLiveness(isStale ? StorageNode.Liveness.STALE : StorageNode.Liveness.LIVE);
    }
  }

  long getDeclaredDeadCount() {
    return declaredDeadCount.get();
  }

  private void declareDead(StorageNode node) {
    declaredDeadCount.incrementAndGet();
    node.setLiveness(StorageNode.Liveness.DEAD);
    node.getReports().revokeVerification();
    membershipVersion.incrementAndGet();
  }
}
