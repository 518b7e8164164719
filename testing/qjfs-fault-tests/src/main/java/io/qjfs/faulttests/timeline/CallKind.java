package io.qjfs.faulttests.timeline;

/** The kinds of calls whose stalls and failures are reported separately. */
public enum CallKind {
  /** A metadata call of the stock client. */
  METADATA,
  /** A metadata call of a pipelined client, whose timeout is 1 s or 10 s. */
  PIPELINED,
  /** One create, append, flush, close, truncate, setReplication or delete of a file with data. */
  WRITE,
  /** A read of a whole file, with locations from the active. */
  READ,
  /** The same with Hadoop's provider for standby reads. */
  STANDBY_READ,
  /** The wait until a recovered or truncated file is closed. */
  RECOVERY
}
