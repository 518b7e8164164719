package io.qjfs.store.preservation;

import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;
import static java.util.Objects.requireNonNull;

import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.history.BlockCopy;
import io.qjfs.store.history.DirectoryId;
import io.qjfs.store.history.EntryVersion;
import io.qjfs.store.history.FileHistory;
import io.qjfs.store.history.FileImage;
import io.qjfs.store.history.HistoryKeys;
import io.qjfs.store.history.RecordWriter;
import io.qjfs.store.history.SharedBlock;
import io.qjfs.store.history.SnapshotUsage;
import io.qjfs.store.inode.BlockEventQueue;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.MemoryCharges;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.inode.Summary;
import io.qjfs.store.version.LatestVersion;
import org.jspecify.annotations.Nullable;

/**
 * Changes {@link FileHistory} records, with their charges and the events of their blocks. Each
 * history is changed between {@link #beginUpdate} and {@link #finishUpdate}.
 */
final class FileHistoryEditor {

  private final LatestVersion latest;
  private final RecordWriter records;
  private final UsageEditor usage;

  FileHistoryEditor(LatestVersion latest, RecordWriter records, UsageEditor usage) {
    this.latest = latest;
    this.records = records;
    this.usage = usage;
  }

  /** Returns null if the file has no history. */
  @Nullable FileHistory beginUpdate(long inodeId) {
    FileHistory history = FileHistory.findHistory(latest, inodeId);
    if (history != null) {
      addCharges(history, -1);
      for (SharedBlock block : history.blocks.values()) {
        if (block.isRetainedIncomplete()) {
          records.removeRecord(
              RecordType.RETAINED_INCOMPLETE_BLOCK, HistoryKeys.encodeKey(block.id));
        }
      }
    }
    return history;
  }

  void finishUpdate(@Nullable FileHistory history) {
    if (history == null) {
      return;
    }
    byte[] key = HistoryKeys.encodeKey(history.inodeId);
    if (history.imageCount == 0 && history.copyBlockId == 0) {
      records.removeRecord(RecordType.FILE_HISTORY, key);
      return;
    }
    if (history.computeUsage().equals(SnapshotUsage.ZERO)) {
      history.parent = DirectoryId.NONE;
    }
    addCharges(history, 1);
    records.putRecord(RecordType.FILE_HISTORY, key, history.toBytes());
    for (SharedBlock block : history.blocks.values()) {
      if (block.isRetainedIncomplete()) {
        records.putRecord(
            RecordType.RETAINED_INCOMPLETE_BLOCK, HistoryKeys.encodeKey(block.id), key);
      }
    }
  }

  /** Returns {@code history}, or an empty one for {@code file}. */
  static FileHistory createIfAbsent(@Nullable FileHistory history, Inode file) {
    return history != null
        ? history
        : new FileHistory(
            file.id, file.attributes, file.getBlockCount() == 0 ? 0 : file.getBlockId(0));
  }

  /** Returns an entry with the current state of {@code file}, and counts its references. */
  static EntryVersion addImage(FileHistory history, Inode file) {
    FileImage image = FileImage.fromInode(file);
    for (int index = 0; index < image.blockIds().length; index++) {
      SharedBlock block = history.blocks.computeIfAbsent(file.getBlockId(index), SharedBlock::new);
      block.copyFrom(file, index);
      block.referenceCount++;
    }
    byte[] encoded = image.toBytes(history);
    history.imageCount++;
    history.imageBytes += computeImageBytes(file.name.length, image);
    return new EntryVersion(
        file.id, NO_DIRECTORY, encoded, EntryVersion.Removal.NONE, Summary.ZERO);
  }

  /** Undoes {@link #addImage}, and returns the image's block count. */
  int removeImage(FileHistory history, byte[] name, EntryVersion entry) {
    FileImage image = FileImage.fromBytes(entry.fileImage(), history);
    history.imageCount--;
    history.imageBytes -= computeImageBytes(name.length, image);
    for (long blockId : image.blockIds()) {
      releaseBlock(history, blockId);
    }
    return image.blockIds().length;
  }

  /** Returns the totals of a removed file. Its truncated blocks have their own charge. */
  static Summary summarizeImage(
      FileHistory history, EntryVersion entry, EntryVersion.Removal removal) {
    FileImage image = FileImage.fromBytes(entry.fileImage(), history);
    long length = 0;
    long space = 0;
    for (int index = 0; index < image.blockIds().length; index++) {
      SharedBlock block = history.blocks.get(image.blockIds()[index]);
      long blockLength = image.blockLengths()[index];
      if (removal == EntryVersion.Removal.DELETED) {
        blockLength =
            block == null || block.state == SharedBlock.State.TRUNCATED ? 0 : block.length;
      }
      length += blockLength;
      space += image.attributes().computeBlockSpace(blockLength, true);
    }
    return new Summary(1, 0, length, space);
  }

  /**
   * Removes the blocks of {@code file} from {@code firstIndex} on. Those with a reference get
   * {@code state}, except an incomplete block that is truncated away: it has no bytes.
   */
  void dropBlocks(FileHistory history, Inode file, int firstIndex, SharedBlock.State state) {
    int lastIndex = file.getBlockCount() - 1;
    for (int index = firstIndex; index <= lastIndex; index++) {
      long blockId = file.getBlockId(index);
      SharedBlock block = history.blocks.get(blockId);
      if (block != null && (block.construction == null || state == SharedBlock.State.DELETED)) {
        block.state = state;
        block.replication = file.attributes.getReplication();
      } else {
        removeBlock(history, blockId, file.getBlockGenerationStamp(index));
      }
    }
  }

  /** Keeps {@code sourceBlockId} until {@code newBlockId} is complete or removed. */
  void beginCopy(FileHistory history, long newBlockId, long sourceBlockId) {
    SharedBlock source = history.blocks.get(sourceBlockId);
    if (source == null || history.copyBlockId != 0) {
      throw new StoreFormatException("The block cannot be copied: sourceBlockId=" + sourceBlockId);
    }
    source.referenceCount++;
    history.copyBlockId = newBlockId;
    records.putRecord(
        RecordType.BLOCK_COPY,
        HistoryKeys.encodeKey(newBlockId),
        new BlockCopy(sourceBlockId, source.generationStamp).toBytes());
  }

  /** Releases the source if {@code blockId}, which is complete or removed, was a copy. */
  void finishCopy(FileHistory history, long blockId) {
    if (history.copyBlockId == blockId) {
      history.copyBlockId = 0;
      releaseBlock(history, requireNonNull(BlockCopy.findCopy(latest, blockId)).sourceBlockId());
      records.removeRecord(RecordType.BLOCK_COPY, HistoryKeys.encodeKey(blockId));
    }
  }

  /** Removes a block from the namespace. */
  void removeBlock(FileHistory history, long blockId, long generationStamp) {
    history.blocks.remove(blockId);
    latest.blockEvents.addEvent(BlockEventQueue.REMOVED, blockId, generationStamp, 0, 0, null);
    latest.counters.blockCount--;
    finishCopy(history, blockId);
  }

  private void releaseBlock(FileHistory history, long blockId) {
    SharedBlock block = history.blocks.get(blockId);
    if (block == null || --block.referenceCount > 0) {
      return;
    }
    if (block.isRetained()) {
      removeBlock(history, blockId, block.generationStamp);
    } else {
      history.blocks.remove(blockId);
    }
  }

  private void addCharges(FileHistory history, int sign) {
    history.addCharges(latest.accounts, sign);
    SnapshotUsage truncated = history.computeUsage();
    usage.addDelta(history.parent, sign < 0 ? truncated.negate() : truncated);
  }

  private static long computeImageBytes(int nameLength, FileImage image) {
    return MemoryCharges.computeImageBytes(nameLength, image.extension(), image.blockIds().length);
  }
}
