package io.qjfs.namespace.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/**
 * An absolute path as UTF-8 bytes, without repeated or trailing separators. Immutable. The root has
 * depth 0, and the name at depth {@code n} is the path's {@code n}th component.
 */
public final class PathName {
  public static final int MAX_NAME_BYTES = 255;

  private static final int MAX_CHARACTERS = 8000;
  private static final int MAX_DEPTH = 1000;

  /** Bounds every request. Renames can make a path longer than {@link #MAX_CHARACTERS}. */
  private static final int MAX_BYTES = 64 * 1024;

  private static final int MAX_DENSE_DEPTH = 64;
  private static final int END_INTERVAL = 16;
  private static final byte SEPARATOR = '/';
  private static final byte[] RESERVED_NAME = ".reserved".getBytes(UTF_8);
  private static final byte[] RAW_NAME = "raw".getBytes(UTF_8);
  private static final byte[] SNAPSHOT_NAME = ".snapshot".getBytes(UTF_8);
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;

  /** The results of {@link #getEnd}. A deep path keeps only every {@link #END_INTERVAL}th. */
  private final int[] ends;

  private final int depth;

  /** Whether the client's string has neither a colon nor an empty interior component. */
  private final boolean hasValidSyntax;

  private final boolean isRaw;

  private PathName(byte[] bytes, int[] ends, int depth, boolean hasValidSyntax) {
    this.bytes = bytes;
    this.ends =
        depth <= MAX_DENSE_DEPTH
            ? ends
            : IntStream.rangeClosed(0, depth / END_INTERVAL)
                .map(index -> ends[index * END_INTERVAL])
                .toArray();
    this.depth = depth;
    this.hasValidSyntax = hasValidSyntax;
    isRaw = false;
  }

  /** Creates the raw form of {@code target}. */
  private PathName(PathName target) {
    bytes = target.bytes;
    ends = target.ends;
    depth = target.depth;
    hasValidSyntax = target.hasValidSyntax;
    isRaw = true;
  }

  public static PathName parse(ByteString path) throws RemoteError {
    return parse(path.toByteArray());
  }

  /** Takes ownership of {@code bytes}. */
  public static PathName parse(byte[] bytes) throws RemoteError {
    if (bytes.length > MAX_BYTES) {
      throw createLengthError();
    }
    if (bytes.length == 0 || bytes[0] != SEPARATOR) {
      throw new RemoteError(
          ErrorType.INVALID_PATH, "Path is not absolute: " + new String(bytes, UTF_8));
    }
    PathName path = splitNames(bytes, true);
    return path.isReserved() ? path.resolveRawPath() : path;
  }

  private boolean isReserved() {
    return depth > 0 && hasName(1, RESERVED_NAME);
  }

  private PathName resolveRawPath() throws RemoteError {
    if (depth > 1 && hasName(2, RAW_NAME)) {
      byte[] suffix =
          depth == 2 ? new byte[] {SEPARATOR} : Arrays.copyOfRange(bytes, getEnd(2), bytes.length);
      PathName target = splitNames(suffix, hasValidSyntax);
      if (!target.isReserved()) {
        return new PathName(target);
      }
    }
    throw new RemoteError(
        ErrorType.INVALID_PATH, "Under /.reserved, qjfs supports only /.reserved/raw: " + this);
  }

  /** Returns whether the client's string had the prefix /.reserved/raw, which this path omits. */
  public boolean isRaw() {
    return isRaw;
  }

  /** Finds separators, colons and non-ASCII bytes in one pass, eight bytes at a time. */
  private static PathName splitNames(byte[] bytes, boolean hasValidSyntax) {
    int[] ends = new int[16];
    int count = 0;
    long colons = 0;
    long union = 0;
    for (int offset = 0; offset < bytes.length; offset += Long.BYTES) {
      long word = readWord(bytes, offset);
      union |= word;
      colons |= matchBytes(word, ':');
      if (count + Long.BYTES >= ends.length) {
        ends = Arrays.copyOf(ends, 2 * ends.length);
      }
      for (long matches = matchBytes(word, SEPARATOR); matches != 0; matches &= matches - 1) {
        ends[count++] = offset + (Long.numberOfTrailingZeros(matches) >>> 3);
      }
    }
    ends[count] = bytes.length;
    if ((union & HIGH_BITS) != 0) {
      // Like HDFS, replace invalid UTF-8 by U+FFFD: Java clients could not address such a name.
      byte[] validBytes = new String(bytes, UTF_8).getBytes(UTF_8);
      if (!Arrays.equals(validBytes, bytes)) {
        return splitNames(validBytes, hasValidSyntax);
      }
    }
    int depth = bytes.length == 1 ? 0 : count;
    for (int index = 1; index <= depth; index++) {
      if (ends[index] == ends[index - 1] + 1) {
        return removeEmptyNames(bytes);
      }
    }
    return new PathName(bytes, ends, depth, hasValidSyntax && colons == 0);
  }

  private static PathName removeEmptyNames(byte[] bytes) {
    int length = bytes.length;
    while (length > 1 && bytes[length - 1] == SEPARATOR) {
      length--;
    }
    String path = new String(bytes, 0, length, UTF_8);
    return splitNames(path.replaceAll("/+", "/").getBytes(UTF_8), !path.contains("//"));
  }

  /** Returns eight bytes, padded with zeros after the end of the array. */
  private static long readWord(byte[] bytes, int offset) {
    if (offset + Long.BYTES <= bytes.length) {
      return (long) LONG_VIEW.get(bytes, offset);
    }
    long word = 0;
    for (int index = bytes.length - 1; index >= offset; index--) {
      word = (word << 8) | (bytes[index] & 0xFF);
    }
    return word;
  }

  /**
   * Returns a word with the high bit set in each byte of {@code word} that equals {@code value}.
   */
  private static long matchBytes(long word, int value) {
    long difference = word ^ (LOW_BITS * value);
    return ~(((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS;
  }

  /** Rejects a path that is too long to be created. */
  public void checkLength() throws RemoteError {
    if (depth > MAX_DEPTH
        || (bytes.length > MAX_CHARACTERS && toString().length() > MAX_CHARACTERS)) {
      throw createLengthError();
    }
  }

  /**
   * Returns whether the path has valid syntax, and its last name is neither too long nor reserved.
   */
  public boolean isCreatable() {
    return hasValidNames() && getNameLength(depth) <= MAX_NAME_BYTES && !isSnapshotName(depth);
  }

  public boolean isSnapshotName(int nameDepth) {
    return hasName(nameDepth, SNAPSHOT_NAME);
  }

  private boolean hasValidNames() {
    boolean valid = hasValidSyntax;
    for (int index = 1; index <= depth && valid; index++) {
      valid =
          getNameLength(index) > 2
              || bytes[getNameOffset(index)] != '.'
              || bytes[getEnd(index) - 1] != '.';
    }
    return valid;
  }

  /** Rejects a path with a name that may be looked up but not created. */
  public void checkSyntax() throws RemoteError {
    if (!hasValidNames()) {
      throw new RemoteError(
          ErrorType.INVALID_PATH,
          "Invalid path name " + this + ": a component is empty, is '.' or '..', or contains ':'");
    }
  }

  private static RemoteError createLengthError() {
    return new RemoteError(
        ErrorType.IO,
        "Pathname too long: the limits are %d characters and depth %d"
            .formatted(MAX_CHARACTERS, MAX_DEPTH));
  }

  public int getDepth() {
    return depth;
  }

  /** Returns the internal array, which {@link #getNameOffset} indexes. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the index after the name at {@code nameDepth}, or 0 for the root. */
  private int getEnd(int nameDepth) {
    if (depth <= MAX_DENSE_DEPTH) {
      return ends[nameDepth];
    }
    int end = ends[nameDepth / END_INTERVAL];
    for (int count = nameDepth % END_INTERVAL; count > 0; count--) {
      do {
        end++;
      } while (end < bytes.length && bytes[end] != SEPARATOR);
    }
    return end;
  }

  public int getNameOffset(int nameDepth) {
    return getEnd(nameDepth - 1) + 1;
  }

  public int getNameLength(int nameDepth) {
    return getEnd(nameDepth) - getEnd(nameDepth - 1) - 1;
  }

  public byte[] getName(int nameDepth) {
    return Arrays.copyOfRange(bytes, getNameOffset(nameDepth), getEnd(nameDepth));
  }

  public boolean hasName(int nameDepth, byte[] name) {
    return Arrays.equals(bytes, getNameOffset(nameDepth), getEnd(nameDepth), name, 0, name.length);
  }

  /** Returns whether this path equals {@code prefix} or is below it. */
  public boolean startsWith(PathName prefix) {
    return depth >= prefix.depth
        && Arrays.equals(
            bytes, 0, getEnd(prefix.depth), prefix.bytes, 0, prefix.getEnd(prefix.depth));
  }

  public boolean hasSameParent(PathName other) {
    return depth > 0
        && depth == other.depth
        && Arrays.equals(bytes, 0, getEnd(depth - 1), other.bytes, 0, other.getEnd(depth - 1));
  }

  public PathName appendName(byte[] name) {
    int end = getEnd(depth);
    byte[] child = Arrays.copyOf(bytes, end + 1 + name.length);
    child[end] = SEPARATOR;
    System.arraycopy(name, 0, child, end + 1, name.length);
    return splitNames(child, hasValidSyntax);
  }

  /** Returns the path of the ancestor at {@code prefixDepth}. */
  public String formatPrefix(int prefixDepth) {
    return prefixDepth == 0 ? "/" : new String(bytes, 0, getEnd(prefixDepth), UTF_8);
  }

  @Override
  public String toString() {
    return formatPrefix(depth);
  }
}
