package io.qjfs.store.table;

import io.qjfs.store.encoding.SingleWriterLongMap;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.OpenFile;
import java.util.ArrayDeque;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Multi-version map from inode ID to open file. The sequencer writes; any thread reads. */
public final class OpenFileTable {

  private final SingleWriterLongMap<OpenFile> newestRevisions = new SingleWriterLongMap<>();

  /** Revisions that some reader may still precede, in version order. */
  private final ArrayDeque<OpenFile> recentRevisions = new ArrayDeque<>();

  /** The incomplete blocks of the latest version. Sequencer only. */
  private final IncompleteBlockIndex incompleteBlocks = new IncompleteBlockIndex();

  private long latestVersion;

  public void beginVersion(long version) {
    latestVersion = version;
  }

  public @Nullable OpenFile findFile(long inodeId, long version) {
    OpenFile file = newestRevisions.getValue(inodeId);
    while (file != null && file.version > version) {
      file = file.older;
    }
    return file == null || file.isClosed ? null : file;
  }

  public void reserveCapacity(int fileCount) {
    newestRevisions.reserveCapacity(fileCount);
  }

  public long getCollisionCount() {
    return newestRevisions.getCollisionCount();
  }

  public long prefetchSlot(long inodeId) {
    return newestRevisions.prefetchSlot(inodeId);
  }

  /** Visits a superset of the IDs open in any visible version, until the visitor returns false. */
  public void forEachCandidateId(LongPredicate visitor) {
    newestRevisions.forEachKey(visitor);
  }

  /** Adds a file to the latest version. */
  public OpenFile addFile(Inode inode) {
    OpenFile file = new OpenFile(inode, latestVersion);
    addFile(file);
    return file;
  }

  public void addFile(OpenFile file) {
    file.older = newestRevisions.getValue(file.inodeId);
    if (file.older != null && !file.older.isClosed) {
      throw new StoreFormatException("Another open file has the same ID: inodeId=" + file.inodeId);
    }
    addRevision(file);
    indexLastBlock(file);
  }

  /**
   * Returns the file's revision in the latest version, to be modified before {@link #finishUpdate}.
   */
  public OpenFile beginUpdate(OpenFile newest) {
    unindexLastBlock(newest);
    return newest.version == latestVersion
        ? newest
        : addRevision(new OpenFile(newest, latestVersion));
  }

  public void finishUpdate(OpenFile file) {
    indexLastBlock(file);
  }

  public void removeFile(OpenFile newest) {
    beginUpdate(newest).markClosed();
  }

  /** Drops what only versions before {@code oldestVisibleVersion} can see. */
  @SuppressWarnings("ReferenceEquality")
  public void reclaimRevisions(long oldestVisibleVersion) {
    while (!recentRevisions.isEmpty()
        && recentRevisions.getFirst().version <= oldestVisibleVersion) {
      OpenFile file = recentRevisions.removeFirst();
      file.older = null;
      if (file.isClosed && newestRevisions.getValue(file.inodeId) == file) {
        newestRevisions.removeKey(file.inodeId);
      }
    }
  }

  public void rollBackTo(long version) {
    while (!recentRevisions.isEmpty() && recentRevisions.getLast().version > version) {
      OpenFile file = recentRevisions.removeLast();
      OpenFile older = file.older;
      unindexLastBlock(file);
      if (older == null || (older.isClosed && older.older == null)) {
        newestRevisions.removeKey(file.inodeId);
      } else {
        newestRevisions.putValue(file.inodeId, older);
        indexLastBlock(older);
      }
    }
  }

  /** Returns the ID of the file whose incomplete block this is in the latest version, or 0. */
  public long findInodeId(long blockId) {
    return incompleteBlocks.findInodeId(blockId);
  }

  private OpenFile addRevision(OpenFile file) {
    newestRevisions.putValue(file.inodeId, file);
    recentRevisions.addLast(file);
    return file;
  }

  private void indexLastBlock(OpenFile file) {
    if (file.construction != null && !file.isClosed) {
      incompleteBlocks.addBlock(file.blockId, file.inodeId);
    }
  }

  private void unindexLastBlock(OpenFile file) {
    if (file.construction != null && !file.isClosed) {
      incompleteBlocks.removeBlock(file.blockId);
    }
  }
}
