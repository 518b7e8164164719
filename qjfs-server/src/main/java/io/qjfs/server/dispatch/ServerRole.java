package io.qjfs.server.dispatch;

/** How the server treats client calls. */
public sealed interface ServerRole {
  /** Serves calls. */
  record Active(long epoch) implements ServerRole {}

  /** Holds calls, because it expects to become the active shortly. */
  record Candidate() implements ServerRole {}

  /** Rejects calls, so that clients try another server. */
  record Standby() implements ServerRole {}
}
