package io.qjfs.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IncompleteBlockIndexTest {
  @Test
  void matchesMapWhenBlockIdsCollide() {
    IncompleteBlockIndex index = new IncompleteBlockIndex();
    Map<Long, Long> expected = new HashMap<>();
    Random random = new Random(1);
    for (long inodeId = 1; inodeId < 1000; inodeId++) {
      long blockId = random.nextLong(5) * IncompleteBlockIndex.SLOT_COUNT + random.nextInt(2);
      assertThat(index.findInodeId(blockId)).isEqualTo(expected.getOrDefault(blockId, 0L));
      if (expected.remove(blockId) == null) {
        index.addBlock(blockId, inodeId);
        expected.put(blockId, inodeId);
      } else {
        index.removeBlock(blockId);
      }
    }
  }
}
