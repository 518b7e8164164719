package io.qjfs.server.accesstime;

import io.qjfs.common.ThreadScheduling;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.tls.MemberRole;
import io.qjfs.namespace.accesstime.AccessQueue;
import io.qjfs.server.runtime.ServerSettings;
import io.qjfs.server.status.AdminApi;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The queue, the thread and the endpoint with which a process updates access times. */
public final class AccessTimeService implements AutoCloseable {
  private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(1);
  private static final int MIN_QUEUE_BYTES = 1 << 20;

  /** About 2.7 million files. */
  private static final int MAX_QUEUE_BYTES = 128 << 20;

  private static final int MEMORY_LIMIT_DIVISOR = 256;

  private final ClusterConfig config;
  private final AdminClient adminClient;
  private final AccessQueue queue;
  private final Thread thread;

  /** {@code targets} returns null while no namespace is loaded. */
  public AccessTimeService(
      ClusterConfig config,
      AdminServer adminServer,
      AdminClient adminClient,
      Supplier<AccessTimeUpdater.@Nullable Target> targets) {
    this.config = config;
    this.adminClient = adminClient;
    long budgetBytes = ServerSettings.getMemoryLimitBytes(config) / MEMORY_LIMIT_DIVISOR;
    queue =
        new AccessQueue(
            Integer.highestOneBit(Math.clamp(budgetBytes, MIN_QUEUE_BYTES, MAX_QUEUE_BYTES)));
    thread =
        ThreadScheduling.newAuxiliaryFactory("access-times").newThread(() -> runUpdater(targets));
    boolean isEnabled = config.namespace().accessTimePrecision().isPositive();
    adminServer.addBinaryHandler(
        AdminApi.ACCESS_TIMES_PATH,
        MemberRole.NAMESPACE_SERVER,
        (body, reply) -> {
          if (isEnabled) {
            receiveEntries(body);
          }
          reply.openBody(1).write(0);
        });
    if (isEnabled) {
      thread.start();
    }
  }

  public AccessQueue getQueue() {
    return queue;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runUpdater(Supplier<AccessTimeUpdater.@Nullable Target> targets) {
    var updater =
        new AccessTimeUpdater(
            queue,
            config.namespace().accessTimePrecision(),
            InstantSource.system(),
            this::sendEntries,
            System.nanoTime());
    while (!thread.isInterrupted()) {
      AccessTimeUpdater.Target target = targets.get();
      Duration delay =
          target == null
              ? AccessTimeUpdater.IDLE_PERIOD
              : updater.runPeriod(target, System.nanoTime());
      LockSupport.parkNanos(delay.toNanos());
    }
  }

  private void sendEntries(String serverId, byte[] entries) throws IOException {
    var address =
        config.namespaceServers().stream()
            .filter(server -> server.id().equals(serverId))
            .findFirst()
            .orElseThrow(() -> new IOException("The active is not configured: id=" + serverId))
            .getAdminAddress();
    try (InputStream reply =
        adminClient.sendBytes(address, AdminApi.ACCESS_TIMES_PATH, entries, RELAY_TIMEOUT)) {
      reply.readAllBytes();
    }
  }

  private void receiveEntries(InputStream body) throws IOException {
    try {
      queue.addEntries(
          body.readNBytes(AccessTimeUpdater.FILES_PER_MESSAGE * AccessQueue.MAX_ENTRY_BYTES));
    } catch (IllegalArgumentException e) {
      throw new AdminException(AdminException.BAD_REQUEST, e.toString());
    }
  }
}
