package io.qjfs.namespace.request;

import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;

/** Fixed limits on request arguments. */
public final class Limits {
  public static final int MAX_BLOCKS_PER_FILE = 10_000;
  public static final int MAX_REPLICATION = 512;

  /** Keeps a file's length times its replication below 2^63. */
  public static final long MAX_BLOCK_SIZE = 1L << 40;

  /** A change retains an undo record for each ancestor, and renames can exceed any path length. */
  public static final int MAX_DIRECTORY_DEPTH = 16_384;

  private static final int MAX_IDENTIFIER_BYTES = 1024;

  private Limits() {}

  public static void checkReplication(long replication) throws RemoteError {
    checkRange("replication", replication, 1, MAX_REPLICATION);
  }

  public static void checkBlockSize(long blockSize, NamespaceOptions options) throws RemoteError {
    checkRange("blockSize", blockSize, Math.max(1, options.minBlockSize()), MAX_BLOCK_SIZE);
  }

  /** Limits the length of a client, user or group name. */
  public static void checkIdentifier(String parameter, int lengthBytes) throws RemoteError {
    if (lengthBytes > MAX_IDENTIFIER_BYTES) {
      throw new RemoteError(
          ErrorType.IO,
          "%s has %d bytes; the maximum is %d"
              .formatted(parameter, lengthBytes, MAX_IDENTIFIER_BYTES));
    }
  }

  public static void checkRange(String parameter, long value, long minimum, long maximum)
      throws RemoteError {
    if (value < minimum || value > maximum) {
      throw new RemoteError(
          ErrorType.IO,
          "%s=%d is outside the allowed range [%d, %d]"
              .formatted(parameter, value, minimum, maximum));
    }
  }
}
