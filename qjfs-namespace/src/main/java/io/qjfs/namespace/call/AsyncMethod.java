package io.qjfs.namespace.call;

import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A method that changes no replicated state and replies when a background task finishes. */
@FunctionalInterface
public non-sealed interface AsyncMethod extends ClientMethod {
  /** Runs like a {@link ReadMethod}. The future yields the response message, on any thread. */
  CompletableFuture<byte[]> start(CallContext context, Caller caller, byte[] request)
      throws RemoteError;

  /** Returns the response message if every successful call has the same one. */
  default byte @Nullable [] getFixedResponse() {
    return null;
  }
}
