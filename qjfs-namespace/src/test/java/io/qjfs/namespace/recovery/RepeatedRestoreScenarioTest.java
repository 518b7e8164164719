package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.format.BlockIds;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import org.junit.jupiter.api.Test;

/** Two restores of one backup that draw the same incarnation. */
class RepeatedRestoreScenarioTest extends ModelScenario {
  private static final long INCARNATION = 1 << 20;

  private void restoreEmptyBackup() {
    cluster.beginRollback(0);
    cluster.getActive().beginBlockIds(INCARNATION);
  }

  @Test
  void secondRestoreAllocatesNoBlockIdThatAStorageNodeHolds() throws Exception {
    restoreEmptyBackup();
    cluster.advanceSeconds(10);
    assertThat(BlockIds.getWrapCount(createClosedFile(3).blockId)).isEqualTo(INCARNATION);

    restoreEmptyBackup();
    int refusalCount = 0;
    for (int step = 0; step < 100; step++) {
      cluster.runStep();
      try {
        throw new AssertionError(
            "Allocated blockId=" + new ModelFile(cluster, "/" + step, 1).blockId);
      } catch (RemoteError error) {
        refusalCount += error.hasType(ErrorType.RETRIABLE) ? 1 : 0;
      }
    }
    assertThat(refusalCount).isPositive();

    // IdFloorsTest shows that the active now starts a higher incarnation.
    cluster.getActive().beginBlockIds(2 * INCARNATION);
    assertThat(BlockIds.getWrapCount(createClosedFile(3).blockId)).isEqualTo(2 * INCARNATION);
  }
}
