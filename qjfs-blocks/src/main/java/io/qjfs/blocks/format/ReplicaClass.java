package io.qjfs.blocks.format;

import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.store.inode.BlockConstruction;

/**
 * How the reported content of a replica relates to its block. The class does not depend on the
 * node's liveness, nor on whether the report or the edit arrived first.
 */
public enum ReplicaClass {
  /** A target of the block's pipeline that has not reported a finalized replica. */
  EXPECTED,
  /** Finalized with the stamp and length of a complete block, or any replica of an open one. */
  VALID,
  /** A replica of an open block that would be valid, but that a lost edit may have rewritten. */
  UNVERIFIED,
  /** Finalized, and starts with the bytes of a complete block, but is longer or newer. */
  EXTENDED,
  /** Like {@link #EXTENDED}, but not finalized. */
  EXTENDED_OPEN,
  /** Has the stamp and length of a complete block, but is not finalized. */
  UNFINALIZED,
  /** Finalized with the stamp of a complete block and fewer bytes. Its report may only be late. */
  SHORTER,
  /** Has an older stamp, or lacks bytes in another way than {@link #SHORTER}. */
  OUTDATED,
  /** An edit that a rollback has lost may have replaced bytes of the block. */
  REWRITTEN,
  CORRUPT;

  /** Reads only the fields of {@code block} and {@code replica}. */
  public static ReplicaClass classifyReplica(BlockRecord block, Replica replica) {
    ReplicaState state = replica.state;
    boolean hasContent = state != ReplicaState.EXPECTED && state != ReplicaState.CORRUPT;
    boolean hasSameStamp = replica.generationStamp == block.generationStamp;
    if (replica.generationStamp > block.generationStamp && hasLostStamp(block, replica)) {
      return hasContent && !block.isComplete() ? UNVERIFIED : REWRITTEN;
    }
    if (!hasContent) {
      return state == ReplicaState.CORRUPT ? CORRUPT : hasSameStamp ? EXPECTED : OUTDATED;
    }
    if (replica.generationStamp < block.generationStamp) {
      return OUTDATED;
    }
    if (!block.isComplete()) {
      return VALID;
    }
    boolean isFinalized = state == ReplicaState.FINALIZED;
    long length = block.getReplicaLength(replica.index);
    if (replica.length < length) {
      return isFinalized && hasSameStamp ? SHORTER : OUTDATED;
    }
    if (hasSameStamp && replica.length == length) {
      return isFinalized ? VALID : UNFINALIZED;
    }
    return isFinalized ? EXTENDED : EXTENDED_OPEN;
  }

  /** Returns whether a newer replica's stamp fails to prove that it starts with the block. */
  private static boolean hasLostStamp(BlockRecord block, Replica replica) {
    if (block.layout != null) {
      // No edit appends to a group, so every replica is a prefix of what its writer has sent.
      return false;
    }
    var state =
        new GenerationStamps.BlockState(
            block.blockId, block.generationStamp, block.length, block.recoveryId);
    return block.stamps.mayBeRewritten(state, replica.generationStamp)
        && !block.forcedBlockIds.contains(block.blockId)
        && !hasImportedPipelineStamp(block, replica);
  }

  /** HDFS journals a pipeline's new stamp after the replicas adopt it, and gives it no tag. */
  private static boolean hasImportedPipelineStamp(BlockRecord block, Replica replica) {
    return block.blockId < BlockIds.FIRST_ID
        && GenerationStamps.findIncarnation(replica.generationStamp) == 0
        && !block.isComplete()
        && block.constructionState != BlockConstruction.State.UNDER_TRUNCATION;
  }

  /** Returns whether the replica holds, or is expected to hold, the block's current content. */
  public boolean isValid() {
    return this == VALID || this == EXPECTED || this == UNVERIFIED;
  }

  /** Returns whether a truncation to the block's length would make an invalid replica valid. */
  public boolean isRepairable() {
    return this == EXTENDED || this == EXTENDED_OPEN || this == UNFINALIZED;
  }

  public boolean mayBeRewritten() {
    return this == UNVERIFIED || this == REWRITTEN;
  }
}
