package io.qjfs.server.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.StorageIdentity;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.runtime.JournalClientRuntime;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** A service's journal client, with its latest status and the cluster's identity. Thread-safe. */
final class JournalSession implements AutoCloseable {
  private static final long TASK_TIMEOUT_SECONDS = 120;
  private static final long IDENTITY_TIMEOUT_SECONDS = 2;

  /** Creates the client. */
  @FunctionalInterface
  interface Connector {
    JournalClientRuntime connectJournal(JournalBinding binding) throws IOException;
  }

  private final CompletableFuture<Boolean> storageIdentityAssigned = new CompletableFuture<>();
  private final String clusterId;
  private final Consumer<StorageIdentity> identityListener;
  private final JournalClientRuntime runtime;
  private volatile ClusterIdentity identity;
  private volatile JournalStatus status;

  JournalSession(
      String clusterId,
      ClusterIdentity loadedIdentity,
      Consumer<StorageIdentity> identityListener,
      Connector connector)
      throws IOException {
    this.clusterId = clusterId;
    this.identityListener = identityListener;
    setIdentity(loadedIdentity);
    runtime =
        connector.connectJournal(
            new JournalBinding(
                clusterId,
                loadedIdentity.journalId(),
                journalId -> setIdentity(identity.withJournalId(journalId))));
    status = callClient(JournalClient::getStatus);
  }

  JournalClientRuntime getRuntime() {
    return runtime;
  }

  ClusterIdentity getIdentity() {
    return identity;
  }

  /** Returns the result of the latest {@link #refreshStatus}. */
  JournalStatus getStatus() {
    return status;
  }

  /** Runs on the client's thread. */
  JournalStatus refreshStatus(JournalClient client) {
    status = client.getStatus();
    return status;
  }

  void submitCall(Consumer<JournalClient> call) {
    runtime.getExecutor().execute(() -> call.accept(runtime.getClient()));
  }

  /** Runs {@code call} on the client's thread and waits for its result. */
  <T> T callClient(Function<JournalClient, T> call) {
    return CompletableFuture.supplyAsync(
            () -> call.apply(runtime.getClient()), runtime.getExecutor())
        .orTimeout(TASK_TIMEOUT_SECONDS, SECONDS)
        .join();
  }

  /** Waits briefly for the identity that a new cluster's first claim assigns. */
  void awaitStorageIdentity() {
    storageIdentityAssigned.completeOnTimeout(false, IDENTITY_TIMEOUT_SECONDS, SECONDS).join();
  }

  @Override
  public void close() {
    runtime.close();
  }

  private void setIdentity(ClusterIdentity newIdentity) {
    identity = newIdentity;
    newIdentity
        .findStorageIdentity(clusterId)
        .ifPresent(
            storageIdentity -> {
              identityListener.accept(storageIdentity);
              storageIdentityAssigned.complete(true);
            });
  }
}
