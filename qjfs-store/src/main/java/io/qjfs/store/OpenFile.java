package io.qjfs.store;

import org.jspecify.annotations.Nullable;

/** One version of an open file. Immutable. */
record OpenFile(Header header, BlockChain blocks, @Nullable BlockConstruction construction) {
  /** The fields that adding a block leaves unchanged. */
  record Header(
      long inodeId,
      int parent,
      byte[] name,
      InodeAttributes attributes,
      int attributesIndex,
      long modificationTime,
      long accessTime,
      byte[] extension,
      byte[] holder,
      byte[] clientMachine,
      long hash) {
    static Header copyFrom(Inode file) {
      return new Header(
          file.id,
          file.parent,
          file.name.toArray(),
          file.attributes,
          file.attributesIndex,
          file.modificationTime,
          file.accessTime,
          file.extension,
          file.holder,
          file.clientMachine,
          Digests.hashOpenFileHeader(file));
    }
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

  long computeHash() {
    return Digests.hashOpenFile(header.hash, blocks, construction);
  }

  long computeSpaceConsumed() {
    return Inode.computeSpaceConsumed(
        header.attributes, blocks.totalLength, construction == null, blocks.length);
  }
}
