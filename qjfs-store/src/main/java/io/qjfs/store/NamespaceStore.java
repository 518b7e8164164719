package io.qjfs.store;

import io.qjfs.common.memory.RecordLog;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.MemoryUsage;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.replay.CompactedEdits;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import io.qjfs.store.snapshot.StoreRestartPoint;
import io.qjfs.store.table.Tables;
import io.qjfs.store.tree.NamespacePrefetcher;
import io.qjfs.store.version.NamespaceReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;

/**
 * The multi-version namespace. Edits change the <em>latest</em> version; {@link #sealVersion} makes
 * it immutable; {@link #publishVersion} shows a sealed version to readers; {@link #rollback} drops
 * every unpublished version.
 *
 * <p>One thread, the sequencer, calls every method that does not say otherwise.
 */
public interface NamespaceStore extends AutoCloseable {
  /**
   * Creates a store at txid 0 that holds only the root directory.
   *
   * @param memoryLimitBytes the server's memory limit, which determines the address space to
   *     reserve
   */
  static NamespaceStore createEmpty(
      long memoryLimitBytes, BlockListener listener, InodeAttributes rootAttributes) {
    return StoreLoader.loadEmptyNamespace(newLoader(memoryLimitBytes, listener), rootAttributes);
  }

  /** Starts loading a checkpoint. The parameters are those of {@link #createEmpty}. */
  static NamespaceLoader newLoader(long memoryLimitBytes, BlockListener listener) {
    return newLoader(memoryLimitBytes, RegionSource.PRIVATE, listener);
  }

  /** The same, with the tables in the empty {@code regions}. */
  static NamespaceLoader newLoader(
      long memoryLimitBytes, RegionSource regions, BlockListener listener) {
    return StoreLoader.forCheckpoint(createTables(memoryLimitBytes, regions), listener);
  }

  /** Starts loading {@link NamespaceSnapshot#writeImage}. The listener gets only later changes. */
  static NamespaceLoader newImageLoader(
      long memoryLimitBytes, RegionSource regions, BlockListener listener) {
    return StoreLoader.forImage(createTables(memoryLimitBytes, regions), listener);
  }

  /**
   * Starts to return the tables in {@code regions} to a {@link StoreRestartPoint}, whose chunks the
   * loader needs. The listener gets only later changes.
   */
  static NamespaceLoader newRetainedLoader(
      long memoryLimitBytes, RegionSource regions, RecordLog rowLog, BlockListener listener) {
    return StoreLoader.forRetainedTables(createTables(memoryLimitBytes, regions), rowLog, listener);
  }

  private static Tables createTables(long memoryLimitBytes, RegionSource regions) {
    return new Tables(memoryLimitBytes, Tables.MAX_DICTIONARY_SIZE, regions);
  }

  /** Returns the view that includes every applied edit. It is always the same object. */
  NamespaceView getLatestView();

  /** Returns the prefetcher for changes that are about to be planned on the latest view. */
  NamespacePrefetcher getPrefetcher();

  /**
   * Applies the remaining bytes of a heap buffer, without changing the buffer's position.
   *
   * @throws StoreFormatException if a primitive is malformed or its precondition fails; only {@link
   *     #publishVersion} and {@link #close} are then valid until {@link #rollback}
   */
  void apply(ByteBuffer primitives);

  /**
   * Like {@link #apply} for one committed edit, whose block changes it reports at once, so that
   * they do not accumulate on the heap. Every sealed version must be published.
   */
  void applyCommittedEdit(ByteBuffer primitives);

  /**
   * Prepares the concatenated primitives of consecutive edits, in a heap buffer, for {@link
   * #replayEdits}. Any thread; earlier edits need not have been applied yet.
   */
  CompactedEdits compactEdits(ByteBuffer primitives);

  /** Returns false if snapshots rule out {@link #replayEdits} as the next change. */
  boolean canReplay(CompactedEdits edits);

  /**
   * Returns whether {@link #canReplay} is false for any edits in the published version. Any thread.
   */
  boolean hasSnapshotHistory();

  /**
   * Has the effect of {@link #apply} for each of the edits, in less time. They must be committed,
   * because this call reports their block changes. Every sealed version must be published.
   */
  void replayEdits(CompactedEdits edits);

  /** Ends the latest version at {@code lastTxid} and returns its digest. */
  long sealVersion(long lastTxid);

  /** Publishes every sealed version up to {@code txid} and reports their block changes. */
  void publishVersion(long txid);

  /** Spends up to about a millisecond on freeing what released snapshots have retained. */
  void freeRetainedMemory();

  /** Drops every edit after the published version. */
  void rollback();

  /** Returns the memory of the latest version. No limit applies to {@link #apply}. */
  MemoryUsage getMemoryUsage();

  /** Pins the published version. */
  NamespaceSnapshot pinSnapshot();

  /** Makes the scans of all snapshots wait for {@code duration} from now. Any thread. */
  void pauseScans(Duration duration);

  /** Pins the published version for the next process. {@code rowLog} must be empty. */
  StoreRestartPoint pinRestartPoint(RecordLog rowLog);

  /**
   * Finds the free space between retained nodes, which later publications then free. Until then,
   * new nodes use new memory. Any thread, once, and only for a store of {@link #newRetainedLoader}.
   *
   * @throws IOException if a tree is damaged or the store is closed
   */
  void rebuildFreeLists(int threadCount) throws IOException;

  /** Returns where the tables are. Any thread. */
  RegionSource getRegions();

  /** Registers a reader. Any thread. */
  NamespaceReader newReader();

  /** Returns the last txid of the published version. Any thread. */
  long getPublishedTxid();

  /** Returns the digest of the published version. Any thread. */
  long getPublishedDigest();

  /** Returns the off-heap bytes in use after the last publication. Any thread. */
  long getUsedBytes();

  /** Returns {@link MemoryUsage#getOpenFileBytes} of the published version. Any thread. */
  long getOpenFileBytes();

  /** Returns {@link MemoryUsage#getBlockIndexBytes} of the published version. Any thread. */
  long getBlockIndexBytes();

  /** Returns the owners in the attribute dictionary, which may include former ones. Any thread. */
  Set<String> getKnownOwners();

  /** Returns {@link #getUsedBytes} plus free memory that is still resident. Any thread. */
  long getResidentBytes();

  /** Releases the memory as soon as every current read has ended and every snapshot is closed. */
  @Override
  void close();
}
