package io.qjfs.server.audit;

import com.sun.management.OperatingSystemMXBean;
import io.qjfs.common.PrivateFiles;
import io.qjfs.common.ThreadScheduling;
import io.qjfs.common.config.AuditConfig;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.memory.HeapShare;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ServerAction;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.FailedChanges;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.dispatch.ActionObserver.PendingAction;
import io.qjfs.server.dispatch.CallObserver;
import io.qjfs.server.dispatch.ObservedChange;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs changes and denied calls. Any thread appends an entry, without blocking, to a buffer on
 * tmpfs that outlives the process; one background thread formats and writes it. Entries are dropped
 * and counted only while that buffer is full. A slow disk delays changes before that, but a failed
 * one never does.
 */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final int MIN_BUFFER_BYTES = 1 << 20;

  /** Six seconds at 400,000 entries per second and 160 bytes per entry. */
  private static final int MAX_BUFFER_BYTES = 384 << 20;

  /** Small syncs prevent a burst of write-back from delaying journal syncs on the same disk. */
  private static final int MIN_SYNC_BYTES = 128 << 10;

  /** A backlog shares one sync, so that the latency of a sync does not limit the throughput. */
  private static final int MAX_SYNC_BYTES = 8 << 20;

  /** The pending entries take this fraction of the buffer's size. */
  private static final int PENDING_DIVISOR = 16;

  private static final Duration SYNC_INTERVAL = Duration.ofSeconds(1);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(10);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final RemoteError outcomeUnknown = new RemoteError("OutcomeUnknown", "");
  private final AuditBacklog backlog = new AuditBacklog(System::nanoTime);
  private final AuditConfig config;
  private final Path directory;
  private final Path dataDirectory;
  private final String serverId;
  private final String superuser;
  private final Path bufferFile;
  private final AuditBuffer buffer;
  private final AuditQueue queue;
  private final PendingEntries pending;
  private final int maxFieldLength;
  private final Thread writerThread;
  private volatile boolean isOpen;
  private boolean isFailing;

  private AuditLog(ClusterConfig cluster, String serverId, boolean hasFiles) throws IOException {
    this.serverId = serverId;
    config = cluster.audit();
    isOpen = config.enabled();
    superuser = cluster.namespace().getSuperuser();
    dataDirectory = cluster.getServer(serverId).dataDirectory();
    directory = config.directory().orElse(dataDirectory.resolve("audit"));
    bufferFile = getBufferFile(cluster, serverId);
    if (hasFiles) {
      Files.createDirectories(directory);
    }
    ByteBuffer memory =
        hasFiles ? mapBuffer(cluster, bufferFile) : ByteBuffer.allocateDirect(MIN_BUFFER_BYTES);
    buffer = new AuditBuffer(memory, bufferFile.toString());
    maxFieldLength = Math.min(1 << 20, buffer.getCapacityBytes() / 64);
    int pendingBytes = roundBufferBytes(memory.capacity() / PENDING_DIVISOR);
    pending =
        new PendingEntries(
            hasFiles ? mapPendingFile(pendingBytes) : ByteBuffer.allocateDirect(pendingBytes));
    long shortfallBytes = (long) getBufferBytes(config) - memory.capacity();
    queue =
        new AuditQueue(buffer, Math.min(shortfallBytes, HeapShare.AUDIT_RECORDS.getLimitBytes()));
    writerThread =
        ThreadScheduling.newAuxiliaryFactory("audit-log")
            .newThread(hasFiles ? this::runWriter : this::formatAndDiscardRecords);
  }

  /**
   * Starts the log of namespace server {@code serverId}, whose data directory is already locked. It
   * first writes the entries that a killed predecessor has left.
   */
  public static AuditLog open(ClusterConfig config, String serverId) throws IOException {
    AuditLog log = new AuditLog(config, serverId, config.audit().enabled());
    if (config.audit().enabled()) {
      log.restoreState();
      log.pending.drainRecords(log.queue::addRecord);
      log.writerThread.start();
    }
    return log;
  }

  /** Starts a log for the warm-up, which formats its entries and discards the text. */
  public static AuditLog openWithoutFiles(ClusterConfig config, String serverId)
      throws IOException {
    AuditLog log = new AuditLog(config, serverId, false);
    log.writerThread.start();
    return log;
  }

  /** Gives a new buffer the last file number, and a mark if its predecessor was lost. */
  private void restoreState() {
    if (buffer.isInherited()) {
      return;
    }
    AuditState state = AuditState.readFrom(dataDirectory);
    // At this offset, the file counts as full.
    buffer.releaseRecords(0, state.fileNumber(), Long.MAX_VALUE);
    if (!state.isComplete()) {
      LOGGER.warn("The last audit entries may be lost with their buffer: file={}", bufferFile);
      queue.addRecord(AuditRecords.encodeBufferLoss(System.currentTimeMillis()));
    }
  }

  private void saveState(boolean isComplete) {
    var state = new AuditState(buffer.getProgress().fileNumber(), isComplete);
    if (!state.equals(AuditState.readFrom(dataDirectory))) {
      state.writeTo(dataDirectory);
    }
  }

  /** Returns the size of a new buffer if tmpfs has enough free space. */
  public static int getBufferBytes(AuditConfig config) {
    long memoryBytes =
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
    long retainedBytes =
        Math.min(config.maxFileBytes(), MAX_BUFFER_BYTES) * config.getMinRetainedFiles();
    return config.enabled() ? roundBufferBytes(Math.min(memoryBytes / 32, retainedBytes)) : 0;
  }

  private static int roundBufferBytes(long sizeBytes) {
    return Math.clamp(sizeBytes - sizeBytes % MIN_BUFFER_BYTES, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
  }

  /** The name depends on the data directory, whose lock therefore excludes a second user. */
  static Path getBufferFile(ClusterConfig config, String serverId) throws IOException {
    int pathHash =
        config.getServer(serverId).dataDirectory().toFile().getCanonicalPath().hashCode();
    return config
        .journal()
        .markDirectory()
        .resolve("qjfs-%s-%s-%08x.audit".formatted(config.clusterId(), serverId, pathHash));
  }

  private static ByteBuffer mapBuffer(ClusterConfig config, Path file) {
    int preferredBytes = getBufferBytes(config.audit());
    try {
      Path markDirectory = Files.createDirectories(config.journal().markDirectory());
      // Other servers need the rest of a small tmpfs.
      long availableBytes = Files.getFileStore(markDirectory).getUsableSpace() / 4;
      long inheritedBytes = file.toFile().length();
      int sizeBytes =
          roundBufferBytes(
              inheritedBytes > 0 ? inheritedBytes : Math.min(preferredBytes, availableBytes));
      if (sizeBytes < preferredBytes) {
        LOGGER.warn(
            "The audit buffer is small, so a kill during a disk stall can lose entries; enlarge the"
                + " tmpfs to four times preferredBytes: file={}, sizeBytes={}, preferredBytes={}",
            file,
            sizeBytes,
            preferredBytes);
      }
      return PrivateFiles.mapTmpfsFile(file, sizeBytes).load();
    } catch (IOException e) {
      LOGGER.warn("No audit buffer file; a kill loses unwritten audit entries: {}", e.toString());
      return ByteBuffer.allocateDirect(preferredBytes);
    }
  }

  private Path getPendingFile() {
    return Path.of(bufferFile + "-pending");
  }

  private ByteBuffer mapPendingFile(int sizeBytes) {
    try {
      return PrivateFiles.mapTmpfsFile(getPendingFile(), sizeBytes).load();
    } catch (IOException e) {
      LOGGER.warn("A kill can omit the audit entries of unanswered changes: {}", e.toString());
      return ByteBuffer.allocateDirect(sizeBytes);
    }
  }

  /** Returns an observer that passes each call to {@code metrics} and to this log. */
  public CallObserver extendObserver(CallObserver metrics) {
    return new CallObserver() {
      @Override
      public long beginChange(RpcCall call, Change change) {
        return isOpen
            ? beginCall(call.getCaller(), call.getMethod(), change.getDescription())
            : NO_HANDLE;
      }

      @Override
      public boolean isCongested() {
        return backlog.isCongested();
      }

      @Override
      public void endChange(long handle) {
        pending.removeRecord(handle);
      }

      @Override
      public void recordCall(
          RpcCall call,
          @Nullable ObservedChange change,
          @Nullable RemoteError error,
          long latencyNanos) {
        metrics.recordCall(call, change, error, latencyNanos);
        observeCall(call, change, error);
        if (change != null && isOpen) {
          endChange(change.handle());
        }
      }
    };
  }

  /** Stores the entry that a change gets if this process ends before its reply. */
  long beginCall(Caller caller, String method, ChangeDescription description) {
    return pending.addRecord(
        AuditRecords.encodeCall(
            System.currentTimeMillis(),
            caller,
            method,
            description,
            outcomeUnknown,
            pending.getMaxFieldLength()));
  }

  /**
   * Records {@code call} if it is a change, an audited read or denied. {@code change} is null for a
   * read. The entry survives a kill once this method has returned.
   */
  void observeCall(RpcCall call, @Nullable ObservedChange change, @Nullable RemoteError error) {
    if (!isOpen) {
      return;
    }
    String method = call.getMethod();
    if (change != null) {
      Change parsed = change.change();
      recordCall(
          call.getCaller(),
          method,
          parsed == null
              ? FailedChanges.describeRequest(method, call.getRequest())
              : parsed.getDescription(),
          FailedChanges.isFalseResult(method, change.result())
              ? new RemoteError("FalseResult", "The call returned false and changed nothing")
              : error);
      return;
    }
    ChangeDescription read =
        config.reads() ? FailedChanges.describeRequest(method, call.getRequest()) : null;
    if (read != null && !read.source().isEmpty()) {
      recordCall(call.getCaller(), method, read, error);
    } else if (error != null && error.hasType(ErrorType.ACCESS_CONTROL)) {
      // The error message names the path to which access was denied.
      recordDenial(call.getCaller(), method, error);
    }
  }

  /** Records a denied call or connection. */
  public void recordDenial(Caller caller, String method, RemoteError error) {
    if (isOpen) {
      recordCall(caller, method, new ChangeDescription(""), error);
    }
  }

  /** Begins a change that no client has requested. */
  public PendingAction beginAction(ServerAction action) {
    if (!isOpen) {
      return _ -> {};
    }
    long handle =
        pending.addRecord(encodeAction(action, outcomeUnknown, pending.getMaxFieldLength()));
    return isCommitted -> {
      if (isOpen) {
        queue.addRecord(encodeAction(action, isCommitted ? null : outcomeUnknown, maxFieldLength));
        pending.removeRecord(handle);
      }
    };
  }

  private byte[] encodeAction(ServerAction action, @Nullable RemoteError error, int maxLength) {
    return AuditRecords.encodeAction(
        System.currentTimeMillis(), superuser, action, error, maxLength);
  }

  /** Records an administration command that is not a change call. */
  public void recordCommand(
      Caller caller, String method, ChangeDescription description, @Nullable RemoteError error) {
    if (isOpen) {
      recordCall(caller, method, description, error);
    }
  }

  void recordCall(
      Caller caller, String method, ChangeDescription description, @Nullable RemoteError error) {
    long timeMillis = System.currentTimeMillis();
    queue.addRecord(
        AuditRecords.encodeCall(timeMillis, caller, method, description, error, maxFieldLength));
  }

  /** Returns the number of lost entries. */
  public long getDroppedCount() {
    return queue.getDroppedCount();
  }

  /** Writes the buffered entries and stops. If the disk fails, they remain for the next start. */
  @Override
  public void close() {
    if (isOpen) {
      pending.drainRecords(queue::addRecord);
    }
    isOpen = false;
    LockSupport.unpark(writerThread);
    try {
      writerThread.join(CLOSE_TIMEOUT.toMillis());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void formatAndDiscardRecords() {
    while (isOpen) {
      queue.refillBuffer();
      AuditFile.discardRecords(buffer);
      LockSupport.parkNanos(IDLE_INTERVAL.toNanos());
    }
  }

  private void runWriter() {
    boolean isLastAttempt;
    do {
      isLastAttempt = !isOpen;
      try {
        saveState(false);
        writeUntilClosed();
        saveState(true);
        // Without a usable tmpfs, they do not exist.
        Stream.of(getPendingFile(), bufferFile).map(Path::toFile).forEach(File::delete);
        return;
      } catch (IOException | RuntimeException e) {
        if (!isFailing) {
          LOGGER.error("Cannot write the audit log; retrying: directory={}", directory, e);
        }
        isFailing = true;
        if (isOpen) {
          LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
        }
      }
    } while (!isLastAttempt);
  }

  /** Polling spares the producers a system call. */
  private void writeUntilClosed() throws IOException {
    while (!isFinished()) {
      if (buffer.hasUnreadRecord()) {
        try (AuditFile file = new AuditFile(buffer, directory, serverId, config)) {
          saveState(false);
          fillFile(file);
        }
      } else {
        LockSupport.parkNanos(IDLE_INTERVAL.toNanos());
      }
      queue.refillBuffer();
    }
  }

  private void fillFile(AuditFile file) throws IOException {
    int maxSyncBytes = Math.min(MAX_SYNC_BYTES, buffer.getCapacityBytes() / 4);
    long syncNanos = System.nanoTime();
    while (!file.isFull() && !isFinished()) {
      queue.refillBuffer();
      boolean hasBacklog = file.writeRecords();
      if (file.getUnsyncedBytes() >= (hasBacklog ? maxSyncBytes : MIN_SYNC_BYTES)
          || System.nanoTime() - syncNanos >= SYNC_INTERVAL.toNanos()) {
        file.syncRecords();
        syncNanos = System.nanoTime();
        backlog.recordSync(buffer);
        isFailing = false;
      } else if (!hasBacklog && !file.isFull()) {
        LockSupport.parkNanos(IDLE_INTERVAL.toNanos());
      }
    }
    file.syncRecords();
    backlog.recordSync(buffer);
  }

  private boolean isFinished() {
    return !isOpen && !buffer.hasUnreadRecord() && buffer.getMissingCount() == 0;
  }
}
