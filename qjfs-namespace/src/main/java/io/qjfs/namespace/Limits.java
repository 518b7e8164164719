package io.qjfs.namespace;

import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;

/** Fixed limits on request arguments. */
final class Limits {
  static final int MAX_BLOCKS_PER_FILE = 10_000;
  static final int MAX_REPLICATION = 512;

  /** Keeps a file's length times its replication below 2^63. */
  static final long MAX_BLOCK_SIZE = 1L << 40;

  /** A change retains an undo record for each ancestor, and renames can exceed any path length. */
  static final int MAX_DIRECTORY_DEPTH = 16_384;

  private static final int MAX_IDENTIFIER_BYTES = 1024;

  private Limits() {}

  static void checkReplication(long replication) throws RemoteError {
    checkRange("replication", replication, 1, MAX_REPLICATION);
  }

  static void checkBlockSize(long blockSize, NamespaceOptions options) throws RemoteError {
    checkRange("blockSize", blockSize, Math.max(1, options.minBlockSize()), MAX_BLOCK_SIZE);
  }

  /** Limits the length of a client, user or group name. */
  static void checkIdentifier(String parameter, int lengthBytes) throws RemoteError {
    if (lengthBytes > MAX_IDENTIFIER_BYTES) {
      throw new RemoteError(
          ErrorType.IO,
          "%s has %d bytes; the maximum is %d"
              .formatted(parameter, lengthBytes, MAX_IDENTIFIER_BYTES));
    }
  }

  static void checkRange(String parameter, long value, long minimum, long maximum)
      throws RemoteError {
    if (value < minimum || value > maximum) {
      throw new RemoteError(
          ErrorType.IO,
          "%s=%d is outside the allowed range [%d, %d]"
              .formatted(parameter, value, minimum, maximum));
    }
  }
}
