package io.qjfs.store.preservation;

import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.history.DirectoryId;
import io.qjfs.store.history.DirectoryMove;
import io.qjfs.store.history.EntryVersion.Removal;
import io.qjfs.store.history.FileHistory;
import io.qjfs.store.history.HistoryKeys;
import io.qjfs.store.history.InodeLocation;
import io.qjfs.store.history.RecordWriter;
import io.qjfs.store.history.SharedBlock;
import io.qjfs.store.history.SnapshotCoverage;
import io.qjfs.store.history.SnapshotRange;
import io.qjfs.store.history.SnapshotUsage;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.BlockEventQueue;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.OpenFile;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.inode.Summary;
import io.qjfs.store.version.LatestVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls that precede each change of the latest version, so that no snapshot sees it. Until a
 * directory becomes snapshottable, each only tests a flag. Sequencer only.
 */
public final class Preserver {
  /** The additional work of freeing an inode that snapshots may need. */
  public static final int INODE_WORK = SnapshotCleaner.RECORD_WORK;

  private final LatestVersion latest;
  private final Counters counters;
  private final SnapshotCoverage coverage;
  private final RecordWriter records;
  private final UsageEditor usage;
  private final FileHistoryEditor files;
  private final VersionEditor versions;
  private final SnapshotCleaner cleaner;
  private final SnapshotEditor snapshots;
  private final Inode scratch = new Inode();

  /** The directory that is charged with the unfreed inodes of the subtree that is being freed. */
  private DirectoryId unfreedAccount = DirectoryId.NONE;

  public Preserver(LatestVersion latest, RecordWriter records) {
    this.latest = latest;
    this.records = records;
    counters = latest.counters;
    coverage = latest.snapshots;
    usage = new UsageEditor(latest, records);
    files = new FileHistoryEditor(latest, records, usage);
    versions = new VersionEditor(latest, records, usage);
    cleaner = new SnapshotCleaner(latest, records, usage, files, versions);
    snapshots = new SnapshotEditor(latest, records, usage);
  }

  public SnapshotEditor getSnapshots() {
    return snapshots;
  }

  /** Forgets what an edit that has failed has left. */
  public void beginEdits() {
    if (counters.hasUsedSnapshots) {
      usage.discardDeltas();
    }
  }

  /** Must follow the primitives before the version is read or sealed. */
  public void finishEdits() {
    if (counters.hasUsedSnapshots) {
      usage.flushDeltas();
    }
  }

  /** Frees about {@code workLimit} units of deleted snapshots. */
  public void freeSnapshots(int workLimit) {
    cleaner.freeSnapshots(workLimit);
    latest.refreshSnapshotFlags();
  }

  /** Precedes a change of a directory's fields or entries. Returns whether it is in a snapshot. */
  public boolean preserveDirectory(int directory) {
    return counters.hasSnapshotHistory && versions.preserveDirectory(directory) != null;
  }

  /** Precedes the creation of a name, or a move to it. */
  public void preserveAbsence(int parent, Name name) {
    if (counters.hasSnapshotHistory) {
      versions.preserveAbsence(parent, name);
    }
  }

  /** Precedes a change of a file other than a move or its removal. */
  public void preserveFile(Inode file) {
    if (mayHaveHistory(file.id)) {
      files.finishUpdate(versions.preserveFile(file, files.beginUpdate(file.id)));
    }
  }

  public void preserveFile(OpenFile file) {
    if (mayHaveHistory(file.inodeId)) {
      file.copyTo(scratch);
      preserveFile(scratch);
    }
  }

  /** Follows a change of a file's last block. */
  public void updateLastBlock(OpenFile file) {
    FileHistory history = mayHaveHistory(file.inodeId) ? files.beginUpdate(file.inodeId) : null;
    if (history == null) {
      return;
    }
    SharedBlock block = history.blocks.get(file.blockId);
    if (block != null) {
      file.copyTo(scratch);
      block.copyFrom(scratch, file.blockCount - 1);
    }
    if (file.construction == null) {
      files.finishCopy(history, file.blockId);
    }
    finishBlockUpdate(history);
  }

  /** Keeps a block that the file has had until the file's new last block is copied from it. */
  public void beginBlockCopy(OpenFile file, long sourceBlockId) {
    FileHistory history = requireHistory(file.inodeId);
    files.beginCopy(history, file.blockId, sourceBlockId);
    files.finishUpdate(history);
  }

  /**
   * Removes the blocks of a preserved file from {@code firstIndex} on, or retains them. Returns
   * false, without any effect, if the file has no history.
   */
  public boolean tryTruncateBlocks(Inode file, int firstIndex) {
    FileHistory history = mayHaveHistory(file.id) ? files.beginUpdate(file.id) : null;
    if (history == null) {
      return false;
    }
    history.parent = usage.getDirectoryId(file.parent);
    files.dropBlocks(history, file, firstIndex, SharedBlock.State.TRUNCATED);
    finishBlockUpdate(history);
    return true;
  }

  /** Precedes the move of a file. */
  public void preserveMovedFile(Inode file, int newParent, Name newName) {
    FileHistory history = preserveRemovedFile(file, Removal.MOVED);
    if (history != null) {
      history.parent = usage.getDirectoryId(newParent);
      addMove(history, new InodeLocation(history.parent, newName.toArray()));
      files.finishUpdate(history);
    }
    preserveAbsence(newParent, newName);
  }

  /**
   * Precedes the end of a file, and removes or retains its blocks. Returns false, without changing
   * the blocks, if the file has no history.
   */
  public boolean tryDeleteFile(Inode file) {
    FileHistory history = preserveRemovedFile(file, Removal.DELETED);
    if (history == null) {
      return false;
    }
    history.isDeleted = true;
    if (!history.moves.isEmpty()) {
      addMove(history, InodeLocation.NONE);
    }
    files.dropBlocks(history, file, 0, SharedBlock.State.DELETED);
    finishBlockUpdate(history);
    return true;
  }

  /** Precedes the end of a file whose blocks pass to another one, which no snapshot permits. */
  public void preserveConcatSource(Inode file) {
    if (preserveRemovedFile(file, Removal.DELETED) != null) {
      throw new StoreFormatException("Cannot concatenate a snapshot's file: sourceId=" + file.id);
    }
  }

  /** Replaces the stamp, length and state of a block that only snapshots keep. */
  public void updateRetainedBlock(long inodeId, long blockId, ByteReader operands) {
    FileHistory history = requireHistory(inodeId);
    SharedBlock block = requireRetainedBlock(history, blockId);
    block.generationStamp = operands.readVarint();
    block.length = operands.readVarint();
    BlockConstruction construction = BlockConstruction.readOptional(operands);
    block.construction = construction;
    counters.raiseLastValues(
        0,
        0,
        Math.max(block.generationStamp, construction == null ? 0 : construction.recoveryId()));
    latest.blockEvents.addEvent(
        BlockEventQueue.CHANGED,
        block.id,
        block.generationStamp,
        block.length,
        block.replication,
        construction);
    if (construction == null) {
      files.finishCopy(history, block.id);
    }
    finishBlockUpdate(history);
  }

  /** Removes a retained block of which a recovery has found no byte. */
  public void removeRetainedBlock(long inodeId, long blockId) {
    FileHistory history = requireHistory(inodeId);
    SharedBlock block = requireRetainedBlock(history, blockId);
    files.removeBlock(history, block.id, block.generationStamp);
    finishBlockUpdate(history);
  }

  /** Precedes the move of the directory in {@code entry}. */
  public void preserveMovedDirectory(Inode entry, int newParent, Name newName) {
    if (counters.hasUsedSnapshots) {
      Inode directory = loadDirectory(entry.directory, entry.name);
      preserveRemovedDirectory(directory, Removal.MOVED);
      versions.preserveAbsence(newParent, newName);
      storeMove(directory, newParent, newName.toArray());
      usage.reparentDirectory(DirectoryId.fromInode(directory), newParent);
    }
  }

  /** Precedes the removal of the directory in {@code entry}, which leaves it detached. */
  public void preserveDetachedDirectory(Inode entry) {
    if (!counters.hasUsedSnapshots) {
      return;
    }
    Inode directory = loadDirectory(entry.directory, entry.name);
    if (preserveRemovedDirectory(directory, Removal.DELETED)) {
      usage.chargeUnfreedInodes(DirectoryId.fromInode(directory));
    } else {
      usage.reparentDirectory(DirectoryId.fromInode(directory), NO_DIRECTORY);
    }
    storeMove(directory, NO_DIRECTORY, Bytes.EMPTY);
  }

  /** Precedes the freeing of some inodes below a detached directory. */
  public void beginFreeing(int detachedDirectory) {
    unfreedAccount =
        counters.hasUsedSnapshots ? usage.findUnfreedAccount(detachedDirectory) : DirectoryId.NONE;
  }

  /** Follows the freeing of a file below a detached directory. */
  public void countFreedFile(Inode file) {
    if (!unfreedAccount.isNone()) {
      countFreed(new Summary(1, 0, file.getLength(), file.getSpaceConsumed()));
    }
  }

  /** Precedes the freeing of an empty directory. {@code name} is unused for a detached one. */
  public void preserveFreedDirectory(int number, Name name) {
    if (!counters.hasUsedSnapshots) {
      return;
    }
    Inode directory = loadDirectory(number, name);
    DirectoryId id = DirectoryId.fromInode(directory);
    snapshots.setSnapshottable(number, false);
    if (directory.parent == NO_DIRECTORY) {
      usage.finishFreeing(id);
    } else {
      if (!preserveRemovedDirectory(directory, Removal.DELETED)) {
        usage.reparentDirectory(id, NO_DIRECTORY);
      }
      countFreed(Summary.ONE_DIRECTORY);
      usage.flushDeltas();
    }
    records.removeRecord(RecordType.DIRECTORY_MOVE, HistoryKeys.encodeKey(number));
    coverage.invalidateDirectory(number);
  }

  private void countFreed(Summary inode) {
    usage.addDelta(unfreedAccount, SnapshotUsage.ofRemoved(inode.negate()));
  }

  private boolean mayHaveHistory(long inodeId) {
    return counters.hasSnapshotHistory && coverage.mayHaveHistory(inodeId);
  }

  /** Returns the file's history, which the caller must pass to {@code finishUpdate}, or null. */
  private @Nullable FileHistory preserveRemovedFile(Inode file, Removal removal) {
    if (!counters.hasSnapshotHistory) {
      return null;
    }
    @Nullable FileHistory[] history = {mayHaveHistory(file.id) ? files.beginUpdate(file.id) : null};
    versions.preserveRemoval(
        file,
        removal,
        () -> {
          FileHistory result = FileHistoryEditor.createIfAbsent(history[0], file);
          history[0] = result;
          return result;
        });
    return history[0];
  }

  private boolean preserveRemovedDirectory(Inode directory, Removal removal) {
    versions.preserveName(directory);
    return versions.preserveRemoval(
        directory,
        removal,
        () -> {
          throw new IllegalStateException("A directory has a file image: inodeId=" + directory.id);
        });
  }

  /** The end of a copy may release the last history. */
  private void finishBlockUpdate(FileHistory history) {
    files.finishUpdate(history);
    if (history.imageCount == 0) {
      latest.refreshSnapshotFlags();
    }
  }

  /** Appends a move, and drops those whose target no snapshot has seen. */
  private void addMove(FileHistory history, InodeLocation target) {
    List<FileHistory.Move> moves = history.moves;
    moves.add(new FileHistory.Move(counters.lastInodeId, target));
    for (int index = moves.size() - 2; index >= 0; index--) {
      if (!coverage.hasSnapshotBetween(
          moves.get(index).lastInodeId(), moves.get(index + 1).lastInodeId())) {
        moves.remove(index);
      }
    }
  }

  private void storeMove(Inode directory, int newParent, byte[] newName) {
    byte[] key = HistoryKeys.encodeKey(directory.directory);
    List<SnapshotRange> ranges = coverage.getCoverage(directory.directory).snapshots;
    if (ranges.isEmpty() && coverage.selectSnapshotsAfter(newParent, directory.id).isEmpty()) {
      records.removeRecord(RecordType.DIRECTORY_MOVE, key);
    } else {
      records.putRecord(
          RecordType.DIRECTORY_MOVE,
          key,
          new DirectoryMove(counters.lastInodeId, newName, ranges).toBytes());
    }
  }

  private Inode loadDirectory(int directory, Name name) {
    latest.readDirectory(directory, scratch);
    scratch.name.copyFrom(name);
    return scratch;
  }

  private FileHistory requireHistory(long inodeId) {
    FileHistory history = files.beginUpdate(inodeId);
    if (history == null) {
      throw new StoreFormatException("File is neither open nor in a snapshot: inodeId=" + inodeId);
    }
    return history;
  }

  private static SharedBlock requireRetainedBlock(FileHistory history, long blockId) {
    SharedBlock block = history.blocks.get(blockId);
    if (block == null || !block.isRetained()) {
      throw new StoreFormatException(
          "Block is not retained: inodeId=%d, blockId=%d".formatted(history.inodeId, blockId));
    }
    return block;
  }
}
