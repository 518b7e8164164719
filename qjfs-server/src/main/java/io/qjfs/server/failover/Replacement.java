package io.qjfs.server.failover;

/** The server that clients would find if they left this one. */
public enum Replacement {
  /** This server is the active, and no standby runs. */
  NONE,
  /** A standby would take over, but could not serve at once. */
  UNREADY,
  /** A standby can serve at once, or this server is not the active. */
  READY
}
