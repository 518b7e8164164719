package io.qjfs.store.edit;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.table.Tables;

/** Decodes the operands that follow the location in the primitives that add an inode. */
public final class NewInodeOperands {
  private NewInodeOperands() {}

  public static void readCommonFields(ByteReader operands, Tables tables, Inode inode) {
    inode.id = operands.readVarint();
    tables.readAttributes(operands, inode);
    inode.modificationTime = operands.readVarint();
    inode.accessTime = 0;
    inode.extension = operands.readByteString();
    inode.blocks.clear();
  }

  public static void readFileFields(ByteReader operands, Inode file) {
    file.holder = operands.readByteString();
    file.clientMachine = operands.readByteString();
    file.accessTime = file.modificationTime;
  }
}
