package io.qjfs.namespace.snapshot;

import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.history.DirectoryId;
import io.qjfs.store.history.DirectoryVersion;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.SnapshotDiffReportListingEntryProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.SnapshotDiffReportListingProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Compares two snapshots of a directory, one page per object. It descends only into directories
 * with a version between them, in the earlier snapshot's order and under its paths.
 *
 * <p>The cursor is all state between pages. For each directory from the compared one down, it has
 * whether the directory was reported, and the last examined name.
 */
final class SnapshotDiff {
  /** The work of one changed name; see {@link CallContext#MAX_SHORT_WORK}. */
  static final int ENTRY_WORK = 16;

  private static final int BATCH_SIZE = 128;
  private static final int PATH_BYTES_PER_WORK = 16;

  /** A directory of the earlier snapshot that is being compared. */
  private final class Level {
    final DirectoryId directory;
    final RelativePath path;
    final HistoryReader.Entries earlierEntries;
    final HistoryReader.Entries laterEntries;
    final boolean hasSubdirectories;
    final NavigableSet<byte[]> pendingNames = new TreeSet<>(Arrays::compare);
    byte[] position = Bytes.EMPTY;

    /** The end of the range that {@link #pendingNames} covers, or null for the directory's end. */
    byte @Nullable [] batchEnd = Bytes.EMPTY;

    boolean isReported;

    Level(DirectoryId directory, RelativePath path) {
      this.directory = directory;
      this.path = path;
      earlierEntries = history.openEntries(directory, earlierLabel);
      laterEntries = history.openEntries(directory, laterLabel);
      hasSubdirectories = history.getSummary(directory, earlierLabel).directoryCount() > 1;
    }
  }

  private final NamespaceView view;
  private final HistoryReader history;
  private final PathLookup lookup;
  private final DirectoryId root;
  private final long earlierLabel;
  private final long laterLabel;
  private final RenameTargets targets;
  private final List<Level> levels = new ArrayList<>();
  private final SnapshotDiffReportListingProto.Builder page =
      SnapshotDiffReportListingProto.newBuilder();
  private final Inode earlier = new Inode();
  private final Inode later = new Inode();
  private long remainingWork;

  SnapshotDiff(
      NamespaceView view, PathLookup lookup, DirectoryId root, long fromLabel, long toLabel) {
    this.view = view;
    this.lookup = lookup;
    this.root = root;
    earlierLabel = Math.min(fromLabel, toLabel);
    laterLabel = Math.max(fromLabel, toLabel);
    history = new HistoryReader(view);
    targets = new RenameTargets(view, history, lookup, root, laterLabel);
    page.setIsFromEarlier(fromLabel < toLabel);
  }

  /** Returns the page after {@code cursor}. Only the first and the final cursor are empty. */
  SnapshotDiffReportListingProto computePage(ByteString cursor, int workLimit) throws RemoteError {
    if (cursor.isEmpty()) {
      enterDirectory(root, RelativePath.EMPTY, true);
    } else {
      restoreLevels(cursor.asReadOnlyByteBuffer());
    }
    remainingWork = workLimit;
    while (!levels.isEmpty() && remainingWork > 0) {
      Level level = levels.getLast();
      byte[] name = level.pendingNames.pollFirst();
      if (name != null) {
        level.position = name;
        compareEntry(level, name);
      } else if (level.batchEnd != null) {
        collectNames(level, level.batchEnd);
      } else {
        levels.removeLast();
      }
    }
    page.getCursorBuilder().setStartPath(encodeCursor()).setIndex(-1);
    return page.build();
  }

  /** Compares the directory's own fields only if {@code isNew}. Returns whether it has changes. */
  private boolean enterDirectory(DirectoryId directory, RelativePath path, boolean isNew)
      throws RemoteError {
    if (!history.readDirectory(directory, earlierLabel, earlier)
        || !history.readDirectory(directory, laterLabel, later)) {
      return false;
    }
    for (Inode inode : List.of(earlier, later)) {
      if (!lookup.hasAccess(inode, Permissions.READ)) {
        String fullPath =
            lookup.getPath() + (path.length() == 0 ? "" : "/" + path.toByteString().toStringUtf8());
        throw Permissions.createAccessError(
            lookup.getCaller(), Permissions.READ, fullPath, inode.getAttributes(), true);
      }
    }
    if (!hasChangedSubtree(directory.inodeId())) {
      return false;
    }
    levels.add(new Level(directory, path));
    if (isNew && !hasSameMetadata()) {
      reportDirectory(levels.getLast());
    }
    return true;
  }

  private boolean hasChangedSubtree(long inodeId) {
    DirectoryVersion version = history.findVersion(inodeId, earlierLabel);
    return version != null && version.label() < laterLabel;
  }

  /** Queues the next names that may differ, or that lead to a changed subtree. */
  private void collectNames(Level level, byte[] startAfter) {
    level.position = startAfter;
    // A subdirectory may have lost its name after the later snapshot.
    List<DirectoryVersion> versions =
        level.earlierEntries.getVersions().stream()
            .filter(version -> level.hasSubdirectories || version.label() < laterLabel)
            .toList();
    NavigableSet<byte[]> names = level.pendingNames;
    names.addAll(history.collectChanges(versions, startAfter, BATCH_SIZE).keySet());
    remainingWork -= ENTRY_WORK + names.size() + 4L * versions.size();
    level.batchEnd = names.size() == BATCH_SIZE ? names.last() : null;
    if (level.hasSubdirectories && history.readCurrentDirectory(level.directory, later)) {
      int[] entryCount = {0};
      view.list(
          level.directory.number(),
          startAfter,
          later,
          entry -> {
            if (level.batchEnd != null && Arrays.compare(entry.getName(), level.batchEnd) > 0) {
              return false;
            }
            remainingWork -= entry.isDirectory() ? 4 : 1;
            if (entry.isDirectory() && hasChangedSubtree(entry.getId())) {
              names.add(entry.getName());
            }
            if (++entryCount[0] == BATCH_SIZE) {
              level.batchEnd = entry.getName();
            }
            return entryCount[0] < BATCH_SIZE;
          });
    }
    if (level.batchEnd != null) {
      names.tailSet(level.batchEnd, false).clear();
      if (names.isEmpty()) {
        level.position = level.batchEnd;
      }
    }
  }

  private void compareEntry(Level level, byte[] name) throws RemoteError {
    boolean existed = level.earlierEntries.lookup(name, earlier);
    boolean exists = level.laterEntries.lookup(name, later);
    RelativePath path = level.path.appendName(name);
    remainingWork -=
        ENTRY_WORK
            + (existed ? earlier.getBlockCount() : 0)
            + level.earlierEntries.getVersions().size();
    if (existed && exists && earlier.getId() == later.getId()) {
      if (earlier.isDirectory()) {
        targets.addKnownName(later);
      }
      compareInode(path);
      return;
    }
    if (exists) {
      reportDirectory(level);
      page.addCreatedEntries(createEntry(level.directory.inodeId(), later.getId(), path));
    }
    if (existed) {
      reportDirectory(level);
      var entry = createEntry(level.directory.inodeId(), earlier.getId(), path);
      RelativePath target = targets.findTarget(earlier, later);
      remainingWork -= targets.takeWork();
      if (target != null) {
        remainingWork -= target.length() / PATH_BYTES_PER_WORK;
        entry.setIsReference(true).setTargetPath(target.toByteString());
        compareInode(path);
      }
      page.addDeletedEntries(entry);
    }
  }

  /** Compares {@link #earlier} with {@link #later}, which are the same inode. */
  private void compareInode(RelativePath path) throws RemoteError {
    if (earlier.isDirectory()) {
      if (hasChangedSubtree(earlier.getId())) {
        enterDirectory(DirectoryId.fromInode(earlier), path, true);
      }
    } else if (!hasSameMetadata() || !hasSameBlocks()) {
      page.addModifiedEntries(createEntry(earlier.getId(), earlier.getId(), path));
    }
  }

  /** As in HDFS, the times do not count. */
  private boolean hasSameMetadata() {
    return earlier.getAttributes().equals(later.getAttributes())
        && Arrays.equals(earlier.getExtension(), later.getExtension());
  }

  private boolean hasSameBlocks() {
    return earlier.getLength() == later.getLength()
        && earlier.getBlockCount() == later.getBlockCount()
        && IntStream.range(0, earlier.getBlockCount())
            .allMatch(index -> earlier.getBlockId(index) == later.getBlockId(index));
  }

  private void reportDirectory(Level level) {
    if (!level.isReported) {
      level.isReported = true;
      long inodeId = level.directory.inodeId();
      // Clients look for created and deleted entries only below an entry with this flag.
      page.addModifiedEntries(createEntry(inodeId, inodeId, level.path).setIsReference(true));
    }
  }

  private SnapshotDiffReportListingEntryProto.Builder createEntry(
      long directoryId, long inodeId, RelativePath path) {
    remainingWork -= path.length() / PATH_BYTES_PER_WORK;
    return SnapshotDiffReportListingEntryProto.newBuilder()
        .setDirId(directoryId)
        .setFileId(inodeId)
        .setFullpath(path.toByteString())
        .setIsReference(false);
  }

  private ByteString encodeCursor() {
    var output = new ByteWriter();
    for (Level level : levels) {
      output.writeByte(level.isReported ? 1 : 0);
      output.writeByte(level.position.length);
      output.writeBytes(level.position, 0, level.position.length);
    }
    return ByteString.copyFrom(output.asByteBuffer());
  }

  /** The cursor comes from the client, so each of its directories is checked again. */
  private void restoreLevels(ByteBuffer cursor) throws RemoteError {
    boolean isEntered = enterDirectory(root, RelativePath.EMPTY, false);
    while (isEntered) {
      Level level = levels.getLast();
      try {
        level.isReported = cursor.get() != 0;
        level.position = new byte[Byte.toUnsignedInt(cursor.get())];
        cursor.get(level.position);
      } catch (BufferUnderflowException _) {
        throw new RemoteError(ErrorType.ILLEGAL_ARGUMENT, "The cursor is not from an earlier page");
      }
      level.batchEnd = level.position;
      isEntered =
          cursor.hasRemaining()
              && level.earlierEntries.lookup(level.position, earlier)
              && earlier.isDirectory()
              && enterDirectory(
                  DirectoryId.fromInode(earlier), level.path.appendName(level.position), false);
    }
  }
}
