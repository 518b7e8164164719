package io.qjfs.store.edit;

import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.MemoryCharges;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.OpenFile;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.version.LatestVersion;
import org.jspecify.annotations.Nullable;

/** The memory that the edit in an {@link EditBuilder} adds. Reusable; not thread-safe. */
public final class EditCost {
  /** What an edit does to the memory in use, in ascending order of cost. */
  public enum Effect {
    /** It adds nothing, or frees memory. */
    RELEASE,
    /** It changes existing records, whose encoding can become longer. */
    REWRITE,
    /** It adds inodes, blocks, replicas, extension bytes or generic records. */
    GROWTH
  }

  private @Nullable LatestVersion latest;
  private Effect effect = Effect.RELEASE;
  private @Nullable InodeAttributes ownerAttributes;
  private long totalBytes;
  private long openFileBytes;
  private int sourceBlockCount;
  private long sourceIndexBytes;

  EditCost() {}

  public Effect getEffect() {
    return effect;
  }

  /** Returns attributes with the owner to charge, or null if only generic records change. */
  public @Nullable InodeAttributes getOwnerAttributes() {
    return ownerAttributes;
  }

  /** Returns the added bytes of inode tables, block index and open files. */
  public long getTotalBytes() {
    return totalBytes;
  }

  public long getOpenFileBytes() {
    return openFileBytes;
  }

  void reset(NamespaceView view) {
    latest = view instanceof LatestVersion version ? version : null;
    sourceBlockCount = 0;
    sourceIndexBytes = 0;
    clearCost();
  }

  /** Adds the image that a snapshot needs before {@code inode} is changed, moved or removed. */
  void preserveInode(Inode inode) {
    if (latest != null
        && latest.counters.hasSnapshotHistory
        && latest.snapshots.mayNeedImage(inode)) {
      long sizeBytes =
          MemoryCharges.computeImageBytes(
              inode.name.length, inode.extension, inode.getBlockCount());
      addBytes(Effect.REWRITE, inode.attributes, sizeBytes, false);
    }
  }

  void addDirectory(InodeAttributes attributes, byte[] extension) {
    long sizeBytes = MemoryCharges.computeDirectoryBytes(attributes, extension);
    addBytes(Effect.GROWTH, attributes, sizeBytes, false);
  }

  void addFile(
      byte[] name,
      InodeAttributes attributes,
      byte[] extension,
      byte[] holder,
      byte[] clientMachine) {
    long sizeBytes =
        MemoryCharges.computeHeaderBytes(name.length, attributes, extension, holder, clientMachine);
    addBytes(Effect.GROWTH, attributes, sizeBytes, true);
  }

  /** Adds a change of the times or the location of an inode. */
  void rewriteEntry(Inode inode, int newNameLength) {
    addBytes(Effect.REWRITE, inode.attributes, newNameLength - inode.name.length, inode.isOpen());
  }

  void setAttributes(Inode inode, InodeAttributes attributes) {
    long addedBytes =
        MemoryCharges.computeHeapBytes(attributes)
            - MemoryCharges.computeHeapBytes(inode.attributes);
    // The numeric fields can lengthen the encoding only by a few bytes in all.
    boolean mayGrow =
        getNameBytes(attributes) > getNameBytes(inode.attributes)
            || (latest != null && latest.tables.attributes.isFull());
    addBytes(mayGrow ? Effect.REWRITE : Effect.RELEASE, attributes, addedBytes, inode.isOpen());
    int blockCount = inode.getBlockCount();
    changeReplication(blockCount, computeIndexBytes(blockCount, inode.attributes), attributes);
  }

  void setExtension(Inode inode, byte[] extension) {
    int addedBytes =
        inode.isOpen()
            ? MemoryCharges.addRetention(extension.length)
                - MemoryCharges.addRetention(inode.extension.length)
            : extension.length - inode.extension.length;
    if (addedBytes > 0) {
      addBytes(Effect.GROWTH, inode.attributes, addedBytes, inode.isOpen());
    }
  }

  void openFile(Inode file, byte[] holder, byte[] clientMachine) {
    if (file.isOpen()) {
      long addedBytes =
          MemoryCharges.computeLeaseBytes(holder, clientMachine)
              - MemoryCharges.computeLeaseBytes(file.holder, file.clientMachine);
      addBytes(addedBytes > 0 ? Effect.REWRITE : Effect.RELEASE, file.attributes, addedBytes, true);
    } else {
      long sizeBytes =
          MemoryCharges.computeHeaderBytes(
                  file.name.length, file.attributes, file.extension, holder, clientMachine)
              + (long) MemoryCharges.OPEN_BLOCK_BYTES * file.getBlockCount();
      addBytes(Effect.GROWTH, file.attributes, sizeBytes, true);
    }
  }

  void appendBlock(long inodeId, @Nullable BlockConstruction construction) {
    InodeAttributes attributes = getAttributes(findOpenFile(inodeId));
    long sizeBytes =
        MemoryCharges.OPEN_BLOCK_BYTES + MemoryCharges.computeTargetBytes(construction);
    addBytes(Effect.GROWTH, attributes, sizeBytes, true);
    totalBytes += computeIndexBytes(1, attributes);
  }

  void updateLastBlock(long inodeId, @Nullable BlockConstruction construction) {
    long newBytes = MemoryCharges.computeTargetBytes(construction);
    OpenFile file = newBytes == 0 ? null : findOpenFile(inodeId);
    long oldBytes = file == null ? 0 : MemoryCharges.computeTargetBytes(file.construction);
    if (newBytes > oldBytes) {
      addBytes(Effect.REWRITE, getAttributes(file), newBytes - oldBytes, true);
    }
  }

  /** Closing a file frees what the earlier primitives of the edit added to it. */
  void closeFile() {
    clearCost();
  }

  /** The target of an edit's last concatenation receives the blocks of all sources. */
  void concatFiles(Inode target, Inode source) {
    sourceBlockCount += source.getBlockCount();
    sourceIndexBytes += computeIndexBytes(source.getBlockCount(), source.attributes);
    clearCost();
    rewriteEntry(target, target.name.length);
    changeReplication(sourceBlockCount, sourceIndexBytes, target.attributes);
  }

  void putRecord(RecordType recordType, byte[] key, byte[] value) {
    byte[] oldValue = latest == null ? null : latest.getRecord(recordType, key);
    int addedBytes =
        oldValue == null
            ? MemoryCharges.ENTRY_BYTES + key.length + value.length
            : value.length - oldValue.length;
    if (addedBytes > 0) {
      addBytes(Effect.GROWTH, ownerAttributes, addedBytes, false);
    }
  }

  private static int getNameBytes(InodeAttributes attributes) {
    return attributes.getOwnerBytes().length + attributes.getGroupBytes().length;
  }

  private void changeReplication(
      int blockCount, long oldIndexBytes, InodeAttributes newAttributes) {
    long addedBytes = computeIndexBytes(blockCount, newAttributes) - oldIndexBytes;
    if (addedBytes > 0) {
      addBytes(Effect.GROWTH, newAttributes, addedBytes, false);
    }
  }

  private long computeIndexBytes(int blockCount, @Nullable InodeAttributes attributes) {
    return latest == null || attributes == null
        ? 0
        : latest.accounts.computeIndexBytes(blockCount, attributes.getReplication());
  }

  /** Returns null for a file that an earlier primitive of this edit opens. */
  private @Nullable OpenFile findOpenFile(long inodeId) {
    return latest == null ? null : latest.tables.openFiles.findFile(inodeId, Long.MAX_VALUE);
  }

  private @Nullable InodeAttributes getAttributes(@Nullable OpenFile file) {
    return file == null ? ownerAttributes : file.header.attributes();
  }

  private void addBytes(
      Effect addedEffect, @Nullable InodeAttributes attributes, long addedBytes, boolean isOpen) {
    if (addedEffect.compareTo(effect) > 0) {
      effect = addedEffect;
    }
    ownerAttributes = attributes;
    totalBytes += Math.max(0, addedBytes);
    openFileBytes += isOpen ? Math.max(0, addedBytes) : 0;
  }

  private void clearCost() {
    effect = Effect.RELEASE;
    ownerAttributes = null;
    totalBytes = 0;
    openFileBytes = 0;
  }
}
