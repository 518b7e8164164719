package io.qjfs.server.dispatch;

import io.qjfs.namespace.call.ClientMethod;
import io.qjfs.protocol.RpcCall;

/** A call of a supported method, from its arrival until its reply. */
public record ClientCall(RpcCall rpc, ClientMethod method, long arrivalNanos) {
  /** A late renewal costs a writer its files, and neither its work nor its reply is large. */
  boolean isLeaseRenewal() {
    return rpc.getMethod().equals("renewLease");
  }
}
