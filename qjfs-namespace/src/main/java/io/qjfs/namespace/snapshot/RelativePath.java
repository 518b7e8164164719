package io.qjfs.namespace.snapshot;

import io.qjfs.store.encoding.Bytes;
import java.util.Arrays;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** A path below the compared directory. It shares its prefix, so deep paths take linear memory. */
record RelativePath(@Nullable RelativePath parent, byte[] name, int length) {
  static final RelativePath EMPTY = new RelativePath(null, Bytes.EMPTY, 0);

  RelativePath appendName(byte[] childName) {
    return new RelativePath(this, childName, length + (length == 0 ? 0 : 1) + childName.length);
  }

  ByteString toByteString() {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, (byte) '/');
    for (RelativePath path = this; path != null; path = path.parent) {
      System.arraycopy(path.name, 0, bytes, path.length - path.name.length, path.name.length);
    }
    return ByteString.copyFrom(bytes);
  }
}
