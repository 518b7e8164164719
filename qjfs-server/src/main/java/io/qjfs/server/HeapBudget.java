package io.qjfs.server;

import io.qjfs.protocol.RpcLimits;

/** Divides the maximum Java heap among the structures that clients can fill (docs/sizing.md). */
final class HeapBudget {
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A checkpoint and a replay can each retain as much again, in files that have been closed. */
  static final long OPEN_FILE_BYTES = MAX_HEAP_BYTES / 4;

  static final RpcLimits STORAGE_RPC_LIMITS =
      RpcLimits.DEFAULT.limitBytes(MAX_HEAP_BYTES / 16, MAX_HEAP_BYTES / 12);

  /** The largest client requests are a concat of 10,000 files and a list of all storage nodes. */
  static final RpcLimits CLIENT_RPC_LIMITS =
      STORAGE_RPC_LIMITS.limitBytes(16 << 20, Long.MAX_VALUE);

  private HeapBudget() {}
}
