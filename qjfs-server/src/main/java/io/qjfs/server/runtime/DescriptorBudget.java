package io.qjfs.server.runtime;

import io.qjfs.common.admin.HttpListener;
import io.qjfs.common.memory.HeapShare;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.server.RpcLimits;

/** Divides the process's descriptors and heap, so that no port can use up those of another. */
public record DescriptorBudget(long descriptorLimit) {
  /** For jars, event loops, listeners, checkpoints, the audit log and outgoing connections. */
  private static final int FILE_COUNT = 512;

  private static final int STORAGE_DIVISOR = 3;
  private static final int CONNECTION_HEAP_BYTES = 1024;

  /** The largest client requests are a concat of 10,000 files and a list of storage nodes. */
  private static final int MAX_CLIENT_REQUEST_BYTES = 16 << 20;

  public RpcLimits getStorageLimits() {
    return RpcLimits.DEFAULT
        .limitBytes(
            Long.MAX_VALUE,
            HeapShare.STORAGE_BUFFERS.getLimitBytes(),
            HeapShare.STORAGE_LARGE_FRAMES.getLimitBytes())
        .limitConnections(getConnectionCount() / STORAGE_DIVISOR);
  }

  public RpcLimits getClientLimits() {
    return RpcLimits.DEFAULT
        .limitBytes(
            MAX_CLIENT_REQUEST_BYTES,
            HeapShare.CLIENT_BUFFERS.getLimitBytes(),
            HeapShare.CLIENT_LARGE_FRAMES.getLimitBytes())
        .limitConnections(getConnectionCount() - getStorageLimits().maxConnections());
  }

  private long getConnectionCount() {
    int reservedCount =
        FILE_COUNT
            + Transport.HIGH_DESCRIPTOR_COUNT
            + HttpListener.MAX_CONNECTIONS
            + HttpListener.MAX_TLS_CONNECTIONS;
    return Math.min(
        Math.max(descriptorLimit / 4, descriptorLimit - reservedCount),
        HeapShare.CONNECTIONS.getLimitBytes() / CONNECTION_HEAP_BYTES);
  }
}
