package io.qjfs.faulttests.faults;

/** The faults of {@link FaultInjector}. */
public enum FaultType {
  /** SIGKILL of one node. */
  KILL,
  /** SIGTERM of one server. */
  TERMINATE,
  /** SIGKILL of every node at once. */
  KILL_ALL,
  /** SIGKILL of random servers, which also lose their marks. */
  REBOOT,
  /** SIGSTOP of one node and its watchdog, so that its connections stay open. */
  FREEZE,
  /** SIGSTOP of a namespace server's JVM, whose watchdog resets its connections. */
  FREEZE_JVM,
  /** The same several times, each ending at about the time of the resets. */
  SHORT_FREEZES,
  /** A planned failover. */
  HANDOVER,
  /** One server loses its links to random peers. */
  PARTITION,
  /** One server can only send or only receive. */
  ONE_WAY_PARTITION,
  /** The active hears no journal server until it has timed out, but still hears its clients. */
  ISOLATED_ACTIVE,
  /** The active is cut from the storage nodes for long enough to hand over. */
  STORAGE_PARTITION,
  /** The active is cut from the clients for long enough that a standby forwards their calls. */
  CLIENT_PARTITION,
  /** The round trips of one server take 300 ms longer. */
  SLOW_NETWORK,
  /** Replies to clients are discarded, and then their connections are reset. */
  LOST_REPLIES,
  /** The connections of one server are reset. */
  RESET,
  /** A majority of the journal servers is killed, frozen or isolated. */
  QUORUM_LOSS,
  /** Each sync of one or two servers takes up to 500 ms. */
  SLOW_DISK,
  /** Each sync of one or two servers fails with EIO. */
  FAILING_DISK,
  /** Each write of one or two servers fails with ENOSPC. */
  FULL_DISK,
  /** A server returns with an empty disk. */
  WIPE,
  /** A server returns with an old copy of its disk. Without such a copy, this makes one. */
  OLD_DISK,
  /** A server returns with one inverted bit in a random file. */
  BIT_FLIP,
  /** A journal server returns without the last bytes of its log. */
  TORN_TAIL;

  public boolean isDataLoss() {
    return this == WIPE || this == OLD_DISK || this == BIT_FLIP || this == TORN_TAIL;
  }

  public boolean needsDiskFaults() {
    return this == SLOW_DISK || this == FAILING_DISK || this == FULL_DISK;
  }
}
