package io.qjfs.blocks.datanode;

import io.qjfs.common.Epochs;

/**
 * Encodes the txid with which an active claims a node. A node obeys the claim with the highest
 * txid, so any claim of an epoch exceeds all claims of earlier epochs. Thread-safe.
 */
public final class ClaimTxids {
  private static final int INDEX_BITS = 32;
  private static final long FIRST_ROLLBACK_EPOCH = Epochs.getFirstEpoch(1);

  /** Above every txid of release 0.3.0. */
  private static final long FIRST_WIDE_TXID = 1L << 57;

  /** After a rollback, an epoch takes up to 53 bits. */
  private static final long CLAIMS_PER_ROLLBACK_EPOCH = 1000;

  private volatile boolean isWide;

  /** Call it once no server of release 0.3.0, whose txids would be lower, can become active. */
  public void enableWideTxids() {
    isWide = true;
  }

  long computeTxid(long epoch, long claimIndex) {
    if (epoch < FIRST_ROLLBACK_EPOCH) {
      return (epoch << INDEX_BITS) + Math.min(claimIndex, (1L << INDEX_BITS) - 1);
    }
    return isWide
        ? FIRST_WIDE_TXID
            + epoch * CLAIMS_PER_ROLLBACK_EPOCH
            + Math.min(claimIndex, CLAIMS_PER_ROLLBACK_EPOCH - 1)
        : (FIRST_ROLLBACK_EPOCH << INDEX_BITS) + (epoch - FIRST_ROLLBACK_EPOCH);
  }
}
