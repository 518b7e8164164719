package io.qjfs.store.edit;

import io.qjfs.common.FeatureLevel;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.history.RetainedFiles;
import io.qjfs.store.history.SnapshotCoverage;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.FeatureLevelRecord;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.Opcode;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.version.LatestVersion;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the primitives of one edit for {@code NamespaceStore.apply}. Building changes nothing, so
 * the view does not show earlier primitives of the same edit. Reusable; not thread-safe.
 *
 * <p>An {@link Inode} argument identifies the inode by its current location. A {@code time}
 * argument also raises the modification time of each parent directory involved, if it is later.
 * Inode IDs, block IDs, stamps and recovery IDs raise the view's counters by themselves.
 */
public final class EditBuilder {
  /** The extension of an inode that has none. */
  @SuppressWarnings("MutablePublicArray")
  public static final byte[] NO_EXTENSION = Bytes.EMPTY;

  private final ByteWriter output = new ByteWriter();
  private final ByteWriter operands = new ByteWriter();
  private final EditCost cost = new EditCost();
  private @Nullable NamespaceView latestView;
  private int lastAddedDirectory;

  /** Starts an empty edit that will be applied to {@code view}, the store's latest view. */
  public EditBuilder reset(NamespaceView view) {
    latestView = view;
    cost.reset(view);
    lastAddedDirectory = NamespaceView.ROOT_DIRECTORY;
    output.clear();
    operands.clear();
    return this;
  }

  /** Returns the encoded primitives, valid until the next change to this builder. */
  public ByteBuffer getPrimitives() {
    return output.asByteBuffer();
  }

  /** Returns the cost of the primitives, valid until the next change to this builder. */
  public EditCost getCost() {
    return cost;
  }

  public int getSizeBytes() {
    return output.getSize();
  }

  /** Adds an empty directory under an unused name and returns its directory number. */
  public int addDirectory(
      int parent,
      byte[] name,
      long inodeId,
      InodeAttributes attributes,
      long time,
      byte[] extension) {
    lastAddedDirectory =
        Objects.requireNonNull(latestView, "reset(view) must precede addDirectory")
            .findFreeDirectoryAfter(lastAddedDirectory);
    writeNewInode(parent, name, inodeId, attributes, time, extension);
    operands.writeVarint(lastAddedDirectory);
    endPrimitive(Opcode.ADD_DIRECTORY);
    cost.addDirectory(attributes, extension);
    return lastAddedDirectory;
  }

  /** Adds an empty open file under an unused name. Both of its times are {@code time}. */
  public void addFile(
      int parent,
      byte[] name,
      long inodeId,
      InodeAttributes attributes,
      long time,
      byte[] extension,
      byte[] holder,
      byte[] clientMachine) {
    writeNewInode(parent, name, inodeId, attributes, time, extension);
    operands.writeByteString(holder);
    operands.writeByteString(clientMachine);
    endPrimitive(Opcode.ADD_FILE);
    cost.addFile(name, attributes, extension, holder, clientMachine);
  }

  public void setAttributes(Inode inode, InodeAttributes attributes) {
    writeInodeReference(inode);
    operands.writeByteString(attributes.encoding);
    endPrimitive(Opcode.SET_ATTRIBUTES);
    cost.preserveInode(inode);
    cost.setAttributes(inode, attributes);
  }

  public void setTimes(Inode inode, long modificationTime, long accessTime) {
    writeInodeReference(inode);
    operands.writeVarint(modificationTime);
    operands.writeVarint(accessTime);
    endPrimitive(Opcode.SET_TIMES);
    cost.preserveInode(inode);
    cost.rewriteEntry(inode, inode.name.length);
  }

  /**
   * Sets the access time of a file that was read. It saves an image only for a snapshot that keeps
   * access times.
   */
  public void recordAccess(Inode file, long accessTime) {
    if (!getSnapshots().hasSnapshots() || getSnapshots().mayShareAccessTime(file)) {
      setTimes(file, file.modificationTime, accessTime);
      return;
    }
    writeLocation(file);
    operands.writeVarint(accessTime);
    endPrimitive(Opcode.RECORD_ACCESS);
    cost.rewriteEntry(file, file.name.length);
  }

  /** Replaces the opaque extension. An empty array removes it. */
  public void setExtension(Inode inode, byte[] extension) {
    writeInodeReference(inode);
    operands.writeByteString(extension);
    endPrimitive(Opcode.SET_EXTENSION);
    cost.preserveInode(inode);
    cost.setExtension(inode, extension);
  }

  /** Opens a closed file, or replaces the holder of an open one. */
  public void openFile(Inode file, byte[] holder, byte[] clientMachine) {
    writeLocation(file);
    operands.writeByteString(holder);
    operands.writeByteString(clientMachine);
    endPrimitive(Opcode.OPEN_FILE);
    cost.openFile(file, holder, clientMachine);
  }

  /** Adds a block to an open file whose blocks are all complete. Null means complete. */
  public void appendBlock(
      long inodeId,
      long blockId,
      long generationStamp,
      long length,
      @Nullable BlockConstruction construction) {
    operands.writeVarint(inodeId);
    operands.writeVarint(blockId);
    writeBlockState(generationStamp, length, construction);
    endPrimitive(Opcode.APPEND_BLOCK);
    cost.appendBlock(inodeId, construction);
  }

  /** Replaces the stamp, length and state of an open file's last block. Null means complete. */
  public void updateLastBlock(
      long inodeId, long generationStamp, long length, @Nullable BlockConstruction construction) {
    operands.writeVarint(inodeId);
    writeBlockState(generationStamp, length, construction);
    endPrimitive(Opcode.UPDATE_LAST_BLOCK);
    cost.updateLastBlock(inodeId, construction);
  }

  /**
   * Like the other {@code updateLastBlock}, also for a {@code file} that {@link
   * RetainedFiles#readBlock} has loaded.
   */
  public void updateLastBlock(
      Inode file, long generationStamp, long length, @Nullable BlockConstruction construction) {
    if (RetainedFiles.isRetainedFile(file)) {
      writeRetainedBlock(file);
      writeBlockState(generationStamp, length, construction);
      endPrimitive(Opcode.UPDATE_RETAINED_BLOCK);
    } else {
      updateLastBlock(file.id, generationStamp, length, construction);
    }
  }

  /** Removes the incomplete last block of an open file or of {@link RetainedFiles}. */
  public void removeLastBlock(Inode file) {
    if (RetainedFiles.isRetainedFile(file)) {
      writeRetainedBlock(file);
      endPrimitive(Opcode.REMOVE_RETAINED_BLOCK);
    } else {
      truncateBlocks(file.id, file.getBlockCount() - 1);
    }
  }

  private void writeRetainedBlock(Inode file) {
    operands.writeVarint(file.id);
    operands.writeVarint(file.getBlockId(0));
  }

  /** Removes all but the first {@code blockCount} blocks of an open file. */
  public void truncateBlocks(long inodeId, int blockCount) {
    operands.writeVarint(inodeId);
    operands.writeVarint(blockCount);
    endPrimitive(Opcode.TRUNCATE_BLOCKS);
  }

  /** Closes an open file whose blocks are all complete. */
  public void closeFile(long inodeId, long modificationTime) {
    operands.writeVarint(inodeId);
    operands.writeVarint(modificationTime);
    endPrimitive(Opcode.CLOSE_FILE);
    cost.closeFile();
  }

  /**
   * Moves the blocks of {@code source} to the end of {@code target}, removes {@code source} and
   * sets the modification time of {@code target}. The files are distinct and closed.
   */
  public void concat(Inode target, Inode source, long time) {
    writeLocation(source);
    writeLocation(target);
    operands.writeVarint(time);
    endPrimitive(Opcode.CONCAT);
    cost.concatFiles(target, source);
  }

  /** Moves an inode that was loaded with its name to an unused name outside its own subtree. */
  public void move(Inode inode, int newParent, byte[] newName, long time) {
    writeLocation(inode);
    writeLocation(newParent, newName, newName.length);
    operands.writeVarint(time);
    endPrimitive(Opcode.MOVE);
    cost.preserveInode(inode);
    cost.rewriteEntry(inode, newName.length);
  }

  /**
   * Removes an inode that was loaded with its name. A subtree disappears at once, with its open
   * files; unless it is small, its memory and blocks wait for {@link #freeDetached}.
   */
  public void remove(Inode inode, long time) {
    writeLocation(inode);
    operands.writeVarint(time);
    endPrimitive(Opcode.REMOVE);
    cost.preserveInode(inode);
  }

  /** Frees about {@code workLimit} inodes and blocks of removed subtrees, if there are any. */
  public void freeDetached(int workLimit) {
    operands.writeVarint(workLimit);
    endPrimitive(Opcode.FREE_DETACHED);
  }

  /**
   * Like {@link #freeDetached}, for one subtree that no snapshot contains. Freeing any other one
   * adds memory, because the images of its inodes are larger than the inodes.
   */
  public void freeUnsharedSubtree(int workLimit) {
    getLatest()
        .directoryNumbers
        .streamDetached()
        .filter(root -> getSnapshots().getCoverage(root).snapshots.isEmpty())
        .findFirst()
        .ifPresent(
            root -> {
              operands.writeVarint(root);
              operands.writeVarint(workLimit);
              endPrimitive(Opcode.FREE_DETACHED_SUBTREE);
            });
  }

  /** Allows snapshots of a directory, or disallows them for one that has none. */
  public void setSnapshottable(Inode directory, boolean isSnapshottable) {
    checkFeatureLevel(RecordType.SNAPSHOTTABLE_DIRECTORY);
    operands.writeVarint(directory.directory);
    operands.writeByte(isSnapshottable ? 1 : 0);
    endPrimitive(Opcode.SET_SNAPSHOTTABLE);
  }

  /** Adds a snapshot with an unused name to a snapshottable directory. It consumes an inode ID. */
  public void createSnapshot(Inode directory, byte[] name, long time, boolean keepsAccessTimes) {
    writeLocation(directory.directory, name, name.length);
    operands.writeVarint(time);
    operands.writeByte(keepsAccessTimes ? 1 : 0);
    endPrimitive(Opcode.CREATE_SNAPSHOT);
    cost.addDirectory(directory.attributes, name);
  }

  public void renameSnapshot(Inode directory, byte[] oldName, byte[] newName, long time) {
    Name.checkLength(newName.length);
    writeLocation(directory.directory, oldName, oldName.length);
    operands.writeVarint(time);
    operands.writeByte(newName.length);
    operands.writeBytes(newName, 0, newName.length);
    endPrimitive(Opcode.RENAME_SNAPSHOT);
  }

  /** Removes a snapshot at once. Its memory and its blocks wait for {@link #freeSnapshots}. */
  public void deleteSnapshot(Inode directory, byte[] name, long time) {
    writeLocation(directory.directory, name, name.length);
    operands.writeVarint(time);
    endPrimitive(Opcode.DELETE_SNAPSHOT);
  }

  /** Like {@link #freeDetached}, for what deleted snapshots have kept. */
  public void freeSnapshots(int workLimit) {
    operands.writeVarint(workLimit);
    endPrimitive(Opcode.FREE_SNAPSHOTS);
  }

  /**
   * Records that an open file's incomplete last block is being copied from a block that it shared
   * with a snapshot. The source stays until the copy is complete or removed.
   */
  public void copyLastBlock(long inodeId, long sourceBlockId) {
    operands.writeVarint(inodeId);
    operands.writeVarint(sourceBlockId);
    endPrimitive(Opcode.COPY_LAST_BLOCK);
  }

  /** Returns which snapshots contain the inodes of the view. */
  public SnapshotCoverage getSnapshots() {
    return getLatest().snapshots;
  }

  private LatestVersion getLatest() {
    return (LatestVersion) Objects.requireNonNull(latestView, "reset(view) must come first");
  }

  /** Adds or replaces a record. A key has at most 254 bytes. */
  public void putRecord(RecordType recordType, byte[] key, byte[] value) {
    checkFeatureLevel(recordType);
    writeRecordKey(recordType, key);
    operands.writeByteString(value);
    endPrimitive(Opcode.PUT_RECORD);
    cost.putRecord(recordType, key, value);
  }

  /**
   * Permits the formats of {@code level} in all later edits and checkpoints. A release that cannot
   * read them stops at this primitive.
   */
  public void setFeatureLevel(FeatureLevel level) {
    writeRecordKey(RecordType.SETTING, FeatureLevelRecord.getKey());
    operands.writeByteString(FeatureLevelRecord.encodeValue(level));
    endPrimitive(Opcode.SET_FEATURE_LEVEL);
  }

  /** Removes a record if it exists. */
  public void removeRecord(RecordType recordType, byte[] key) {
    writeRecordKey(recordType, key);
    endPrimitive(Opcode.REMOVE_RECORD);
  }

  /** Raises each counter that is below the given value. Pass 0 to leave one unchanged. */
  public void raiseCounters(long lastInodeId, long lastBlockId, long lastGenerationStamp) {
    operands.writeVarint(lastInodeId);
    operands.writeVarint(lastBlockId);
    operands.writeVarint(lastGenerationStamp);
    endPrimitive(Opcode.RAISE_COUNTERS);
  }

  private void writeNewInode(
      int parent,
      byte[] name,
      long inodeId,
      InodeAttributes attributes,
      long time,
      byte[] extension) {
    writeLocation(parent, name, name.length);
    operands.writeVarint(inodeId);
    operands.writeByteString(attributes.encoding);
    operands.writeVarint(time);
    operands.writeByteString(extension);
  }

  private void writeBlockState(
      long generationStamp, long length, @Nullable BlockConstruction construction) {
    operands.writeVarint(generationStamp);
    operands.writeVarint(length);
    BlockConstruction.writeOptional(construction, operands);
  }

  /** Refers to a directory by its own number and an empty name, and to a file by its location. */
  private void writeInodeReference(Inode inode) {
    if (inode.isDirectory()) {
      operands.writeVarint(inode.directory);
      operands.writeByte(0);
    } else {
      writeLocation(inode);
    }
  }

  private void writeLocation(Inode inode) {
    writeLocation(inode.parent, inode.name.bytes, inode.name.length);
  }

  private void writeLocation(int parent, byte[] name, int nameLength) {
    if (nameLength == 0) {
      throw new IllegalArgumentException("Name is empty: parent=" + parent);
    }
    Name.checkLength(nameLength);
    operands.writeVarint(parent);
    operands.writeByte(nameLength);
    operands.writeBytes(name, 0, nameLength);
  }

  private void checkFeatureLevel(RecordType recordType) {
    if (recordType.getMinLevel() == FeatureLevel.BASE) {
      return;
    }
    FeatureLevel level =
        Objects.requireNonNull(latestView, "reset(view) must precede putRecord").getFeatureLevel();
    if (!level.includes(recordType.getMinLevel())) {
      throw new IllegalStateException(
          "Not every server can read the record: recordType=%s, featureLevel=%s"
              .formatted(recordType, level));
    }
  }

  private void writeRecordKey(RecordType recordType, byte[] key) {
    Name.checkLength(key.length + 1);
    operands.writeByte(key.length + 1);
    operands.writeByte(recordType.getCode());
    operands.writeBytes(key, 0, key.length);
  }

  private void endPrimitive(int opcode) {
    output.writeByte(opcode);
    output.writeByteString(operands.getArray(), 0, operands.getSize());
    operands.clear();
  }
}
