package io.qjfs.storagesim;

/** State of a replica. The ordinal is the value in a block report. */
public enum ReplicaState {
  FINALIZED,
  BEING_WRITTEN;

  private static final ReplicaState[] VALUES = values();

  static ReplicaState fromOrdinal(int ordinal) {
    if (ordinal < 0 || ordinal >= VALUES.length) {
      throw new IllegalArgumentException("Unknown replica state: ordinal=" + ordinal);
    }
    return VALUES[ordinal];
  }
}
