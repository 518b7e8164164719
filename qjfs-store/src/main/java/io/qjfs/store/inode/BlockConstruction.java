package io.qjfs.store.inode;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * State of a block that is not complete. Only the last block of an open file can have one.
 *
 * @param state why the block is not complete
 * @param recoveryId generation stamp that a recovery will assign, or 0
 * @param excessBytes bytes beyond the recorded length that a truncation will remove, or that the
 *     writer has stated and the replicas may lack, or 0
 * @param targetKeys keys of the storage nodes expected to hold replicas; never modified
 */
public record BlockConstruction(State state, long recoveryId, long excessBytes, long[] targetKeys) {
  private static final State[] STATES = State.values();

  /** The ordinals are part of the edit and checkpoint formats. */
  public enum State {
    UNDER_CONSTRUCTION,
    UNDER_RECOVERY,
    /** Under a recovery that truncates the replicas to the block's recorded length. */
    UNDER_TRUNCATION
  }

  public BlockConstruction(State state, long recoveryId, long[] targetKeys) {
    this(state, recoveryId, 0, targetKeys);
  }

  /** Returns the state of a block that a client writes to {@code targetKeys}. */
  public static BlockConstruction ofTargets(long... targetKeys) {
    return new BlockConstruction(State.UNDER_CONSTRUCTION, 0, targetKeys);
  }

  /** Returns the number of bytes that a truncation will remove, or 0. */
  public long getTruncatedBytes() {
    return state == State.UNDER_TRUNCATION ? excessBytes : 0;
  }

  /** Returns 1 to 3. The formats use 0 for a complete block. */
  int getStateCode() {
    return state.ordinal() + 1;
  }

  static BlockConstruction fromStateCode(
      int stateCode, long recoveryId, long excessBytes, long[] targetKeys) {
    return new BlockConstruction(STATES[stateCode - 1], recoveryId, excessBytes, targetKeys);
  }

  public static void writeOptional(@Nullable BlockConstruction construction, ByteWriter output) {
    if (construction == null) {
      output.writeByte(0);
      return;
    }
    output.writeByte(construction.getStateCode());
    output.writeVarint(construction.recoveryId);
    output.writeVarint(construction.excessBytes);
    output.writeVarint(construction.targetKeys.length);
    for (long targetKey : construction.targetKeys) {
      output.writeLong(targetKey);
    }
  }

  public static @Nullable BlockConstruction readOptional(ByteReader input) {
    int stateCode = input.readBoundedInt("blockState", STATES.length);
    if (stateCode == 0) {
      return null;
    }
    long recoveryId = input.readVarint();
    long excessBytes = input.readVarint();
    long[] targetKeys =
        new long[input.readBoundedInt("targetCount", input.getRemainingBytes() / Long.BYTES)];
    for (int i = 0; i < targetKeys.length; i++) {
      targetKeys[i] = input.readLong();
    }
    return fromStateCode(stateCode, recoveryId, excessBytes, targetKeys);
  }
}
