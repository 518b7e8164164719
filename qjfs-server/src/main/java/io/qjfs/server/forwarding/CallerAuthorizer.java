package io.qjfs.server.forwarding;

import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import java.util.concurrent.CompletableFuture;

/** Applies the rules of the receiving server to the caller of a forwarded call. */
@FunctionalInterface
public interface CallerAuthorizer {
  /** Returns the caller with this server's groups, or fails with a {@link RemoteError}. */
  CompletableFuture<Caller> authorizeCaller(Caller caller);
}
