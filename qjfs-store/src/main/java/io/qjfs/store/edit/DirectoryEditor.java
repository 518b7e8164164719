package io.qjfs.store.edit;

import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static io.qjfs.store.table.DirectoryRow.IDENTITY;
import static io.qjfs.store.table.DirectoryRow.ID_AND_TIME;

import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.Digests;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.preservation.Preserver;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.DirectoryTable;
import io.qjfs.store.table.SummaryBuffer;
import io.qjfs.store.tree.RestrictionFlags;
import io.qjfs.store.version.LatestVersion;
import java.util.function.IntConsumer;

/** Changes directories in the latest version, and frees removed subtrees. */
final class DirectoryEditor {
  /** Inodes and blocks that a removal frees by itself. Part of the edit format. */
  private static final int IMMEDIATE_WORK_LIMIT = 128;

  private final LatestVersion latest;
  private final DirectoryTable table;
  private final Counters counters;
  private final SummaryBuffer summaries;
  private final EntryEditor entries;
  private final FileEditor files;
  private final Preserver preserver;
  private final RestrictionFlags restrictions;

  private final IntConsumer freeListener;
  private final Inode scratch = new Inode();

  /** Inodes and blocks that the current primitive may still free. */
  private int remainingWork;

  /** The further work of each inode that the current primitive frees. */
  private int preservationWork;

  /** {@code freeListener} receives a detached directory before its entries are freed. */
  DirectoryEditor(
      LatestVersion latest,
      EntryEditor entries,
      FileEditor files,
      Preserver preserver,
      IntConsumer freeListener) {
    this.preserver = preserver;
    this.freeListener = freeListener;
    this.latest = latest;
    this.entries = entries;
    this.files = files;

    table = latest.tables.directories;
    restrictions = new RestrictionFlags(latest.tables);
    counters = latest.counters;
    summaries = latest.summaries;
  }

  void addDirectory(Inode inode) {
    int directory = inode.directory;
    if (directory == NO_DIRECTORY
        || directory > latest.directoryNumbers.getDirectoryLimit()
        || table.isInUse(directory)) {
      throw new StoreFormatException("Directory number is not available: directory=" + directory);
    }
    inode.type = EntryType.DIRECTORY;
    entries.addEntry(inode);
    table.pretouchAfter(directory);
    table.beginUpdate(directory);
    table.setParent(directory, inode.parent);
    latest.tables.heights.setHeight(directory, 0);
    storeFields(inode, 0);
    summaries.addDelta(directory, DirectoryRow.ONE_DIRECTORY, 0, 0, 0);
    refreshIndexes(directory);
  }

  /** Loads a directory whose fields the caller changes before it calls {@link #finishUpdate}. */
  void beginUpdate(int directory, Inode inode) {
    preserver.preserveDirectory(directory);
    retractFields(directory, inode);
    restrictions.beginUpdate(inode);
    summaries.addDelta(directory, 0, 0, 0, -inode.attributes.computeOwnerChecksum());
    latest.recordDirectoryChange(directory);
  }

  /** Stores the fields of a directory. Leaves {@code inode} undefined. */
  void finishUpdate(Inode inode) {
    int directory = inode.directory;
    boolean hasAccessChanged = restrictions.hasAccessChanged(inode);
    storeFields(inode, restrictions.getFlagsAfterUpdate(inode));
    if (hasAccessChanged) {
      restrictions.clearUnneededFlags(directory);
    }
  }

  private void storeFields(Inode inode, long descendantFlags) {
    int directory = inode.directory;
    long identity = DirectoryRow.packIdentity(inode);
    counters.recordDigest += Digests.hashDirectory(inode);
    latest.accounts.addDirectory(inode, 1);
    counters.extendedDirectoryCount += inode.hasExtension() ? 1 : 0;
    summaries.addDelta(directory, 0, 0, 0, inode.attributes.computeOwnerChecksum());
    table.beginUpdate(directory);
    table.setField(directory, IDENTITY, identity | descendantFlags);
    table.setField(
        directory,
        ID_AND_TIME,
        DirectoryRow.packIdAndTime(identity, inode.id, inode.modificationTime));
    if (DirectoryRow.hasMetadataEntry(identity)) {
      inode.convertToMetadataEntry();
      entries.addEntry(inode);
    }
    flagAncestors(directory);
  }

  void raiseModificationTime(int directory, long time) {
    preserver.preserveDirectory(directory);
    long identity = table.getField(directory, IDENTITY);
    long idAndTime = table.getField(directory, ID_AND_TIME);
    long oldTime = DirectoryRow.getModificationTime(identity, idAndTime);
    if (time > oldTime) {
      counters.recordDigest +=
          Digests.hashDirectoryTime(directory, time)
              - Digests.hashDirectoryTime(directory, oldTime);
      table.beginUpdate(directory);
      long inodeId = DirectoryRow.getInodeId(identity, idAndTime);
      table.setField(directory, ID_AND_TIME, DirectoryRow.packIdAndTime(identity, inodeId, time));
    }
  }

  /** Moves the directory whose entry was just loaded. */
  void moveDirectory(Inode entry, int newParent, Name newName) {
    for (int ancestor = newParent; ancestor != NO_DIRECTORY; ancestor = table.getParent(ancestor)) {
      if (ancestor == entry.directory) {
        throw new StoreFormatException(
            "Cannot move a directory below itself: directory=%d, newParent=%d"
                .formatted(entry.directory, newParent));
      }
    }
    preserver.preserveMovedDirectory(entry, newParent, newName);
    entries.moveEntry(entry, newParent, newName);
    summaries.reparentSubtree(entry.directory, newParent);
    latest.tables.heights.setHeight(entry.directory, latest.getHeightBound(entry.directory));
    flagAncestors(entry.directory);
    latest.recordDirectoryChange(entry.directory);
  }

  /** Detaches the directory whose entry was just loaded. */
  void removeDirectory(Inode entry) {
    int directory = entry.directory;
    preserver.preserveDetachedDirectory(entry);
    entries.removeEntry();
    summaries.reparentSubtree(directory, NO_DIRECTORY);
    latest.recordDirectoryChange(directory);
    refreshIndexes(directory);
    remainingWork = IMMEDIATE_WORK_LIMIT;
    preservationWork = 0;
    freeSubtree(directory);
  }

  void freeDetached(int workLimit) {
    setWorkLimit(workLimit);
    while (remainingWork > 0 && counters.detachedDirectoryCount > 0) {
      freeSubtree(latest.directoryNumbers.getLowestDetached());
    }
  }

  void freeDetached(int root, int workLimit) {
    if (root == ROOT_DIRECTORY || table.getParent(root) != NO_DIRECTORY) {
      throw new StoreFormatException("Directory is not detached: directory=" + root);
    }
    setWorkLimit(workLimit);
    freeSubtree(root);
  }

  private void setWorkLimit(int workLimit) {
    remainingWork = workLimit;
    preservationWork = counters.hasSnapshotHistory ? Preserver.INODE_WORK : 0;
  }

  /**
   * Frees depth-first from the last name, an order that every server shares, until no work remains.
   * Summaries inside the subtree are no longer maintained.
   */
  private void freeSubtree(int root) {
    // A pending delta must not outlive its directory, whose number may be reused.
    summaries.flushDeltas();
    preserver.beginFreeing(root);
    int directory = root;
    while (remainingWork > 0 && directory != NO_DIRECTORY) {

      freeListener.accept(directory);
      preserver.preserveDirectory(directory);
      if (!entries.findLastEntry(directory, scratch) || scratch.name.length == 0) {
        directory = freeEmptyDirectory(directory);
        remainingWork -= 1 + 2 * preservationWork;
      } else if (scratch.isDirectory()) {
        directory = scratch.directory;
      } else {
        entries.removeLastFiles(scratch, this::freeFile);
      }
    }
  }

  private boolean freeFile(Inode file) {
    files.freeFile(file);
    preserver.countFreedFile(file);
    remainingWork -= 1 + preservationWork + file.getBlockCount();
    return remainingWork > 0;
  }

  /** Frees a detached root, or the last child of its parent. Returns the parent. */
  private int freeEmptyDirectory(int directory) {
    int parent = table.getParent(directory);
    if (parent != NO_DIRECTORY) {
      entries.findLastEntry(parent, scratch);
    }
    preserver.preserveFreedDirectory(directory, scratch.name);
    if (parent != NO_DIRECTORY) {
      entries.removeEntry();
    }
    retractFields(directory, scratch);
    table.beginUpdate(directory);
    for (int field = DirectoryRow.LINKS; field < DirectoryRow.FIELD_COUNT; field++) {
      table.setField(directory, field, 0);
    }
    refreshIndexes(directory);
    return parent;
  }

  /** Loads a directory and undoes what {@link #finishUpdate} did, except to the summary. */
  private void retractFields(int directory, Inode inode) {
    latest.readDirectory(directory, inode);
    counters.recordDigest -= Digests.hashDirectory(inode);
    latest.accounts.addDirectory(inode, -1);
    counters.extendedDirectoryCount -= inode.hasExtension() ? 1 : 0;
    if (DirectoryRow.hasMetadataEntry(table.getField(directory, IDENTITY))) {
      scratch.directory = directory;
      scratch.convertToMetadataEntry();
      entries.requireEntry(scratch);
      entries.removeEntry();
    }
  }

  private void refreshIndexes(int directory) {
    latest.directoryNumbers.refreshDirectory(directory);
    counters.detachedDirectoryCount = latest.directoryNumbers.getDetachedCount();
  }

  private void flagAncestors(int directory) {
    for (int child = directory; ; child = table.getParent(child)) {
      long flags = restrictions.findMissingParentFlags(child);
      if (flags == 0) {
        return;
      }
      table.beginUpdate(table.getParent(child));
      table.addDescendantFlags(table.getParent(child), flags);
    }
  }
}
