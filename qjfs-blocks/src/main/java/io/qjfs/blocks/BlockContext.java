package io.qjfs.blocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.blocks.token.BlockTokens;
import io.qjfs.common.StorageIdentity;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The state that the components of one {@link BlockManager} share. Thread-safe. */
final class BlockContext {
  private static final int MAX_UNCHECKED_BLOCKS = 1024;

  final BlockOptions options;

  final ServiceClock clock;
  final Supplier<RandomGenerator> randomSource;
  final NodeRegistry registry;
  final BlockIndex index;
  final ReplicaPlacement placement;
  final OrphanedReplicas orphans;
  final ReportLeases leases;
  final EditApplier editApplier;
  final EditQueue edits;
  final ReportedIds reportedIds = new ReportedIds();
  final UnhealthyBlockCounts counts;
  final CorruptReplicas corruptReplicas;
  final ExclusionTable exclusions = new ExclusionTable();
  final SuspectedReplicas suspects = new SuspectedReplicas();
  final FailedAppends failedAppends = new FailedAppends();
  final ReportWaiters reportWaiters = new ReportWaiters();
  final DeletionPolicy deletionPolicy = new DeletionPolicy(this);

  /** Null until a new cluster has committed its first epoch. */
  volatile @Nullable StorageIdentity storageIdentity;

  volatile String blockPoolId = "";
  volatile byte[] encodedBlockPoolId = new byte[0];

  /** Null on a standby. */
  volatile @Nullable RepairScheduler scheduler;

  /** Null if the storage nodes check no block access tokens. */
  volatile @Nullable BlockTokens tokens;

  /** Whether the index holds every block of the checkpoint. */
  volatile boolean isLoaded;

  /** Whether the last or the running scan has counted a block, so that removals affect counts. */
  volatile boolean mayCountUnhealthyBlocks;

  private final AtomicBoolean isScanRequested = new AtomicBoolean();
  private final Queue<Long> uncheckedBlockIds = new ArrayBlockingQueue<>(MAX_UNCHECKED_BLOCKS);
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();
  private boolean isClosed;

  BlockContext(
      BlockOptions options, LongSupplier nanoClock, Supplier<RandomGenerator> randomSource) {
    this.options = options;
    this.randomSource = randomSource;
    if (options.clusterId() != null) {
      setStorageIdentity(StorageIdentity.deriveFrom(options.clusterId()));
    }
    clock = new ServiceClock(nanoClock);
    registry = new NodeRegistry(options, clock);
    index = new BlockIndex(registry);
    placement = new ReplicaPlacement(registry, randomSource);
    orphans = new OrphanedReplicas(options.maxQueuedDeletions());
    leases = new ReportLeases(options, clock, randomSource);
    editApplier = new EditApplier(this);
    edits = new EditQueue(this, editApplier);
    counts = new UnhealthyBlockCounts(registry);
    corruptReplicas = new CorruptReplicas(index, registry, edits, exclusions, this::commitBlock);
  }

  void setStorageIdentity(StorageIdentity identity) {
    blockPoolId = identity.blockPoolId();
    encodedBlockPoolId = blockPoolId.getBytes(UTF_8);
    storageIdentity = identity;
  }

  /** Reports that some block may need repair. */
  void requestScan() {
    counts.recordChange();
    if (!isScanRequested.get()) {
      isScanRequested.set(true);
    }
  }

  /**
   * Requests a scan; on a standby only if the block still exists at the next step. A standby often
   * learns of a replica's deletion just before it removes the block, which would keep it scanning.
   */
  void requestCheck(BlockRecord block) {
    if (scheduler != null) {
      counts.recordBlock(block);
      requestScan();
    } else if (!uncheckedBlockIds.offer(block.blockId)) {
      counts.invalidateCounts();
      requestScan();
    }
  }

  /** Applies the queued edits and decides the requested checks. Maintenance thread only. */
  void applyEditsAndChecks() {
    int checkCount = uncheckedBlockIds.size();
    edits.applyChangesAndRemovals();
    BlockRecord block = ThreadBuffers.getBuffers().block();
    for (int i = 0; i < checkCount; i++) {
      if (index.readBlock(uncheckedBlockIds.remove(), block)) {
        counts.recordBlock(block);
        requestScan();
      }
    }
  }

  boolean takeScanRequest() {
    return isScanRequested.getAndSet(false);
  }

  /** Stores a locked block and requests a scan if it needs repair. */
  void commitBlock(BlockRecord block) {
    index.storeAndUnlock(block);
    if (block.needsRepair()) {
      counts.recordBlock(block);
      requestScan();
    }
  }

  /** Runs a task that accesses the index, unless it is closed. Returns whether the task ran. */
  boolean runIfOpen(Runnable task) {
    closeLock.readLock().lock();
    try {
      if (!isClosed) {
        task.run();
      }
      return !isClosed;
    } finally {
      closeLock.readLock().unlock();
    }
  }

  /** Waits for the tasks in {@link #runIfOpen} and unmaps the index. */
  void closeIndex() {
    closeLock.writeLock().lock();
    try {
      isClosed = true;
      index.close();
      edits.close();
    } finally {
      closeLock.writeLock().unlock();
    }
  }
}
