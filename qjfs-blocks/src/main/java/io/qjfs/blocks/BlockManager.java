package io.qjfs.blocks;

import io.qjfs.blocks.balance.MovableBlocks;
import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.config.BlockPool;
import io.qjfs.blocks.config.ServiceClock;
import io.qjfs.blocks.copy.CopyVerifier;
import io.qjfs.blocks.copy.IndexCopies;
import io.qjfs.blocks.copy.IndexPin;
import io.qjfs.blocks.datanode.ClaimTxids;
import io.qjfs.blocks.datanode.DatanodeService;
import io.qjfs.blocks.datanode.HeartbeatHandler;
import io.qjfs.blocks.event.BlockEventApplier;
import io.qjfs.blocks.event.CurrentIndex;
import io.qjfs.blocks.event.IndexUpdateQueue;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.GenerationStamps;
import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.blocks.health.FailedAppends;
import io.qjfs.blocks.health.LocationCoverage;
import io.qjfs.blocks.health.ScanRequests;
import io.qjfs.blocks.health.StorageCoverage;
import io.qjfs.blocks.health.UnhealthyBlockCounts;
import io.qjfs.blocks.index.BlockIdAllocator;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.IndexLifecycle;
import io.qjfs.blocks.node.NodeAdministration;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.policy.DeletionPolicy;
import io.qjfs.blocks.policy.ExclusionTable;
import io.qjfs.blocks.policy.OrphanedReplicas;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.policy.ReplicaPlacement;
import io.qjfs.blocks.policy.RetainedBlocks;
import io.qjfs.blocks.query.BlockLocator;
import io.qjfs.blocks.query.NodeReport;
import io.qjfs.blocks.query.OpenBlockHolders;
import io.qjfs.blocks.query.OpenBlockLocator;
import io.qjfs.blocks.query.StorageSummary;
import io.qjfs.blocks.query.StorageTotals;
import io.qjfs.blocks.recovery.BlockRecoveries;
import io.qjfs.blocks.recovery.PendingRecoveries;
import io.qjfs.blocks.repair.ActiveEpoch;
import io.qjfs.blocks.repair.BlockVisitor;
import io.qjfs.blocks.repair.CorruptReplicas;
import io.qjfs.blocks.repair.DrainMonitor;
import io.qjfs.blocks.repair.EpochConfirmer;
import io.qjfs.blocks.repair.ExclusionScanner;
import io.qjfs.blocks.repair.IndexScanner;
import io.qjfs.blocks.repair.RepairScheduler;
import io.qjfs.blocks.repair.ReplicaVerifier;
import io.qjfs.blocks.repair.SuspectedReplicas;
import io.qjfs.blocks.report.FullReportApplier;
import io.qjfs.blocks.report.ReplicaUpdater;
import io.qjfs.blocks.report.ReportApplier;
import io.qjfs.blocks.report.ReportLeases;
import io.qjfs.blocks.report.ReportPacer;
import io.qjfs.blocks.report.ReportScheduler;
import io.qjfs.blocks.report.ReportWaiters;
import io.qjfs.blocks.report.ReportedIds;
import io.qjfs.blocks.report.SortedReportPool;
import io.qjfs.blocks.token.BlockTokens;
import io.qjfs.blocks.transfer.ReplicaReader;
import io.qjfs.common.FeatureLevel;
import io.qjfs.common.StorageIdentity;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.BlockListener;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Block locations and storage node management for one namespace store.
 *
 * <p>Give {@link #getBlockListener} to the store, load the checkpoint, and call {@link
 * #finishLoad}. Storage nodes may call at any time.
 */
public final class BlockManager extends LocatingBlockService implements AutoCloseable {

  final NodeRegistry registry;
  final BlockIndex index;
  final DeletionPolicy deletionPolicy;
  final ScanRequests scans;
  final BlockEventApplier eventApplier;
  final IndexUpdateQueue updates;
  final LocationCoverage coverage;
  final ReportLeases leases;
  final SuspectedReplicas suspects = new SuspectedReplicas();
  public final ReplicaUpdater updater;
  public final DatanodeService datanodeService;

  private final BlockOptions options;
  private final RegionSource regions;
  private final Supplier<RandomGenerator> randomSource;
  private final ServiceClock clock;
  private final BlockPool pool = new BlockPool();
  private final IndexLifecycle lifecycle = new IndexLifecycle();
  private final BlockIdAllocator allocator;
  private final ReplicaPlacement placement;
  private final ExclusionTable exclusions = new ExclusionTable();
  private final FailedAppends failedAppends = new FailedAppends();
  private final RetainedBlocks retainedBlocks;
  private final OrphanedReplicas orphans;
  private final UnhealthyBlockCounts counts;
  private final CurrentIndex currentIndex;
  private final ClaimTxids claimTxids = new ClaimTxids();
  private final ReportedIds reportedIds = new ReportedIds();
  private final ReportWaiters reportWaiters = new ReportWaiters();
  private final FullReportApplier fullReports;
  private final ReportScheduler reportScheduler;

  private final CorruptReplicas corruptReplicas;
  private final IndexScanner scanner;
  private final NodeAdministration nodeAdministration;
  private final BlockMaintenance maintenance;
  private final BlockLocator locator;
  private final OpenBlockLocator openBlockLocator;
  private final StorageSummary summary;
  private BlockThreads threads = new BlockThreads();
  private volatile @Nullable ActiveEpoch activeEpoch;

  /**
   * Creates a manager without threads. The caller invokes {@link #runMaintenance}.
   *
   * @param workers runs block reports and index scans
   * @param randomSource returns the generator for the calling thread
   */
  public BlockManager(
      BlockOptions options,
      LongSupplier nanoClock,
      Executor workers,
      Supplier<RandomGenerator> randomSource) {
    this(options, RegionSource.PRIVATE, nanoClock, workers, randomSource);
  }

  /** The same, with the index in {@code regions}. Retained ones need an {@code IndexAdoption}. */
  public BlockManager(
      BlockOptions options,
      RegionSource regions,
      LongSupplier nanoClock,
      Executor workers,
      Supplier<RandomGenerator> randomSource) {
    this.regions = regions;
    this.options = options;
    this.randomSource = randomSource;
    long heartbeatMillis = options.heartbeatIntervalMillis();
    clock = new ServiceClock(nanoClock);
    registry = new NodeRegistry(options, clock);
    index = new BlockIndex(registry, regions);
    allocator = new BlockIdAllocator(index, options.minReusableSlots());

    placement = new ReplicaPlacement(registry, randomSource);
    retainedBlocks = new RetainedBlocks(registry);
    orphans =
        new OrphanedReplicas(retainedBlocks, options.maxQueuedDeletions(), index::isRecounting);
    deletionPolicy =
        new DeletionPolicy(
            clock,
            heartbeatMillis,
            placement,
            exclusions,
            retainedBlocks,
            () -> registry.getRoster().isJournaled());
    counts =
        new UnhealthyBlockCounts(
            registry, block -> isActive() && deletionPolicy.dependsOnDeletedReplica(block));
    scans = new ScanRequests(index, counts, this::isActive);

    eventApplier =
        new BlockEventApplier(
            registry, index, orphans, counts, scans, this::isActive, this::startRecovery);
    updates = new IndexUpdateQueue(index, lifecycle, eventApplier);
    currentIndex = new CurrentIndex(index, updates);
    coverage =
        new LocationCoverage(
            options, clock, registry, scans, eventApplier::getRequiredReplicaCount, this::getEpoch);

    leases = new ReportLeases(options, clock, randomSource);
    updater =
        new ReplicaUpdater(
            options,
            index,
            retainedBlocks,
            orphans,
            deletionPolicy,
            exclusions,
            failedAppends,
            scans,
            reportedIds,
            this::isActive);
    var sortedReports = new SortedReportPool(clock, options.maxSortedReportBytes());
    fullReports =
        new FullReportApplier(
            updater, index.getChecksums(), sortedReports, options.minChecksumReplicas());
    reportScheduler = createReportScheduler(nanoClock, workers);

    corruptReplicas = new CorruptReplicas(currentIndex, registry, exclusions, scans);
    var drainMonitor = new DrainMonitor(registry, deletionPolicy, placement);
    var visitor =
        new BlockVisitor(
            options, clock, index, placement, counts, scans, drainMonitor, this::findActiveEpoch);
    scanner =
        new IndexScanner(
            options,
            clock,
            registry,
            index,
            placement,
            exclusions,
            counts,
            scans,
            drainMonitor,
            visitor,
            task -> workers.execute(() -> lifecycle.runGuarded(task)),
            this::findActiveEpoch);
    nodeAdministration =
        new NodeAdministration(
            registry,
            () -> drainMonitor.getCompletedRuleIds(getEpoch()),
            coverage::isAwaitingRegistrations);

    datanodeService = createDatanodeService();
    maintenance = createBlockMaintenance();
    locator = createBlockLocator();
    openBlockLocator = new OpenBlockLocator(currentIndex, coverage, leases, this::findActiveEpoch);
    summary =
        new StorageSummary(
            clock,
            registry,
            nodeAdministration,
            index,
            updates,
            orphans,
            counts,
            coverage,
            updater);
  }

  private DatanodeService createDatanodeService() {
    var heartbeats =
        new HeartbeatHandler(
            options,
            clock,
            pool,
            registry,
            currentIndex,
            lifecycle,
            orphans,
            leases,
            claimTxids,
            updater,
            this::findActiveEpoch);
    return new DatanodeService(
        options.allowedHosts(),
        pool,
        registry,
        lifecycle,
        heartbeats,
        reportScheduler,
        corruptReplicas,
        suspects,
        this::findActiveEpoch);
  }

  private BlockMaintenance createBlockMaintenance() {
    return new BlockMaintenance(
        clock,
        registry,
        placement,
        index,
        lifecycle,
        updates,
        scans,
        coverage,
        reportScheduler,
        new CopyVerifier(registry, options.heartbeatIntervalMillis()),
        scanner,
        this::findActiveEpoch);
  }

  private BlockLocator createBlockLocator() {
    return new BlockLocator(
        randomSource,
        pool,
        registry,
        currentIndex,
        placement,
        exclusions,
        coverage,
        failedAppends,
        this::isActive);
  }

  private ReportScheduler createReportScheduler(LongSupplier nanoClock, Executor workers) {
    var reportApplier =
        new ReportApplier(
            registry,
            currentIndex,
            lifecycle,
            coverage,
            leases,
            reportWaiters,
            updater,
            fullReports);
    return new ReportScheduler(
        options.maxQueuedReportBytes(),
        clock,
        pool,
        registry,
        currentIndex,
        lifecycle,
        reportApplier,
        new ReportPacer(options.maxReportsPerSecond(), nanoClock, this::isActive, reportWaiters),
        workers);
  }

  /**
   * Creates a manager with its own threads. Their failures go to the uncaught exception handler.
   */
  public static BlockManager start(BlockOptions options, RegionSource regions) {
    var threads = new BlockThreads();
    BlockManager manager =
        new BlockManager(
            options,
            regions,
            System::nanoTime,
            threads.startWorkers(options.reportThreadCount()),
            ThreadLocalRandom::current);
    manager.threads = threads;
    manager.updates.pretouchQueues();
    threads.startTimers(
        () -> manager.lifecycle.runGuarded(manager.maintenance::runStep),
        () -> manager.lifecycle.runGuarded(manager.currentIndex::applyQueuedChanges),
        manager::verifyNextReplica,
        manager.leases::setIdleCores);
    return manager;
  }

  /** Holds no lock while it reads, so that {@link #close} does not wait for a storage node. */
  void verifyNextReplica() {
    BiPredicate<Long, BlockRecord> blockReader =
        (blockId, block) -> {
          AtomicBoolean isFound = new AtomicBoolean();
          lifecycle.runGuarded(() -> isFound.set(index.snapshotBlock(blockId, block)));
          return isFound.get();
        };
    new ReplicaVerifier(
            suspects,
            registry,
            blockReader,
            new ReplicaReader(pool.getId(), pool.findTokens()),
            this::markCorrupt)
        .verifyNextReplica();
  }

  /** Runs one bounded step of background work. Call every 20 to 500 ms, from one thread. */
  public void runMaintenance() {
    lifecycle.runIfOpen(maintenance::runStep);
  }

  public BlockListener getBlockListener() {
    return updates;
  }

  public NodeAdministration getNodeAdministration() {
    return nodeAdministration;
  }

  public ReportedIds getReportedIds() {
    return reportedIds;
  }

  /** Returns the off-heap memory that the index needs for all published edits, in constant time. */
  public long getIndexBytes() {
    return summary.getIndexBytes();
  }

  /**
   * Returns the reported replicas and the estimated time left, while {@link #hasInitialReports} is
   * false.
   */
  public String describeReportProgress() {
    return coverage.describeReportProgress();
  }

  /** Returns a value that is at most 100 ms old. */
  public StorageCoverage getStorageCoverage() {
    return coverage.getStorageCoverage();
  }

  /** Returns whether {@link #getStorageCoverage} may predate a pause of this server. */
  public boolean isAwaitingHeartbeats() {
    return coverage.isAwaitingHeartbeats();
  }

  /** Ends the checkpoint load. {@code lastBlockId} is the store's counter, or 0 if it is new. */
  public void finishLoad(long lastBlockId) {
    if (lifecycle.isLoaded()) {
      throw new IllegalStateException("finishLoad was already called: lastBlockId=" + lastBlockId);
    }
    index.finishLoad(lastBlockId);
    coverage.finishLoad();
    lifecycle.finishLoad();
  }

  public IndexCopies getCopies() {
    return new IndexCopies(
        new IndexPin.Source(clock, registry, index, lifecycle, updates, coverage, failedAppends),
        options.allowedHosts(),
        eventApplier,
        reportScheduler,
        updater,
        regions);
  }

  /** Makes storage nodes demand block access tokens. Call it before {@link #handleCall}. */
  public void enableBlockTokens(BlockTokens tokens) {
    pool.setTokens(tokens);
  }

  /** Call it when the committed feature level may have changed. */
  public void setFeatureLevel(FeatureLevel level) {
    if (level.includes(FeatureLevel.NODE_ADMINISTRATION)) {
      claimTxids.enableWideTxids();
    }
  }

  /** Starts issuing commands. Every edit of earlier epochs must have reached the listener. */
  public void becomeActive(long epoch, EpochConfirmer confirmer) {
    // Another active may have removed address records.
    registry.getNodes().forEach(StorageNode::clearStoredAddress);
    var recoveries =
        new PendingRecoveries(
            currentIndex.getIndex(), registry, clock, options.heartbeatIntervalMillis());
    var exclusionScanner = new ExclusionScanner(exclusions, index, registry, deletionPolicy, epoch);
    var repairs =
        new RepairScheduler(
            epoch,
            options,
            clock,
            randomSource,
            index,
            placement,
            exclusions,
            orphans,
            deletionPolicy,
            exclusionScanner,
            failedAppends,
            recoveries);
    activeEpoch = new ActiveEpoch(epoch, clock.getTimeMillis(), confirmer, recoveries, repairs);
    scans.requestScan();
  }

  public void becomeStandby() {
    activeEpoch = null;
  }

  /** Returns null on a standby. */
  public @Nullable ActiveEpoch findActiveEpoch() {
    return activeEpoch;
  }

  private boolean isActive() {
    return activeEpoch != null;
  }

  private long getEpoch() {
    return ActiveEpoch.getEpoch(activeEpoch);
  }

  private void startRecovery(long blockId, BlockConstruction recovery, boolean wasUnderRecovery) {
    ActiveEpoch active = activeEpoch;
    if (active != null) {
      active
          .recoveries()
          .addAttempt(blockId, recovery.recoveryId(), recovery.targetKeys(), wasUnderRecovery);
    }
  }

  /**
   * Serves {@code versionRequest} and every {@code DatanodeProtocol} method.
   *
   * @param eventLoop the calling thread, on which the call completes
   */
  public void handleCall(RpcCall call, Executor eventLoop) {
    if (!lifecycle.runGuarded(() -> datanodeService.handleCall(call, eventLoop))) {
      call.closeConnection();
    }
  }

  public MovableBlocks createMovableBlocks() {
    return new MovableBlocks(index, lifecycle, registry, deletionPolicy, placement);
  }

  /** Lets the storage nodes of {@code identity} register. Must precede the first promotion. */
  public void setStorageIdentity(StorageIdentity identity) {
    pool.setIdentity(identity);
  }

  @Override
  BlockLocator getLocator() {
    return locator;
  }

  @Override
  public String getBlockPoolId() {
    return pool.getId();
  }

  @Override
  public long allocateBlockId(long lastBlockId) throws RemoteError {
    return allocator.allocateBlockId(lastBlockId);
  }

  @Override
  public boolean areNextIdsUnused(long lastBlockId) {
    return reportedIds.areNextIdsUnused(lastBlockId, index.getStamps().incarnation(), registry);
  }

  @Override
  ReplicaPlacement getPlacement() {
    return placement;
  }

  @Override
  public @Nullable UUID findProcessId(long nodeKey) {
    StorageNode node = registry.findNode(nodeKey);
    return node == null ? null : node.getReports().findProcessId();
  }

  @Override
  public boolean hasRecentHeartbeat(long[] nodeKeys, long maxAgeMillis) {
    long sinceMillis = clock.getTimeMillis() - maxAgeMillis;
    return registry.findRegisteredNodes(nodeKeys).stream()
        .anyMatch(
            node ->
                !node.mayHaveUnreportedReplicas()
                    && node.getHeartbeats().hasIntervalSince(sinceMillis));
  }

  @Override
  public boolean isNodeLive(long nodeKey) {
    StorageNode node = registry.findNode(nodeKey);
    return node != null && node.isLive();
  }

  @Override
  public byte @Nullable [] findUnstoredAddress(long nodeKey, StoredAddresses committedAddresses) {
    StorageNode node = registry.findNode(nodeKey);
    return node == null ? null : node.findUnstoredAddress(committedAddresses);
  }

  @Override
  public void notifyOnReport(long blockId, Runnable callback) {
    reportWaiters.setCallback(blockId, callback);
    reportScheduler.requestReport(
        blockId, () -> registry.findRegisteredNodes(getReplicaNodeKeys(blockId)));
  }

  @Override
  public void prioritizeReports(long blockId) {
    for (StorageNode node : registry.findRegisteredNodes(getReplicaNodeKeys(blockId))) {
      leases.prioritizeNode(node);
      reportScheduler.prioritizeNode(node);
    }
  }

  @Override
  public GenerationStamps getGenerationStamps() {
    return index.getStamps();
  }

  @Override
  public void setGenerationStamps(GenerationStamps stamps) {
    index.setStamps(stamps);
  }

  @Override
  public void reportBadReplica(long blockId, long generationStamp, long nodeKey) {
    markCorrupt(
        new ReplicaExclusion(ReplicaExclusion.Reason.CORRUPT, blockId, generationStamp, nodeKey));
  }

  private void markCorrupt(ReplicaExclusion replica) {
    lifecycle.runGuarded(() -> corruptReplicas.markCorrupt(replica));
  }

  @Override
  public void reportSuspectedReplica(String reporter, ReplicaExclusion replica) {
    suspects.addReplica(reporter, replica);
  }

  @Override
  public ExclusionTable getExclusions() {
    return exclusions;
  }

  @Override
  public void loadExclusions(Collection<ReplicaExclusion> committed) {
    corruptReplicas.loadExclusions(committed, suspects);
    if (committed.stream().anyMatch(each -> each.reason() == ReplicaExclusion.Reason.DELETION)) {
      counts.invalidateCounts();
    }
  }

  @Override
  public boolean refreshBlockCounts() {
    currentIndex.applyQueuedChanges();
    boolean isExact = summary.getCounts().isExact();
    if (!isExact) {
      scanner.requestImmediatePass();
    }
    return isExact;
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
    ActiveEpoch active = activeEpoch;
    return active == null ? null : active.recoveries();
  }

  @Override
  public boolean hasInitialReports() {
    return coverage.hasInitialReports();
  }

  @Override
  public boolean isAwaitingReports() {
    return coverage.isAwaitingReports();
  }

  @Override
  public StorageTotals getTotals() {
    return summary.getTotals();
  }

  @Override
  public BlockStatistics getStatistics() {
    return summary.getStatistics();
  }

  @Override
  public List<NodeReport> getNodeReports(boolean isLive) {
    return summary.getNodeReports(isLive);
  }

  /** Frees the index. No thread may use the listener or the {@link BlockService} afterwards. */
  @Override
  public void close() {
    lifecycle.closeIndex(
        () -> {
          index.close();
          updates.close();
        });
    fullReports.close();
    registry.getNodes().forEach(node -> node.getConnection().releaseConnection());
    threads.close();
  }

  /**
   * Declares the imported block IDs. While {@code isPending}, none of their replicas is deleted.
   */
  public void setImport(long lastBlockId, boolean isPending) {
    if (retainedBlocks.setImport(lastBlockId, isPending)) {
      scans.requestScan();
    }
  }
}
