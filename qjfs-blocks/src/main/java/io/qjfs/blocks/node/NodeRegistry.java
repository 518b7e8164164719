package io.qjfs.blocks.node;

import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto.AdminState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assigns node indexes and tracks registration and liveness. Lookups take no lock. */
public final class NodeRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRegistry.class);
  private static final int INITIAL_CAPACITY = 16;
  private static final int HASH_SLOTS_PER_NODE = 8;

  /** Above the three intervals after which a blocked DataNode sends a lifeline. */
  private static final int MOVE_TIMEOUT_HEARTBEATS = 4;

  /** Nodes that only an edit or a heartbeat names leave the other indexes to registrations. */
  private static final int MAX_UNREGISTERED_INDEX = StorageNode.MAX_INDEX / 4 * 3;

  private final BlockOptions options;
  private final ServiceClock clock;
  private final Map<String, StorageNode> nodesByUuid = new ConcurrentHashMap<>();
  private final Map<String, StorageNode> nodesByEndpoint = new HashMap<>();
  private final AtomicLong membershipVersion = new AtomicLong();
  private final AtomicLong declaredDeadCount = new AtomicLong();
  private final AtomicLong declaredStaleCount = new AtomicLong();
  private final AtomicLongArray entryCounts = StorageNode.createEntryCounts();
  private final LocationTable locationTable = new LocationTable();
  private final NodeEventLog eventLog = new NodeEventLog();

  /** The node with index i is at position i - 1. */
  private volatile StorageNode[] nodes = new StorageNode[INITIAL_CAPACITY];

  private volatile int nodeCount;

  /** Open addressing, because the sequencer resolves three keys per new block. */
  private volatile AtomicReferenceArray<@Nullable StorageNode> nodesByKey =
      new AtomicReferenceArray<>(INITIAL_CAPACITY * HASH_SLOTS_PER_NODE);

  private volatile long lastJoinMillis;
  private volatile NodeRoster roster = NodeRoster.EMPTY;

  private volatile Map<String, String> topology;

  public NodeRegistry(BlockOptions options, ServiceClock clock) {
    topology = options.topology();
    this.options = options;
    this.clock = clock;
  }

  public LocationTable getLocationTable() {
    return locationTable;
  }

  public NodeEventLog getEventLog() {
    return eventLog;
  }

  public StorageNode getNode(int nodeIndex) {
    return nodes[nodeIndex - 1];
  }

  /** Returns every node, in index order. */
  public List<StorageNode> getNodes() {
    int count = nodeCount;
    return Arrays.asList(nodes).subList(0, count);
  }

  /**
   * Returns a counter that changes with the set of live nodes, their locations and their
   * administrative states.
   */
  public long getMembershipVersion() {
    return membershipVersion.get();
  }

  /** Returns when a node that was not live last registered. */
  public long getLastJoinMillis() {
    return lastJoinMillis;
  }

  public @Nullable StorageNode findNode(long key) {
    AtomicReferenceArray<@Nullable StorageNode> slots = nodesByKey;
    for (int probe = (int) key; ; probe++) {
      StorageNode node = slots.get(probe & (slots.length() - 1));
      if (node == null || node.getKey() == key) {
        return node;
      }
    }
  }

  /** Returns the distinct nodes among {@code keys} that have ever registered, in a mutable list. */
  public List<StorageNode> findRegisteredNodes(long[] keys) {
    List<StorageNode> found = new ArrayList<>();
    for (long key : keys) {
      StorageNode node = findNode(key);
      if (node != null && node.hasLocation() && !found.contains(node)) {
        found.add(node);
      }
    }
    return found;
  }

  /** Returns the node if it is live and the sender of {@code call} has registered it. */
  public @Nullable StorageNode findLiveNode(String uuid, RpcCall call) {
    StorageNode node = nodesByUuid.get(uuid);
    if (node == null || !node.isLive() || !node.getLocation().isRegisteredBy(call.getCaller())) {
      return null;
    }
    if (!node.getHeartbeats().hasArrival()) {
      // The first call of a node whose registration was copied.
      node.getReports().confirmCopiedProcess(getClientId(call));
      node.getHeartbeats().recordArrival(clock.getTimeMillis(), options);
    }
    return node;
  }

  /**
   * Returns whether a node that {@link #findLiveNode} has not found will send a full report, which
   * supersedes its incremental ones. False if another caller has the UUID's registration.
   */
  public boolean expectFullReport(String uuid) {
    StorageNode node = nodesByUuid.get(uuid);
    if (node == null || !node.isLive()) {
      return true;
    }
    boolean isUnconfirmedCopy = !node.getHeartbeats().hasArrival();
    if (isUnconfirmedCopy) {
      node.getReports().requireReport();
    }
    return isUnconfirmedCopy;
  }

  /** Returns the ID that a DataNode draws at its start, and sends to every server. */
  public static UUID getClientId(RpcCall call) {
    return new UUID(call.getClientIdHigh(), call.getClientIdLow());
  }

  /** Returns the node, adding it as unregistered if necessary, or null if no index is free. */
  public @Nullable StorageNode findOrAddNode(long key) {
    StorageNode node = findNode(key);
    return node != null ? node : addNode(key, MAX_UNREGISTERED_INDEX);
  }

  public synchronized @Nullable StorageNode addNode(long key, int maxNewIndex) {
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
    node = createNode(count + 1, key);
    nodes[count] = node;
    nodeCount = count + 1;
    insertNode(nodesByKey, node);
    return node;
  }

  private StorageNode createNode(int nodeIndex, long key) {
    eventLog.logAddition(nodeIndex, key);
    var node = new StorageNode(nodeIndex, key, entryCounts, locationTable);
    node.getReports().setInvalidationListener(() -> eventLog.logInvalidation(nodeIndex));
    return node;
  }

  private @Nullable StorageNode reuseNode(long key) {
    for (StorageNode node : getNodes()) {
      if (!node.isLive()
          && !node.isCountEstimated()
          && node.getEntryCount() == 0
          && node.getReports().deferredReplicas.getMinBlockId() == Long.MAX_VALUE) {
        if (node.hasLocation()) {
          nodesByUuid.remove(node.getLocation().info().getId().getDatanodeUuid(), node);
          nodesByEndpoint.remove(getEndpoint(node.getLocation()), node);
        }
        node.setLiveness(StorageNode.Liveness.UNREGISTERED);
        // A new object, so that the new node inherits neither the address nor the report state.
        var newNode = createNode(node.getIndex(), key);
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
  public synchronized StorageNode registerNode(DatanodeIDProto id, Caller caller, UUID clientId)
      throws RemoteError {
    NodeLocation location = NodeLocation.resolveLocation(id, caller, topology);
    checkNoConflict(id.getDatanodeUuid(), location, caller);
    StorageNode node = addNode(NodeKeys.computeKey(id.getDatanodeUuid()), StorageNode.MAX_INDEX);
    if (node == null) {
      throw new RemoteError(ErrorType.IO, "Too many storage nodes: limit=" + StorageNode.MAX_INDEX);
    }

    boolean isUnchanged = node.isLive() && node.getLocation().info().equals(location.info());
    if (node.hasLocation()) {
      nodesByEndpoint.remove(getEndpoint(node.getLocation()), node);
    }
    StorageNode replacedNode = nodesByEndpoint.put(getEndpoint(location), node);
    node.setForgotten(false);
    if (replacedNode != null) {
      // Only a new UUID can be the same node with an empty disk.
      replacedNode.setForgotten(
          !node.hasLocation()
              && replacedNode.getLocation().getEndpoint().equals(location.getEndpoint()));
    }
    if (replacedNode != null && replacedNode.isLive()) {
      LOG.warn("Storage node was replaced by one with another UUID: node={}", replacedNode);
      declareDead(replacedNode);
    }

    node.setAdminState(roster.getAdminState(node.getKey(), id));
    node.getReports().recordRegistration(clientId);
    node.getHeartbeats().recordArrival(clock.getTimeMillis(), options);
    node.getRegisterBackoff().recordRegistration();
    node.resolveDomain(roster, location.rack());
    node.setLocation(location);
    node.setLastContactMillis(clock.getTimeMillis());
    node.setSilent(false);
    node.setLiveness(StorageNode.Liveness.LIVE);
    nodesByUuid.put(id.getDatanodeUuid(), node);
    if (!isUnchanged) {
      lastJoinMillis = clock.getTimeMillis();
      membershipVersion.incrementAndGet();
      LOG.debug("Registered storage node: node={}, rack={}", node, location.rack());
    }
    return node;
  }

  /** A refused node repeats its registration, which succeeds once the other node is stale. */
  private void checkNoConflict(String uuid, NodeLocation location, Caller caller)
      throws RemoteError {
    StorageNode node = findNode(NodeKeys.computeKey(uuid));
    if (node != null
        && isInContact(node)
        && !node.getLocation().isRegisteredBy(caller)
        && !mayHaveMoved(node, location)) {
      throw new RemoteError(
          ErrorType.IO,
          "A live storage node with this UUID has another address or principal: node=" + node);
    }
    StorageNode hostNode = nodesByEndpoint.get(getEndpoint(location));
    if (isSingleNodeHost(location)
        && hostNode != null
        && !hostNode.equals(node)
        && isInContact(hostNode)) {
      throw new RemoteError(
          ErrorType.IO,
          "address=%s already runs node=%s and is not in security.multi-node-networks"
              .formatted(location.address().getHostAddress(), hostNode));
    }
  }

  /**
   * Returns whether the node's process has ended, so that it may have restarted at {@code
   * location}.
   */
  private boolean mayHaveMoved(StorageNode node, NodeLocation location) {
    long silenceMillis =
        clock.getTimeMillis() - Math.max(node.getLastContactMillis(), node.getLastLifelineMillis());
    return Objects.equals(node.getLocation().principal(), location.principal())
        && (node.getConnection().isClosed()
            || silenceMillis > MOVE_TIMEOUT_HEARTBEATS * options.heartbeatIntervalMillis());
  }

  /** A copied address may be one that the node uses only toward the other server. */
  private static boolean isInContact(StorageNode node) {
    return node.isResponsive() && node.getHeartbeats().hasArrival();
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

  public void recordContact(StorageNode node) {
    node.setLastContactMillis(clock.getTimeMillis());
    if (!node.hasTimelyHeartbeats()) {
      updateLiveness(node);
    }
  }

  /** Declares nodes silent, stale or dead. */
  public void expireNodes() {
    long deadlineMillis =
        clock.getTimeMillis() - Math.min(options.staleTimeoutMillis(), options.deadTimeoutMillis());
    for (StorageNode node : getNodes()) {
      if (node.isLive()
          && (node.getLastContactMillis() < deadlineMillis
              || node.hasTimelyHeartbeats() == hasMissedTwoHeartbeats(node))) {
        updateLiveness(node);
      }
    }
  }

  private boolean hasMissedTwoHeartbeats(StorageNode node) {
    long intervalMillis = options.heartbeatIntervalMillis();
    return clock.getTimeMillis() - node.getLastContactMillis() > 2 * intervalMillis
        && node.getHeartbeats().isOverdue(clock.getTimeMillis() - intervalMillis);
  }

  private synchronized void updateLiveness(StorageNode node) {
    if (!node.isLive()) {
      return;
    }
    node.setSilent(hasMissedTwoHeartbeats(node));
    long silenceMillis = clock.getTimeMillis() - node.getLastContactMillis();
    // A node in maintenance stays stale, so that its blocks are not copied.
    // So does one that sends only lifelines: it serves its replicas, but its reports are late.
    if (silenceMillis > options.deadTimeoutMillis()
        && clock.getTimeMillis() - node.getLastLifelineMillis() > options.deadTimeoutMillis()
        && node.getAdminState() != AdminState.IN_MAINTENANCE) {
      LOG.warn(
          "Storage node is dead: node={}, silenceMillis={}, replicaCount={}",
          node,
          silenceMillis,
          node.getReplicaCount());
      declareDead(node);
    } else {
      boolean isStale = silenceMillis > options.staleTimeoutMillis();
      boolean wasResponsive = node.isResponsive();
      node.setLiveness(isStale ? StorageNode.Liveness.STALE : StorageNode.Liveness.LIVE);
      if (isStale && wasResponsive) {
        declaredStaleCount.incrementAndGet();
      }
    }
  }

  /** Returns the configured rack of each address or host name. */
  public Map<String, String> getTopology() {
    return topology;
  }

  /** Applies {@code newTopology} and the current multi-node hosts to the registered nodes. */
  synchronized void reloadHosts(Map<String, String> newTopology) {
    topology = newTopology;
    List<StorageNode> endpointOwners = List.copyOf(nodesByEndpoint.values());
    nodesByEndpoint.clear();
    for (StorageNode node : endpointOwners) {
      nodesByEndpoint.merge(
          getEndpoint(node.getLocation()),
          node,
          (first, second) -> first.isLive() ? first : second);
    }
    for (StorageNode node : getNodes()) {
      NodeLocation location = node.hasLocation() ? node.getLocation().resolveRack(topology) : null;
      if (location != null && !location.rack().equals(node.getLocation().rack())) {
        node.resolveDomain(roster, location.rack());
        node.setLocation(location);
      }
    }
    membershipVersion.incrementAndGet();
  }

  public NodeRoster getRoster() {
    return roster;
  }

  /** Applies a committed roster, unless a later one has been applied. */
  synchronized void setRoster(NodeRoster next) {
    if (next.version() <= roster.version()) {
      return;
    }
    for (StorageNode node : getNodes()) {
      boolean isKnown = next.knownNodes().containsKey(node.getKey());
      if (isKnown != roster.knownNodes().containsKey(node.getKey())
          && (!isKnown || node.isLive())) {
        node.setForgotten(!isKnown);
      }
      if (node.hasLocation()) {
        node.resolveDomain(next, node.getLocation().rack());
        changeAdminState(
            node, next.getAdminState(node.getKey(), node.getLocation().info().getId()));
      }
    }
    roster = next;
    membershipVersion.incrementAndGet();
  }

  private static void changeAdminState(StorageNode node, AdminState state) {
    if (state == AdminState.NORMAL && !node.isInService()) {
      // The operator may have stopped the node, which is not stale yet.
      node.getReports().revokeVerification();
    }
    node.setAdminState(state);
  }

  public long getDeclaredStaleCount() {
    return declaredStaleCount.get();
  }

  public long getDeclaredDeadCount() {
    return declaredDeadCount.get();
  }

  private void declareDead(StorageNode node) {
    declaredDeadCount.incrementAndGet();
    node.setLiveness(StorageNode.Liveness.DEAD);
    node.getReports().revokeVerification();
    membershipVersion.incrementAndGet();
  }
}
