package io.qjfs.store.history;

import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;
import static java.util.Objects.requireNonNull;

import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;

/**
 * Presents a block that only snapshots keep as a file with that one block, and without a parent, a
 * name or a holder. The rules for the recovery of a last block then apply to it.
 */
public final class RetainedFiles {
  private RetainedFiles() {}

  public static boolean isRetainedFile(Inode file) {
    return file.parent == NO_DIRECTORY;
  }

  /** Loads a retained block, as an open file if it is incomplete. */
  public static void readBlock(FileHistory history, SharedBlock block, Inode result) {
    result.type = block.construction == null ? EntryType.FILE : EntryType.OPEN_FILE;
    result.id = history.inodeId;
    result.parent = NO_DIRECTORY;
    result.name.setLength(0);
    result.attributes = history.attributes;
    result.modificationTime = 0;
    result.extension = Bytes.EMPTY;
    result.holder = Bytes.EMPTY;
    result.clientMachine = Bytes.EMPTY;
    result.construction = block.construction;
    result.blocks.clear();
    result.blocks.addBlock(block.id, block.generationStamp, block.length);
  }

  /** Returns false unless {@code blockId} is retained and incomplete. */
  public static boolean readIncompleteBlock(NamespaceView view, long blockId, Inode result) {
    byte[] value =
        view.getRecord(RecordType.RETAINED_INCOMPLETE_BLOCK, HistoryKeys.encodeKey(blockId));
    if (value == null) {
      return false;
    }
    FileHistory history =
        requireNonNull(FileHistory.findHistory(view, HistoryKeys.decodeNumber(value, 0)));
    readBlock(history, requireNonNull(history.blocks.get(blockId)), result);
    return true;
  }

  /** Visits the retained incomplete blocks until {@code visitor} returns false. */
  public static void forEachIncompleteBlock(
      NamespaceView view, Inode flyweight, NamespaceView.InodeVisitor visitor) {
    view.scanRecords(
        RecordType.RETAINED_INCOMPLETE_BLOCK,
        Bytes.EMPTY,
        (key, _) ->
            readIncompleteBlock(view, HistoryKeys.decodeNumber(key, 0), flyweight)
                && visitor.visitInode(flyweight));
  }
}
