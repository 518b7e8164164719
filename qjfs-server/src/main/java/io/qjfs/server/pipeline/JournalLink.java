package io.qjfs.server.pipeline;

import io.qjfs.journal.JournalClient;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs calls on the journal client's executor, and shares confirm rounds between their waiters.
 * Methods named submit are callable from any thread; the others run on the journal executor.
 */
final class JournalLink {
  /** Receives, on the journal executor, whether a majority confirmed the epoch. */
  @FunctionalInterface
  interface ConfirmCallback {
    void completeRound(boolean isConfirmed);
  }

  private record Waiter(long ticket, ConfirmCallback callback) {}

  private record Binding(JournalClient client, Executor executor) {}

  private static final long NO_EPOCH = -1;

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private volatile @Nullable Binding binding;
  private long activeEpoch = NO_EPOCH;
  private long lastTicket;

  void bindClient(JournalClient client, Executor executor) {
    binding = new Binding(client, executor);
  }

  void submitCall(Consumer<JournalClient> call) {
    Binding journal = Objects.requireNonNull(binding, "The pipeline has not been started");
    journal.executor().execute(() -> call.accept(journal.client()));
  }

  /** Requests a round that is sent after this call. */
  void submitConfirm(long epoch, ConfirmCallback callback) {
    submitCall(
        client -> {
          if (epoch == activeEpoch) {
            waiters.add(new Waiter(++lastTicket, callback));
            client.confirm(epoch, lastTicket);
          } else {
            callback.completeRound(false);
          }
        });
  }

  void beginEpoch(long epoch) {
    activeEpoch = epoch;
  }

  void confirmTickets(long ticket) {
    while (!waiters.isEmpty() && waiters.element().ticket() <= ticket) {
      waiters.remove().callback().completeRound(true);
    }
  }

  void endEpoch() {
    activeEpoch = NO_EPOCH;
    while (!waiters.isEmpty()) {
      waiters.remove().callback().completeRound(false);
    }
  }
}
