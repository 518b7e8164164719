package io.qjfs.store.replay;

import io.qjfs.store.encoding.Hashing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The closed files that stay outside the trees while {@link CompactedEdits} are replayed. A file
 * that the edits move or remove is extracted from its first location before them, and a file that
 * they write or move is inserted at its last location after them. Both steps change each directory
 * independently, so {@link FileStager} runs them in parallel.
 *
 * <p>{@link EditCompactor} reports every location that a primitive names, in order. It cannot know
 * the type of an existing entry: a directory, an open file or a large file gets no value, and stays
 * in its tree.
 *
 * <p>A third step precedes both. It sets the times of closed files that no earlier primitive names,
 * which includes nearly all updates of access times.
 */
final class StagedFiles {
  /** The file index of an entry that is known to stay in its tree. */
  static final int NO_FILE = -1;

  /** A name that an entry has from a position in the compacted primitives on. */
  static final class Location implements Comparable<Location> {
    final int directory;
    final byte[] name;
    int fileIndex = NO_FILE;
    int position;

    Location(int directory, byte[] name) {
      this.directory = directory;
      this.name = name;
    }

    /** Keeps a {@link HashMap} logarithmic if a user chooses names with equal hashes. */
    @Override
    public int compareTo(Location other) {
      return directory == other.directory
          ? Arrays.compare(name, other.name)
          : Integer.compare(directory, other.directory);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Location location
          && directory == location.directory
          && Arrays.equals(name, location.name);
    }

    @Override
    public int hashCode() {
      return (int) Hashing.mixBytes(directory, name);
    }
  }

  /** New times for the entry that has a location before the edits. */
  static final class TimeUpdate {
    final long modificationTime;
    final long accessTime;
    boolean isApplied;

    TimeUpdate(long modificationTime, long accessTime) {
      this.modificationTime = modificationTime;
      this.accessTime = accessTime;
    }
  }

  /** The pending locations of one step in one directory, with their effect on its summary. */
  static final class DirectoryTask {
    final int directory;
    final ArrayDeque<Location> locations = new ArrayDeque<>();
    long fileCountDelta;
    long lengthDelta;
    long spaceConsumedDelta;

    DirectoryTask(int directory) {
      this.directory = directory;
    }

    boolean hasLocationBefore(int position) {
      return !locations.isEmpty() && locations.getFirst().position < position;
    }
  }

  /** By file index: the {@code ValueCodec} encoding without a base, or null if not staged. */
  final List<byte @Nullable []> values = new ArrayList<>();

  /** By the file index of a location in {@link #earlyUpdates}. */
  final List<TimeUpdate> timeUpdates = new ArrayList<>();

  // Set by finishPlan. The largest task is first, because it determines when a step ends.
  List<DirectoryTask> earlyUpdates = List.of();
  List<DirectoryTask> extractions = List.of();
  List<DirectoryTask> insertions = List.of();

  private final Int2ObjectHashMap<DirectoryTask> updatesByDirectory = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<DirectoryTask> extractionsByDirectory = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<DirectoryTask> insertionsByDirectory = new Int2ObjectHashMap<>();
  private final Map<Location, Location> occupiedLocations = new HashMap<>();
  private final List<Location> targetLocations = new ArrayList<>();

  /** Returns the file index of a new closed file. */
  int addValue(byte @Nullable [] value) {
    values.add(value);
    return values.size() - 1;
  }

  /** Records that an entry is created at or moved to {@code location}. */
  void occupyLocation(Location location, int fileIndex, int position) {
    location.fileIndex = fileIndex;
    location.position = position;
    occupiedLocations.put(location, location);
    targetLocations.add(location);
  }

  /** Records that an entry is moved or removed from {@code location}. Returns its file index. */
  int releaseLocation(Location location) {
    Location occupied = occupiedLocations.remove(location);
    if (occupied == null) {
      location.fileIndex = addValue(null);
      addToTask(extractionsByDirectory, location);
      return location.fileIndex;
    }
    int fileIndex = occupied.fileIndex;
    occupied.fileIndex = NO_FILE;
    return fileIndex;
  }

  /**
   * Records that a primitive needs the entry at {@code location} in its tree, where it then stays.
   * Returns whether it may have to be inserted first.
   */
  boolean unstageLocation(Location location) {
    Location occupied = occupiedLocations.put(location, location);
    return occupied != null && occupied.fileIndex != NO_FILE;
  }

  /** Returns the update's index, or {@link #NO_FILE} if it must follow an earlier primitive. */
  int tryAddEarlyUpdate(Location location, TimeUpdate update) {
    if (location.name.length == 0 || occupiedLocations.containsKey(location)) {
      return NO_FILE;
    }
    location.fileIndex = timeUpdates.size();
    timeUpdates.add(update);
    addToTask(updatesByDirectory, location);
    return location.fileIndex;
  }

  void finishPlan() {
    for (Location location : targetLocations) {
      if (location.fileIndex != NO_FILE) {
        addToTask(insertionsByDirectory, location);
      }
    }
    earlyUpdates = sortTasks(updatesByDirectory);
    extractions = sortTasks(extractionsByDirectory);
    insertions = sortTasks(insertionsByDirectory);
  }

  @Nullable DirectoryTask findInsertions(int directory) {
    return insertionsByDirectory.get(directory);
  }

  private static void addToTask(Int2ObjectHashMap<DirectoryTask> tasks, Location location) {
    tasks.computeIfAbsent(location.directory, DirectoryTask::new).locations.add(location);
  }

  private static List<DirectoryTask> sortTasks(Int2ObjectHashMap<DirectoryTask> tasks) {
    List<DirectoryTask> sorted = new ArrayList<>(tasks.values());
    sorted.sort(Comparator.comparingInt(task -> -task.locations.size()));
    return sorted;
  }
}
