package io.qjfs.server.dispatch;

import io.qjfs.namespace.call.ClientMethod;
import io.qjfs.protocol.RpcCall;

/** A call of a supported method, from its arrival until its reply. */
public record ClientCall(RpcCall rpc, ClientMethod method, long arrivalNanos) {
  /**
   * How much earlier each retry is assumed to have first arrived: a timeout of a second causes two.
   * In arrival order, a long backlog would run only calls whose clients are about to time out.
   */
  private static final long RETRY_ADVANCE_NANOS = 500_000_000;

  /** Returns the call's account in a {@link FairQueue}. */
  int getAccountId() {
    return rpc.getCaller().user().hashCode();
  }

  /** Returns the call's rank within its account. */
  long computeRank() {
    return arrivalNanos - Math.max(0, rpc.getRetryCount()) * RETRY_ADVANCE_NANOS;
  }

  /** A late renewal costs a writer its files, and neither its work nor its reply is large. */
  boolean isLeaseRenewal() {
    return rpc.getMethod().equals("renewLease");
  }
}
