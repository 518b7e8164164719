package io.qjfs.server.dispatch;

import io.qjfs.namespace.call.Change;
import io.qjfs.server.retry.ClientKey;

/** A change in the sequencer's queue. */
public sealed interface PendingChange {
  Change change();

  /**
   * A client's change. The result goes back to the handler that submitted it. The call's fields are
   * repeated here, because each further object that the sequencer reads is a cache miss.
   */
  record FromClient(
      Change change,
      ClientCall call,
      ClientKey clientKey,
      int callId,
      String methodName,
      int retryCount,
      long requestHash,
      long observerHandle,
      RequestHandler handler)
      implements PendingChange {
    /** Returns false only if the client declares the call a first attempt. */
    public boolean isRetry() {
      return retryCount != 0;
    }
  }

  /** A change of the server itself, such as a lease expiry. It has no reply. */
  record Background(Change change) implements PendingChange {}
}
