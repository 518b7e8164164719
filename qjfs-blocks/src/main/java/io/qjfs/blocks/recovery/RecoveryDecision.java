package io.qjfs.blocks.recovery;

/**
 * How an attempt to recover a block ends.
 *
 * @param length the block's new length; 0 removes the block
 * @param holderKeys the nodes whose replicas have the stamp {@code recoveryId}; for a group by
 *     index, with 0 for none; never modified
 */
public record RecoveryDecision(
    long blockId, long recoveryId, Action action, long length, long[] holderKeys) {
  /** The edit that the namespace journals. */
  public enum Action {
    CLOSE,
    /** Starts an attempt that truncates the replicas to {@code length}. */
    TRUNCATE,
    /** Starts the same attempt with a new recovery ID. */
    RETRY
  }
}
