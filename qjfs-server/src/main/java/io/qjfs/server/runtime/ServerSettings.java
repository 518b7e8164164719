package io.qjfs.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.common.FeatureLevel;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.common.config.NamespaceConfig;
import io.qjfs.common.config.StorageConfig;
import io.qjfs.common.memory.HeapShare;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.server.audit.AuditLog;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.InodeAttributes;
import java.lang.management.ManagementFactory;

/** Derives each component's options from the configuration file and the machine's size. */
public final class ServerSettings {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** Memory for the JVM's code and stacks, network buffers and the operating system. */
  private static final long OVERHEAD_BYTES = 1L << 30;

  /** The default limit is at least this fraction of a machine too small for the maximum heap. */
  private static final int MIN_LIMIT_DIVISOR = 8;

  /** No client record expires while all of them fit this fraction of the memory limit. */
  private static final int RETAINED_CLIENTS_DIVISOR = 256;

  private static final int MAX_RETAINED_CLIENT_COUNT = 1 << 22;

  public static final int STORAGE_THREAD_COUNT = Math.clamp(CORE_COUNT / 4, 1, 8);
  public static final int CHECKPOINT_THREAD_COUNT = Math.clamp(CORE_COUNT / 4, 2, 16);
  public static final int LOAD_THREAD_COUNT = Math.clamp(CORE_COUNT, 2, 32);

  private static final int ROOT_PERMISSION = 0755;

  /** The share of the machine's memory up to which the retry table grows under a high load. */
  private static final int RECENT_OUTCOMES_DIVISOR = 16;

  private ServerSettings() {}

  /** Returns the namespace of a new cluster, which starts at the latest feature level. */
  public static NamespaceStore createEmptyStore(ClusterConfig config, BlockListener listener) {
    NamespaceConfig namespace = config.namespace();
    NamespaceStore store =
        NamespaceStore.createEmpty(
            getMemoryLimitBytes(config),
            listener,
            new InodeAttributes(
                namespace.getSuperuser(), namespace.supergroup(), ROOT_PERMISSION, 0, 0));
    EditBuilder edit = new EditBuilder();
    edit.setFeatureLevel(FeatureLevel.LATEST);
    store.apply(edit.getPrimitives());
    store.sealVersion(0);
    store.publishVersion(0);
    return store;
  }

  public static int getClientThreadCount(ClusterConfig config) {
    return config
        .resources()
        .clientThreads()
        .orElse(Math.clamp(Math.ceilDiv(CORE_COUNT * 3, 8), 1, 24));
  }

  public static long getMemoryLimitBytes(ClusterConfig config) {
    return getMemoryLimitBytes(
        config,
        getUsableMemoryBytes(config),
        // The limit itself covers the open files.
        HeapShare.MAX_HEAP_BYTES - HeapShare.OPEN_FILES.getLimitBytes());
  }

  private static long getUsableMemoryBytes(ClusterConfig config) {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return system.getTotalMemorySize() - AuditLog.getBufferBytes(config.audit());
  }

  static long getMemoryLimitBytes(ClusterConfig config, long totalBytes, long maxHeapBytes) {
    RetryLimits retry = getRetryLimits(config, totalBytes, 0);
    long reservedBytes =
        maxHeapBytes
            + Math.max(retry.getMaxOutcomeBytes(), retry.maxRecentBytes())
            + OVERHEAD_BYTES;
    return config
        .resources()
        .memoryLimitBytes()
        .orElse(Math.max(totalBytes / MIN_LIMIT_DIVISOR, totalBytes - reservedBytes));
  }

  public static RetryLimits getRetryLimits(ClusterConfig config) {
    long retainedBytes = getMemoryLimitBytes(config) / RETAINED_CLIENTS_DIVISOR;
    return getRetryLimits(
        config,
        getUsableMemoryBytes(config),
        (int) Math.min(retainedBytes / RetryTable.CLIENT_RECORD_BYTES, MAX_RETAINED_CLIENT_COUNT));
  }

  private static RetryLimits getRetryLimits(
      ClusterConfig config, long totalBytes, int retainedClientCount) {
    return new RetryLimits(
        config.resources().getRetainedOutcomeCount(),
        RetryLimits.DEFAULT.maxClientCount(),
        RetryLimits.DEFAULT.clientExpiryMillis(),
        retainedClientCount,
        config.resources().retryTableOutcomes().isPresent()
            ? 0
            : Math.min(totalBytes / RECENT_OUTCOMES_DIVISOR, RetryLimits.MAX_RECENT_BYTES));
  }

  public static BlockOptions getBlockOptions(LiveConfig config) {
    StorageConfig storage = config.get().storage();
    return BlockOptions.newBuilder()
        .setHeartbeatInterval(storage.heartbeatInterval())
        .setStaleTimeout(storage.staleTimeout())
        .setDeadTimeout(storage.deadTimeout())
        .setTransferTimeout(storage.transferTimeout())
        .setMaxTransfersPerNode(storage.maxTransfersPerNode())
        .setReportThreadCount(storage.getReportThreadCount())
        .setMaxReportLeases(storage.maxReportLeases())
        .setTopology(storage.topology())
        .setAllowedHosts(address -> config.get().security().isAllowedStorageNode(address))
        .setMultiNodeHosts(address -> config.get().security().isMultiNodeHost(address))
        .build();
  }

  public static NamespaceOptions getNamespaceOptions(ClusterConfig config) {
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
        namespace.trashInterval(),
        namespace.closeWaitsForReport());
  }
}
