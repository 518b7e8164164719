package io.qjfs.store.edit;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.inode.BlockEventQueue;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.Opcode;
import io.qjfs.store.preservation.Preserver;
import io.qjfs.store.preservation.SnapshotEditor;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.LatestVersion;

/**
 * Decodes the primitives that {@link EditBuilder} encodes and applies them to the latest version.
 * The active and a standby share this code; a standby leaves closed files to {@link
 * StagedFileSource}.
 */
public final class EditApplier {
  /** A primitive of a few bytes can change every block of a file. */
  private static final int MAX_REPLAY_EVENT_BYTES = 1 << 20;

  private final BlockEventQueue blockEvents;
  private final StagedFileSource stager;

  private final Tables tables;
  private final Counters counters;
  private final RecordEditor records;
  private final Preserver preserver;
  private final FileEditor files;
  private final DirectoryEditor directories;
  private final ByteReader primitives = new ByteReader();
  private final ByteReader operands = new ByteReader();
  private final Inode inode = new Inode();
  private final Inode operandInode = new Inode();

  public EditApplier(LatestVersion latest, StagedFileSource stager) {

    this.stager = stager;
    tables = latest.tables;
    counters = latest.counters;
    blockEvents = latest.blockEvents;
    var entries = new EntryEditor(tables, counters, latest.accounts, latest.allocator);
    records = new RecordEditor(latest);
    preserver = new Preserver(latest, records);
    files = new FileEditor(latest, entries, preserver);
    directories = new DirectoryEditor(latest, entries, files, preserver, this::insertStagedFiles);
  }

  /** Returns whether a replay must deliver its block events before it continues. */
  public boolean isEventQueueFull() {
    return blockEvents.getSizeBytes() >= MAX_REPLAY_EVENT_BYTES;
  }

  /**
   * Applies a range of bytes and returns the position reached. Only if {@code isCompacted} may the
   * range hold local opcodes, and does the call stop once {@link #isEventQueueFull}.
   */
  public int applyPrimitives(byte[] bytes, int start, int end, boolean isCompacted) {
    primitives.wrapArray(bytes, start, end);
    preserver.beginEdits();
    while (primitives.getRemainingBytes() > 0 && !(isCompacted && isEventQueueFull())) {
      int opcode = primitives.readByte();
      primitives.readSlice(operands);
      if (isCompacted) {
        applyCompactedPrimitive(opcode);
      } else {
        applyPrimitive(opcode);
      }
      if (operands.getRemainingBytes() != 0) {
        throw new StoreFormatException(
            "Primitive has trailing bytes: opcode=%d, trailingBytes=%d"
                .formatted(opcode, operands.getRemainingBytes()));
      }
    }
    preserver.finishEdits();
    return primitives.getPosition();
  }

  private void applyCompactedPrimitive(int opcode) {
    switch (opcode) {
      case Opcode.SET_EARLY_TIMES -> {
        if (stager.hasEarlyTimes((int) operands.readVarint())) {
          operands.skipBytes(operands.getRemainingBytes());
        } else {
          updateInode(Opcode.SET_TIMES);
        }
      }
      case Opcode.MOVE_STAGED -> {
        if (stager.isStaged((int) operands.readVarint())) {
          readSourceAndTarget();
        } else {
          moveInode();
        }
      }
      case Opcode.REMOVE_STAGED -> {
        int fileIndex = (int) operands.readVarint();
        if (stager.isStaged(fileIndex)) {
          readRemovedLocation();
          stager.readFile(fileIndex, inode);
          files.freeFile(inode);
        } else {
          removeInode();
        }
      }
      case Opcode.INSERT_STAGED_FILES -> insertStagedFiles(readExistingDirectory());
      case Opcode.RAISE_DIRECTORY_TIME ->
          directories.raiseModificationTime(readExistingDirectory(), operands.readVarint());
      case Opcode.ADD_BLOCK_EVENTS -> blockEvents.addFoldedEvents(operands.readVarint());
      default -> applyPrimitive(opcode);
    }
  }

  private void insertStagedFiles(int directory) {
    stager.insertFilesBefore(directory, primitives.getPosition());
  }

  private void applyPrimitive(int opcode) {
    switch (opcode) {
      case Opcode.ADD_DIRECTORY -> addDirectory();
      case Opcode.ADD_FILE -> addFile();
      case Opcode.SET_ATTRIBUTES, Opcode.SET_TIMES, Opcode.SET_EXTENSION -> updateInode(opcode);
      case Opcode.OPEN_FILE -> {
        readLocation(inode);
        files.openFile(inode, operands.readByteString(), operands.readByteString());
      }
      case Opcode.CONCAT -> concatFiles();
      case Opcode.MOVE -> moveInode();
      case Opcode.REMOVE -> removeInode();
      case Opcode.APPEND_BLOCK, Opcode.UPDATE_LAST_BLOCK ->
          files.applyBlockPrimitive(operands.readVarint(), opcode, operands);
      case Opcode.TRUNCATE_BLOCKS ->
          files.truncateBlocks(
              operands.readVarint(), operands.readBoundedInt("blockCount", Integer.MAX_VALUE));
      case Opcode.CLOSE_FILE -> files.closeFile(operands.readVarint(), operands.readVarint());
      case Opcode.FREE_DETACHED ->
          directories.freeDetached(operands.readBoundedInt("workLimit", Integer.MAX_VALUE));
      case Opcode.PUT_RECORD, Opcode.SET_FEATURE_LEVEL -> putRecord();
      case Opcode.REMOVE_RECORD -> removeRecord();
      case Opcode.RAISE_COUNTERS ->
          counters.raiseLastValues(
              operands.readVarint(), operands.readVarint(), operands.readVarint());
      case Opcode.SET_SNAPSHOTTABLE ->
          preserver
              .getSnapshots()
              .setSnapshottable(readExistingDirectory(), operands.readByte() != 0);
      case Opcode.CREATE_SNAPSHOT, Opcode.RENAME_SNAPSHOT, Opcode.DELETE_SNAPSHOT ->
          changeSnapshot(opcode);
      case Opcode.FREE_SNAPSHOTS ->
          preserver.freeSnapshots(operands.readBoundedInt("workLimit", Integer.MAX_VALUE));
      case Opcode.RECORD_ACCESS -> {
        readLocation(inode);
        files.recordAccess(inode, operands.readVarint());
      }
      case Opcode.FREE_DETACHED_SUBTREE ->
          directories.freeDetached(
              readExistingDirectory(), operands.readBoundedInt("workLimit", Integer.MAX_VALUE));
      case Opcode.UPDATE_RETAINED_BLOCK ->
          preserver.updateRetainedBlock(operands.readVarint(), operands.readVarint(), operands);
      case Opcode.REMOVE_RETAINED_BLOCK ->
          preserver.removeRetainedBlock(operands.readVarint(), operands.readVarint());
      case Opcode.COPY_LAST_BLOCK ->
          files.beginBlockCopy(operands.readVarint(), operands.readVarint());
      default -> throw Opcode.createUnknownError(opcode);
    }
  }

  private void changeSnapshot(int opcode) {
    readLocation(inode);
    long time = operands.readVarint();
    SnapshotEditor snapshots = preserver.getSnapshots();
    switch (opcode) {
      case Opcode.CREATE_SNAPSHOT -> {
        directories.raiseModificationTime(inode.parent, time);
        snapshots.createSnapshot(inode.parent, inode.getName(), time, operands.readByte() != 0);
      }
      case Opcode.RENAME_SNAPSHOT -> {
        readNonEmptyName(operandInode.name);
        snapshots.renameSnapshot(inode.parent, inode.getName(), operandInode.getName(), time);
      }
      default -> {
        snapshots.deleteSnapshot(inode.parent, inode.getName());
        directories.raiseModificationTime(inode.parent, time);
      }
    }
  }

  private void addDirectory() {
    readNewInode();
    inode.directory = readDirectoryNumber();
    directories.addDirectory(inode);
  }

  private void addFile() {
    readNewInode();
    NewInodeOperands.readFileFields(operands, inode);
    files.addFile(inode);
  }

  private void updateInode(int opcode) {
    inode.parent = readExistingDirectory();
    inode.name.readFrom(operands);
    if (inode.name.length == 0) {
      directories.beginUpdate(inode.parent, inode);
      updateFields(opcode);
      directories.finishUpdate(inode);
    } else {
      files.beginUpdate(inode);
      updateFields(opcode);
      files.finishUpdate(inode);
    }
  }

  private void updateFields(int opcode) {
    switch (opcode) {
      case Opcode.SET_ATTRIBUTES -> {
        tables.readAttributes(operands, operandInode);
        files.reportReplication(inode, operandInode.attributes.getReplication());
        inode.attributes = operandInode.attributes;
        inode.attributesIndex = operandInode.attributesIndex;
      }
      case Opcode.SET_TIMES -> {
        inode.modificationTime = operands.readVarint();
        inode.accessTime = operands.readVarint();
      }
      default -> inode.extension = operands.readByteString();
    }
  }

  private void concatFiles() {
    long time = readSourceAndTarget();
    files.concatFiles(operandInode, inode, time);
  }

  private void moveInode() {
    readSourceAndTarget();
    files.loadEntry(inode);
    if (inode.isDirectory()) {
      directories.moveDirectory(inode, operandInode.parent, operandInode.name);
    } else {
      files.moveFile(inode, operandInode.parent, operandInode.name);
    }
  }

  private void removeInode() {
    readRemovedLocation();
    files.loadEntry(inode);
    if (inode.isDirectory()) {
      directories.removeDirectory(inode);
    } else {
      files.removeFile(inode);
    }
  }

  private void putRecord() {
    readNonEmptyName(inode.name);
    records.putRecord(inode.name, operands.readByteString());
  }

  private void removeRecord() {
    readNonEmptyName(inode.name);
    records.removeRecord(inode.name);
  }

  /** Reads the common operands of a new inode, and updates its parent's time and the counter. */
  private void readNewInode() {
    readLocation(inode);
    NewInodeOperands.readCommonFields(operands, tables, inode);
    counters.raiseLastValues(inode.id, 0, 0);
    preserver.preserveAbsence(inode.parent, inode.name);
    directories.raiseModificationTime(inode.parent, inode.modificationTime);
  }

  /** Reads two locations and a time, updates the times of both parents, and returns the time. */
  private long readSourceAndTarget() {
    readLocation(inode);
    readLocation(operandInode);
    long time = operands.readVarint();
    directories.raiseModificationTime(inode.parent, time);
    directories.raiseModificationTime(operandInode.parent, time);
    return time;
  }

  /** Reads a location and a time, and updates the time of the parent. */
  private void readRemovedLocation() {
    readLocation(inode);
    directories.raiseModificationTime(inode.parent, operands.readVarint());
  }

  private void readLocation(Inode target) {
    target.parent = readExistingDirectory();
    readNonEmptyName(target.name);
  }

  private void readNonEmptyName(Name name) {
    name.readFrom(operands);
    if (name.length == 0) {
      throw new StoreFormatException("Name is empty: position=" + operands.getPosition());
    }
  }

  private int readExistingDirectory() {
    int directory = readDirectoryNumber();
    if (!tables.directories.isInUse(directory)) {
      throw new StoreFormatException("Directory does not exist: directory=" + directory);
    }
    return directory;
  }

  private int readDirectoryNumber() {
    return operands.readBoundedInt("directory", tables.directories.getMaxDirectory());
  }
}
