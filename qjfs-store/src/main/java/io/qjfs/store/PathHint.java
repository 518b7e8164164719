package io.qjfs.store;

import java.util.Arrays;

/**
 * A slash-separated absolute path that {@link NamespaceReader#resolvePaths} resolves ahead of its
 * use. It keeps the leading directories that every user may traverse. Not thread-safe.
 */
public final class PathHint {
  static final int MAX_DEPTH = 20;

  final byte[] bytes;
  final int startOffset;
  final int endOffset;

  /** Directory numbers at depths 1 through {@code prefixDepth}. */
  final int[] directories = new int[MAX_DEPTH + 1];

  int prefixDepth;
  long version;

  // The state of the search: the current name, its depth, and the node to search next.
  int nameStart;
  int nameEnd;
  int nameDepth;
  int node;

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
   * Copies the resolved prefix to {@code result}, indexed by depth, and returns its depth. Each of
   * its directories is one that {@link NamespaceView#traverseChild} skips; the last name is never
   * included. Returns 0 if this is not a hint for {@code path}, or is stale in {@code view}.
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

  /** Advances to the next name. Returns false if there is no valid one. */
  boolean moveToNextName() {
    if (nameEnd == endOffset || bytes[nameEnd] != '/' || nameDepth == MAX_DEPTH) {
      return false;
    }
    nameStart = nameEnd + 1;
    nameEnd = Bytes.findByte(bytes, nameStart, endOffset, '/');
    nameDepth++;
    return nameEnd > nameStart && nameEnd - nameStart <= Name.MAX_LENGTH;
  }
}
