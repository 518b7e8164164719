package io.qjfs.namespace.token;

import static io.qjfs.namespace.token.StoredToken.RECORD_TYPE;

import io.qjfs.namespace.BackgroundTask;
import io.qjfs.namespace.CallContext;
import io.qjfs.namespace.Change;
import io.qjfs.namespace.ChangeDescription;
import io.qjfs.store.EditBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/** Frees the records of expired tokens. Verification refuses them whether or not this has run. */
final class TokenExpiry implements BackgroundTask {
  static final long SCAN_INTERVAL_MILLIS = 600_000;
  private static final int MAX_TOKENS_PER_EDIT = 100;
  private static final int MAX_TOKENS_PER_SCAN = 20_000;

  private long millisSinceScan;

  @Override
  public List<? extends Change> collectChanges(CallContext context, long elapsedMillis) {
    millisSinceScan += elapsedMillis;
    if (millisSinceScan < SCAN_INTERVAL_MILLIS) {
      return List.of();
    }
    long timeMillis = System.currentTimeMillis();
    List<byte[]> expiredKeys = new ArrayList<>();
    context
        .getView()
        .forEachRecord(
            RECORD_TYPE,
            (key, value) -> {
              if (expiredKeys.size() < MAX_TOKENS_PER_SCAN
                  && StoredToken.parseBytes(value).isExpired(timeMillis)) {
                expiredKeys.add(key);
              }
            });
    if (expiredKeys.size() < MAX_TOKENS_PER_SCAN) {
      millisSinceScan = 0;
    }
    return expiredKeys.stream()
        .gather(Gatherers.windowFixed(MAX_TOKENS_PER_EDIT))
        .map(RemovalChange::new)
        .toList();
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
