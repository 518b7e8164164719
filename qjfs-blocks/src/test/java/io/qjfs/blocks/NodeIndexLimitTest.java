package io.qjfs.blocks;

import static io.qjfs.store.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.store.BlockConstruction;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NodeIndexLimitTest {
  private static final int TARGET_COUNT = 512;

  @AutoClose private final TestServer server = new TestServer().finishEmptyLoad();

  /** Release 0.2.0 accepted such pipelines, so they can be in a checkpoint. */
  @Test
  void nodesThatOnlyEditsNameLeaveIndexesForRegistrations() {
    long blockId = BlockIds.FIRST_ID;
    for (long key = 1; key <= RowFormat.MAX_NODE_INDEX; key += TARGET_COUNT) {
      long[] targetKeys = LongStream.range(key, key + TARGET_COUNT).toArray();
      server.listener.onBlockAdded(
          blockId++, INITIAL_GENERATION_STAMP, 0, 3, BlockConstruction.ofTargets(targetKeys));
    }
    server.addCompleteBlock(blockId, 1);
    server.applyChanges();

    TestNode node = new TestNode(0, 0);
    node.storeReplica(blockId);
    server.joinNodes(List.of(node));
    assertThat(server.getLocations(blockId)).containsExactly(node.uuid);
  }
}
