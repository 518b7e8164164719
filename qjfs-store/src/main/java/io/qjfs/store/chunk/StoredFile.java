package io.qjfs.store.chunk;

import io.qjfs.store.inode.InodeAttributes;
import java.util.List;

/** A file for {@link NamespaceChunkWriter}, with blocks of any length. */
public record StoredFile(
    byte[] name,
    long inodeId,
    InodeAttributes attributes,
    long modificationTime,
    long accessTime,
    List<Block> blocks) {
  /** One of the file's blocks. */
  public record Block(long blockId, long generationStamp, long length) {}
}
