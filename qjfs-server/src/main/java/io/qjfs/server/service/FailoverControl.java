package io.qjfs.server.service;

import io.qjfs.common.Failures;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.server.failover.FailoverMonitor;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.AdminApi.FailoverReply;
import io.qjfs.server.status.AdminApi.FailoverRequest;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Planned failover. The methods block until the successor is active. */
public record FailoverControl(
    ClusterConfig config,
    String localId,
    AdminClient adminClient,
    ServiceCore core,
    JournalSession journal,
    IntSupplier connectionCount) {
  private static final Logger LOG = LoggerFactory.getLogger(FailoverControl.class);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** Fewer clients than this reconnect within milliseconds. */
  private static final int MANY_CONNECTIONS = 500;

  /**
   * Time in which busy clients leave a former active. A stopping server stays up for it, because a
   * StandbyException costs them less than a closed port.
   */
  private static final Duration REDIRECTION_DURATION = Duration.ofMillis(400);

  /**
   * Passes the active role from this server to targetId, or to any standby if it is null. Refuses a
   * successor that is not ready, because clients would wait for its replay and block reports.
   */
  public FailoverReply handOver(@Nullable String targetId) throws IOException {
    if (!core.getPipeline().isActive()) {
      throw new AdminException(AdminException.CONFLICT, localId + " is not the active");
    }
    if (localId.equals(targetId)) {
      return new FailoverReply(localId);
    }
    return transferLease(prepareSuccessor(targetId));
  }

  /** For a server that stops: prefers a ready standby, but accepts one that is catching up. */
  public FailoverReply handOverBeforeStop() throws IOException {
    String successorId;
    try {
      successorId = prepareSuccessor(null);
    } catch (AdminException e) {
      successorId = null;
    }
    FailoverReply reply = transferLease(successorId);
    if (hasManyClients()) {
      LockSupport.parkNanos(REDIRECTION_DURATION.toNanos());
    }
    return reply;
  }

  /** Lets clients pass this server on their way to the successor. */
  public void expectHandover() {
    core.getPipeline().rejectRetriesFor(REDIRECTION_DURATION);
  }

  private String prepareSuccessor(@Nullable String targetId) throws AdminException {
    String successorId = selectSuccessor(targetId);
    journal.getStatus().standbys().stream()
        .map(JournalServerStatus.Standby::id)
        .filter(id -> !id.equals(successorId))
        .forEach(this::sendHandoverNotice);
    return successorId;
  }

  private boolean hasManyClients() {
    return connectionCount.getAsInt() >= MANY_CONNECTIONS;
  }

  /** Clients can pass another standby on their way to the successor, and must not be held there. */
  private void sendHandoverNotice(String standbyId) {
    try {
      adminClient.call(
          config.getNamespaceServer(standbyId).getAdminAddress(),
          AdminApi.HANDOVER_NOTICE_PATH,
          NamespaceServerStatus.class,
          READINESS_TIMEOUT);
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Cannot announce the handover to {}: {}", standbyId, Failures.describeFailure(e));
    }
  }

  /** Waits briefly, because a node that starts or stops affects each server at another time. */
  private String selectSuccessor(@Nullable String targetId) throws AdminException {
    long deadlineNanos = System.nanoTime() + READINESS_TIMEOUT.toNanos();
    while (true) {
      StringBuilder reasons = new StringBuilder();
      for (String id :
          listCandidates(journal.callClient(JournalClient::getStatus).standbys(), targetId)) {
        String reason = findNotReadyReason(id);
        if (reason == null) {
          return id;
        }
        reasons.append("; ").append(id).append(": ").append(reason);
      }
      if (reasons.isEmpty() || System.nanoTime() - deadlineNanos > 0) {
        throw new AdminException(AdminException.CONFLICT, describeRefusal(targetId) + reasons);
      }
      LockSupport.parkNanos(FailoverMonitor.PERIOD_NANOS);
    }
  }

  /** Returns the IDs of the permitted successors, the most caught-up first. */
  static List<String> listCandidates(
      List<JournalServerStatus.Standby> standbys, @Nullable String targetId) {
    return standbys.stream()
        .sorted(Comparator.comparingLong(JournalServerStatus.Standby::appliedTxid).reversed())
        .map(JournalServerStatus.Standby::id)
        .filter(id -> targetId == null || targetId.equals(id))
        .toList();
  }

  private @Nullable String findNotReadyReason(String serverId) {
    try {
      return fetchStatus(serverId, READINESS_TIMEOUT).takeoverObstacle();
    } catch (IOException | IllegalArgumentException e) {
      return Failures.describeFailure(e);
    }
  }

  private static String describeRefusal(@Nullable String targetId) {
    return targetId == null
        ? "No standby is ready to take over"
        : targetId + " is not ready to take over";
  }

  private FailoverReply transferLease(@Nullable String targetId) throws IOException {
    expectHandover();
    if (!journal.callClient(client -> client.handOver(targetId))) {
      throw new AdminException(AdminException.CONFLICT, describeRefusal(targetId));
    }
    long deadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      String holderId = journal.getStatus().leaseHolderId();
      if (holderId != null && !holderId.equals(localId) && isActive(holderId)) {
        return new FailoverReply(holderId);
      }
    }
    throw new AdminException(
        AdminException.UNAVAILABLE, "No other server became active: timeout=" + HANDOVER_TIMEOUT);
  }

  /** Asks the active to pass its role to this server. */
  void requestHandover() throws IOException {
    String holderId = journal.getStatus().leaseHolderId();
    if (holderId == null) {
      throw new IOException(
          "No server holds the lease: " + core.getReadiness().getNotReadyReason());
    }
    adminClient.call(
        config.getNamespaceServer(holderId).getAdminAddress(),
        AdminApi.FAILOVER_PATH,
        new FailoverRequest(localId),
        FailoverReply.class,
        HANDOVER_TIMEOUT.multipliedBy(2));
  }

  private boolean isActive(String serverId) throws IOException {
    return fetchStatus(serverId, HANDOVER_TIMEOUT).state() == NamespaceServerStatus.State.ACTIVE;
  }

  private NamespaceServerStatus fetchStatus(String serverId, Duration timeout) throws IOException {
    return adminClient.call(
        config.getNamespaceServer(serverId).getAdminAddress(),
        AdminApi.STATUS_PATH,
        NamespaceServerStatus.class,
        timeout);
  }
}
