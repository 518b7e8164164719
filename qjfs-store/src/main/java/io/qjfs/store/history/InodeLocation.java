package io.qjfs.store.history;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Bytes;

/** The parent and the name of an inode. */
public record InodeLocation(DirectoryId parent, byte[] name) {
  public static final InodeLocation NONE = new InodeLocation(DirectoryId.NONE, Bytes.EMPTY);

  static InodeLocation readFrom(ByteReader input) {
    return new InodeLocation(DirectoryId.readFrom(input), input.readByteString());
  }

  void writeTo(ByteWriter output) {
    parent.writeTo(output);
    output.writeByteString(name);
  }
}
