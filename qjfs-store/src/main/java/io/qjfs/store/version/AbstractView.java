package io.qjfs.store.version;

import static io.qjfs.store.table.DirectoryRow.COUNTS;
import static io.qjfs.store.table.DirectoryRow.IDENTITY;
import static io.qjfs.store.table.DirectoryRow.LINKS;
import static io.qjfs.store.table.DirectoryRow.RECORDS_DIRECTORY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.qjfs.store.encoding.Name;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.OpenFile;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.inode.SubtreeMembership;
import io.qjfs.store.inode.Summary;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.Tables;
import io.qjfs.store.tree.DirectoryReader;
import io.qjfs.store.tree.TreeCursor;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The queries that the latest and the published views share. Subclasses select the version. */
public abstract class AbstractView implements NamespaceView {
  public final Tables tables;

  private final TreeCursor cursor;
  private final DirectoryReader directoryReader;
  private final Name key = new Name();
  private final Inode scratch = new Inode();

  /** Cursors for scans, whose visitors may call this view again. */
  private final ArrayDeque<TreeCursor> idleScanCursors = new ArrayDeque<>();

  AbstractView(Tables tables) {
    this.tables = tables;
    cursor = new TreeCursor(tables);
    directoryReader = new DirectoryReader(tables);
  }

  abstract long getField(int directory, int field);

  abstract Counters getCounters();

  abstract long getVersionNumber();

  @Override
  public final boolean lookup(int directory, byte[] name, int offset, int length, Inode result) {
    if (!seekChild(directory, name, offset, length)) {
      return false;
    }
    readFoundChild(directory, result);
    return true;
  }

  @Override
  public final int traverseChild(int directory, byte[] name, int offset, int length, Inode result) {
    if (!seekChild(directory, name, offset, length)) {
      return CHILD_ABSENT;
    }
    int child = cursor.readSubdirectory();
    if (child != NO_DIRECTORY && DirectoryRow.isUnrestricted(getField(child, IDENTITY))) {
      return child;
    }
    readFoundChild(directory, result);
    return CHILD_LOADED;
  }

  @Override
  public final void readDirectory(int directory, Inode result) {
    result.name.setLength(0);
    readDirectoryFields(directory, result);
  }

  @Override
  public final int list(int directory, byte[] startAfter, Inode flyweight, InodeVisitor visitor) {
    // No stored name lies between a longer startAfter and its prefix of the maximum length.
    key.setBytes(startAfter, 0, Math.min(startAfter.length, Name.MAX_LENGTH));
    TreeCursor scan = acquireScanCursor();
    int remainingCount = 0;
    for (boolean hasEntry = scan.seekHigher(getChildrenRoot(directory), key);
        hasEntry;
        hasEntry = scan.moveToNext()) {
      scan.readName(flyweight.name);
      readChild(scan, directory, flyweight);
      if (!visitor.visitInode(flyweight)) {
        remainingCount = scan.countRemainingEntries();
        break;
      }
    }
    idleScanCursors.push(scan);
    return remainingCount;
  }

  @Override
  public final int getChildCount(int directory) {
    return directoryReader.countChildren(getField(directory, LINKS), getField(directory, IDENTITY));
  }

  @Override
  public final int getParent(int directory) {
    return DirectoryRow.getParent(getField(directory, LINKS));
  }

  @Override
  public final boolean isDirectoryReachable(int directory) {
    return isDirectoryInUse(directory) && !(hasDetachedDirectories() && isDetached(directory));
  }

  @Override
  public final boolean isDirectoryInUse(int directory) {
    return directory >= ROOT_DIRECTORY
        && directory <= tables.directories.getMaxDirectory()
        && getField(directory, IDENTITY) != 0;
  }

  @Override
  public final String getPath(int directory) {
    ArrayDeque<String> components = new ArrayDeque<>();
    int length = 0;
    for (int child = directory; child != ROOT_DIRECTORY; child = getParent(child)) {
      if (length > MAX_PATH_LENGTH) {
        return ".../" + String.join("/", components);
      }
      components.addFirst(new String(requireNonNull(findDirectoryName(child)), UTF_8));
      length += 1 + components.getFirst().length();
    }
    return "/" + String.join("/", components);
  }

  @Override
  public Summary getSummary(int directory) {
    long counts = getField(directory, COUNTS);
    return new Summary(
        Integer.toUnsignedLong((int) counts),
        counts >>> Integer.SIZE,
        getField(directory, DirectoryRow.LENGTH),
        getField(directory, DirectoryRow.SPACE_CONSUMED));
  }

  @Override
  public final boolean isSubtreeOwnedBy(int directory, String owner) {
    long expectedChecksum =
        getSummary(directory).directoryCount() * InodeAttributes.hashOwner(owner.getBytes(UTF_8));
    return getField(directory, DirectoryRow.OWNER_CHECKSUM) == expectedChecksum;
  }

  @Override
  public final boolean isReadAccessInherited(int directory) {
    return !DirectoryRow.hasRestrictedDescendant(getField(directory, IDENTITY));
  }

  @Override
  public final boolean isGroupInherited(int directory) {
    return DirectoryRow.getDescendantFlags(getField(directory, IDENTITY)) == 0;
  }

  @Override
  public final int findAncestorWithExtension(int directory) {
    int ancestor = getCounters().extendedDirectoryCount == 0 ? NO_DIRECTORY : directory;
    while (ancestor != NO_DIRECTORY && !DirectoryRow.hasExtension(getField(ancestor, IDENTITY))) {
      ancestor = getParent(ancestor);
    }
    return ancestor;
  }

  @Override
  public final boolean readOpenFile(long inodeId, Inode result) {
    OpenFile file = tables.openFiles.findFile(inodeId, getVersionNumber());
    if (file == null || (hasDetachedDirectories() && isDetached(file.header.parent()))) {
      return false;
    }
    file.copyTo(result);
    return true;
  }

  @Override
  public final void forEachOpenFile(Inode flyweight, InodeVisitor visitor) {
    var attached = new SubtreeMembership(this, ROOT_DIRECTORY);
    tables.openFiles.forEachCandidateId(
        id -> {
          OpenFile file = tables.openFiles.findFile(id, getVersionNumber());
          if (file == null
              || (hasDetachedDirectories() && !attached.containsDirectory(file.header.parent()))) {
            return true;
          }
          file.copyTo(flyweight);
          return visitor.visitInode(flyweight);
        });
  }

  @Override
  public final int getOpenFileCount() {
    return getCounters().openFileCount;
  }

  @Override
  public byte @Nullable [] getRecord(RecordType recordType, byte[] recordKey) {
    int root = getRoot(RECORDS_DIRECTORY);
    if (root == NodeHeap.NULL || recordKey.length >= Name.MAX_LENGTH) {
      return null;
    }
    recordType.encodeName(recordKey, key);
    if (!cursor.seekName(root, key)) {
      return null;
    }
    cursor.readValue(scratch);
    return scratch.extension;
  }

  @Override
  public final void scanRecords(
      RecordType recordType, byte[] startKey, BiPredicate<byte[], byte[]> visitor) {
    recordType.encodeName(startKey, key);
    TreeCursor scan = acquireScanCursor();
    for (boolean hasEntry = scan.seekCeiling(getRoot(RECORDS_DIRECTORY), key);
        hasEntry;
        hasEntry = scan.moveToNext()) {
      scan.readName(key);
      if (key.bytes[0] != recordType.getCode()) {
        break;
      }
      scan.readValue(scratch);
      if (!visitor.test(Arrays.copyOfRange(key.bytes, 1, key.length), scratch.extension)) {
        break;
      }
    }
    idleScanCursors.push(scan);
  }

  @Override
  public final long getLastInodeId() {
    return getCounters().lastInodeId;
  }

  @Override
  public final long getLastBlockId() {
    return getCounters().lastBlockId;
  }

  @Override
  public final long getLastGenerationStamp() {
    return getCounters().lastGenerationStamp;
  }

  @Override
  public final long getBlockCount() {
    return getCounters().blockCount;
  }

  @Override
  public final boolean hasDetachedDirectories() {
    return getCounters().detachedDirectoryCount != 0;
  }

  @Override
  public final boolean hasUsedSnapshots() {
    return getCounters().hasUsedSnapshots;
  }

  private boolean seekChild(int directory, byte[] name, int offset, int length) {
    if (length == 0 || length > Name.MAX_LENGTH) {
      return false;
    }
    key.setBytes(name, offset, length);
    return cursor.seekName(getChildrenRoot(directory), key);
  }

  private void readFoundChild(int directory, Inode result) {
    result.name.copyFrom(key);
    readChild(cursor, directory, result);
  }

  private void readChild(TreeCursor position, int directory, Inode result) {
    position.readValue(result);
    result.parent = directory;
    if (result.type == EntryType.DIRECTORY) {
      readDirectoryFields(result.directory, result);
    } else if (result.type == EntryType.OPEN_FILE) {
      OpenFile file = tables.openFiles.findFile(result.id, getVersionNumber());
      if (file == null) {
        throw new IllegalStateException("Open file is not in the table: inodeId=" + result.id);
      }
      file.copyTo(result);
    }
  }

  private void readDirectoryFields(int directory, Inode result) {
    directoryReader.readDirectory(
        directory,
        getField(directory, LINKS),
        getField(directory, IDENTITY),
        getField(directory, DirectoryRow.ID_AND_TIME),
        result);
  }

  @Override
  public final byte @Nullable [] findDirectoryName(int directory) {
    if (getParent(directory) == NO_DIRECTORY) {
      return null;
    }
    int root = getChildrenRoot(getParent(directory));
    for (boolean hasEntry = cursor.seekHigher(root, DirectoryReader.EMPTY_NAME);
        hasEntry;
        hasEntry = cursor.moveToNext()) {
      if (cursor.readSubdirectory() == directory) {
        cursor.readName(key);
        return key.toArray();
      }
    }
    throw new IllegalStateException("Directory is not in its parent: directory=" + directory);
  }

  private boolean isDetached(int directory) {
    int ancestor = directory;
    while (ancestor > ROOT_DIRECTORY) {
      ancestor = getParent(ancestor);
    }
    return ancestor == NO_DIRECTORY;
  }

  private int getChildrenRoot(int directory) {
    if (directory == NO_DIRECTORY) {
      throw new IllegalArgumentException("Not a directory number: directory=" + directory);
    }
    return getRoot(directory);
  }

  private int getRoot(int directory) {
    return DirectoryRow.getRoot(getField(directory, LINKS));
  }

  private TreeCursor acquireScanCursor() {
    return idleScanCursors.isEmpty() ? new TreeCursor(tables) : idleScanCursors.pop();
  }
}
