package io.qjfs.blocks.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.Epochs;
import io.qjfs.store.inode.BlockConstruction;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The class of each kind of replica, for a block of 100 bytes that predates a rollback. */
class ReplicaClassTest {
  private static final long STAMP = 2000;
  private static final long LENGTH = 100;

  enum Stamp {
    OLDER,
    SAME,
    APPENDED,
    TRUNCATED,
    UNTAGGED;

    long computeValue(long blockId) {
      var state = new GenerationStamps.BlockState(blockId, STAMP, LENGTH, 0);
      return switch (this) {
        case OLDER -> STAMP - 1;
        case SAME -> STAMP;
        case APPENDED, TRUNCATED ->
            GenerationStamps.forIncarnation(0).computeNextStamp(STAMP, state, 0, this == TRUNCATED);
        case UNTAGGED -> STAMP + 1;
      };
    }
  }

  private static ReplicaClass classifyReplica(
      long blockId,
      BlockConstruction.State construction,
      ReplicaState state,
      Stamp stamp,
      long length,
      Set<Long> forcedBlockIds) {
    var block = new BlockRecord();
    block.resetBlock(blockId);
    block.generationStamp = STAMP;
    block.length = LENGTH;
    block.constructionState = construction;
    block.stamps = GenerationStamps.forIncarnation(Epochs.MIN_STRIDE);
    block.forcedBlockIds = forcedBlockIds;
    // The class does not depend on the node.
    var replica = new Replica(null);
    replica.setContent(state, stamp.computeValue(blockId), length);
    return ReplicaClass.classifyReplica(block, replica);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
# state           | stamp     | 99 bytes  | 100 bytes     | 101 bytes     | open block
FINALIZED         | OLDER     | OUTDATED  | OUTDATED      | OUTDATED      | OUTDATED
FINALIZED         | SAME      | SHORTER   | VALID         | EXTENDED      | VALID
FINALIZED         | APPENDED  | OUTDATED  | EXTENDED      | EXTENDED      | VALID
FINALIZED         | TRUNCATED | REWRITTEN | REWRITTEN     | REWRITTEN     | UNVERIFIED
FINALIZED         | UNTAGGED  | REWRITTEN | REWRITTEN     | REWRITTEN     | UNVERIFIED
UNFINALIZED       | OLDER     | OUTDATED  | OUTDATED      | OUTDATED      | OUTDATED
UNFINALIZED       | SAME      | OUTDATED  | UNFINALIZED   | EXTENDED_OPEN | VALID
UNFINALIZED       | APPENDED  | OUTDATED  | EXTENDED_OPEN | EXTENDED_OPEN | VALID
UNFINALIZED       | TRUNCATED | REWRITTEN | REWRITTEN     | REWRITTEN     | UNVERIFIED
AWAITING_RECOVERY | OLDER     | OUTDATED  | OUTDATED      | OUTDATED      | OUTDATED
AWAITING_RECOVERY | SAME      | OUTDATED  | UNFINALIZED   | EXTENDED_OPEN | VALID
AWAITING_RECOVERY | APPENDED  | OUTDATED  | EXTENDED_OPEN | EXTENDED_OPEN | VALID
AWAITING_RECOVERY | TRUNCATED | REWRITTEN | REWRITTEN     | REWRITTEN     | UNVERIFIED
EXPECTED          | OLDER     | OUTDATED  | OUTDATED      | OUTDATED      | OUTDATED
EXPECTED          | SAME      | EXPECTED  | EXPECTED      | EXPECTED      | EXPECTED
EXPECTED          | APPENDED  | OUTDATED  | OUTDATED      | OUTDATED      | OUTDATED
EXPECTED          | TRUNCATED | REWRITTEN | REWRITTEN     | REWRITTEN     | REWRITTEN
CORRUPT           | OLDER     | CORRUPT   | CORRUPT       | CORRUPT       | CORRUPT
CORRUPT           | SAME      | CORRUPT   | CORRUPT       | CORRUPT       | CORRUPT
CORRUPT           | APPENDED  | CORRUPT   | CORRUPT       | CORRUPT       | CORRUPT
CORRUPT           | TRUNCATED | REWRITTEN | REWRITTEN     | REWRITTEN     | REWRITTEN
""")
  void classifiesByStateStampAndLength(
      ReplicaState state,
      Stamp stamp,
      ReplicaClass ifShorter,
      ReplicaClass ifEqual,
      ReplicaClass ifLonger,
      ReplicaClass ifOpen) {
    List<Long> lengths = List.of(LENGTH - 1, LENGTH, LENGTH + 1);
    assertThat(lengths)
        .map(length -> classifyReplica(BlockIds.FIRST_ID, null, state, stamp, length, Set.of()))
        .containsExactly(ifShorter, ifEqual, ifLonger);
    for (BlockConstruction.State construction : BlockConstruction.State.values()) {
      assertThat(lengths)
          .map(
              length ->
                  classifyReplica(BlockIds.FIRST_ID, construction, state, stamp, length, Set.of()))
          .containsOnly(ifOpen);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
# construction     | imported   | forced
                   | REWRITTEN  | EXTENDED
UNDER_CONSTRUCTION | VALID      | VALID
UNDER_RECOVERY     | VALID      | VALID
UNDER_TRUNCATION   | UNVERIFIED | VALID
""")
  void acceptsAnUntaggedStampFromAnHdfsPipelineOrTheOperator(
      BlockConstruction.State construction, ReplicaClass ifImported, ReplicaClass ifForced) {
    assertThat(
            classifyReplica(
                1, construction, ReplicaState.FINALIZED, Stamp.UNTAGGED, LENGTH, Set.of()))
        .isEqualTo(ifImported);
    long blockId = BlockIds.FIRST_ID;
    assertThat(
            classifyReplica(
                blockId,
                construction,
                ReplicaState.FINALIZED,
                Stamp.UNTAGGED,
                LENGTH,
                Set.of(blockId)))
        .isEqualTo(ifForced);
  }
}
