package io.qjfs.journal;

/** How a journal server saw the lease of a writer end. */
public record LeaseEnd(long epoch, String holderId, Reason reason) {
  /** What ended the lease. */
  public enum Reason {
    HANDOVER,
    CONNECTION_CLOSED,
    EXPIRED
  }
}
