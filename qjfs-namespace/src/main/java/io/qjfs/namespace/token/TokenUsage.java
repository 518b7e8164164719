package io.qjfs.namespace.token;

import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.protocol.wire.RemoteError;
import java.util.HashMap;
import java.util.Map;

/**
 * The bytes of each user's tokens. This is soft state of the active: the result of the last scan,
 * plus the tokens issued and less those cancelled since that scan began. Thread-safe.
 */
final class TokenUsage {
  /** The key, the password, the expiry time and the entry of a token's record. */
  private static final int FIXED_RECORD_BYTES = 72;

  /** Bounds the maps, because a service may impersonate any number of users. */
  private static final int ACCOUNT_MASK = (1 << 18) - 1;

  /** Bytes by user, and their sum. Not thread-safe. */
  static final class Totals {
    private final Map<Integer, Long> bytesByAccount = new HashMap<>();
    private long tableBytes;

    void addToken(TokenIdentifier token, int sign) {
      long sizeBytes = sign * computeRecordBytes(token);
      bytesByAccount.merge(token.owner().hashCode() & ACCOUNT_MASK, sizeBytes, Long::sum);
      tableBytes += sizeBytes;
    }

    private long getUserBytes(String user) {
      return bytesByAccount.getOrDefault(user.hashCode() & ACCOUNT_MASK, 0L);
    }
  }

  private Totals scanned = new Totals();
  private Totals changesSinceLastScan = new Totals();
  private Totals changesDuringScan = new Totals();

  /** Counts a new token, unless {@code admission} refuses it. */
  synchronized void addToken(TokenIdentifier token, MemoryAdmission admission) throws RemoteError {
    String user = token.owner();
    admission.admitToken(
        user,
        scanned.getUserBytes(user) + changesSinceLastScan.getUserBytes(user),
        scanned.tableBytes + changesSinceLastScan.tableBytes,
        computeRecordBytes(token));
    recordChange(token, 1);
  }

  synchronized void removeToken(TokenIdentifier token) {
    recordChange(token, -1);
  }

  synchronized void beginScan() {
    changesDuringScan = new Totals();
  }

  synchronized void finishScan(Totals result) {
    scanned = result;
    changesSinceLastScan = changesDuringScan;
    changesDuringScan = new Totals();
  }

  private void recordChange(TokenIdentifier token, int sign) {
    changesSinceLastScan.addToken(token, sign);
    changesDuringScan.addToken(token, sign);
  }

  private static long computeRecordBytes(TokenIdentifier token) {
    return (long) FIXED_RECORD_BYTES + token.toBytes().length;
  }
}
