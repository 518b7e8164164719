package io.qjfs.server.audit;

import io.qjfs.common.PrivateFiles;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.protocol.auth.Caller;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/** Measures the CPU time per audit entry. Arguments: a directory, and entries per second. */
final class AuditLogBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Caller CALLER = Caller.createLocal("user-1234");
  private static final String PREFIX =
      "/warehouse/project-0123/table-045/date=2027-01-08/_temporary/attempt_0001_m_000123/part-";
  private static final int THREAD_COUNT = 2;

  private AuditLogBenchmark() {}

  static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "audit");
    String yaml =
        """
        cluster-id: benchmark
        namespace-servers: [{id: ns1, host: h}]
        journal-servers: [{id: jn1, host: h}]
        audit: {directory: .}
        """;
    try (AuditLog log = AuditLog.open(ClusterConfig.parse(yaml, directory), "ns1")) {
      measureRate(log, 100_000, 2);
      measureRate(log, Integer.parseInt(arguments[1]), 8);
    } finally {
      PrivateFiles.deleteTree(directory);
    }
  }

  private static void measureRate(AuditLog log, int entriesPerSecond, int seconds) {
    long writerStartNanos = getWriterCpuNanos();
    long startNanos = System.nanoTime();
    LongAdder callerNanos = new LongAdder();
    try (ExecutorService callers = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (int index = 0; index < THREAD_COUNT; index++) {
        callers.execute(
            () -> {
              for (long millis = 1; millis <= seconds * 1000L; millis++) {
                recordEntries(log, entriesPerSecond / 1000 / THREAD_COUNT);
                LockSupport.parkNanos(startNanos + millis * 1_000_000 - System.nanoTime());
              }
              callerNanos.add(THREADS.getCurrentThreadCpuTime());
            });
      }
    }
    long entryCount = (long) entriesPerSecond * seconds;
    long acceptedCount = entryCount - log.getDroppedCount();
    System.out.printf(
        "acceptedPerSecond=%d droppedCount=%d callerNanos=%d writerNanos=%d%n",
        acceptedCount * 1_000_000_000 / (System.nanoTime() - startNanos),
        log.getDroppedCount(),
        callerNanos.sum() / entryCount,
        (getWriterCpuNanos() - writerStartNanos) / acceptedCount);
  }

  private static void recordEntries(AuditLog log, int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      var description = new ChangeDescription(PREFIX + index);
      log.recordCall(CALLER, "create", description, null);
    }
  }

  private static long getWriterCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("audit-log"))
        .mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
