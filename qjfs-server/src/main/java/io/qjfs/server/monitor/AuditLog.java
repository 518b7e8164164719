package io.qjfs.server.monitor;

import io.qjfs.common.ThreadScheduling;
import io.qjfs.common.config.AuditConfig;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.namespace.Change;
import io.qjfs.namespace.ChangeDescription;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.protocol.RpcCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jctools.queues.varhandle.MpscVarHandleArrayQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs changes and denied calls. Any thread records an entry without blocking; one background
 * thread formats and writes it. If the disk is too slow or fails, entries are dropped and counted,
 * so that the audit log never stalls a client.
 */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final int QUEUE_CAPACITY = 1 << 18;

  /** The capacity alone bounds entries up to this size, which spares them a shared counter. */
  private static final int SMALL_ENTRY_BYTES = 512;

  private static final long MAX_EXCESS_BYTES = 32 << 20;
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(10);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  private final Queue<AuditEntry> queue = new MpscVarHandleArrayQueue<>(QUEUE_CAPACITY);
  private final AtomicLong droppedCount = new AtomicLong();
  private final AtomicLong queuedExcessBytes = new AtomicLong();
  private final AuditConfig config;
  private final Path directory;
  private final String serverId;
  private final Thread writerThread;
  private volatile boolean isOpen;
  private long reportedDroppedCount;

  private AuditLog(AuditConfig config, Path directory, String serverId) {
    this.config = config;
    this.directory = directory;
    this.serverId = serverId;
    this.isOpen = config.enabled();
    this.writerThread =
        ThreadScheduling.newAuxiliaryFactory("audit-log").newThread(this::runWriter);
  }

  /** Starts the log of namespace server {@code serverId}, whose data directory is already open. */
  public static AuditLog open(ClusterConfig config, String serverId) throws IOException {
    Path directory =
        config
            .audit()
            .directory()
            .orElse(config.getServer(serverId).dataDirectory().resolve("audit"));
    AuditLog log = new AuditLog(config.audit(), directory, serverId);
    if (config.audit().enabled()) {
      Files.createDirectories(directory);
      log.writerThread.start();
    }
    return log;
  }

  /** Records {@code call} if it is a change or was denied. {@code change} is null for a read. */
  public void observeCall(RpcCall call, @Nullable Change change, @Nullable RemoteError error) {
    if (change != null) {
      recordCall(
          call.getCaller(),
          call.getMethod(),
          call.getRequest().length,
          change::getDescription,
          error);
    } else if (error != null && error.hasType(ErrorType.ACCESS_CONTROL)) {
      // The error message names the path to which access was denied.
      recordCall(call.getCaller(), call.getMethod(), 0, () -> new ChangeDescription(""), error);
    }
  }

  /**
   * Records one call.
   *
   * @param requestBytes the size of the request that {@code description} retains
   * @param description evaluated later on the writer thread, such as {@code change::getDescription}
   * @param error the failure of the call, or null if it succeeded
   */
  void recordCall(
      Caller caller,
      String method,
      int requestBytes,
      Supplier<ChangeDescription> description,
      @Nullable RemoteError error) {
    if (!isOpen) {
      return;
    }
    int excessBytes =
        requestBytes + (error == null ? 0 : error.getMessage().length()) - SMALL_ENTRY_BYTES;
    var entry =
        new AuditEntry(System.currentTimeMillis(), caller, method, description, error, excessBytes);
    if ((excessBytes > 0 && queuedExcessBytes.getAndAdd(excessBytes) >= MAX_EXCESS_BYTES)
        || !queue.offer(entry)) {
      releaseBytes(entry);
      droppedCount.incrementAndGet();
    }
  }

  private void releaseBytes(AuditEntry entry) {
    if (entry.excessBytes() > 0) {
      queuedExcessBytes.addAndGet(-entry.excessBytes());
    }
  }

  /** Returns the number of entries that were, or may have been, lost. */
  public long getDroppedCount() {
    return droppedCount.get();
  }

  /** Writes the queued entries and stops. */
  @Override
  public void close() {
    isOpen = false;
    LockSupport.unpark(writerThread);
    try {
      writerThread.join(RETRY_INTERVAL.toMillis());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runWriter() {
    while (waitForEntries()) {
      try (AuditFile file = AuditFile.createNext(directory, serverId, config.maxFiles())) {
        fillFile(file);
      } catch (IOException | RuntimeException e) {
        LOGGER.error("Cannot write the audit log: directory={}", directory, e);
        if (!isOpen) {
          return;
        }
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  private void fillFile(AuditFile file) throws IOException {
    try {
      while (file.getSizeBytes() < config.maxFileBytes() && waitForEntries()) {
        long unreportedCount = droppedCount.get() - reportedDroppedCount;
        AuditEntry entry = queue.remove();
        releaseBytes(entry);
        file.writeEntry(entry, unreportedCount);
        reportedDroppedCount += unreportedCount;
        if (queue.peek() == null) {
          file.flush();
        }
      }
      file.flush();
    } finally {
      droppedCount.addAndGet(file.getBufferedEntryCount());
    }
  }

  /** Returns false once the log is closed and empty. Polling spares producers a system call. */
  private boolean waitForEntries() {
    while (isOpen && queue.peek() == null) {
      LockSupport.parkNanos(IDLE_INTERVAL.toNanos());
    }
    return queue.peek() != null;
  }
}
