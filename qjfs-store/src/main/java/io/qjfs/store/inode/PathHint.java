package io.qjfs.store.inode;

import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.Name;
import java.util.Arrays;

/**
 * A slash-separated absolute path that {@code NamespaceReader.resolvePaths} resolves ahead of its
 * use. It keeps the leading directories that exist. Not thread-safe.
 */
public final class PathHint {
  static final int MAX_DEPTH = 20;

  public final byte[] bytes;
  public final int startOffset;
  public final int endOffset;

  /** Directory numbers at depths 1 through {@code prefixDepth}. */
  public final int[] directories = new int[MAX_DEPTH + 1];

  public int prefixDepth;
  public int restrictedDepthMask;
  public long version;

  // The state of the search: the current name, its depth, and the node to search next.
  public int nameStart;
  public int nameEnd;
  public int nameDepth;
  public int node;

  /** The bytes need not be a valid path, and must not change. */
  public PathHint(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    startOffset = offset;
    endOffset = offset + length;
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean isBackedBy(byte[] array) {
    return bytes == array;
  }

  /**
   * Copies the resolved prefix to {@code result}, indexed by depth, and returns its depth. The last
   * name is never included. Returns 0 if this is not a hint for {@code path}, or is stale in {@code
   * view}.
   */
  public int copyPrefix(NamespaceView view, byte[] path, int[] result) {
    if (!Arrays.equals(bytes, startOffset, endOffset, path, 0, path.length)) {
      return 0;
    }
    for (int depth = 1; depth <= prefixDepth; depth++) {
      if (!view.isDirectoryUnchanged(directories[depth], version)) {
        return 0;
      }
      result[depth] = directories[depth];
    }
    return prefixDepth;
  }

  /** Returns whether {@link NamespaceView#traverseChild} would load the directory at this depth. */
  public boolean isRestricted(int depth) {
    return (restrictedDepthMask & (1 << depth)) != 0;
  }

  /** Advances to the next name. Returns false if there is no valid one. */
  public boolean moveToNextName() {
    if (nameEnd == endOffset || bytes[nameEnd] != '/' || nameDepth == MAX_DEPTH) {
      return false;
    }
    nameStart = nameEnd + 1;
    nameEnd = Bytes.findByte(bytes, nameStart, endOffset, '/');
    nameDepth++;
    return nameEnd > nameStart && nameEnd - nameStart <= Name.MAX_LENGTH;
  }
}
