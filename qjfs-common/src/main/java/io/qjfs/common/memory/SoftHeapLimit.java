package io.qjfs.common.memory;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.Map;
import java.util.Objects;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Keeps {@code -XX:SoftMaxHeapSize} above the live heap. Otherwise ZGC runs without a pause, and
 * its safepoints stop a busy server for a fifth of the time. See journal/report-storm.md.
 */
public final class SoftHeapLimit {
  private static final String OPTION_NAME = "SoftMaxHeapSize";
  private static final int LIVE_HEAP_FACTOR = 2;

  private static final HotSpotDiagnosticMXBean VM =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);

  /** The value at the start of the process, which stays the minimum. */
  static final long CONFIGURED_BYTES = getLimitBytes();

  private SoftHeapLimit() {}

  static long getLimitBytes() {
    return Long.parseLong(VM.getVMOption(OPTION_NAME).getValue());
  }

  /** Adjusts the limit after each major collection of ZGC, up to half of the maximum heap. */
  public static void followLiveHeap() {
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector.getName().equals("ZGC Major Cycles")) {
        ((NotificationEmitter) collector)
            .addNotificationListener((notification, _) -> adjustLimit(notification), null, null);
      }
    }
  }

  private static void adjustLimit(Notification notification) {
    Map<String, MemoryUsage> usageByPool =
        GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData())
            .getGcInfo()
            .getMemoryUsageAfterGc();
    // The young generation is mostly garbage, and grows with the limit.
    long usedBytes = Objects.requireNonNull(usageByPool.get("ZGC Old Generation")).getUsed();
    long limitBytes = Math.min(LIVE_HEAP_FACTOR * usedBytes, Runtime.getRuntime().maxMemory() / 2);
    VM.setVMOption(OPTION_NAME, Long.toString(Math.max(CONFIGURED_BYTES, limitBytes)));
  }
}
