package io.qjfs.namespace.token;

import static io.qjfs.namespace.token.StoredToken.RECORD_TYPE;

import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;

/**
 * Recounts the tokens of each user, and frees the records of expired tokens. Verification refuses
 * those whether or not this has run.
 */
final class TokenExpiry implements BackgroundTask {
  static final long SCAN_INTERVAL_MILLIS = 600_000;
  private static final int MAX_TOKENS_PER_EDIT = 100;
  private static final int MAX_TOKENS_PER_SCAN = 20_000;

  private final TokenUsage usage;
  private final AtomicBoolean isNewlyActive = new AtomicBoolean();
  private long millisSinceScan;

  TokenExpiry(TokenUsage usage) {
    this.usage = usage;
  }

  @Override
  public void becomeActive() {
    isNewlyActive.set(true);
  }

  @Override
  public List<? extends Change> collectChanges(CallContext context, long elapsedMillis) {
    millisSinceScan += elapsedMillis;
    if (!isNewlyActive.getAndSet(false) && millisSinceScan < SCAN_INTERVAL_MILLIS) {
      return List.of();
    }
    long timeMillis = System.currentTimeMillis();
    List<byte[]> expiredKeys = new ArrayList<>();
    var totals = new TokenUsage.Totals();
    usage.beginScan();
    context
        .getView()
        .forEachRecord(
            RECORD_TYPE,
            (key, value) -> {
              StoredToken token = StoredToken.parseBytes(value);
              totals.addToken(parseIdentifier(token), 1);
              if (expiredKeys.size() < MAX_TOKENS_PER_SCAN && token.isExpired(timeMillis)) {
                expiredKeys.add(key);
              }
            });
    usage.finishScan(totals);
    if (expiredKeys.size() < MAX_TOKENS_PER_SCAN) {
      millisSinceScan = 0;
    }
    return expiredKeys.stream()
        .gather(Gatherers.windowFixed(MAX_TOKENS_PER_EDIT))
        .map(RemovalChange::new)
        .toList();
  }

  private static TokenIdentifier parseIdentifier(StoredToken token) {
    try {
      return TokenIdentifier.parseBytes(token.identifier());
    } catch (RemoteError e) {
      throw new IllegalStateException("A stored token has a malformed identifier", e);
    }
  }

  private record RemovalChange(List<byte[]> keys) implements Change {
    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
      for (byte[] key : keys) {
        // The scan read the committed view, which may lack a renewal.
        byte[] value = context.getView().getRecord(RECORD_TYPE, key);
        if (value != null && StoredToken.parseBytes(value).isExpired(timeMillis)) {
          edit.removeRecord(RECORD_TYPE, key);
        }
      }
      return new byte[0];
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("expired tokens");
    }
  }
}
