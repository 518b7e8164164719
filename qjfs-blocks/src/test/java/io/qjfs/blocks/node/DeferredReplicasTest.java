package io.qjfs.blocks.node;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.blocks.wire.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeferredReplicasTest {
  private static final long BLOCK_ID = 7;

  /** A restart point reads the minimum without the node's lock, and skips a node that has none. */
  @Test
  void keepsMinBlockIdUntilTheLastBatchIsApplied() {
    var deferred = new DeferredReplicas();
    var batch = new ReplicaBatch();
    batch.addReplica(BLOCK_ID, INITIAL_GENERATION_STAMP, 1, ReplicaState.FINALIZED, _ -> {});
    deferred.addReplica(batch, 0);

    List<Long> observedIds = new ArrayList<>();
    deferred.removeReplicas(BLOCK_ID, batch, _ -> observedIds.add(deferred.getMinBlockId()));

    assertThat(observedIds).containsExactly(BLOCK_ID);
    assertThat(deferred.getMinBlockId()).isEqualTo(Long.MAX_VALUE);
  }
}
