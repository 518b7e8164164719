package io.qjfs.store.replay;

import io.qjfs.store.edit.NewInodeOperands;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Hashing;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.Opcode;
import io.qjfs.store.inode.OpenFile;
import io.qjfs.store.inode.ValueCodec;
import io.qjfs.store.replay.StagedFiles.Location;
import io.qjfs.store.table.Tables;
import java.util.BitSet;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Rewrites consecutive edits so that little of their work remains for the sequencer. The primitives
 * of a file that they create, write and close are folded into one value. That file, and those that
 * they move or remove, become {@link StagedFiles}. The resulting state and the sequence of block
 * events are unchanged. It reads no version of the namespace, so any thread can run it ahead of the
 * sequencer.
 *
 * <p>It requires that no edit closes or names a file below a removed directory, which holds because
 * no path leads to it and {@code NamespaceView.readOpenFile} does not find it.
 */
public final class EditCompactor {
  private static final long ABSENT = -1;

  private final Tables tables;
  private final ByteReader primitives = new ByteReader();
  private final ByteReader operands = new ByteReader();
  private final ByteWriter newOperands = new ByteWriter();
  private final ValueCodec codec = new ValueCodec();
  private final Inode inode = new Inode();
  private final CompactedEdits result = new CompactedEdits();

  // First pass: the new files that are still open, and that no other primitive has named.
  private final Long2LongHashMap creationIndexesById = new Long2LongHashMap(ABSENT);
  private final Long2LongHashMap idsByLocationHash = new Long2LongHashMap(ABSENT);
  private final BitSet foldableCreations = new BitSet();

  // Second pass.
  private final Long2ObjectHashMap<OpenFile> foldedFiles = new Long2ObjectHashMap<>();
  private long writtenEventPosition;

  private EditCompactor(Tables tables) {
    this.tables = tables;
  }

  public static CompactedEdits compactEdits(Tables tables, byte[] bytes, int start, int end) {
    EditCompactor compactor = new EditCompactor(tables);
    compactor.primitives.wrapArray(bytes, start, end);
    compactor.findFoldableFiles();
    if (compactor.result.hasSnapshotPrimitives) {
      return compactor.result;
    }
    compactor.primitives.wrapArray(bytes, start, end);
    compactor.rewritePrimitives();
    compactor.result.stagedFiles.finishPlan();
    return compactor.result;
  }

  private void findFoldableFiles() {
    for (int index = 0; primitives.getRemainingBytes() > 0; index++) {
      int opcode = primitives.readByte();
      primitives.readSlice(operands);
      switch (opcode) {
        case Opcode.ADD_FILE -> {
          long locationHash = readLocationHash();
          long inodeId = operands.readVarint();
          // A file whose hash is replaced could no longer be excluded.
          creationIndexesById.remove(idsByLocationHash.put(locationHash, inodeId));
          creationIndexesById.put(inodeId, index);
        }
        case Opcode.CLOSE_FILE -> {
          long creationIndex = creationIndexesById.remove(operands.readVarint());
          if (creationIndex != ABSENT) {
            foldableCreations.set((int) creationIndex);
          }
        }
        case Opcode.FREE_DETACHED ->
            result.excessUndoBytes +=
                ReplayCost.estimateUndoBytes(
                    operands.readBoundedInt("workLimit", Integer.MAX_VALUE));
        case Opcode.TRUNCATE_BLOCKS -> creationIndexesById.remove(operands.readVarint());
        case Opcode.SET_ATTRIBUTES,
            Opcode.SET_TIMES,
            Opcode.SET_EXTENSION,
            Opcode.OPEN_FILE,
            Opcode.MOVE,
            Opcode.REMOVE -> {
          creationIndexesById.remove(idsByLocationHash.get(readLocationHash()));
          if (opcode == Opcode.SET_TIMES && inode.name.length == 0) {
            // A creation raises its directory's time, so it must not move past this primitive.
            creationIndexesById.clear();
          }
        }
        case Opcode.ADD_DIRECTORY,
            Opcode.CONCAT,
            Opcode.APPEND_BLOCK,
            Opcode.UPDATE_LAST_BLOCK,
            Opcode.PUT_RECORD,
            Opcode.REMOVE_RECORD,
            Opcode.SET_FEATURE_LEVEL,
            Opcode.RAISE_COUNTERS -> {}
        case Opcode.SET_SNAPSHOTTABLE,
            Opcode.CREATE_SNAPSHOT,
            Opcode.RENAME_SNAPSHOT,
            Opcode.DELETE_SNAPSHOT,
            Opcode.FREE_SNAPSHOTS,
            Opcode.COPY_LAST_BLOCK,
            Opcode.RECORD_ACCESS,
            Opcode.UPDATE_RETAINED_BLOCK,
            Opcode.REMOVE_RETAINED_BLOCK,
            Opcode.FREE_DETACHED_SUBTREE ->
            result.hasSnapshotPrimitives = true;
        default -> throw Opcode.createUnknownError(opcode);
      }
    }
  }

  private void rewritePrimitives() {
    for (int index = 0; primitives.getRemainingBytes() > 0; index++) {
      int opcode = primitives.readByte();
      primitives.readSlice(operands);
      int operandsStart = operands.getPosition();
      if (foldableCreations.get(index)) {
        readLocation();
        NewInodeOperands.readCommonFields(operands, tables, inode);
        NewInodeOperands.readFileFields(operands, inode);
        foldedFiles.put(inode.id, new OpenFile(inode, 0));
      } else if (!foldPrimitive(opcode)) {
        writeBlockEvents();
        copyPrimitive(opcode, operandsStart);
      }
    }
    writeBlockEvents();
  }

  private void copyPrimitive(int opcode, int operandsStart) {
    int fileIndex = trackLocations(opcode);
    int newOpcode = opcode;
    if (fileIndex != StagedFiles.NO_FILE) {
      newOperands.writeVarint(fileIndex);
      newOpcode =
          switch (opcode) {
            case Opcode.MOVE -> Opcode.MOVE_STAGED;
            case Opcode.REMOVE -> Opcode.REMOVE_STAGED;
            default -> Opcode.SET_EARLY_TIMES;
          };
    }
    newOperands.writeBytes(
        primitives.getArray(), operandsStart, primitives.getPosition() - operandsStart);
    endPrimitive(newOpcode);
  }

  /** Returns the index of the staged file or early update of the primitive, if it has one. */
  private int trackLocations(int opcode) {
    int fileIndex = StagedFiles.NO_FILE;
    switch (opcode) {
      case Opcode.ADD_DIRECTORY, Opcode.ADD_FILE -> occupyLocation(copyLocation(), fileIndex);
      case Opcode.MOVE -> {
        fileIndex = result.stagedFiles.releaseLocation(copyLocation());
        occupyLocation(copyLocation(), fileIndex);
      }
      case Opcode.REMOVE -> fileIndex = result.stagedFiles.releaseLocation(copyLocation());
      case Opcode.SET_TIMES -> {
        Location location = copyLocation();
        var update = new StagedFiles.TimeUpdate(operands.readVarint(), operands.readVarint());
        fileIndex = result.stagedFiles.tryAddEarlyUpdate(location, update);
        if (fileIndex == StagedFiles.NO_FILE) {
          unstageLocation(location);
        }
      }
      case Opcode.SET_ATTRIBUTES, Opcode.SET_EXTENSION, Opcode.OPEN_FILE ->
          unstageLocation(copyLocation());
      case Opcode.CONCAT -> {
        unstageLocation(copyLocation());
        unstageLocation(copyLocation());
      }
      default -> {}
    }
    return fileIndex;
  }

  private void occupyLocation(Location location, int fileIndex) {
    result.stagedFiles.occupyLocation(location, fileIndex, result.primitives.getSize());
  }

  private void unstageLocation(Location location) {
    if (result.stagedFiles.unstageLocation(location)) {
      newOperands.writeVarint(location.directory);
      endPrimitive(Opcode.INSERT_STAGED_FILES);
    }
  }

  /** Returns whether the primitive belongs to a folded file. */
  private boolean foldPrimitive(int opcode) {
    OpenFile file =
        opcode == Opcode.APPEND_BLOCK
                || opcode == Opcode.UPDATE_LAST_BLOCK
                || opcode == Opcode.CLOSE_FILE
            ? foldedFiles.get(operands.readVarint())
            : null;
    if (file == null) {
      return false;
    }
    if (opcode == Opcode.CLOSE_FILE) {
      writeClosedFile(file);
    } else {
      int eventType = file.applyBlockPrimitive(opcode, operands);
      result.counters.raiseLastValues(file);
      result.blockEvents.addLastBlockEvent(eventType, file);
    }
    return true;
  }

  private void writeClosedFile(OpenFile file) {
    foldedFiles.remove(file.inodeId);
    file.copyClosedTo(inode, operands.readVarint());
    result.counters.raiseLastValues(inode.id, 0, 0);
    result.counters.blockCount += inode.getBlockCount();
    codec.writeValue(inode, inode.attributesIndex, newOperands);
    int fileIndex = result.stagedFiles.addValue(newOperands.toArray());
    newOperands.clear();
    occupyLocation(new Location(inode.parent, file.header.name()), fileIndex);
    newOperands.writeVarint(inode.parent);
    // The access time of a new file is its creation time.
    newOperands.writeVarint(inode.accessTime);
    endPrimitive(Opcode.RAISE_DIRECTORY_TIME);
  }

  private void writeBlockEvents() {
    if (writtenEventPosition < result.blockEvents.getTailPosition()) {
      writtenEventPosition = result.blockEvents.getTailPosition();
      newOperands.writeVarint(writtenEventPosition);
      endPrimitive(Opcode.ADD_BLOCK_EVENTS);
    }
  }

  private void endPrimitive(int opcode) {
    result.primitives.writeByte(opcode);
    result.primitives.writeByteString(newOperands.getArray(), 0, newOperands.getSize());
    newOperands.clear();
  }

  private long readLocationHash() {
    readLocation();
    return Hashing.mixBytes(inode.parent, inode.name.bytes, 0, inode.name.length);
  }

  private Location copyLocation() {
    readLocation();
    return new Location(inode.parent, inode.name.toArray());
  }

  private void readLocation() {
    inode.parent = operands.readBoundedInt("directory", Integer.MAX_VALUE);
    inode.name.readFrom(operands);
  }
}
