package io.qjfs.bench.driver;

import io.qjfs.protocol.wire.ProtoReader;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client, which retries each call until a server answers it. Confined to an event loop. */
interface Session {
  /** Receives the final outcome of a call, on the event loop. */
  interface Listener {
    /** {@code nowNanos} is the time at which the client received {@code reply}. */
    void handleReply(ProtoReader reply, long nowNanos, Supplier<CallSpan.@Nullable Steps> steps);

    void handleFailure(String description);
  }

  /** Sends the current call of {@code operation} with a new call ID. */
  void sendCall(Operation operation, Listener listener);

  /** Returns false for a fast client until its first reply. Stock clients are never replaced. */
  default boolean isEstablished() {
    return true;
  }

  /** Closes the connections, and resends the pending calls after {@code duration}. */
  default void pauseCalls(Duration duration) {
    throw new UnsupportedOperationException("A stock client cannot abandon a call");
  }

  /** Releases the session's connections once its operations have finished. */
  void closeWhenIdle();
}
