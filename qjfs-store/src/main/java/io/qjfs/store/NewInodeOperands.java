package io.qjfs.store;

/** Decodes the operands that follow the location in the primitives that add an inode. */
final class NewInodeOperands {
  private NewInodeOperands() {}

  static void readCommonFields(ByteReader operands, Tables tables, Inode inode) {
    inode.id = operands.readVarint();
    tables.readAttributes(operands, inode);
    inode.modificationTime = operands.readVarint();
    inode.accessTime = 0;
    inode.extension = operands.readByteString();
    inode.blocks.clear();
  }

  static void readFileFields(ByteReader operands, Inode file) {
    file.holder = operands.readByteString();
    file.clientMachine = operands.readByteString();
    file.accessTime = file.modificationTime;
  }
}
