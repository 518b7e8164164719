package io.qjfs.store;

import java.util.ArrayDeque;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Multi-version map from inode ID to open file. The sequencer writes; any thread reads. */
final class OpenFileTable {

  /** A file from one version on. A null file means closed or removed. */
  private static final class Revision {
    final long inodeId;
    final long version;

    /** Modified only while {@code version} is the latest, when readers skip this revision. */
    @Nullable OpenFile file;

    /** Cleared only when no reader precedes {@code version}. */
    @Nullable Revision older;

    boolean hasNewer;

    Revision(long inodeId, long version, @Nullable OpenFile file, @Nullable Revision older) {
      this.inodeId = inodeId;
      this.version = version;
      this.file = file;
      this.older = older;
      if (older != null) {
        older.hasNewer = true;
      }
    }
  }

  private final SingleWriterLongMap<Revision> newestRevisions = new SingleWriterLongMap<>();

  /** Revisions that some reader may still precede, in version order. */
  private final ArrayDeque<Revision> recentRevisions = new ArrayDeque<>();

  /** The incomplete blocks of the latest version. Sequencer only. */
  private final IncompleteBlockIndex incompleteBlocks = new IncompleteBlockIndex();

  private long latestVersion;

  void beginVersion(long version) {
    latestVersion = version;
  }

  @Nullable OpenFile findFile(long inodeId, long version) {
    Revision revision = newestRevisions.getValue(inodeId);
    while (revision != null && revision.version > version) {
      revision = revision.older;
    }
    return revision == null ? null : revision.file;
  }

  long prefetchSlot(long inodeId) {
    return newestRevisions.prefetchSlot(inodeId);
  }

  /** Visits a superset of the IDs open in any visible version, until the visitor returns false. */
  void forEachCandidateId(LongPredicate visitor) {
    newestRevisions.forEachKey(visitor);
  }

  /** Sets the file in the latest version. Null removes it. */
  void putFile(long inodeId, @Nullable OpenFile file) {
    Revision newest = newestRevisions.getValue(inodeId);
    updateBlockIndex(inodeId, newest == null ? null : newest.file, file);
    if (newest != null && newest.version == latestVersion) {
      newest.file = file;
      return;
    }
    Revision revision = new Revision(inodeId, latestVersion, file, newest);
    newestRevisions.putValue(inodeId, revision);
    recentRevisions.addLast(revision);
  }

  /** Drops what only versions before {@code oldestVisibleVersion} can see. */
  void reclaimRevisions(long oldestVisibleVersion) {
    while (!recentRevisions.isEmpty()
        && recentRevisions.getFirst().version <= oldestVisibleVersion) {
      Revision revision = recentRevisions.removeFirst();
      revision.older = null;
      if (revision.file == null && !revision.hasNewer) {
        newestRevisions.removeKey(revision.inodeId);
      }
    }
  }

  void rollBackTo(long version) {
    while (!recentRevisions.isEmpty() && recentRevisions.getLast().version > version) {
      Revision revision = recentRevisions.removeLast();
      Revision older = revision.older;
      updateBlockIndex(revision.inodeId, revision.file, older == null ? null : older.file);
      if (older == null || (older.file == null && older.older == null)) {
        newestRevisions.removeKey(revision.inodeId);
      } else {
        older.hasNewer = false;
        newestRevisions.putValue(revision.inodeId, older);
      }
    }
  }

  /** Returns the ID of the file whose incomplete block this is in the latest version, or 0. */
  long findInodeId(long blockId) {
    return incompleteBlocks.findInodeId(blockId);
  }

  private void updateBlockIndex(
      long inodeId, @Nullable OpenFile oldFile, @Nullable OpenFile newFile) {
    if (oldFile != null && oldFile.construction() != null) {
      incompleteBlocks.removeBlock(oldFile.blocks().blockId);
    }
    if (newFile != null && newFile.construction() != null) {
      incompleteBlocks.addBlock(newFile.blocks().blockId, inodeId);
    }
  }
}
