package io.qjfs.store.history;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.inode.Summary;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What the images of one file share. It counts their references to each block, and owns the blocks
 * that the file no longer has. Mutable.
 */
public final class FileHistory {
  /** A rename or the deletion, after which snapshots have a label above {@code lastInodeId}. */
  public record Move(long lastInodeId, InodeLocation target) {}

  public final long inodeId;

  /** Those of the first image. Their owner is charged with the memory. */
  public final InodeAttributes attributes;

  final long baseBlockId;
  public final SequencedMap<Long, SharedBlock> blocks = new LinkedHashMap<>();

  /** In ascending order. Empty unless the file was renamed. */
  public final List<Move> moves = new ArrayList<>();

  public int imageCount;

  /** The memory of the images' records. */
  public long imageBytes;

  public boolean isDeleted;

  /** The directory that is charged with the truncated blocks, if there are any. */
  public DirectoryId parent = DirectoryId.NONE;

  /** The incomplete block with a {@link BlockCopy}, whose source counts a reference, or 0. */
  public long copyBlockId;

  public FileHistory(long inodeId, InodeAttributes attributes, long baseBlockId) {
    this.inodeId = inodeId;
    this.attributes = attributes;
    this.baseBlockId = baseBlockId;
  }

  public static @Nullable FileHistory findHistory(NamespaceView view, long inodeId) {
    byte[] value = view.getRecord(RecordType.FILE_HISTORY, HistoryKeys.encodeKey(inodeId));
    return value == null ? null : fromBytes(inodeId, value);
  }

  /** Returns null unless {@code entry}, a generic record, holds a history. */
  public static @Nullable FileHistory fromEntry(Inode entry) {
    return entry.name.bytes[0] == RecordType.FILE_HISTORY.getCode()
        ? fromBytes(0, entry.extension)
        : null;
  }

  /** Returns the space of the blocks that a truncation has removed. */
  public SnapshotUsage computeUsage() {
    long space = 0;
    for (SharedBlock block : blocks.values()) {
      if (block.state == SharedBlock.State.TRUNCATED) {
        space +=
            attributes.withReplication(block.replication).computeBlockSpace(block.length, true);
      }
    }
    return isDeleted
        ? SnapshotUsage.ofRemoved(new Summary(0, 0, 0, space))
        : new SnapshotUsage(Summary.ZERO, space, 0, 0);
  }

  /** Adds the memory of the images and of the retained blocks, times {@code sign}. */
  public void addCharges(MemoryAccounts accounts, int sign) {
    long indexBytes = 0;
    for (SharedBlock block : blocks.values()) {
      indexBytes += block.isRetained() ? accounts.computeIndexBytes(1, block.replication) : 0;
    }
    accounts.addDelta(attributes.accountKey, sign * imageBytes, 0, sign * indexBytes);
  }

  public static FileHistory fromBytes(long inodeId, byte[] value) {
    ByteReader input = HistoryKeys.openValue(value);
    int length = input.readLength();
    var history =
        new FileHistory(
            inodeId,
            InodeAttributes.decodeAttributes(value, input.skipBytes(length), length),
            input.readVarint());
    history.imageCount = input.readBoundedInt("imageCount", Integer.MAX_VALUE);
    history.imageBytes = input.readVarint();
    history.isDeleted = input.readByte() != 0;
    history.parent = DirectoryId.readFrom(input);
    history.copyBlockId = input.readVarint();
    long previousId = history.baseBlockId;
    for (int count = input.readLength(); count > 0; count--) {
      SharedBlock block =
          SharedBlock.readFrom(input, previousId, history.attributes.getBlockCapacity());
      history.blocks.put(block.id, block);
      previousId = block.id;
    }
    for (int count = input.readLength(); count > 0; count--) {
      history.moves.add(new Move(input.readVarint(), InodeLocation.readFrom(input)));
    }
    return history;
  }

  public byte[] toBytes() {
    var output = new ByteWriter();
    output.writeByteString(attributes.encoding);
    output.writeVarint(baseBlockId);
    output.writeVarint(imageCount);
    output.writeVarint(imageBytes);
    output.writeByte(isDeleted ? 1 : 0);
    parent.writeTo(output);
    output.writeVarint(copyBlockId);
    output.writeVarint(blocks.size());
    long previousId = baseBlockId;
    for (SharedBlock block : blocks.values()) {
      block.writeTo(output, previousId, attributes.getBlockCapacity());
      previousId = block.id;
    }
    output.writeVarint(moves.size());
    for (Move move : moves) {
      output.writeVarint(move.lastInodeId());
      move.target().writeTo(output);
    }
    return output.toArray();
  }
}
