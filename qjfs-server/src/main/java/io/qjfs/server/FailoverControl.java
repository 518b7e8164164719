package io.qjfs.server;

import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.AdminApi.FailoverReply;
import io.qjfs.server.status.AdminApi.FailoverRequest;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Planned failover. The methods block until the successor is active. */
record FailoverControl(ClusterConfig config, String localId, AdminClient adminClient) {
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** Passes the active role from this server to targetId, or to any standby if it is null. */
  FailoverReply handOver(NamespaceService service, @Nullable String targetId) throws IOException {
    if (!service.isActive()) {
      throw new AdminException(AdminException.CONFLICT, localId + " is not the active");
    }
    if (localId.equals(targetId)) {
      return new FailoverReply(localId);
    }
    if (!service.callJournal(client -> client.handOver(targetId))) {
      throw new AdminException(
          AdminException.CONFLICT,
          targetId == null
              ? "No standby is ready to take over"
              : targetId + " is not ready to take over");
    }
    long deadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      String holderId = service.getJournalStatus().leaseHolderId();
      if (holderId != null && !holderId.equals(localId) && isActive(holderId)) {
        return new FailoverReply(holderId);
      }
    }
    throw new AdminException(
        AdminException.UNAVAILABLE, "No other server became active: timeout=" + HANDOVER_TIMEOUT);
  }

  /** Asks the active to pass its role to this server. */
  void requestHandover(NamespaceService service) throws IOException {
    String holderId = service.getJournalStatus().leaseHolderId();
    if (holderId == null) {
      throw new IOException("No server holds the lease: " + service.findTakeoverObstacle());
    }
    adminClient.call(
        config.getNamespaceServer(holderId).getAdminAddress(),
        AdminApi.FAILOVER_PATH,
        new FailoverRequest(localId),
        FailoverReply.class,
        HANDOVER_TIMEOUT.multipliedBy(2));
  }

  private boolean isActive(String serverId) throws IOException {
    NamespaceServerStatus status =
        adminClient.call(
            config.getNamespaceServer(serverId).getAdminAddress(),
            AdminApi.STATUS_PATH,
            NamespaceServerStatus.class,
            HANDOVER_TIMEOUT);
    return status.state() == NamespaceServerStatus.State.ACTIVE;
  }
}
