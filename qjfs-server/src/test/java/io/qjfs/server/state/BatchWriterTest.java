package io.qjfs.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.server.retry.ClientKey;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.InodeAttributes;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BatchWriterTest {
  private static final ClientKey KEY = ClientKey.of(1, 2, "alice");

  private final RetryTable table = new RetryTable(new RetryLimits(100, 100, 1000));

  @AutoClose
  private final ReplicatedState state =
      new ReplicatedState(
          NamespaceStore.createEmpty(
              1 << 26, BlockListener.NONE, new InodeAttributes("root", "root", 0755, 0, 0)),
          table);

  @Test
  void tableAboveALoweredLimitShrinksInBoundedSteps() {
    int callId = 0;
    while (callId < 50_000) {
      table.recordOutcome(KEY, callId++, ByteBuffer.allocate(2), 0, 2);
    }
    BatchWriter writer = new BatchWriter(state);
    while (table.exceedsLimits()) {
      long previousCount = table.getOutcomeCount();
      writer.beginBatch(0);
      writer.addCallEdit(KEY, callId++, new byte[2], ByteBuffer.allocate(0));
      state.commitBatches(writer.sealBatch().getLastTxid());
      assertThat(previousCount - table.getOutcomeCount()).isBetween(1L, 2000L);
    }
    assertThat(table.getOutcomeCount()).isEqualTo(100);
  }
}
