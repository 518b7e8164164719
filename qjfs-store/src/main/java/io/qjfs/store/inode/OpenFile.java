package io.qjfs.store.inode;

import static io.qjfs.store.inode.BlockList.FIELD_COUNT;

import io.qjfs.common.StripeLayout;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.StoreFormatException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An open file from one version on. It is modified only while that version is the latest, when
 * readers skip it. All that adding a block changes is in this one object, since each further object
 * costs the sequencer a cache miss.
 */
public final class OpenFile {
  private static final long[] NO_BLOCKS = {0};
  private static final Header CLOSED_HEADER = Header.copyFrom(new Inode());

  /** The fields that adding a block leaves unchanged. */
  public record Header(
      int parent,
      byte[] name,
      InodeAttributes attributes,
      int attributesIndex,
      int replication,
      long blockSize,
      long modificationTime,
      long accessTime,
      byte[] extension,
      byte[] holder,
      byte[] clientMachine,
      long hash,
      int accountKey,
      long chargedBytes) {
    public static Header copyFrom(Inode file) {
      return new Header(
          file.parent,
          file.name.toArray(),
          file.attributes,
          file.attributesIndex,
          file.attributes.getReplication(),
          file.attributes.getBlockSize(),
          file.modificationTime,
          file.accessTime,
          file.extension,
          file.holder,
          file.clientMachine,
          Digests.hashOpenFileHeader(file),
          file.attributes.accountKey,
          MemoryCharges.computeHeaderBytes(
              file.name.length, file.attributes, file.extension, file.holder, file.clientMachine));
    }
  }

  public final long inodeId;
  public final long version;
  public Header header;
  public boolean isClosed;
  public int blockCount;

  // The last block. All zero without one.
  public long blockId;
  long generationStamp;
  long blockLength;
  public @Nullable BlockConstruction construction;

  /** The previous revision. Cleared only when no reader precedes {@code version}. */
  public @Nullable OpenFile older;

  /**
   * The {@link BlockList} fields of the blocks before the last. Revisions share the array: its last
   * element counts the elements in use by any of them, and those never change.
   */
  public long[] earlierBlocks = NO_BLOCKS;

  private long earlierLength;
  private long earlierHash;

  /** The space of the groups before the last, or 0 in a replicated file. */
  private long earlierGroupSpace;

  public OpenFile(Inode file, long version) {
    if (file.id == 0) {
      throw new StoreFormatException("Open file has inode ID 0: name=" + file.name);
    }
    inodeId = file.id;
    this.version = version;
    header = Header.copyFrom(file);
    for (int i = 0; i < file.getBlockCount(); i++) {
      appendBlock(file.getBlockId(i), file.getBlockGenerationStamp(i), file.getBlockLength(i));
    }
    construction = file.construction;
  }

  /** Creates the revision that follows {@code older}. */
  public OpenFile(OpenFile older, long version) {
    this.older = older;
    this.version = version;
    inodeId = older.inodeId;
    header = older.header;
    blockCount = older.blockCount;
    blockId = older.blockId;
    generationStamp = older.generationStamp;
    blockLength = older.blockLength;
    construction = older.construction;
    earlierBlocks = older.earlierBlocks;
    earlierLength = older.earlierLength;
    earlierHash = older.earlierHash;
    earlierGroupSpace = older.earlierGroupSpace;
  }

  /** Drops the large fields, because one replayed version can reopen a file many times. */
  public void markClosed() {
    isClosed = true;
    header = CLOSED_HEADER;
    earlierBlocks = NO_BLOCKS;
  }

  public long getLength() {
    return earlierLength + blockLength;
  }

  public long getSpaceConsumed() {
    if (StripeLayout.isStriped(header.replication)) {
      return earlierGroupSpace
          + header.attributes.computeBlockSpace(blockLength, construction == null);
    }
    // Does not load the attributes, which would cost the sequencer a cache miss.
    return header.replication
        * (earlierLength
            + (construction == null ? blockLength : Math.max(blockLength, header.blockSize)));
  }

  public long computeHash() {
    return Digests.hashOpenFile(header.hash, computeBlocksHash(), construction);
  }

  /** Appends a block or updates the last one. Returns the type of the block event. */
  public int applyBlockPrimitive(int opcode, ByteReader operands) {
    if (opcode == Opcode.APPEND_BLOCK) {
      checkComplete();
      appendBlock(operands.readVarint(), 0, 0);
    } else if (blockCount == 0) {
      throw new StoreFormatException("File has no block: inodeId=" + inodeId);
    }
    generationStamp = operands.readVarint();
    blockLength = operands.readVarint();
    construction = BlockConstruction.readOptional(operands);
    return opcode == Opcode.APPEND_BLOCK ? BlockEventQueue.ADDED : BlockEventQueue.CHANGED;
  }

  private void appendBlock(long newBlockId, long newGenerationStamp, long newLength) {
    if (blockCount > 0) {
      int offset = (blockCount - 1) * FIELD_COUNT;
      int countIndex = earlierBlocks.length - 1;
      if (offset == countIndex || offset != earlierBlocks[countIndex]) {
        countIndex = 2 * (offset + FIELD_COUNT);
        earlierBlocks = Arrays.copyOf(earlierBlocks, countIndex + 1);
      }
      BlockList.setBlock(earlierBlocks, blockCount - 1, blockId, generationStamp, blockLength);
      earlierBlocks[countIndex] = (long) offset + FIELD_COUNT;
      earlierLength = getLength();
      earlierHash = computeBlocksHash();
      if (StripeLayout.isStriped(header.replication)) {
        earlierGroupSpace += header.attributes.computeBlockSpace(blockLength, true);
      }
    }
    blockCount++;
    blockId = newBlockId;
    generationStamp = newGenerationStamp;
    blockLength = newLength;
  }

  /** Keeps only the first {@code keptCount} blocks, which are fewer than all. */
  public void truncateBlocks(int keptCount) {
    long[] oldBlocks = earlierBlocks;
    earlierBlocks = NO_BLOCKS;
    earlierLength = 0;
    earlierHash = 0;
    earlierGroupSpace = 0;
    blockCount = 0;
    blockId = 0;
    generationStamp = 0;
    blockLength = 0;
    construction = null;
    for (int offset = 0; offset < keptCount * FIELD_COUNT; offset += FIELD_COUNT) {
      appendBlock(oldBlocks[offset], oldBlocks[offset + 1], oldBlocks[offset + 2]);
    }
  }

  public void copyTo(Inode file) {
    file.type = EntryType.OPEN_FILE;
    file.id = inodeId;
    file.parent = header.parent;
    file.name.setBytes(header.name);
    file.attributes = header.attributes;
    file.attributesIndex = header.attributesIndex;
    file.modificationTime = header.modificationTime;
    file.accessTime = header.accessTime;
    file.extension = header.extension;
    file.holder = header.holder;
    file.clientMachine = header.clientMachine;
    file.blocks.setBlocks(this);
    file.construction = construction;
  }

  /** Loads the file as it is once closed. */
  public void copyClosedTo(Inode file, long modificationTime) {
    checkComplete();
    copyTo(file);
    file.type = EntryType.FILE;
    file.modificationTime = modificationTime;
  }

  private void checkComplete() {
    if (construction != null) {
      throw new StoreFormatException("Last block is not complete: inodeId=" + inodeId);
    }
  }

  private long computeBlocksHash() {
    return blockCount == 0
        ? 0
        : Digests.mixBlock(earlierHash, blockId, generationStamp, blockLength);
  }
}
