package io.qjfs.server.runtime;

import io.qjfs.common.admin.HttpListener;
import io.qjfs.common.config.ResourceConfig;
import io.qjfs.common.memory.HeapShare;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.server.RpcLimits;
import java.util.Optional;

/** Divides the process's descriptors and heap, so that no port can use up those of another. */
public record DescriptorBudget(long descriptorLimit, Optional<Integer> storageConnections) {
  /** For jars, event loops, listeners, checkpoints, the audit log and outgoing connections. */
  private static final int FILE_COUNT = 512;

  private static final int STORAGE_DIVISOR = 3;

  /** Leaves 100,000 for clients with the default heap, and exceeds the number of node indexes. */
  private static final int MAX_DEFAULT_STORAGE_CONNECTIONS = 30_000;

  /** Clients keep at least this fraction, whatever the configuration. */
  private static final int MIN_CLIENT_DIVISOR = 8;

  private static final int CONNECTION_HEAP_BYTES = 1024;

  /** The largest client requests are a concat of 10,000 files and a list of storage nodes. */
  private static final int MAX_CLIENT_REQUEST_BYTES = 16 << 20;

  public static DescriptorBudget forProcess(ResourceConfig config) {
    return new DescriptorBudget(Transport.getDescriptorLimit(), config.storageConnections());
  }

  public RpcLimits getStorageLimits() {
    return RpcLimits.DEFAULT
        .limitBytes(
            Long.MAX_VALUE,
            HeapShare.STORAGE_BUFFERS.getLimitBytes(),
            HeapShare.STORAGE_LARGE_FRAMES.getLimitBytes())
        .limitConnections(getStorageConnectionCount());
  }

  private long getStorageConnectionCount() {
    long totalCount = getConnectionCount();
    return storageConnections
        .map(count -> Math.min(count, totalCount - totalCount / MIN_CLIENT_DIVISOR))
        .orElse(Math.min(totalCount / STORAGE_DIVISOR, MAX_DEFAULT_STORAGE_CONNECTIONS));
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
