package io.qjfs.namespace;

/** Asks the request pipeline to repeat the call shortly, for example after a replica report. */
public final class NotReadyException extends Exception {
  private final boolean hasProgress;

  public NotReadyException() {
    this(false);
  }

  NotReadyException(boolean hasProgress) {
    super(null, null, false, false);
    this.hasProgress = hasProgress;
  }

  /**
   * Returns whether the call only yields to others after a slice of work, so it needs no backoff.
   */
  public boolean hasProgress() {
    return hasProgress;
  }
}
