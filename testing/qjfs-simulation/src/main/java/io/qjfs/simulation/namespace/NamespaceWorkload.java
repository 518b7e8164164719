package io.qjfs.simulation.namespace;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;

import io.qjfs.common.FeatureLevel;
import io.qjfs.common.JournalId;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.simulation.cluster.CheckpointStore;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.cluster.Workload;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.SimulatedThread;
import io.qjfs.simulation.environment.SimulationEnvironment;
import io.qjfs.simulation.fault.FaultInjector;
import io.qjfs.simulation.invariant.Invariants;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.jspecify.annotations.Nullable;

/** Runs a {@link PipelineServer} on each namespace server, with clients and storage nodes. */
public final class NamespaceWorkload implements Workload {
  private static final Checkpoint EMPTY_CHECKPOINT = Checkpoint.createEmpty(FeatureLevel.BASE);
  private static final Checkpoint UPGRADED_CHECKPOINT = Checkpoint.createEmpty(FeatureLevel.LATEST);
  private static final int DIRECTORY_COUNT = 2;
  private static final int FILE_WRITER_COUNT = 4;
  private static final double COPY_PROBABILITY = 0.7;
  private static final long COPY_TIMEOUT_NANOS = SECOND;

  final SimulatedCluster cluster;
  final SimulationEnvironment environment;
  final Invariants invariants;
  final CheckpointStore<Checkpoint> checkpoints;
  final TailedBatches tailedBatches = new TailedBatches();
  final RetryLimits retryLimits;
  final boolean hasStandbyReads;

  /** False for a cluster that is being upgraded, which refuses the newest features. */
  final boolean hasLatestLevel;

  /** Not in every seed, because snapshots disable the compaction of replayed edits. */
  final boolean hasSnapshots;

  /** False makes every server start from its checkpoint. */
  boolean allowsCopies = true;

  private final long maxCallIntervalNanos;
  private final Map<NamespaceNode, PipelineServer> servers = new HashMap<>();
  private final Map<String, SimulatedStorageNode> storageNodes = new TreeMap<>();
  private final List<FileWriterClient> fileWriters = new ArrayList<>();
  private @Nullable StripedWriterClient stripedWriter;
  private boolean hasStorageFaults = true;
  private boolean loadRunning = true;
  private int runningClientCount;
  private int startedChangeCount;
  private long acknowledgedCount;

  private NamespaceWorkload(SimulatedCluster cluster, Invariants invariants) {
    this.cluster = cluster;
    this.environment = cluster.getEnvironment();
    this.invariants = invariants;
    hasStandbyReads = environment.drawBoolean(0.5);
    hasLatestLevel = environment.drawBoolean(0.75);
    hasSnapshots = hasLatestLevel && environment.drawBoolean(0.55);
    checkpoints =
        new CheckpointStore<>(cluster, hasLatestLevel ? UPGRADED_CHECKPOINT : EMPTY_CHECKPOINT);
    cluster.addObserver(tailedBatches);
    retryLimits =
        new RetryLimits(
            (int) environment.drawLogUniform(8, 1024),
            64,
            RetryLimits.DEFAULT.clientExpiryMillis());
    maxCallIntervalNanos = environment.drawLogUniform(50 * MILLISECOND, 400 * MILLISECOND);
  }

  /** Creates the workload and starts its clients and storage nodes. */
  public static Workload start(SimulatedCluster cluster, Invariants invariants) {
    NamespaceWorkload workload = new NamespaceWorkload(cluster, invariants);
    for (String id : FaultInjector.STORAGE_HOSTS) {
      SimulatedStorageNode node = new SimulatedStorageNode(workload, id);
      workload.storageNodes.put(id, node);
      workload.restartPeriodically(node);
    }
    for (int index = 0; index < DIRECTORY_COUNT; index++) {
      VersionedDirectory directory = new VersionedDirectory(workload, "/directory" + index);
      workload.runClient(directory::writeNextVersion);
      workload.runClient(directory::readVersion);
    }
    for (int index = 0; index < FILE_WRITER_COUNT; index++) {
      workload.fileWriters.add(new FileWriterClient(workload, "writer" + index));
      workload.runClient(workload.fileWriters.getLast()::sendNextChange);
    }
    workload.runClient(new FeatureClient(workload)::sendNextCall);
    if (workload.hasLatestLevel) {
      workload.stripedWriter = new StripedWriterClient(workload);
      workload.runClient(workload.stripedWriter::sendNextChange);
    }
    return workload;
  }

  /** Ends the random restarts and pauses of storage nodes. */
  void stopStorageFaults() {
    hasStorageFaults = false;
  }

  boolean hasStorageFaults() {
    return hasStorageFaults;
  }

  private void restartPeriodically(SimulatedStorageNode node) {
    if (loadRunning && hasStorageFaults) {
      node.restart();
      environment.schedule(
          environment.getRandom().nextLong(60 * SECOND), () -> restartPeriodically(node));
    }
  }

  /** Repeats {@code operation}, which runs its argument when it has completed. */
  private void runClient(Consumer<Runnable> operation) {
    if (loadRunning) {
      runningClientCount++;
      environment.schedule(
          environment.getRandom().nextLong(maxCallIntervalNanos),
          () ->
              operation.accept(
                  () -> {
                    runningClientCount--;
                    runClient(operation);
                  }));
    }
  }

  int beginChange() {
    return startedChangeCount++;
  }

  void checkReply(int changeIndex, Reply reply) {
    // Each other client may have had one earlier change in flight.
    int laterChangeCount =
        startedChangeCount - changeIndex + DIRECTORY_COUNT + FILE_WRITER_COUNT + 1;
    invariants
        .exactlyOnce()
        .checkReply(
            changeIndex, reply.toString(), laterChangeCount > retryLimits.maxOutcomeCount());
    environment.countPath(
        reply.isOutcomeUnknown() ? "client.outcome_evicted" : "client.change_checked");
    acknowledgedCount++;
  }

  @Nullable PipelineServer findServer(NamespaceNode node) {
    return servers.get(node);
  }

  SimulatedStorageNode getStorageNode(DatanodeInfoProto location) {
    return Objects.requireNonNull(storageNodes.get(location.getId().getDatanodeUuid()));
  }

  SimulatedStorageNode drawStorageNode() {
    return environment.drawElement(List.copyOf(storageNodes.values()));
  }

  /** Stores a replica on each target of a new block, and returns the block with its length. */
  ExtendedBlockProto writeReplicas(LocatedBlockProto located, long length) {
    ExtendedBlockProto block = located.getB().toBuilder().setNumBytes(length).build();
    BlockProto replica =
        BlockProto.newBuilder()
            .setBlockId(block.getBlockId())
            .setGenStamp(block.getGenerationStamp())
            .setNumBytes(length)
            .build();
    located.getLocsList().forEach(target -> getStorageNode(target).storeReplica(replica));
    return block;
  }

  /** Excludes the replicas whose deletion a node has accepted. */
  long countRetainedReplicas(long blockId) {
    return storageNodes.values().stream().filter(node -> node.retainsReplica(blockId)).count();
  }

  long countReplicas(long blockId) {
    return storageNodes.values().stream()
        .filter(node -> node.getReplicas().containsKey(blockId))
        .count();
  }

  @Override
  public void startServer(NamespaceNode node, SimulatedProcess process) {
    List<NamespaceNode> sources =
        servers.keySet().stream()
            .filter(other -> Objects.requireNonNull(servers.get(other)).isCopySource())
            .sorted(Comparator.comparing(NamespaceNode::getId))
            .toList();
    if (sources.isEmpty() || !allowsCopies || !environment.drawBoolean(COPY_PROBABILITY)) {
      startServer(node, process, null);
    } else {
      copyServer(environment.drawElement(sources), node, process);
    }
  }

  /** Starts from the checkpoint instead if the source dies or pauses. */
  private void copyServer(NamespaceNode source, NamespaceNode node, SimulatedProcess process) {
    SimulatedThread loader = process.createThread();
    loader.schedule(
        COPY_TIMEOUT_NANOS,
        () -> {
          if (!servers.containsKey(node)) {
            environment.countPath("copy.abandoned");
            startServer(node, process, null);
          }
        });
    JournalId journalId = source.getJournalId();
    Objects.requireNonNull(servers.get(source))
        .writeCopy(
            copy ->
                loader.execute(
                    () -> {
                      if (!servers.containsKey(node)) {
                        environment.countPath("copy.completed");
                        node.setCheckpointJournalId(journalId);
                        startServer(node, process, copy);
                      }
                    }));
  }

  private void startServer(NamespaceNode node, SimulatedProcess process, @Nullable StateCopy copy) {
    PipelineServer server = new PipelineServer(this, node, process, copy);
    servers.put(node, server);
    process.addExitHandler(_ -> servers.remove(node));
    server.start();
  }

  @Override
  public void wipeServer(NamespaceNode node) {
    checkpoints.deleteLocalCheckpoint(node);
  }

  @Override
  public long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  @Override
  public void stopLoad() {
    loadRunning = false;
  }

  @Override
  public @Nullable String findOutstandingWork() {
    if (runningClientCount > 0) {
      return "calls are unanswered: clientCount=" + runningClientCount;
    }
    for (FileWriterClient writer : fileWriters) {
      String defect = writer.findReplicationDefect();
      if (defect != null) {
        return defect;
      }
    }
    return stripedWriter == null ? null : stripedWriter.findRedundancyDefect();
  }
}
