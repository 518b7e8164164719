package io.qjfs.server;

import io.qjfs.common.admin.HttpServers;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.RpcLimits;

/** Divides the process's file descriptors, so that no port can use up those of another. */
record DescriptorBudget(long descriptorLimit) {
  /** For jars, event loops, listeners, checkpoints, the audit log and outgoing connections. */
  private static final int FILE_COUNT = 512;

  private static final int HTTP_PORT_COUNT = 2;
  private static final int STORAGE_DIVISOR = 3;

  RpcLimits getStorageLimits() {
    return HeapBudget.STORAGE_RPC_LIMITS.limitConnections(getConnectionCount() / STORAGE_DIVISOR);
  }

  RpcLimits getClientLimits() {
    return HeapBudget.CLIENT_RPC_LIMITS.limitConnections(
        getConnectionCount() - getStorageLimits().maxConnections());
  }

  private long getConnectionCount() {
    int reservedCount =
        FILE_COUNT
            + Transport.HIGH_DESCRIPTOR_COUNT
            + HTTP_PORT_COUNT * HttpServers.MAX_CONNECTIONS;
    return Math.max(descriptorLimit / 4, descriptorLimit - reservedCount);
  }
}
