package io.qjfs.store.history;

import static java.util.Objects.requireNonNull;

import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.inode.Summary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads directories as a snapshot has them. A label of {@link Snapshot#CURRENT_LABEL} reads the
 * current state. The results have real directory numbers, which are valid only together with the
 * inode ID. Valid while the view is. Not thread-safe.
 */
public final class HistoryReader {
  private static final int MIN_BATCH_SIZE = 8;
  private static final int MAX_BATCH_SIZE = 1024;

  private final NamespaceView view;
  private final Map<Long, SharedBlock> incompleteBlocks = new HashMap<>();

  public HistoryReader(NamespaceView view) {
    this.view = view;
  }

  /** Returns the snapshots of a directory by name, or null if it is not snapshottable. */
  public static @Nullable NameTable findSnapshots(NamespaceView view, int directory) {
    byte[] value =
        view.hasUsedSnapshots()
            ? view.getRecord(RecordType.SNAPSHOTTABLE_DIRECTORY, HistoryKeys.encodeKey(directory))
            : null;
    return value == null ? null : NameTable.fromBytes(value);
  }

  /** Returns what snapshots add to the totals of a current inode. */
  public static SnapshotUsage getUsage(NamespaceView view, Inode inode) {
    if (!view.hasUsedSnapshots()) {
      return SnapshotUsage.ZERO;
    }
    if (inode.isDirectory()) {
      UsageRecord usage = UsageRecord.findRecord(view, inode.id);
      return usage == null ? SnapshotUsage.ZERO : usage.usage();
    }
    FileHistory history = FileHistory.findHistory(view, inode.id);
    return history == null ? SnapshotUsage.ZERO : history.computeUsage();
  }

  /** Returns the first key of a type that is not below {@code startKey}, or null. */
  public static byte @Nullable [] findKey(NamespaceView view, RecordType type, byte[] startKey) {
    byte[] @Nullable [] result = new byte[1][];
    view.scanRecords(
        type,
        startKey,
        (key, _) -> {
          result[0] = key;
          return false;
        });
    return result[0];
  }

  /** Returns whether a deleted snapshot waits for {@code EditBuilder.freeSnapshots}. */
  public static boolean hasDeletedSnapshots(NamespaceView view) {
    return view.hasUsedSnapshots()
        && findKey(view, RecordType.DELETED_SNAPSHOT, Bytes.EMPTY) != null;
  }

  /** Returns up to {@code limit} versions of a directory, from {@code firstLabel} on. */
  public List<DirectoryVersion> listVersions(long directoryInodeId, long firstLabel, int limit) {
    List<DirectoryVersion> versions = new ArrayList<>();
    byte[] prefix = HistoryKeys.encodeKey(directoryInodeId);
    view.scanRecords(
        RecordType.DIRECTORY_VERSION,
        HistoryKeys.encodeKey(directoryInodeId, firstLabel),
        (key, value) ->
            HistoryKeys.startsWith(key, prefix)
                && versions.add(DirectoryVersion.fromRecord(key, value))
                && versions.size() < limit);
    return versions;
  }

  /** Returns the version that serves a snapshot, or null if the current directory does. */
  public @Nullable DirectoryVersion findVersion(long directoryInodeId, long label) {
    List<DirectoryVersion> versions = listVersions(directoryInodeId, label, 1);
    return versions.isEmpty() ? null : versions.getFirst();
  }

  /** Loads the current directory, which may be detached. Returns false if it was freed. */
  public boolean readCurrentDirectory(DirectoryId directory, Inode result) {
    if (!view.isDirectoryInUse(directory.number())) {
      return false;
    }
    view.readDirectory(directory.number(), result);
    return result.id == directory.inodeId();
  }

  /**
   * Sets every field of {@code result} but its name and its parent. Can return false only if the
   * snapshot does not contain the directory.
   */
  public boolean readDirectory(DirectoryId directory, long label, Inode result) {
    DirectoryVersion version = findVersion(directory.inodeId(), label);
    if (version == null) {
      return readCurrentDirectory(directory, result);
    }
    version.copyTo(result);
    return true;
  }

  public Summary getSummary(DirectoryId directory, long label) {
    DirectoryVersion version = findVersion(directory.inodeId(), label);
    return version == null ? view.getSummary(directory.number()) : version.getSummary();
  }

  /** Returns the state of an incomplete block of a file that this reader has loaded, or null. */
  @Nullable SharedBlock findIncompleteBlock(long blockId) {
    return incompleteBlocks.get(blockId);
  }

  /** Returns the entries of a directory in one snapshot. */
  public Entries openEntries(DirectoryId directory, long label) {
    return new Entries(directory, label);
  }

  /**
   * Returns the first {@code limit} changed names after {@code startAfter}, with their first value.
   */
  public NavigableMap<byte[], byte[]> collectChanges(
      List<DirectoryVersion> versions, byte[] startAfter, int limit) {
    NavigableMap<byte[], byte[]> changes = new TreeMap<>(Arrays::compare);
    for (DirectoryVersion version : versions) {
      version
          .entries()
          .scanAfter(
              view,
              startAfter,
              (name, value) -> {
                changes.putIfAbsent(name, value);
                return changes.size() <= limit
                    || !Arrays.equals(changes.pollLastEntry().getKey(), name);
              });
    }
    return changes;
  }

  /** The current entries of one directory, overlaid with its versions. */
  public final class Entries {
    private final DirectoryId directory;
    private final long label;
    private final List<DirectoryVersion> versions;
    private final Inode current = new Inode();
    private final boolean isInUse;

    private Entries(DirectoryId directory, long label) {
      this.directory = directory;
      this.label = label;
      versions = listVersions(directory.inodeId(), label, Integer.MAX_VALUE);
      isInUse = readCurrentDirectory(directory, current);
    }

    /** Returns the versions that follow the snapshot, in ascending order. */
    public List<DirectoryVersion> getVersions() {
      return versions;
    }

    /** Returns an estimate of the names that a listing may have to skip. */
    public int getLaterEntryCount() {
      return versions.isEmpty() || !isInUse ? 0 : view.getChildCount(directory.number());
    }

    /** Loads the named child. Returns false, leaving {@code result} unchanged, if it is absent. */
    public boolean lookup(byte[] name, Inode result) {
      EntryVersion entry = findEntry(name);
      if (entry != null) {
        return readEntry(name, entry, result);
      }
      if (!isInUse || !view.lookup(directory.number(), name, result)) {
        return false;
      }
      adjustCurrentEntry(result);
      return true;
    }

    /** Like {@link #lookup}, without reading the child's history. */
    public boolean containsName(byte[] name) {
      EntryVersion entry = findEntry(name);
      return entry == null
          ? isInUse && view.lookup(directory.number(), name, current)
          : !entry.isAbsent();
    }

    boolean hasChanged(byte[] name) {
      return findEntry(name) != null;
    }

    /** Returns null if the name has not changed since the snapshot. */
    private @Nullable EntryVersion findEntry(byte[] name) {
      for (DirectoryVersion version : versions) {
        byte[] value = version.entries().findValue(view, name);
        if (value != null) {
          return EntryVersion.fromBytes(value);
        }
      }
      return null;
    }

    /** Visits the children after {@code startAfter}. Returns false if the visitor does. */
    public boolean list(byte[] startAfter, Inode flyweight, NamespaceView.InodeVisitor visitor) {
      byte[] position = startAfter;
      for (int limit = MIN_BATCH_SIZE; ; limit = Math.min(2 * limit, MAX_BATCH_SIZE)) {
        NavigableMap<byte[], byte[]> changes = collectChanges(versions, position, limit);
        byte[] end = changes.size() == limit ? changes.lastKey() : null;
        if (!listRange(position, end, changes, flyweight, visitor)) {
          return false;
        }
        if (end == null) {
          return true;
        }
        position = end;
      }
    }

    /** Merges the current entries through {@code end} with {@code changes}, which it empties. */
    private boolean listRange(
        byte[] startAfter,
        byte @Nullable [] end,
        NavigableMap<byte[], byte[]> changes,
        Inode flyweight,
        NamespaceView.InodeVisitor visitor) {
      boolean[] continues = {true};
      if (isInUse) {
        view.list(
            directory.number(),
            startAfter,
            current,
            _ -> {
              byte[] name = current.getName();
              if (end != null && Arrays.compare(name, end) > 0) {
                return false;
              }
              boolean isChanged = changes.containsKey(name);
              continues[0] = visitChanges(changes.headMap(name, true), flyweight, visitor);
              if (continues[0] && !isChanged) {
                flyweight.copyFrom(current);
                adjustCurrentEntry(flyweight);
                continues[0] = visitor.visitInode(flyweight);
              }
              return continues[0];
            });
      }
      return continues[0] && visitChanges(changes, flyweight, visitor);
    }

    private boolean visitChanges(
        NavigableMap<byte[], byte[]> changes, Inode flyweight, NamespaceView.InodeVisitor visitor) {
      for (var change = changes.pollFirstEntry();
          change != null;
          change = changes.pollFirstEntry()) {
        if (readEntry(change.getKey(), EntryVersion.fromBytes(change.getValue()), flyweight)
            && !visitor.visitInode(flyweight)) {
          return false;
        }
      }
      return true;
    }

    /** The entry is unchanged, but the subtree of a directory may not be. */
    private void adjustCurrentEntry(Inode entry) {
      if (entry.isDirectory()) {
        DirectoryVersion version = findVersion(entry.id, label);
        if (version != null) {
          version.copyTo(entry);
        }
      } else if (entry.isOpen()) {
        closeAtSyncedLength(entry);
      }
    }

    private boolean readEntry(byte[] name, EntryVersion entry, Inode result) {
      if (entry.isAbsent()) {
        return false;
      }
      if (entry.isFile()) {
        readFile(entry, result);
      } else if (!readDirectory(entry.getDirectoryId(), label, result)) {
        return false;
      }
      result.name.setBytes(name);
      result.parent = directory.number();
      return true;
    }
  }

  private void closeAtSyncedLength(Inode file) {
    int lastIndex = file.getBlockCount() - 1;
    if (file.getConstruction() != null && file.getBlockLength(lastIndex) == 0) {
      file.blocks.removeLastBlock();
    } else if (file.getConstruction() != null) {
      var block = new SharedBlock(file.getBlockId(lastIndex));
      block.copyFrom(file, lastIndex);
      incompleteBlocks.put(block.id, block);
    }
    file.type = EntryType.FILE;
  }

  private void readFile(EntryVersion entry, Inode result) {
    FileHistory history = requireNonNull(FileHistory.findHistory(view, entry.inodeId()));
    FileImage image = FileImage.fromBytes(entry.fileImage(), history);
    result.type = EntryType.FILE;
    result.id = entry.inodeId();
    result.attributes = image.attributes();
    result.modificationTime = image.modificationTime();
    result.accessTime = image.accessTime();
    result.extension = image.extension();
    result.blocks.clear();
    for (int index = 0; index < image.blockIds().length; index++) {
      // A block is shorter or absent only if its writer has stated bytes that no replica has.
      SharedBlock block = history.blocks.get(image.blockIds()[index]);
      if (block != null) {
        result.blocks.addBlock(
            block.id, block.generationStamp, Math.min(image.blockLengths()[index], block.length));
        if (block.construction != null) {
          incompleteBlocks.put(block.id, block);
        }
      }
    }
  }
}
