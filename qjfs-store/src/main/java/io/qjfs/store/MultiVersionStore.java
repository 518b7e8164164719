package io.qjfs.store;

import io.qjfs.common.FeatureLevel;
import io.qjfs.common.memory.RecordLog;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.store.edit.EditApplier;
import io.qjfs.store.inode.MemoryUsage;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.replay.CompactedEdits;
import io.qjfs.store.replay.EditCompactor;
import io.qjfs.store.replay.EditReplayer;
import io.qjfs.store.replay.FileStager;
import io.qjfs.store.snapshot.FreeListRebuild;
import io.qjfs.store.snapshot.PinnedSnapshot;
import io.qjfs.store.snapshot.ScanPause;
import io.qjfs.store.snapshot.SnapshotRetention;
import io.qjfs.store.snapshot.StoreRestartPoint;
import io.qjfs.store.table.Tables;
import io.qjfs.store.tree.NamespacePrefetcher;
import io.qjfs.store.version.LatestMemoryUsage;
import io.qjfs.store.version.LatestVersion;
import io.qjfs.store.version.NamespaceReader;
import io.qjfs.store.version.PublishedReader;
import io.qjfs.store.version.ReaderRegistry;
import io.qjfs.store.version.Version;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Moves versions through their life cycle: latest, sealed, published, reclaimed. */
final class MultiVersionStore implements NamespaceStore {
  private static final int MAX_FREEING_STEPS = 32;
  private static final int MAX_GAP_STEPS = 128;

  private final Tables tables;
  private final LatestVersion latest;
  private final EditApplier applier;
  private final NamespacePrefetcher prefetcher;
  private final EditReplayer replayer;
  private final ReaderRegistry registry;
  private final SnapshotRetention retention;
  private final ScanPause scanPause = new ScanPause();
  private final MemoryUsage memoryUsage;

  private final ArrayDeque<Version> unpublishedVersions = new ArrayDeque<>();

  /** Published versions whose predecessors may still have readers. */
  private final ArrayDeque<Version> unreclaimedVersions = new ArrayDeque<>();

  private final @Nullable FreeListRebuild freeListRebuild;
  private volatile long usedBytes;

  MultiVersionStore(LatestVersion latest, long txid) {
    this.latest = latest;
    tables = latest.tables;
    FileStager stager = new FileStager(latest);
    applier = new EditApplier(latest, stager);
    prefetcher = new NamespacePrefetcher(tables);
    replayer = new EditReplayer(latest, applier, stager, prefetcher);
    registry = new ReaderRegistry(tables, latest.sealVersion(txid));
    retention = new SnapshotRetention(tables, latest.allocator);
    memoryUsage = new LatestMemoryUsage(latest, registry);
    usedBytes = latest.getUsedBytes();
    freeListRebuild =
        tables.heap.hasRetainedGaps() ? new FreeListRebuild(tables.heap, pinSnapshot()) : null;
  }

  @Override
  public NamespaceView getLatestView() {
    registry.checkOpen();
    return latest;
  }

  @Override
  public NamespacePrefetcher getPrefetcher() {
    registry.checkOpen();
    return prefetcher;
  }

  @Override
  public void apply(ByteBuffer primitives) {
    registry.checkOpen();
    int start = primitives.arrayOffset() + primitives.position();
    applier.applyPrimitives(primitives.array(), start, start + primitives.remaining(), false);
  }

  @Override
  public void applyCommittedEdit(ByteBuffer primitives) {
    checkVersionsPublished();
    apply(primitives);
    latest.blockEvents.deliverEventsBefore(latest.blockEvents.getTailPosition());
  }

  @Override
  public CompactedEdits compactEdits(ByteBuffer primitives) {
    int start = primitives.arrayOffset() + primitives.position();
    return EditCompactor.compactEdits(
        tables, primitives.array(), start, start + primitives.remaining());
  }

  @Override
  public boolean canReplay(CompactedEdits edits) {
    return replayer.canReplay(edits);
  }

  @Override
  public boolean hasSnapshotHistory() {
    return registry.getPublished().counters().hasSnapshotHistory;
  }

  @Override
  public void replayEdits(CompactedEdits edits) {
    registry.checkOpen();
    checkVersionsPublished();
    replayer.replayEdits(edits);
  }

  @Override
  public long sealVersion(long lastTxid) {
    long previousTxid =
        unpublishedVersions.isEmpty() ? getPublishedTxid() : unpublishedVersions.getLast().txid();
    if (lastTxid < previousTxid) {
      throw new IllegalArgumentException(
          "Txid decreases: lastTxid=%d, previousTxid=%d".formatted(lastTxid, previousTxid));
    }
    registry.checkOpen();
    Version version = latest.sealVersion(lastTxid);
    unpublishedVersions.addLast(version);
    return version.counters().computeDigest();
  }

  @Override
  public void publishVersion(long txid) {
    registry.checkOpen();
    while (!unpublishedVersions.isEmpty() && unpublishedVersions.getFirst().txid() <= txid) {
      publishVersion(unpublishedVersions.removeFirst());
    }
    reclaimMemory();
  }

  @Override
  public void freeRetainedMemory() {
    for (int step = 0; step < MAX_FREEING_STEPS && retention.hasReleasedSnapshot(); step++) {
      registry.checkOpen();
      reclaimMemory();
    }
    for (int step = 0; step < MAX_GAP_STEPS && tables.heap.hasRetainedGaps(); step++) {
      registry.checkOpen();
      tables.heap.freeRetainedGaps();
      usedBytes = latest.getUsedBytes();
    }
  }

  @Override
  public void rebuildFreeLists(int threadCount) throws IOException {
    Objects.requireNonNull(freeListRebuild, "The tables are not retained").markNodes(threadCount);
  }

  @Override
  public void rollback() {
    registry.checkOpen();

    unpublishedVersions.clear();
    publishVersion(latest.rollBackTo(registry.getPublished()));
    reclaimMemory();
  }

  @Override
  public MemoryUsage getMemoryUsage() {
    return memoryUsage;
  }

  @Override
  public PinnedSnapshot pinSnapshot() {
    return new PinnedSnapshot(
        tables,
        registry,
        retention,
        latest.directoryNumbers.getDirectoryLimit(),
        latest.accounts.copyCommitted(),
        readPublishedLevel(),
        scanPause);
  }

  @Override
  public void pauseScans(Duration duration) {
    scanPause.startPause(duration);
  }

  @Override
  public StoreRestartPoint pinRestartPoint(RecordLog rowLog) {
    return new StoreRestartPoint(
        tables,
        registry,
        retention,
        latest.directoryNumbers.getDirectoryLimit(),
        latest.accounts.copyCommitted(),
        rowLog);
  }

  @Override
  public RegionSource getRegions() {
    return tables.regions;
  }

  @Override
  public NamespaceReader newReader() {
    return new PublishedReader(tables, registry.registerSlot(), latest.directoryChanges);
  }

  @Override
  public long getPublishedTxid() {
    return registry.getPublished().txid();
  }

  @Override
  public long getPublishedDigest() {
    return registry.getPublished().counters().computeDigest();
  }

  @Override
  public Set<String> getKnownOwners() {
    return IntStream.rangeClosed(1, tables.attributes.getLastIndex())
        .mapToObj(index -> tables.attributes.getValue(index).getOwner())
        .collect(Collectors.toSet());
  }

  @Override
  public long getUsedBytes() {
    return usedBytes;
  }

  @Override
  public long getOpenFileBytes() {
    return registry.getPublished().openFileBytes();
  }

  @Override
  public long getBlockIndexBytes() {
    return registry.getPublished().blockIndexBytes();
  }

  @Override
  public long getResidentBytes() {
    return registry.getPublished().residentBytes();
  }

  @Override
  public void close() {
    Optional.ofNullable(freeListRebuild).ifPresent(FreeListRebuild::close);
    registry.closeStore();
  }

  private FeatureLevel readPublishedLevel() {
    try (NamespaceReader reader = newReader()) {
      return reader.beginRead().getFeatureLevel();
    }
  }

  private void checkVersionsPublished() {
    if (!unpublishedVersions.isEmpty()) {
      throw new IllegalStateException(
          "Replay after an unpublished version: txid=" + unpublishedVersions.getLast().txid());
    }
  }

  private void publishVersion(Version version) {
    latest.blockEvents.deliverEventsBefore(version.blockEventPosition());
    latest.allocator.commitAllocationsBefore(version.allocationPosition());
    latest.accounts.commitBefore(version.accountsPosition());
    registry.publishVersion(version);
    unreclaimedVersions.addLast(version);
  }

  private void reclaimMemory() {
    long oldestReadVersion = registry.findOldestReadVersion();
    while (!unreclaimedVersions.isEmpty()
        && unreclaimedVersions.getFirst().number() <= oldestReadVersion) {
      Version version = unreclaimedVersions.removeFirst();
      retention.reclaimNodes(version);
      tables.directories.undoLog.discardBefore(version.undoLimit());
      tables.openFiles.reclaimRevisions(version.number());
    }
    retention.drainReleasedSnapshots();
    tables.heap.freeRetainedGaps();
    usedBytes = latest.getUsedBytes();
  }
}
