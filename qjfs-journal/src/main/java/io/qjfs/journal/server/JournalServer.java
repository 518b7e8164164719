package io.qjfs.journal.server;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalMember;
import io.qjfs.journal.io.Connection;
import io.qjfs.journal.io.ConnectionHandler;
import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskExecutors;
import io.qjfs.journal.io.DurabilityStore;
import io.qjfs.journal.io.TickClock;
import io.qjfs.journal.log.JournalLog;
import io.qjfs.journal.log.LogEnvironment;
import io.qjfs.journal.log.LogListener;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.MachineHeartbeat;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.storage.BadSectorDisk;
import io.qjfs.journal.storage.LogFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A journal server. It recovers its log, serves it, and after a disk failure closes every
 * connection and recovers again, exactly as after a process restart.
 */
public final class JournalServer implements ConnectionHandler, LogListener {
  private static final Logger LOG = LoggerFactory.getLogger(JournalServer.class);
  private static final long DISK_PROBE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A read error counts as damage once this many recoveries in a row have failed. */
  private static final int MAX_RECOVERY_FAILURES = 10;

  private sealed interface State {}

  /** Recovery of the log is running or scheduled. */
  private record Opening(@Nullable String diskError) implements State {}

  private record Serving(LogFiles files, JournalLog log, LogService service) implements State {}

  private final JournalMember member;
  private final LogEnvironment environment;
  private final DurabilityStore durabilityStore;
  private final TickClock clock;
  private State state = new Opening(null);

  /** Confined to the writer executor. */
  private int recoveryFailureCount;

  public JournalServer(
      JournalMember member, LogEnvironment environment, DurabilityStore durabilityStore) {
    this.member = member;
    this.environment = environment;
    this.durabilityStore = durabilityStore;
    this.clock = new TickClock(environment.scheduler(), environment.options().getTickNanos());
  }

  /** Starts recovery. Connections are refused until it completes. */
  public void start() {
    clock.startTicks(
        () -> {
          if (state instanceof Serving serving) {
            serving.service().handleTick();
          }
        });
    environment.executors().writer().execute(this::recoverLog);
  }

  /** Runs on the writer executor. */
  private void recoverLog() {
    Disk disk =
        recoveryFailureCount < MAX_RECOVERY_FAILURES
            ? environment.disk()
            : new BadSectorDisk(environment.disk());
    LogFiles files = new LogFiles(disk, member.clusterId());
    try {
      LogFiles.Recovered recovered = files.recoverLog();
      recoveryFailureCount = 0;
      environment.scheduler().execute(() -> serveLog(files, recovered));
    } catch (IOException e) {
      recoveryFailureCount++;
      environment.scheduler().execute(() -> onDiskFailure(e));
    }
  }

  private void serveLog(LogFiles files, LogFiles.Recovered recovered) {
    JournalLog log = new JournalLog(environment, files, recovered, this);
    log.setWriteError(getDiskError());
    if (recovered.tailTruncated()) {
      LOG.warn("Removed a torn or damaged journal tail: lastTxid={}", log.getLastTxid());
      environment.counters().countEvent(JournalEvent.TORN_TAIL_TRUNCATED);
    }
    VoterState voterState = new VoterState(log, durabilityStore, environment.counters());
    state = new Serving(files, log, new LogService(member, log, voterState, clock, environment));
  }

  @Override
  public void onSync() {
    if (state instanceof Serving serving) {
      serving.service().handleSync();
    }
  }

  @Override
  public void onDiskFailure(IOException cause) {
    if (!cause.toString().equals(getDiskError())) {
      LOG.error("Journal disk failed; refusing connections until it works: {}", cause.toString());
    }
    environment.counters().countEvent(JournalEvent.DISK_FAILED);
    stop();
    state = new Opening(cause.toString());
    // Passing through the background executor waits for the tasks of the abandoned log.
    DiskExecutors executors = environment.executors();
    environment
        .scheduler()
        .schedule(
            environment.options().leaseTimeout().toNanos(),
            () ->
                executors.background().execute(() -> executors.writer().execute(this::recoverLog)));
  }

  /** Closes all connections and the log. */
  public void stop() {
    if (state instanceof Serving serving) {
      state = new Opening(null);
      serving.service().closeConnections();
      serving.log().cancelTasks();
      environment.executors().writer().execute(() -> closeFiles(serving.files()));
    }
  }

  private static void closeFiles(LogFiles files) {
    try {
      files.close();
    } catch (IOException e) {
      LOG.warn("Cannot close the journal segment: {}", e.toString());
    }
  }

  @Override
  public void handleMessage(Connection connection, Message message) {
    if (!(state instanceof Serving serving)) {
      connection.close();
    } else if (!(message instanceof Message.Hello hello)) {
      serving.service().handleMessage(connection, message);
    } else if (hello.clusterId().equals(member.clusterId())
        && hello.serverId().equals(member.serverId())) {
      serving.service().addPeer(connection, hello);
    } else {
      LOG.warn("Refusing {}: this is {}", hello, member);
      connection.close();
    }
  }

  @Override
  public void handleClose(Connection connection) {
    if (state instanceof Serving serving) {
      serving.service().handleClose(connection);
    }
  }

  /** Handles a UDP datagram, whose content may be anything. */
  public void handleDatagram(ByteBuffer datagram) {
    if (state instanceof Serving serving) {
      MachineHeartbeat.decodeClientId(member.clusterId(), datagram)
          .ifPresent(serving.service()::handleMachineHeartbeat);
    }
  }

  /** Returns the status, or null while the log is being recovered. */
  public @Nullable JournalServerStatus getStatus() {
    return state instanceof Serving serving ? serving.service().getStatus() : null;
  }

  /** Returns the journal ID and the member list, or null while the log is being recovered. */
  public @Nullable JournalIdentity getIdentity() {
    return state instanceof Serving serving ? serving.service().getIdentity() : null;
  }

  /** Returns the age of a pending write, or 0. Writes to an idle disk, so that a hang shows. */
  public long probeDisk() {
    return state instanceof Serving serving ? serving.log().probeDisk(DISK_PROBE_NANOS) : 0;
  }

  /** Returns the error that keeps the log closed, or null. */
  public @Nullable String getDiskError() {
    return switch (state) {
      case Opening opening -> opening.diskError();
      case Serving serving -> serving.log().getWriteError();
    };
  }
}
