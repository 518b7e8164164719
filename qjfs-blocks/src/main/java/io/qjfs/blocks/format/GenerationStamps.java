package io.qjfs.blocks.format;

import static io.qjfs.blocks.format.BlockIds.mixBits;

import io.qjfs.common.Epochs;

/**
 * Allocates generation stamps that show whether a replica still starts with its block's bytes.
 *
 * <p>After a rollback, a replica can be newer than its block, and only its stamp tells what the
 * lost edits did to it. A stamp is {@code sequence << 20 | encodedTag}, and a tag is {@code
 * contentVersion << 4 | branchIndex}:
 *
 * <ul>
 *   <li>An append or a recovery keeps the tag.
 *   <li>A truncation adds an even offset to the content version.
 *   <li>A block's first stamp after a rollback starts a branch, whose appends differ from the lost
 *       ones. It adds an odd hash of the block's stamp and length to the content version. The
 *       branch index separates restores of one backup.
 * </ul>
 *
 * <p>See journal/bugs/restored-file-content.md.
 *
 * @param incarnation the incarnation of the active's epoch
 * @param floor the value to which that incarnation has raised the stamp counter
 */
public record GenerationStamps(long incarnation, long floor) {
  private static final int TAG_BITS = 20;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;
  private static final int BRANCH_BITS = 4;
  private static final int BRANCH_MASK = (1 << BRANCH_BITS) - 1;
  private static final int VERSION_MASK = TAG_MASK & ~BRANCH_MASK;
  private static final int INCARNATION_SHIFT = 34;

  /** The journaled state of a block. {@code recoveryId} is 0 unless it is under recovery. */
  public record BlockState(long blockId, long generationStamp, long length, long recoveryId) {}

  public static GenerationStamps forIncarnation(long incarnation) {
    return new GenerationStamps(incarnation, incarnation << INCARNATION_SHIFT);
  }

  /** Returns the highest incarnation whose floor {@code stamp} has reached. */
  public static long findIncarnation(long stamp) {
    return stamp >>> INCARNATION_SHIFT;
  }

  /** Returns whether a block has had no new stamp since the last rollback. */
  public boolean predatesRollback(long blockId, long stamp) {
    return BlockIds.getWrapCount(blockId) < incarnation && stamp < floor;
  }

  /**
   * Returns a stamp above {@code lastStamp}.
   *
   * @param replicaStamp the highest reported stamp; needed only if {@link #predatesRollback}
   * @param isTruncation whether the replicas will lose journaled bytes
   */
  public long computeNextStamp(
      long lastStamp, BlockState block, long replicaStamp, boolean isTruncation) {
    long previousStamp = Math.max(block.generationStamp, block.recoveryId);
    int tag = decodeTag(previousStamp);
    if (predatesRollback(block.blockId, previousStamp)) {
      int version = isBranchTag(block, tag) ? tag : tag + computeBranchOffset(block);
      int branchIndex =
          replicaStamp > block.generationStamp ? decodeTag(replicaStamp) + 1 : (int) incarnation;
      tag = (version & VERSION_MASK) | (branchIndex & BRANCH_MASK);
    }
    if (isTruncation) {
      tag += (4 * (int) mixBits(incarnation) + 2) << BRANCH_BITS;
    }
    return encodeStamp((lastStamp >>> TAG_BITS) + 1, tag);
  }

  /** Returns whether a lost edit may have replaced bytes of {@code block} in a replica. */
  boolean mayBeRewritten(BlockState block, long replicaStamp) {
    if (replicaStamp <= block.generationStamp || isFromThisIncarnation(replicaStamp)) {
      return false;
    }
    int tag = decodeTag(replicaStamp);
    return tag != decodeTag(block.generationStamp)
        && !isBranchTag(block, tag)
        && !isRecoveryTag(block, tag);
  }

  /** Such a stamp is not lost, so it needs no tag, which earlier releases do not allocate. */
  private boolean isFromThisIncarnation(long stamp) {
    return stamp >= floor && findIncarnation(stamp - floor) < Epochs.MIN_STRIDE;
  }

  private static boolean isBranchTag(BlockState block, int tag) {
    return hasSameVersion(tag, decodeTag(block.generationStamp) + computeBranchOffset(block));
  }

  /** Returns whether {@code tag} stems from a lost attempt of the block's running truncation. */
  private boolean isRecoveryTag(BlockState block, int tag) {
    int recoveryTag = decodeTag(block.recoveryId);
    if (block.recoveryId < floor) {
      return block.recoveryId != 0 && tag == recoveryTag;
    }
    return !hasSameVersion(tag, decodeTag(block.generationStamp))
        && (hasSameVersion(tag, recoveryTag)
            || hasSameVersion(tag, recoveryTag - computeBranchOffset(block)));
  }

  private static boolean hasSameVersion(int tag, int otherTag) {
    return ((tag ^ otherTag) & VERSION_MASK) == 0;
  }

  /** Includes the length, because some clients append without a new stamp. */
  private static int computeBranchOffset(BlockState block) {
    return ((int) mixBits(mixBits(block.generationStamp) + block.length) | 1) << BRANCH_BITS;
  }

  /** The multiplier gives the consecutive stamps of earlier releases unrelated tags. */
  private static int computeMultiplier(long sequence) {
    return (int) mixBits(~sequence) | 1;
  }

  private static int decodeTag(long stamp) {
    return ((int) stamp * computeMultiplier(stamp >>> TAG_BITS)) & TAG_MASK;
  }

  private static long encodeStamp(long sequence, int tag) {
    int multiplier = computeMultiplier(sequence);
    // Newton's iteration for the modular inverse doubles the number of correct bits.
    int inverse = multiplier;
    for (int bitCount = 3; bitCount < TAG_BITS; bitCount *= 2) {
      inverse *= 2 - multiplier * inverse;
    }
    int encodedTag = (tag * inverse) & TAG_MASK;
    return (sequence << TAG_BITS) | encodedTag;
  }
}
