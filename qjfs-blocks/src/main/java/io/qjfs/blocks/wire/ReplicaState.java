package io.qjfs.blocks.wire;

/** What is known about one node's copy of a block. */
public enum ReplicaState {
  /** An edit names the node as a pipeline target, and it has not reported a finalized copy. */
  EXPECTED,
  FINALIZED,
  /** Reported as being written. */
  UNFINALIZED,
  /** Failed checksum verification. */
  CORRUPT,
  /** Was being written when its node stopped, so it may lack flushed bytes. */
  AWAITING_RECOVERY,
  /** Reported as deleted. Occurs in incremental reports, never in the index. */
  DELETED
}
