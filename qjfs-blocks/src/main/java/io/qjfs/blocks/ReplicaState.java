package io.qjfs.blocks;

/** What is known about one node's copy of a block. */
enum ReplicaState {
  /** An edit names the node as a pipeline target, and it has not reported a finalized copy. */
  EXPECTED,
  FINALIZED,
  /** Reported as being written or awaiting recovery. */
  UNFINALIZED,
  /** Failed checksum verification. */
  CORRUPT,
  /** Reported as deleted. Occurs in incremental reports, never in the index. */
  DELETED
}
