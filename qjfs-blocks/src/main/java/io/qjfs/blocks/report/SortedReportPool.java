package io.qjfs.blocks.report;

import io.qjfs.blocks.config.ServiceClock;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of {@link SortedReport}s, and keeps it while reports arrive. Thread-safe. */
public final class SortedReportPool implements AutoCloseable {
  private static final long IDLE_TIMEOUT_MILLIS = 3000;

  private final Deque<SortedReport> idleReports = new ConcurrentLinkedDeque<>();
  private final ServiceClock clock;
  private final AtomicLong freeBytes;
  private volatile boolean wasEmpty;
  private long nextCheckMillis;

  public SortedReportPool(ServiceClock clock, long maxBytes) {
    this.clock = clock;
    freeBytes = new AtomicLong(maxBytes);
  }

  SortedReport acquireReport() {
    SortedReport report = idleReports.pollFirst();
    if (idleReports.isEmpty()) {
      wasEmpty = true;
    }
    return report != null ? report : new SortedReport(freeBytes);
  }

  void releaseReport(SortedReport report) {
    report.clear();
    idleReports.addFirst(report);
  }

  /** Frees one report that has not been needed recently. One thread only. */
  void expireIdleReports() {
    if (clock.getTimeMillis() >= nextCheckMillis) {
      nextCheckMillis = clock.getTimeMillis() + IDLE_TIMEOUT_MILLIS;
      SortedReport report = wasEmpty ? null : idleReports.pollLast();
      if (report != null) {
        report.close();
      }
      wasEmpty = false;
    }
  }

  /** Frees the idle reports. */
  @Override
  public void close() {
    for (SortedReport report; (report = idleReports.pollLast()) != null; ) {
      report.close();
    }
  }
}
