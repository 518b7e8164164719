package io.qjfs.store.history;

import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;
import static java.util.Objects.requireNonNull;

import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Decides which snapshots contain a directory of the latest version. They are those of its parent
 * since it got that parent, those that its {@link DirectoryMove} lists, and its own. A move
 * therefore changes no result, and the cache lasts until a snapshot is created or deleted.
 * Sequencer only.
 */
public final class SnapshotCoverage {
  private static final int MAX_CACHED_COUNT = 1 << 16;

  /** The cached state of one directory. */
  public static final class Coverage {
    public final DirectoryId directory;

    /** In ascending order. Each begins and ends with an existing snapshot. */
    public final List<SnapshotRange> snapshots;

    /** Whether the directory and its ancestors have the versions that precede a change. */
    public boolean isPreserved;

    /** The table for the changed entries, once {@link #isPreserved} with any snapshot. */
    public @Nullable NameTable changes;

    private Coverage(DirectoryId directory, List<SnapshotRange> snapshots) {
      this.directory = directory;
      this.snapshots = snapshots;
    }

    /** Returns 0 if no snapshot contains the directory. */
    public long getNewestLabel() {
      return snapshots.isEmpty() ? 0 : snapshots.getLast().lastLabel();
    }
  }

  private final NamespaceView view;
  private final Inode scratch = new Inode();
  private final Int2ObjectHashMap<NavigableSet<Long>> labelsByRoot = new Int2ObjectHashMap<>();
  private final NavigableSet<Long> labels = new TreeSet<>();
  private final NavigableSet<Long> accessTimeLabels = new TreeSet<>();
  private Int2ObjectHashMap<Coverage> cache = new Int2ObjectHashMap<>();
  private long lastLabel;

  public SnapshotCoverage(NamespaceView latestView) {
    view = latestView;
  }

  /** Must follow a load and a rollback. */
  public void reloadSnapshots() {
    labels.clear();
    accessTimeLabels.clear();
    labelsByRoot.clear();
    clearCache();
    view.forEachRecord(
        RecordType.SNAPSHOT_LABEL,
        (key, value) ->
            addSnapshot(
                (int) HistoryKeys.decodeNumber(value, 0),
                HistoryKeys.decodeNumber(key, 0),
                HistoryKeys.decodeNumber(value, 1) != 0));
    lastLabel = SnapshotCounters.readFrom(view).lastLabel();
  }

  public void addSnapshot(int root, long label, boolean keepsAccessTimes) {
    labels.add(label);
    if (keepsAccessTimes) {
      accessTimeLabels.add(label);
    }
    labelsByRoot.computeIfAbsent(root, _ -> new TreeSet<>()).add(label);
    lastLabel = label;
    clearCache();
  }

  public void removeSnapshot(int root, long label) {
    labels.remove(label);
    accessTimeLabels.remove(label);
    NavigableSet<Long> rootLabels = requireNonNull(labelsByRoot.get(root));
    rootLabels.remove(label);
    if (rootLabels.isEmpty()) {
      labelsByRoot.remove(root);
    }
    clearCache();
  }

  /** Must follow the freeing of a directory or of one of its versions. */
  public void invalidateDirectory(int directory) {
    cache.remove(directory);
  }

  public boolean hasSnapshots() {
    return !labels.isEmpty();
  }

  public int getSnapshotCount() {
    return labels.size();
  }

  /**
   * Returns false only if no snapshot that {@link Snapshot#keepsAccessTimes} reads the current
   * entry of {@code file}. A later snapshot without access times does not make it true again.
   */
  public boolean mayShareAccessTime(Inode file) {
    return accessTimeLabels.higher(file.id) != null
        && !new HistoryReader(view)
            .openEntries(getCoverage(file.parent).directory, accessTimeLabels.last())
            .hasChanged(file.getName());
  }

  /** Returns whether any snapshot has a label above {@code after}, up to {@code through}. */
  public boolean hasSnapshotBetween(long after, long through) {
    Long label = labels.higher(after);
    return label != null && label <= through;
  }

  /** Returns false only if no snapshot, existing or deleted, was created after the inode. */
  public boolean mayHaveHistory(long inodeId) {
    return inodeId < lastLabel;
  }

  /** Returns the label of the newest snapshot of {@code ranges} that still exists, or 0. */
  public long findNewestLabel(List<SnapshotRange> ranges) {
    List<SnapshotRange> existing = new ArrayList<>();
    addExisting(ranges, 0, existing);
    return existing.isEmpty() ? 0 : existing.getLast().lastLabel();
  }

  /** Returns the snapshots of {@code parent} that were created after an inode. */
  public List<SnapshotRange> selectSnapshotsAfter(int parent, long inodeId) {
    List<SnapshotRange> result = new ArrayList<>();
    if (parent != NO_DIRECTORY) {
      addExisting(getCoverage(parent).snapshots, inodeId, result);
    }
    return result;
  }

  public Coverage getCoverage(int directory) {
    Coverage coverage = cache.get(directory);
    if (coverage != null) {
      return coverage;
    }
    if (cache.size() >= MAX_CACHED_COUNT) {
      clearCache();
    }
    var uncached = new IntArrayList();
    for (int ancestor = directory;
        ancestor != NO_DIRECTORY && coverage == null;
        ancestor = view.getParent(ancestor), coverage = cache.get(ancestor)) {
      uncached.addInt(ancestor);
    }
    for (int index = uncached.size() - 1; index >= 0; index--) {
      coverage = computeCoverage(uncached.getInt(index), coverage);
      cache.put(uncached.getInt(index), coverage);
    }
    return requireNonNull(coverage);
  }

  /** Returns whether a snapshot has the inode at its current location. */
  public boolean isLocationInSnapshot(Inode inode) {
    if (!hasSnapshots() || !mayHaveHistory(inode.id)) {
      return false;
    }
    long label = getCoverage(inode.parent).getNewestLabel();
    var entry = new Inode();
    return label != 0
        && new HistoryReader(view)
            .openEntries(getCoverage(inode.parent).directory, label)
            .lookup(inode.getName(), entry)
        && entry.id == inode.id;
  }

  /** Returns false if a change or the removal of the inode adds no image of it. */
  public boolean mayNeedImage(Inode inode) {
    return mayHaveHistory(inode.id)
        && (inode.isDirectory()
            ? !getCoverage(inode.directory).snapshots.isEmpty()
            : needsImage(inode));
  }

  /** Returns whether the file has an image, or would get one before its next change. */
  public boolean isFileShared(Inode file) {
    return mayHaveHistory(file.id)
        && (FileHistory.findHistory(view, file.id) != null || needsImage(file));
  }

  /** Like {@link #isFileShared}, for the file's block at {@code index}. */
  public boolean isBlockShared(Inode file, int index) {
    if (!mayHaveHistory(file.id)) {
      return false;
    }
    FileHistory history = FileHistory.findHistory(view, file.id);
    return (history != null && history.blocks.containsKey(file.getBlockId(index)))
        || needsImage(file);
  }

  /** Returns whether the next change of an entry is its first in the last version of its parent. */
  private boolean needsImage(Inode file) {
    Coverage parent = getCoverage(file.parent);
    if (parent.snapshots.isEmpty()) {
      return false;
    }
    if (parent.changes != null) {
      return parent.changes.findValue(view, file.getName()) == null;
    }
    List<DirectoryVersion> versions =
        new HistoryReader(view)
            .listVersions(parent.directory.inodeId(), parent.getNewestLabel(), Integer.MAX_VALUE);
    return versions.isEmpty()
        || versions.getLast().entries().findValue(view, file.getName()) == null;
  }

  private Coverage computeCoverage(int directory, @Nullable Coverage parent) {
    view.readDirectory(directory, scratch);
    List<SnapshotRange> snapshots = new ArrayList<>(1);
    DirectoryMove move = DirectoryMove.findMove(view, directory);
    if (move != null) {
      addExisting(move.snapshots(), 0, snapshots);
    }
    if (parent != null) {
      addExisting(parent.snapshots, move == null ? scratch.id : move.lastInodeId(), snapshots);
    }
    if (labelsByRoot.containsKey(directory)) {
      addExisting(List.of(new SnapshotRange(directory, 0, Long.MAX_VALUE)), 0, snapshots);
    }
    return new Coverage(
        DirectoryId.fromInode(scratch),
        parent != null && snapshots.equals(parent.snapshots) ? parent.snapshots : snapshots);
  }

  /** Appends the existing snapshots above {@code afterLabel}, and joins adjacent ranges. */
  private void addExisting(
      List<SnapshotRange> ranges, long afterLabel, List<SnapshotRange> result) {
    for (SnapshotRange range : ranges) {
      NavigableSet<Long> rootLabels = labelsByRoot.get(range.root());
      if (rootLabels == null) {
        continue;
      }
      Long first = rootLabels.ceiling(Math.max(range.firstLabel(), afterLabel + 1));
      Long last = rootLabels.floor(range.lastLabel());
      if (first == null || last == null || first > last) {
        continue;
      }
      if (!result.isEmpty()
          && result.getLast().root() == range.root()
          && first.equals(rootLabels.higher(result.getLast().lastLabel()))) {
        first = result.removeLast().firstLabel();
      }
      result.add(new SnapshotRange(range.root(), first, last));
    }
  }

  private void clearCache() {
    if (!cache.isEmpty()) {
      cache = new Int2ObjectHashMap<>();
    }
  }
}
