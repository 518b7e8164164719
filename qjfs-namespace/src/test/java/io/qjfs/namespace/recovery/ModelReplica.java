package io.qjfs.namespace.recovery;

/** A replica with the states and recovery rules of an Apache DataNode. */
final class ModelReplica {
  /** From best to worst. The ordinals are the codes of a full report. */
  enum State {
    FINALIZED,
    BEING_WRITTEN,
    AWAITING_RECOVERY
  }

  State state;
  long generationStamp;
  long length;

  /** The ID of the running recovery, or 0. */
  long recoveryId;

  /** The synced bytes that faults have left. A recovery that truncates does not lower it. */
  long survivingLength;

  ModelReplica(State state, long generationStamp, long length) {
    this.state = state;
    this.generationStamp = generationStamp;
    this.length = length;
  }

  /** Returns false where {@code initReplicaRecovery} throws. */
  boolean tryBeginRecovery(long blockStamp, long newRecoveryId) {
    if (generationStamp < blockStamp || Math.max(generationStamp, recoveryId) >= newRecoveryId) {
      return false;
    }
    recoveryId = newRecoveryId;
    return true;
  }

  /**
   * Returns false where {@code updateReplicaUnderRecovery} throws, which is after the new stamp.
   */
  boolean tryFinishRecovery(long newLength) {
    generationStamp = recoveryId;
    if (length < newLength) {
      return false;
    }
    state = State.FINALIZED;
    length = newLength;
    recoveryId = 0;
    return true;
  }
}
