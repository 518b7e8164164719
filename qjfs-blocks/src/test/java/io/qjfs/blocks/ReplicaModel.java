package io.qjfs.blocks;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.node.FaultDomain.Spread;
import io.qjfs.blocks.node.NodeRoster;
import io.qjfs.blocks.node.NodeRoster.Rule;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.protocol.FakeCall;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NNHAStatusHeartbeatProto;

/** The servers, storage nodes and faults of {@link ReplicaSafetyTest}. */
final class ReplicaModel {
  private ReplicaModel() {}

  static final class Server {
    final long minChecksumReplicas;
    final Map<String, String> topology;
    TestServer process;
    int appliedEditCount;

    Server(long minChecksumReplicas, Map<String, String> topology) {
      this.topology = topology;
      this.minChecksumReplicas = minChecksumReplicas;
      process = createProcess();
    }

    TestServer createProcess() {
      return new TestServer(
              options ->
                  options
                      .setHeartbeatInterval(Duration.ofSeconds(1))
                      .setStaleTimeout(Duration.ofSeconds(10))
                      .setDeadTimeout(Duration.ofSeconds(20))
                      .setTransferTimeout(Duration.ofSeconds(5))
                      .setMinChecksumReplicas(minChecksumReplicas)
                      .setTopology(topology)
                      .setMaxDeferredReplicas(4))
          .finishEmptyLoad();
    }
  }

  static final class Node {
    final TestNode storage;
    final List<Session> sessions = new ArrayList<>();

    /** Block IDs of the deletions that wait for the disk. Reports still list these replicas. */
    final List<Long> acceptedDeletions = new ArrayList<>();

    final Set<Long> corruptBlockIds = new HashSet<>();

    /** By block ID: the deletion commands sent, less the replicas deleted. */
    final Map<Long, Integer> unusedCommandCounts = new HashMap<>();

    /**
     * Replicas that a repeated command for an earlier copy may delete, which no server can know.
     */
    final Set<Long> recreatedBlockIds = new HashSet<>();

    final Map<Long, byte[]> heartbeats = new HashMap<>();

    boolean isDiskStalled;
    boolean isStopped;
    Rule rule;
    Session activeSession;
    long activeTxid;

    Node(TestNode storage) {
      this.storage = storage;
    }

    /** Only the free space changes in this model. */
    byte[] encodeHeartbeat(boolean requestsLease) {
      return heartbeats.computeIfAbsent(
          2 * storage.remainingBytes + (requestsLease ? 1 : 0),
          _ -> storage.buildHeartbeat(requestsLease).toByteArray());
    }

    boolean isWritable() {
      return rule == null && !isStopped;
    }

    void recordChange(StoredReplica replica) {
      sessions.forEach(session -> session.unreportedChanges.put(replica.blockId(), replica));
    }
  }

  /** One node's connection to one server. It sends nothing while it awaits a heartbeat reply. */
  static final class Session {
    final Node node;
    final Server server;
    final Map<Long, StoredReplica> unreportedChanges = new TreeMap<>();
    final Queue<DatanodeCommandProto> commands = new ArrayDeque<>();
    FakeCall pendingHeartbeat;
    HeartbeatResponseProto pendingReply;
    long traceHash;
    long leaseId;
    boolean isReportDue;
    boolean isPartitioned;
    boolean isExecutionStalled;

    Session(Node node, Server server) {
      this.node = node;
      this.server = server;
    }

    void exchangeHeartbeat() {
      if (pendingHeartbeat == null) {
        pendingHeartbeat =
            server.process.sendCall(
                "sendHeartbeat", node.encodeHeartbeat(isReportDue && leaseId == 0));
        pendingReply = pendingHeartbeat.parseReply(HeartbeatResponseProto.parser());
        for (DatanodeCommandProto command : pendingReply.getCmdsList()) {
          if (command.getBlkCmd().getAction() == BlockCommandProto.Action.INVALIDATE) {
            command
                .getBlkCmd()
                .getBlocksList()
                .forEach(
                    block -> node.unusedCommandCounts.merge(block.getBlockId(), 1, Integer::sum));
          }
        }
        return;
      }
      HeartbeatResponseProto reply = pendingReply;
      traceHash = 31 * traceHash + Arrays.hashCode(pendingHeartbeat.reply);
      pendingHeartbeat = null;
      if (reply.getFullBlockReportLeaseId() != 0) {
        leaseId = reply.getFullBlockReportLeaseId();
      }
      boolean claimsActive =
          reply.getHaStatus().getState() == NNHAStatusHeartbeatProto.State.ACTIVE;
      if (claimsActive && reply.getHaStatus().getTxid() > node.activeTxid) {
        node.activeSession = this;
        node.activeTxid = reply.getHaStatus().getTxid();
      } else if (!claimsActive && node.activeSession == this) {
        node.activeSession = null;
      }
      commands.addAll(reply.getCmdsList());
    }

    void sendReports() {
      if (pendingHeartbeat != null
          || server.process.sendCall(
                      "blockReceivedAndDeleted",
                      node.storage.buildIncrementalReport(unreportedChanges.values()))
                  .error
              != null) {
        return;
      }
      unreportedChanges.clear();
      if (leaseId != 0 && server.process.trySendFullReport(node.storage, leaseId)) {
        leaseId = 0;
        isReportDue = false;
      }
    }

    void registerNode() {
      server.process.registerNode(node.storage);
      leaseId = 0;
      isReportDue = true;
    }

    void dropMessages() {
      pendingHeartbeat = null;
      commands.clear();
    }
  }

  static class Scenario implements AutoCloseable {
    private static final int BLOCK_COUNT = 8;

    final TestJournal journal = new TestJournal();
    final Random random;
    final int diskStallTenths;
    final List<Server> servers;
    final List<Node> nodes;
    final int minReplication;
    final List<Session> sessions = new ArrayList<>();
    final List<Consumer<TestServer>> committedEdits = new ArrayList<>();
    final Map<Long, Integer> replicationByBlock = new TreeMap<>();
    final Map<Long, Integer> lowestReplicationByBlock = new TreeMap<>();
    final Map<Node, StorageNode> journaledNodes = new HashMap<>();
    final Set<Long> narrowedBlockIds = new HashSet<>();
    Server active;
    long epoch;
    long nextBlockId = BlockIds.FIRST_ID;
    int liveDeletionCount;
    boolean hasCorruption;

    Scenario(long seed, long minChecksumReplicas, int minReplication) {
      this(
          seed,
          minChecksumReplicas,
          minReplication,
          TestNode.createNodes(
              minReplication + 3, minReplication == 1 ? 2 : 1 + Math.floorMod(seed, 3)),
          false);
    }

    /** With a journaled topology, each server's configuration has a random one. */
    Scenario(
        long seed,
        long minChecksumReplicas,
        int minReplication,
        List<TestNode> storages,
        boolean isTopologyJournaled) {
      this.minReplication = minReplication;
      random = new Random(seed);
      nodes = storages.stream().map(Node::new).toList();
      servers =
          Stream.generate(
                  () ->
                      new Server(
                          minChecksumReplicas, isTopologyJournaled ? drawTopology() : Map.of()))
              .limit(3)
              .toList();
      if (isTopologyJournaled) {
        journalTopology(storages);
      }
      diskStallTenths = random.nextInt(11);
      for (Node node : nodes) {
        servers.forEach(server -> node.sessions.add(new Session(node, server)));
        sessions.addAll(node.sessions);
      }
      promoteServer(servers.getFirst());
    }

    Map<String, String> drawTopology() {
      Map<String, String> topology = new HashMap<>();
      for (Node node : nodes) {
        topology.put(
            node.storage.getHostName(), "/%d/%d".formatted(random.nextInt(2), random.nextInt(2)));
      }
      return topology;
    }

    void journalTopology(List<TestNode> storages) {
      try (TestServer source = new TestServer().finishEmptyLoad()) {
        storages.forEach(source::registerNode);
        source.journalRoster();
        nodes.forEach(node -> journaledNodes.put(node, source.registry.findNode(node.storage.key)));
        NodeRoster roster = source.registry.getRoster();
        committedEdits.add(server -> server.manager.getNodeAdministration().setRoster(roster));
      }
    }

    /** Returns the widest spread in the journaled topology. */
    Spread computeSpread(Predicate<Node> filter) {
      List<StorageNode> members = nodes.stream().filter(filter).map(journaledNodes::get).toList();
      return Stream.of(Spread.ZONES, Spread.RACKS)
          .filter(spread -> spread.isReachedBy(members))
          .findFirst()
          .orElse(Spread.NONE);
    }

    void checkSpreadRemains(long blockId) {
      if (!journaledNodes.isEmpty()
          && replicationByBlock.containsKey(blockId)
          && !narrowedBlockIds.contains(blockId)) {
        Predicate<Node> isHolder = node -> node.storage.replicas.containsKey(blockId);
        assertThat(computeSpread(isHolder.and(node -> !node.acceptedDeletions.contains(blockId))))
            .as("spread of blockId=%d after its accepted deletions", blockId)
            .isEqualTo(computeSpread(isHolder));
      }
    }

    /** Erases a decommissioned node, on which pending deletions may have relied for the spread. */
    void eraseNode(Node node) {
      narrowedBlockIds.addAll(node.storage.replicas.keySet());
      node.storage.replicas.clear();
    }

    void checkSpreadIsRestored() {
      for (long blockId : replicationByBlock.keySet()) {
        assertThat(computeSpread(node -> node.storage.replicas.containsKey(blockId)))
            .as("spread of blockId=%d", blockId)
            .isEqualTo(computeSpread(_ -> true));
      }
    }

    <T> T chooseElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }

    /** Corrupts one replica of each block, and tells only the active. */
    void corruptReplicas() {
      for (int i = 0; i < BLOCK_COUNT; i++) {
        changeNamespace();
      }
      runWithoutFaults(10, false);
      hasCorruption = true;
      for (long blockId : replicationByBlock.keySet()) {
        Node holder =
            chooseElement(
                nodes.stream().filter(node -> node.storage.replicas.containsKey(blockId)).toList());
        holder.corruptBlockIds.add(blockId);
        active.process.manager.reportBadReplica(
            blockId, INITIAL_GENERATION_STAMP, holder.storage.key);
        lowestReplicationByBlock.merge(blockId, -1, Integer::sum);
      }
      active.process.advanceSeconds(1);
    }

    void checkCorruptReplicasAreExcluded(Node node) {
      for (long blockId : node.corruptBlockIds) {
        if (!active.process.locateBlock(blockId).getCorrupt()) {
          assertThat(active.process.getLocations(blockId))
              .as("locations of blockId=%d", blockId)
              .doesNotContain(node.storage.uuid);
        }
      }
    }

    void runFaults(int stepCount) {
      for (int step = 0; step < stepCount; step++) {
        Session session = chooseElement(sessions);
        checkCorruptReplicasAreExcluded(session.node);
        int choice = random.nextInt(100);
        if (choice < 2) {
          injectFault(session);
        } else if (choice < 4 && !hasCorruption) {
          changeNamespace();
        } else if (choice < 8) {
          session.server.process.advanceSeconds(1);
        } else if (choice < 10) {
          applyEdits(session.server, random.nextInt(8));
        } else if (session.node.isStopped) {
          if (session.node.rule == null && choice == 10) {
            restartNode(session.node);
          }
        } else if (choice < 16 && !session.node.isDiskStalled) {
          finishDeletion(session.node);
        } else if (choice < 30 && !session.isExecutionStalled) {
          executeCommand(session);
        } else if (choice < 50 && !session.isPartitioned) {
          session.sendReports();
        } else if (!session.isPartitioned) {
          session.exchangeHeartbeat();
        }
      }
    }

    void injectFault(Session session) {
      switch (random.nextInt(40)) {
        case 0, 1 -> promoteServer(session.server);
        case 2 -> restartServer(session.server);
        case 3 -> restartNode(session.node);
        case 4, 5 -> {
          if (session.server != active) {
            session.server.process.manager.becomeStandby();
          }
        }
        case 6, 7 -> session.pendingHeartbeat = null;
        case 8, 9, 10, 11 -> session.isReportDue = true;
        default -> {
          session.isPartitioned = random.nextInt(5) == 0;
          session.isExecutionStalled = random.nextInt(5) == 0;
          session.node.isDiskStalled = random.nextInt(10) < diskStallTenths;
          // Free space decides which excess replica a server prefers to delete.
          session.node.storage.remainingBytes = random.nextLong(1 << 20, 1 << 30);
        }
      }
    }

    void restartNode(Node node) {
      node.isStopped = false;
      node.activeSession = null;
      node.activeTxid = 0;
      node.acceptedDeletions.clear();
      for (Session session : node.sessions) {
        session.dropMessages();
        session.unreportedChanges.clear();
        session.registerNode();
      }
    }

    /** The previous active is not told, and learns of it only when a confirm round fails. */
    void promoteServer(Server server) {
      applyEdits(server, committedEdits.size());
      active = server;
      long claimedEpoch = ++epoch;
      server.process.journal = journal;
      journal.changeWriter(server.process.manager);
      server.process.manager.becomeActive(
          claimedEpoch,
          () ->
              claimedEpoch == epoch
                  ? CompletableFuture.completedFuture(null)
                  : CompletableFuture.failedFuture(new IOException("fenced")));
    }

    void restartServer(Server server) {
      server.process.close();
      server.process = server.createProcess();
      server.appliedEditCount = 0;

      if (server == active) {
        promoteServer(chooseElement(servers));
      }
    }

    void applyEdits(Server server, int maxCount) {
      for (int i = 0; i < maxCount && server.appliedEditCount < committedEdits.size(); i++) {
        committedEdits.get(server.appliedEditCount++).accept(server.process);
      }
    }

    void changeNamespace() {
      int replication = minReplication + random.nextInt(3);
      if (nodes.stream().filter(Node::isWritable).count() < replication) {
        return;
      }
      if (replicationByBlock.size() < BLOCK_COUNT) {
        long blockId = nextBlockId++;
        List<Node> targets =
            random
                .ints(0, nodes.size())
                .distinct()
                .mapToObj(nodes::get)
                .filter(Node::isWritable)
                .limit(replication)
                .toList();
        committedEdits.add(
            server ->
                server.addOpenBlock(blockId, targets.stream().map(node -> node.storage).toList()));
        committedEdits.add(server -> server.completeBlock(blockId, replication));
        targets.forEach(node -> node.recordChange(node.storage.storeReplica(blockId)));
        setReplication(blockId, replication);
      } else {
        long blockId = chooseElement(List.copyOf(replicationByBlock.keySet()));
        if (random.nextInt(10) == 0) {
          committedEdits.add(
              server -> server.listener.onBlockRemoved(blockId, INITIAL_GENERATION_STAMP));
          replicationByBlock.remove(blockId);
        } else {
          committedEdits.add(server -> server.completeBlock(blockId, replication));
          setReplication(blockId, replication);
        }
      }
      applyEdits(active, committedEdits.size());
    }

    void setReplication(long blockId, int replication) {
      replicationByBlock.put(blockId, replication);
      lowestReplicationByBlock.merge(blockId, replication, Math::min);
    }

    void executeCommand(Session session) {
      DatanodeCommandProto command = session.commands.poll();
      if (command == null) {
        return;
      }
      if (command.hasRegisterCmd()) {
        session.registerNode();
      }
      Node node = session.node;
      BlockCommandProto blocks = command.getBlkCmd();
      for (int i = 0; i < blocks.getBlocksCount() && node.activeSession == session; i++) {
        long blockId = blocks.getBlocks(i).getBlockId();
        if (!node.storage.replicas.containsKey(blockId)) {
          continue;
        }
        if (blocks.getAction() == BlockCommandProto.Action.TRANSFER) {
          blocks.getTargets(i).getDatanodesList().stream()
              .filter(_ -> !node.corruptBlockIds.contains(blockId))
              .forEach(target -> copyReplica(blockId, target.getId().getDatanodeUuid()));
        } else {
          node.acceptedDeletions.add(blockId);
          checkReplicasRemain(blockId);
          checkSpreadRemains(blockId);
        }
      }
    }

    /** Every accepted deletion may take effect now, so the required replicas must have none. */
    void checkReplicasRemain(long blockId) {
      if (replicationByBlock.containsKey(blockId)) {
        assertThat(nodes)
            .as("nodes that keep live blockId=%d", blockId)
            .filteredOn(
                node ->
                    node.storage.replicas.containsKey(blockId)
                        && !node.corruptBlockIds.contains(blockId)
                        && !node.acceptedDeletions.contains(blockId))
            .hasSizeGreaterThanOrEqualTo(lowestReplicationByBlock.get(blockId))
            .anyMatch(node -> !node.isStopped);
      }
    }

    void finishDeletion(Node node) {
      if (!node.acceptedDeletions.isEmpty()) {
        long blockId = node.acceptedDeletions.remove(random.nextInt(node.acceptedDeletions.size()));
        StoredReplica replica = node.storage.replicas.remove(blockId);
        if (replica != null) {
          node.recordChange(replica.withState(ReplicaState.DELETED));
          node.corruptBlockIds.remove(blockId);
          node.unusedCommandCounts.merge(blockId, -1, Integer::sum);
          liveDeletionCount += replicationByBlock.containsKey(blockId) ? 1 : 0;
        }
      }
    }

    void copyReplica(long blockId, String targetUuid) {
      for (Node node : nodes) {
        if (node.storage.uuid.equals(targetUuid) && !node.storage.replicas.containsKey(blockId)) {
          node.recordChange(node.storage.storeReplica(createReplica(blockId)));
          if (node.unusedCommandCounts.getOrDefault(blockId, 0) > 0) {
            node.recreatedBlockIds.add(blockId);
          }
        }
      }
    }

    StoredReplica createReplica(long blockId) {
      return StoredReplica.createFinalized(blockId);
    }

    List<String> findHolders(long blockId) {
      return nodes.stream()
          .filter(node -> node.storage.replicas.containsKey(blockId))
          .map(node -> node.storage.uuid)
          .toList();
    }

    /**
     * Replicas whose deletion is pending must have been replaced, also after a raised replication.
     */
    void checkReplicationWhileDisksAreStalled() {
      runWithoutFaults(60, true);
      replicationByBlock.forEach(
          (blockId, replication) -> {
            List<Node> candidates =
                nodes.stream()
                    .filter(
                        node ->
                            !node.storage.replicas.containsKey(blockId)
                                || !node.acceptedDeletions.contains(blockId)
                                || node.recreatedBlockIds.contains(blockId))
                    .toList();
            assertThat(candidates)
                .as("durable holders of blockId=%d", blockId)
                .filteredOn(node -> node.storage.replicas.containsKey(blockId))
                .hasSizeGreaterThanOrEqualTo(Math.min(replication, candidates.size()));
          });
    }

    void runWithoutFaults(int seconds, boolean areDisksStalled) {
      servers.forEach(server -> applyEdits(server, committedEdits.size()));
      for (int second = 0; second < seconds; second++) {
        servers.forEach(server -> server.process.advanceSeconds(1));
        for (Session session : sessions) {
          // One periodic report finds the orphans whose deletion command was lost.
          session.isReportDue |= second == 10;
          do {
            session.exchangeHeartbeat();
          } while (session.pendingHeartbeat != null);
          while (!session.commands.isEmpty()) {
            executeCommand(session);
          }
          while (!areDisksStalled && !session.node.acceptedDeletions.isEmpty()) {
            finishDeletion(session.node);
          }
          session.sendReports();
        }
      }
    }

    void checkConvergence() {
      runWithoutFaults(120, false);
      if (hasCorruption
          && replicationByBlock.entrySet().stream()
              .anyMatch(block -> findHolders(block.getKey()).size() > block.getValue())) {
        // A new copy on the node of a deleted replica justifies no deletion for 1,200 heartbeats.
        runWithoutFaults(1200, false);
      }
      assertThat(journal.records).isEmpty();
      nodes.forEach(node -> assertThat(node.corruptBlockIds).isEmpty());
      nodes.forEach(
          node ->
              assertThat(node.storage.replicas.keySet()).isSubsetOf(replicationByBlock.keySet()));
      replicationByBlock.forEach(
          (blockId, replication) -> {
            List<String> holders = findHolders(blockId);
            assertThat(holders).as("holders of blockId=%d", blockId).hasSize(replication);
            // A former active may keep a corrupt state until its next takeover.
            (hasCorruption ? List.of(active) : servers)
                .forEach(
                    server ->
                        assertThat(server.process.getLocations(blockId))
                            .containsExactlyInAnyOrderElementsOf(holders));
          });
    }

    @Override
    public void close() {
      servers.forEach(server -> server.process.close());
    }
  }
}
