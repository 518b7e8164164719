package io.qjfs.server;

import com.sun.management.OperatingSystemMXBean;
import io.qjfs.blocks.BlockOptions;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceConfig;
import io.qjfs.common.config.StorageConfig;
import io.qjfs.namespace.NamespaceOptions;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.store.BlockListener;
import io.qjfs.store.InodeAttributes;
import io.qjfs.store.NamespaceStore;
import java.lang.management.ManagementFactory;

/** Derives each component's options from the configuration file and the machine's size. */
final class ServerSettings {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** Memory for the heap, the retry table, buffers and the operating system. */
  private static final long RESERVED_MEMORY_BYTES = 3L << 30;

  static final int STORAGE_THREAD_COUNT = Math.max(1, CORE_COUNT / 10);
  static final int CHECKPOINT_THREAD_COUNT = Math.max(1, CORE_COUNT / 8);
  static final int LOAD_THREAD_COUNT = Math.max(2, CORE_COUNT / 2);

  private static final int ROOT_PERMISSION = 0755;

  private ServerSettings() {}

  static NamespaceStore createEmptyStore(ClusterConfig config, BlockListener listener) {
    NamespaceConfig namespace = config.namespace();
    return NamespaceStore.createEmpty(
        getMemoryLimitBytes(config),
        listener,
        new InodeAttributes(
            namespace.getSuperuser(), namespace.supergroup(), ROOT_PERMISSION, 0, 0));
  }

  static int getClientThreadCount(ClusterConfig config) {
    return config.resources().clientThreads().orElse(Math.max(1, CORE_COUNT / 4));
  }

  static long getMemoryLimitBytes(ClusterConfig config) {
    long totalBytes =
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
    return config
        .resources()
        .memoryLimitBytes()
        .orElse(Math.max(totalBytes / 2, totalBytes - RESERVED_MEMORY_BYTES));
  }

  static RetryLimits getRetryLimits(ClusterConfig config) {
    return new RetryLimits(
        config.resources().retryTableOutcomes(),
        RetryLimits.DEFAULT.maxClientCount(),
        RetryLimits.DEFAULT.clientExpiryMillis());
  }

  static BlockOptions getBlockOptions(ClusterConfig config) {
    StorageConfig storage = config.storage();
    return BlockOptions.newBuilder(config.clusterId())
        .setHeartbeatInterval(storage.heartbeatInterval())
        .setStaleTimeout(storage.staleTimeout())
        .setDeadTimeout(storage.deadTimeout())
        .setTransferTimeout(storage.transferTimeout())
        .setMaxTransfersPerNode(storage.maxTransfersPerNode())
        .setReportThreadCount(storage.getReportThreadCount())
        .setMaxReportLeases(storage.maxReportLeases())
        .setTopology(storage.topology())
        .setAllowedHosts(config.security()::isAllowedStorageNode)
        .build();
  }

  static NamespaceOptions getNamespaceOptions(ClusterConfig config) {
    NamespaceConfig namespace = config.namespace();
    return new NamespaceOptions(
        namespace.getSuperuser(),
        namespace.supergroup(),
        namespace.defaultReplication(),
        namespace.defaultBlockSize(),
        namespace.minBlockSize(),
        namespace.maxDirectoryEntries(),
        namespace.leaseSoftLimit(),
        namespace.leaseHardLimit(),
        namespace.trashInterval());
  }
}
