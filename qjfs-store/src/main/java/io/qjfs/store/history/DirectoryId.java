package io.qjfs.store.history;

import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.inode.Inode;

/**
 * Identifies a directory that may have been deleted.
 *
 * @param number its directory number, which another directory may have reused
 */
public record DirectoryId(long inodeId, int number) {
  public static final DirectoryId NONE = new DirectoryId(0, NO_DIRECTORY);

  public static DirectoryId fromInode(Inode directory) {
    return new DirectoryId(directory.id, directory.directory);
  }

  public boolean isNone() {
    return number == NO_DIRECTORY;
  }

  static DirectoryId readFrom(ByteReader input) {
    return new DirectoryId(
        input.readVarint(), input.readBoundedInt("directory", Integer.MAX_VALUE));
  }

  void writeTo(ByteWriter output) {
    output.writeVarint(inodeId);
    output.writeVarint(number);
  }
}
