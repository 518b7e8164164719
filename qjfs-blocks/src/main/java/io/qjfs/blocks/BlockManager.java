package io.qjfs.blocks;

import io.netty.buffer.ByteBuf;
import io.qjfs.blocks.token.BlockTokens;
import io.qjfs.blocks.transfer.ReplicaReader;
import io.qjfs.common.StorageIdentity;
import io.qjfs.common.ThreadScheduling;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.protocol.RpcCall;
import io.qjfs.store.BlockConstruction;
import io.qjfs.store.BlockListener;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DatanodeStorageReportProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageReportProto;
import org.jspecify.annotations.Nullable;

/**
 * Block locations and storage node management for one namespace store.
 *
 * <p>Give {@link #getBlockListener} to the store, load the checkpoint, and call {@link
 * #finishLoad}. Storage nodes may call at any time.
 */
public final class BlockManager implements BlockService, AutoCloseable {
  private static final long MAINTENANCE_INTERVAL_MILLIS = 20;
  private static final long EDIT_INTERVAL_MILLIS = 10;
  private static final long VERIFICATION_INTERVAL_MILLIS = 100;

  private final BlockContext context;
  private final BlockIdAllocator allocator;

  private final ReplicaUpdater updater;
  private final ReportProcessor reportProcessor;
  private final DatanodeService datanodeService;
  private final BlockMaintenance maintenance;
  private final BlockLocator locator;
  private final OpenBlockLocator openBlockLocator;
  private final List<ExecutorService> ownedExecutors = new ArrayList<>();

  /**
   * Creates a manager without threads. The caller invokes {@link #runMaintenance}.
   *
   * @param workers runs block reports
   * @param randomSource returns the generator for the calling thread
   */
  public BlockManager(
      BlockOptions options,
      LongSupplier nanoClock,
      Executor workers,
      Supplier<RandomGenerator> randomSource) {
    context = new BlockContext(options, nanoClock, randomSource);
    allocator = new BlockIdAllocator(context.index, options.minReusableSlots());

    updater = new ReplicaUpdater(context);
    reportProcessor = new ReportProcessor(context, updater, workers);
    datanodeService = new DatanodeService(context, reportProcessor, updater);
    maintenance = new BlockMaintenance(context, reportProcessor);
    locator = new BlockLocator(context, maintenance);
    openBlockLocator = new OpenBlockLocator(context, maintenance);
  }

  /**
   * Creates a manager with its own threads. Their failures go to the uncaught exception handler.
   */
  public static BlockManager start(BlockOptions options) {
    // At most one task per storage node is queued.
    ExecutorService workers =
        Executors.newFixedThreadPool(
            options.reportThreadCount(), ThreadScheduling.newBackgroundFactory("block-report"));
    BlockManager manager =
        new BlockManager(options, System::nanoTime, workers, ThreadLocalRandom::current);
    manager.ownedExecutors.add(workers);
    manager.context.edits.pretouchQueues();
    manager.startTimer(
        "block-maintenance",
        MAINTENANCE_INTERVAL_MILLIS,
        () -> manager.runGuarded(manager.maintenance::runStep));
    manager.startTimer(
        "block-edits",
        EDIT_INTERVAL_MILLIS,
        () -> manager.runGuarded(manager.context.edits::applyChanges));
    manager.startTimer(
        "replica-verifier", VERIFICATION_INTERVAL_MILLIS, manager::verifyNextReplica);
    return manager;
  }

  /** Holds no lock while it reads, so that {@link #close} does not wait for a storage node. */
  void verifyNextReplica() {
    BiPredicate<Long, BlockRecord> blockReader =
        (blockId, block) -> {
          AtomicBoolean isFound = new AtomicBoolean();
          runGuarded(() -> isFound.set(context.index.snapshotBlock(blockId, block)));
          return isFound.get();
        };
    new ReplicaVerifier(
            context.suspects,
            context.registry,
            blockReader,
            new ReplicaReader(context.blockPoolId, context.tokens),
            this::markCorrupt)
        .verifyNextReplica();
  }

  private void startTimer(String threadName, long intervalMillis, Runnable task) {
    ScheduledExecutorService timer =
        Executors.newSingleThreadScheduledExecutor(
            ThreadScheduling.newAuxiliaryFactory(threadName));
    ownedExecutors.add(timer);
    timer.scheduleWithFixedDelay(task, 0, intervalMillis, TimeUnit.MILLISECONDS);
  }

  /**
   * Like {@link BlockContext#runIfOpen}, but a failure also goes to the uncaught exception handler.
   * It may leave the index inconsistent, and a timer or an event loop would continue after it.
   */
  private boolean runGuarded(Runnable task) {
    try {
      return context.runIfOpen(task);
    } catch (RuntimeException | Error e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
      throw e;
    }
  }

  /** Runs one bounded step of background work. Call every 20 to 500 ms, from one thread. */
  public void runMaintenance() {
    context.runIfOpen(maintenance::runStep);
  }

  public BlockListener getBlockListener() {
    return context.edits;
  }

  public ReportedIds getReportedIds() {
    return context.reportedIds;
  }

  /** Returns the off-heap memory that the index needs for all published edits, in constant time. */
  public long getIndexBytes() {
    // In this order, a change that is being applied counts at least once.
    return context.edits.getPendingBytes() + context.index.getUsedBytes();
  }

  /** Returns the reported replicas and the estimated time left, while {@link #isWarm} is false. */
  public String describeReportProgress() {
    return maintenance.describeReportProgress();
  }

  /** Returns a value that is at most 100 ms old. */
  public StorageReach getStorageReach() {
    return maintenance.getReach();
  }

  BlockContext getContext() {
    return context;
  }

  /** Returns the number of full reports for which checksums sufficed. */
  long getComparedReportCount() {
    return reportProcessor.getComparedReportCount();
  }

  /** Ends the checkpoint load. {@code lastBlockId} is the store's counter, or 0 if it is new. */
  public void finishLoad(long lastBlockId) {
    if (context.isLoaded) {
      throw new IllegalStateException("finishLoad was already called: lastBlockId=" + lastBlockId);
    }
    context.index.finishLoad(lastBlockId);
    maintenance.finishLoad();
    context.isLoaded = true;
  }

  /** Makes storage nodes demand block access tokens. Call it before {@link #handleCall}. */
  public void enableBlockTokens(BlockTokens tokens) {
    context.tokens = tokens;
  }

  /** Starts issuing commands. Every edit of earlier epochs must have reached the listener. */
  public void becomeActive(long epoch, EpochConfirmer confirmer) {
    // Another active may have removed address records.
    context.registry.getNodes().forEach(StorageNode::clearStoredAddress);
    context.scheduler = new RepairScheduler(context, epoch, confirmer);
    context.requestScan();
  }

  public void becomeStandby() {
    context.scheduler = null;
  }

  /**
   * Serves {@code versionRequest} and every {@code DatanodeProtocol} method.
   *
   * @param eventLoop the calling thread, on which the call completes
   */
  public void handleCall(RpcCall call, Executor eventLoop) {
    if (!runGuarded(() -> datanodeService.handleCall(call, eventLoop))) {
      call.closeConnection();
    }
  }

  /** Lets the storage nodes of {@code identity} register. Must precede the first promotion. */
  public void setStorageIdentity(StorageIdentity identity) {
    context.setStorageIdentity(identity);
  }

  @Override
  public String getBlockPoolId() {
    return context.blockPoolId;
  }

  @Override
  public long allocateBlockId(long lastBlockId) throws RemoteError {
    return allocator.allocateBlockId(lastBlockId);
  }

  @Override
  public long[] chooseTargets(
      int additionalCount,
      long blockSize,
      InetAddress clientAddress,
      long[] excludedKeys,
      long[] chosenKeys)
      throws RemoteError {
    List<StorageNode> targets = findRegisteredNodes(chosenKeys);
    long[] sortedExcludedKeys = excludedKeys.clone();
    Arrays.sort(sortedExcludedKeys);
    context.placement.addTargets(
        targets,
        additionalCount,
        blockSize,
        clientAddress,
        node -> Arrays.binarySearch(sortedExcludedKeys, node.getKey()) >= 0);
    if (targets.isEmpty()) {
      throw new RemoteError(
          ErrorType.IO,
          ("No storage node can take the block on DISK storage: blockSize=%d,"
                  + " liveNodeCount=%d, excludedNodeCount=%d")
              .formatted(blockSize, context.placement.getLiveNodeCount(), excludedKeys.length));
    }
    return collectKeys(targets);
  }

  private List<StorageNode> findRegisteredNodes(long[] keys) {
    List<StorageNode> nodes = new ArrayList<>(BlockRecord.INLINE_REPLICA_COUNT);
    for (long key : keys) {
      StorageNode node = context.registry.findNode(key);
      if (node != null && node.hasLocation() && !nodes.contains(node)) {
        nodes.add(node);
      }
    }
    return nodes;
  }

  private static long[] collectKeys(List<StorageNode> nodes) {
    long[] keys = new long[nodes.size()];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = nodes.get(i).getKey();
    }
    return keys;
  }

  @Override
  public boolean writeLocatedBlock(
      ByteBuf output,
      int fieldNumber,
      long blockId,
      long generationStamp,
      long length,
      long offset,
      InetAddress clientAddress) {
    return locator.writeLocatedBlock(
        output, fieldNumber, blockId, generationStamp, length, offset, clientAddress);
  }

  @Override
  public boolean writeLocatedBlock(
      ByteBuf output,
      int fieldNumber,
      long blockId,
      long generationStamp,
      long length,
      long offset,
      long[] nodeKeys,
      StoredAddresses storedAddresses) {
    LocatedBlockEncoder encoder = ThreadBuffers.getBuffers().encoder();
    List<byte[]> locations = encoder.resetLocations();
    for (long nodeKey : nodeKeys) {
      StorageNode node = context.registry.findNode(nodeKey);
      byte[] address =
          node != null && (node.isLive() || node.isDead())
              ? node.getLocation().encodedInfo()
              : storedAddresses.findAddress(nodeKey);
      if (address != null) {
        locations.add(address);
      }
    }
    encoder.encodeBlock(
        context.encodedBlockPoolId, blockId, generationStamp, length, offset, false);
    encoder.writeField(output, fieldNumber);
    return locations.size() == nodeKeys.length || !maintenance.isAwaitingRegistrations();
  }

  @Override
  public @Nullable UUID findProcessId(long nodeKey) {
    StorageNode node = context.registry.findNode(nodeKey);
    return node == null ? null : node.getReports().findProcessId();
  }

  @Override
  public boolean isNodeLive(long nodeKey) {
    StorageNode node = context.registry.findNode(nodeKey);
    return node != null && node.isLive();
  }

  @Override
  public byte @Nullable [] findUnstoredAddress(long nodeKey, StoredAddresses committedAddresses) {
    StorageNode node = context.registry.findNode(nodeKey);
    return node == null ? null : node.findUnstoredAddress(committedAddresses);
  }

  @Override
  public boolean hasFinalizedReplica(long blockId, long generationStamp, long length) {
    BlockRecord block = ThreadBuffers.getBuffers().block();
    // No lock, which a report thread may hold. A row's length is stored before the word that marks
    // a replica as finalized.
    return context.index.readBlock(blockId, block)
        && block.countReplicas(
                replica ->
                    replica.state == ReplicaState.FINALIZED
                        && replica.generationStamp == generationStamp
                        && replica.length == length
                        && replica.isPresent())
            > 0;
  }

  @Override
  public boolean hasRecentHeartbeat(long[] nodeKeys, long maxAgeMillis) {
    long sinceMillis = context.clock.getTimeMillis() - maxAgeMillis;
    return findRegisteredNodes(nodeKeys).stream()
        .anyMatch(
            node ->
                !node.mayHaveUnreportedReplicas()
                    && node.getHeartbeats().hasIntervalSince(sinceMillis));
  }

  @Override
  public boolean hasReportedBytes(long blockId) {
    BlockRecord block = ThreadBuffers.getBuffers().block();
    return context.index.readBlock(blockId, block)
        && block.countReplicas(each -> each.state != ReplicaState.EXPECTED && each.length > 0) > 0;
  }

  @Override
  public boolean hasShorterReplica(long blockId) {
    context.edits.applyChanges();
    BlockRecord block = ThreadBuffers.getBuffers().block();
    return context.index.readBlock(blockId, block)
        && block.selectNodes(block::isShorterWithSameStamp).stream()
            .anyMatch(StorageNode::isResponsive);
  }

  @Override
  public void notifyOnReport(long blockId, Runnable callback) {
    context.reportWaiters.setCallback(blockId, callback);
  }

  @Override
  public void prioritizeReports(long blockId) {
    for (StorageNode node : findRegisteredNodes(getReplicaNodeKeys(blockId))) {
      context.leases.prioritizeNode(node);
      reportProcessor.processBacklog(node, context.index.getLastBlockId());
    }
  }

  @Override
  public long[] getReplicaNodeKeys(long blockId) {
    return selectNodeKeys(
        blockId,
        block ->
            block.isComplete()
                ? block.selectNodes(block::isReadable)
                : block.selectPossibleHolders());
  }

  @Override
  public long[] getSourceNodeKeys(long blockId) {
    return selectNodeKeys(blockId, BlockRecord::selectTruncationTargets);
  }

  @Override
  public boolean hasFailedAppend(long blockId) {
    BlockRecord block = ThreadBuffers.getBuffers().block();
    return context.index.readBlock(blockId, block)
        && context.failedAppends.containsBlock(block)
        && block.hasRepairSource();
  }

  @Override
  public boolean hasLostAppend(long blockId) {
    BlockRecord block = ThreadBuffers.getBuffers().block();
    return isMissing(blockId)
        && context.index.snapshotBlock(blockId, block)
        && block.hasLostAppend();
  }

  @Override
  public long findMaxReplicaStamp(long blockId) {
    BlockRecord block = ThreadBuffers.getBuffers().block();
    return context.index.readBlock(blockId, block)
        ? block.getReplicas().stream().mapToLong(replica -> replica.generationStamp).max().orElse(0)
        : 0;
  }

  @Override
  public GenerationStamps getGenerationStamps() {
    return context.index.stamps;
  }

  @Override
  public void setGenerationStamps(GenerationStamps stamps) {
    context.index.forcedBlockIds.clear();
    context.index.stamps = stamps;
  }

  private long[] selectNodeKeys(long blockId, Function<BlockRecord, List<StorageNode>> selector) {
    context.edits.applyChanges();
    BlockRecord block = ThreadBuffers.getBuffers().block();
    if (!context.index.lockBlock(blockId, block)) {
      return new long[0];
    }
    try {
      return collectKeys(selector.apply(block));
    } finally {
      context.index.unlockBlock(block);
    }
  }

  @Override
  public void reportBadReplica(long blockId, long generationStamp, long nodeKey) {
    markCorrupt(
        new ReplicaExclusion(ReplicaExclusion.Reason.CORRUPT, blockId, generationStamp, nodeKey));
  }

  private void markCorrupt(ReplicaExclusion replica) {
    runGuarded(() -> context.corruptReplicas.markCorrupt(replica));
  }

  @Override
  public void reportSuspectedReplica(String reporter, ReplicaExclusion replica) {
    context.suspects.addReplica(reporter, replica);
  }

  @Override
  public ExclusionTable getExclusions() {
    return context.exclusions;
  }

  @Override
  public void loadExclusions(Collection<ReplicaExclusion> committed) {
    context.corruptReplicas.loadExclusions(committed, context.suspects);
  }

  @Override
  public boolean refreshBlockCounts() {
    context.edits.applyChanges();
    return maintenance.refreshCounts();
  }

  @Override
  public @Nullable OpenBlockHolders findOpenBlockHolders(
      long blockId,
      long generationStamp,
      long journaledLength,
      BlockConstruction construction,
      StoredProcesses storedProcesses) {
    return openBlockLocator.findHolders(
        blockId, generationStamp, journaledLength, construction, storedProcesses);
  }

  @Override
  public @Nullable BlockRecoveries findRecoveries() {
    RepairScheduler scheduler = context.scheduler;
    return scheduler == null ? null : scheduler.getRecoveries();
  }

  @Override
  public boolean isMissing(long blockId) {
    context.edits.applyChanges();
    BlockRecord block = ThreadBuffers.getBuffers().block();
    return context.index.readBlock(blockId, block)
        && block.isComplete()
        && block.countReplicas(block::isReadable) == 0;
  }

  @Override
  public boolean isWarm() {
    return maintenance.isWarm();
  }

  @Override
  public boolean isAwaitingReports() {
    return maintenance.isAwaitingReports();
  }

  @Override
  public BlockStatistics getStatistics() {
    List<StorageNode> nodes = context.registry.getNodes();
    List<StorageNode> liveNodes = nodes.stream().filter(StorageNode::isLive).toList();
    UnhealthyBlockCounts.Snapshot scan = maintenance.getCounts();
    return new BlockStatistics(
        context.index.getBlockCount(),
        liveNodes.stream().mapToLong(StorageNode::getReplicaCount).sum(),
        scan.missingCount(),
        scan.underReplicatedCount(),
        scan.corruptCount(),
        context.orphans.getReplicaCount(),
        updater.getDeferredCount(),
        liveNodes.size(),
        (int) liveNodes.stream().filter(node -> !node.isResponsive()).count(),
        (int) nodes.stream().filter(StorageNode::isListedAsDead).count(),
        context.registry.getDeclaredDeadCount(),
        (int) liveNodes.stream().filter(node -> !node.getReports().hasReported()).count(),
        reportProcessor.getFullReportCount(),
        liveNodes.stream().mapToLong(node -> node.getUsage().capacityBytes()).sum(),
        liveNodes.stream().mapToLong(node -> node.getUsage().usedBytes()).sum(),
        liveNodes.stream().mapToLong(node -> node.getUsage().remainingBytes()).sum(),
        getIndexBytes());
  }

  @Override
  public List<DatanodeStorageReportProto> getNodeReports(boolean isLive) {
    return context.registry.getNodes().stream()
        .filter(node -> isLive ? node.isLive() : node.isListedAsDead())
        .map(this::buildNodeReport)
        .toList();
  }

  private DatanodeStorageReportProto buildNodeReport(StorageNode node) {
    NodeUsage usage = node.getUsage();
    long silenceMillis = context.clock.getTimeMillis() - node.getLastContactMillis();
    DatanodeInfoProto.Builder info =
        node.getLocation().info().toBuilder()
            .setCapacity(usage.capacityBytes())
            .setDfsUsed(usage.usedBytes())
            .setRemaining(usage.remainingBytes())
            .setBlockPoolUsed(
                usage.storages().stream().mapToLong(StorageReportProto::getBlockPoolUsed).sum())
            .setNonDfsUsed(
                usage.storages().stream().mapToLong(StorageReportProto::getNonDfsUsed).sum())
            .setXceiverCount(usage.streamCount())
            .setNumBlocks(Math.clamp(node.getReplicaCount(), 0, Integer.MAX_VALUE))
            // For display only: no decision depends on the wall clock.
            .setLastUpdate(System.currentTimeMillis() - silenceMillis);
    return DatanodeStorageReportProto.newBuilder()
        .setDatanodeInfo(info)
        .addAllStorageReports(usage.storages())
        .build();
  }

  /** Frees the index. No thread may use the listener or the {@link BlockService} afterwards. */
  @Override
  public void close() {
    context.closeIndex();
    ownedExecutors.forEach(ExecutorService::shutdown);
  }
}
