package io.qjfs.store.tree;

import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.Dictionary;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.heap.NodePrefetcher;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.Tables;

/** Loads a directory's own fields, from its row or its metadata entry. Not thread-safe. */
public final class DirectoryReader {
  /** The name of a metadata entry. Never modified. */
  public static final Name EMPTY_NAME = new Name();

  private final NodeHeap.Addresses heap;
  private final Dictionary.Reader<InodeAttributes> attributes;
  private final TreeCursor cursor;
  private final NodePrefetcher prefetcher = new NodePrefetcher();

  public DirectoryReader(Tables tables) {
    heap = tables.heap.newAddresses();
    attributes = tables.attributes.newReader();
    cursor = new TreeCursor(tables);
  }

  /** Sets every field of {@code result} but its name, given the fields of the directory's row. */
  public void readDirectory(
      int directory, long links, long identity, long idAndTime, Inode result) {
    if (identity == 0) {
      throw new StoreFormatException("Directory does not exist: directory=" + directory);
    }
    int root = DirectoryRow.getRoot(links);
    result.childCount = countChildren(links, identity);
    if (DirectoryRow.hasMetadataEntry(identity)) {
      if (!cursor.seekName(root, EMPTY_NAME)) {
        throw new IllegalStateException("Metadata entry is missing: directory=" + directory);
      }
      cursor.readValue(result);
    } else {
      result.id = DirectoryRow.getInodeId(identity, idAndTime);
      result.attributesIndex = DirectoryRow.getAttributesIndex(identity);
      result.attributes = attributes.apply(result.attributesIndex);
      result.accessTime = 0;
      result.extension = Bytes.EMPTY;
      result.blocks.clear();
    }
    result.type = EntryType.DIRECTORY;
    result.directory = directory;
    result.parent = DirectoryRow.getParent(links);
    result.modificationTime = DirectoryRow.getModificationTime(identity, idAndTime);
  }

  public int countChildren(long links, long identity) {
    int root = DirectoryRow.getRoot(links);
    if (root == NodeHeap.NULL) {
      return 0;
    }
    long rootAddress = heap.getAddress(root);
    // A search of the same node usually follows.
    prefetcher.prefetchStart(rootAddress);
    return InteriorNode.getTotalEntryCount(rootAddress)
        - (DirectoryRow.hasMetadataEntry(identity) ? 1 : 0);
  }
}
