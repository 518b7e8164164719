package io.qjfs.server.retry;

/** What the retry table knows about one call. */
public sealed interface RetryLookup {
  /** The call has an outcome. */
  record Recorded(byte[] outcome, boolean isCommitted) implements RetryLookup {}

  /** The call has no outcome in the table. */
  enum Absent implements RetryLookup {
    /** The call has never been executed. */
    NEW_CALL,
    /** The call may have been executed and evicted, so it must not be executed. */
    POSSIBLY_EVICTED,
    /** The call comes from a new client, and the table has no capacity for another client. */
    CLIENT_LIMIT_REACHED
  }
}
