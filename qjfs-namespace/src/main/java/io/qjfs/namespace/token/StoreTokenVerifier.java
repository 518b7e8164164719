package io.qjfs.namespace.token;

import io.qjfs.protocol.auth.TokenVerifier;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.version.NamespaceReader;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Verifies tokens against the committed namespace. Any server accepts a token that it knows, so
 * that clients can wait at the standby during a takeover. A refusal fails the client's job, so only
 * a confirmed active refuses: a standby or a deposed active may lack the token or its renewal.
 */
public final class StoreTokenVerifier implements TokenVerifier {
  private static final long CONFIRM_TIMEOUT_MILLIS = 500;

  private final NamespaceReader reader;
  private final InstantSource clock;
  private final Supplier<CompletableFuture<?>> epochConfirmer;

  /**
   * Creates a verifier.
   *
   * @param epochConfirmer starts a confirm round, which fails unless this server is the active
   */
  public StoreTokenVerifier(
      NamespaceReader reader, InstantSource clock, Supplier<CompletableFuture<?>> epochConfirmer) {
    this.reader = reader;
    this.clock = clock;
    this.epochConfirmer = epochConfirmer;
  }

  @Override
  public VerifiedToken verifyToken(byte[] identifier) throws RemoteError {
    try {
      return findValidToken(identifier);
    } catch (RemoteError e) {
      confirmEpoch();
      return findValidToken(identifier);
    }
  }

  private void confirmEpoch() throws RemoteError {
    try {
      epochConfirmer.get().orTimeout(CONFIRM_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
    } catch (CompletionException e) {
      throw new RemoteError(ErrorType.STANDBY, "Only the active server can verify this token");
    }
  }

  private synchronized VerifiedToken findValidToken(byte[] identifier) throws RemoteError {
    NamespaceView view = reader.beginRead();
    try {
      StoredToken token = StoredToken.findToken(view, identifier);
      token.checkNotExpired(clock.millis());
      TokenIdentifier parsed = TokenIdentifier.parseBytes(identifier);
      TokenRevocation.checkNotRevoked(view, parsed);
      return new VerifiedToken(
          parsed.owner(), parsed.realUser(), token.password(), token.isImported());
    } finally {
      reader.end();
    }
  }
}
