package io.qjfs.namespace.snapshot;

import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;
import static java.util.Objects.requireNonNull;

import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.store.history.DirectoryId;
import io.qjfs.store.history.DirectoryMove;
import io.qjfs.store.history.DirectoryVersion;
import io.qjfs.store.history.FileHistory;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.history.InodeLocation;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Finds where the later snapshot of a diff has an inode that was moved. Not thread-safe. */
final class RenameTargets {
  /** The scan for a directory's name passes this many entries per unit of work. */
  private static final int SCANNED_ENTRIES_PER_WORK = 8;

  private record Directory(RelativePath path, HistoryReader.Entries entries) {}

  private final NamespaceView view;
  private final HistoryReader history;
  private final PathLookup lookup;
  private final long label;
  private final Map<Long, byte[]> knownNames = new HashMap<>();

  /** Empty for a directory that is not below the compared one, or that the caller may not read. */
  private final Map<DirectoryId, Optional<Directory>> directories = new HashMap<>();

  private final Inode scratch = new Inode();
  private long work;

  RenameTargets(
      NamespaceView view, HistoryReader history, PathLookup lookup, DirectoryId root, long label) {
    this.view = view;
    this.history = history;
    this.lookup = lookup;
    this.label = label;
    directories.put(DirectoryId.NONE, Optional.empty());
    directories.put(
        root, Optional.of(new Directory(RelativePath.EMPTY, history.openEntries(root, label))));
  }

  /** Saves the scan for the name that {@code directory} has in the later snapshot. */
  void addKnownName(Inode directory) {
    knownNames.put(directory.getId(), directory.getName());
  }

  /** Returns the work since the previous call. */
  long takeWork() {
    long result = work;
    work = 0;
    return result;
  }

  /**
   * Loads the later state into {@code result}, or returns null if the compared directory lacks it.
   */
  @Nullable RelativePath findTarget(Inode inode, Inode result) {
    InodeLocation location =
        inode.isDirectory()
            ? locateDirectory(DirectoryId.fromInode(inode))
            : locateFile(inode.getId());
    Directory parent = resolveDirectory(location.parent());
    return parent != null && hasChild(parent, location.name(), inode.getId(), result)
        ? parent.path().appendName(location.name())
        : null;
  }

  private InodeLocation locateFile(long inodeId) {
    FileHistory file = FileHistory.findHistory(view, inodeId);
    InodeLocation location = InodeLocation.NONE;
    for (FileHistory.Move move : file == null ? List.<FileHistory.Move>of() : file.moves) {
      if (move.lastInodeId() < label) {
        location = move.target();
      }
    }
    return location;
  }

  /** The result is valid only if the snapshot contains the directory. */
  private InodeLocation locateDirectory(DirectoryId directory) {
    work += SnapshotDiff.ENTRY_WORK;
    List<DirectoryVersion> versions =
        history.listVersions(directory.inodeId(), label, Integer.MAX_VALUE);
    for (DirectoryVersion version : versions) {
      // No earlier one has been moved, so they all have this parent.
      if (version.location().name().length > 0) {
        return version.location();
      }
    }
    if (!history.readCurrentDirectory(directory, scratch) || scratch.getParent() == NO_DIRECTORY) {
      return InodeLocation.NONE;
    }
    view.readDirectory(scratch.getParent(), scratch);
    DirectoryId parent = DirectoryId.fromInode(scratch);
    DirectoryMove move = DirectoryMove.findMove(view, directory.number());
    byte[] name = move == null ? knownNames.get(directory.inodeId()) : move.name();
    if (name == null) {
      work += view.getChildCount(parent.number()) / SCANNED_ENTRIES_PER_WORK;
      name = requireNonNull(view.findDirectoryName(directory.number()));
    }
    return new InodeLocation(parent, name);
  }

  /** Follows the locations upward, and verifies each of them downward. */
  private @Nullable Directory resolveDirectory(DirectoryId directory) {
    SequencedMap<DirectoryId, InodeLocation> unresolved = new LinkedHashMap<>();
    for (DirectoryId next = directory; !directories.containsKey(next); ) {
      // This also ends a cycle, which locations from outside the snapshot can form.
      directories.put(next, Optional.empty());
      InodeLocation location = locateDirectory(next);
      unresolved.put(next, location);
      next = location.parent();
    }
    unresolved
        .reversed()
        .forEach(
            (child, location) -> {
              Directory parent = findResolved(location.parent());
              if (parent != null
                  && hasChild(parent, location.name(), child.inodeId(), scratch)
                  && lookup.hasAccess(scratch, Permissions.READ)) {
                directories.put(
                    child,
                    Optional.of(
                        new Directory(
                            parent.path().appendName(location.name()),
                            history.openEntries(child, label))));
              }
            });
    return findResolved(directory);
  }

  private @Nullable Directory findResolved(DirectoryId directory) {
    return directories.getOrDefault(directory, Optional.empty()).orElse(null);
  }

  private static boolean hasChild(Directory parent, byte[] name, long inodeId, Inode result) {
    return parent.entries().lookup(name, result) && result.getId() == inodeId;
  }
}
