package io.qjfs.namespace.token;

import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.nio.ByteBuffer;
import java.util.LongSummaryStatistics;

/**
 * Revokes all tokens at a rollback, which may have lost their cancellation. One record holds the
 * lowest valid issue time. It derives from the stored tokens, so no clock affects it.
 */
public final class TokenRevocation {
  private static final RecordType RECORD_TYPE = RecordType.TOKEN_REVOCATION;
  private static final byte[] KEY = {0};

  private TokenRevocation() {}

  public static void revokeAllTokens(NamespaceView view, EditBuilder edit) {
    var issueMillis = new LongSummaryStatistics();
    view.forEachRecord(
        StoredToken.RECORD_TYPE,
        (key, _) -> issueMillis.accept(TokenIdentifier.getIssueMillis(key)));
    if (issueMillis.getCount() > 0) {
      byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(issueMillis.getMax() + 1).array();
      edit.putRecord(RECORD_TYPE, KEY, value);
    }
  }

  static long getMinIssueMillis(NamespaceView view) {
    byte[] value = view.getRecord(RECORD_TYPE, KEY);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  static void checkNotRevoked(NamespaceView view, TokenIdentifier token) throws RemoteError {
    if (token.issueMillis() < getMinIssueMillis(view)) {
      throw new RemoteError(
          ErrorType.INVALID_TOKEN,
          "A restore or forced claim has revoked the token: sequenceNumber="
              + token.sequenceNumber());
    }
  }
}
