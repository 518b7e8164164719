package io.qjfs.namespace;

/**
 * Asks the request pipeline to repeat the call shortly, for example after a replica report. Never
 * thrown unless {@link CallContext#isWaitingAllowed}.
 */
public final class NotReadyException extends Exception {
  public NotReadyException() {
    super(null, null, false, false);
  }
}
