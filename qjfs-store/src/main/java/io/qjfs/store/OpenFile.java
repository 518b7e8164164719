package io.qjfs.store;

import org.jspecify.annotations.Nullable;

/**
 * One version of an open file. Immutable. It caches its derived values, so that replacing it does
 * not dereference its attributes or its block state.
 */
record OpenFile(
    Header header,
    BlockChain blocks,
    @Nullable BlockConstruction construction,
    long hash,
    long spaceConsumed) {
  /** The fields that adding a block leaves unchanged. */
  record Header(
      long inodeId,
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
      long hash) {
    static Header copyFrom(Inode file) {
      if (file.id == 0) {
        throw new StoreFormatException("Open file has inode ID 0: name=" + file.name);
      }
      return new Header(
          file.id,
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
          Digests.hashOpenFileHeader(file));
    }
  }

  OpenFile(Header header, BlockChain blocks, @Nullable BlockConstruction construction) {
    this(
        header,
        blocks,
        construction,
        Digests.hashOpenFile(header.hash, blocks, construction),
        header.replication
            * Inode.computeReservedLength(
                blocks.totalLength, header.blockSize, construction == null, blocks.length));
  }

  void copyTo(Inode file) {
    file.type = EntryType.OPEN_FILE;
    file.id = header.inodeId;
    file.parent = header.parent;
    file.name.setBytes(header.name);
    file.attributes = header.attributes;
    file.attributesIndex = header.attributesIndex;
    file.modificationTime = header.modificationTime;
    file.accessTime = header.accessTime;
    file.extension = header.extension;
    file.holder = header.holder;
    file.clientMachine = header.clientMachine;
    file.blocks.setChain(blocks);
    file.construction = construction;
  }
}
