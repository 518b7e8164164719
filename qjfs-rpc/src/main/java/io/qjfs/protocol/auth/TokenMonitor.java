package io.qjfs.protocol.auth;

import io.qjfs.protocol.wire.RemoteError;
import java.util.concurrent.CompletableFuture;

/** Verifies the delegation token of an open connection repeatedly. Event loop only. */
public final class TokenMonitor {
  private final SaslAcceptor acceptor;
  private final byte[] identifier;
  private CompletableFuture<?> verification = CompletableFuture.completedFuture(true);

  public TokenMonitor(SaslAcceptor acceptor, byte[] identifier) {
    this.acceptor = acceptor;
    this.identifier = identifier;
  }

  /** Returns whether the previous verification has refused the token, and starts the next. */
  public boolean pollRefusal() {
    if (verification.isCompletedExceptionally()
        && verification.exceptionNow() instanceof RemoteError) {
      return true;
    }
    if (verification.isDone()) {
      verification =
          acceptor.submitTask(0, () -> acceptor.getTokenVerifier().verifyToken(identifier));
    }
    return false;
  }
}
