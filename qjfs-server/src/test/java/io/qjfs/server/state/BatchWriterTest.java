package io.qjfs.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.server.retry.ClientKey;
import io.qjfs.server.retry.RequestFingerprint;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.server.retry.RetryLookup;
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

  @AutoClose private final ReplicatedState state = createState(table);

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

  @Test
  void tableGrowsForTheOutcomesOfThreeMinutesAndShrinksAfterwards() {
    RetryTable growing = new RetryTable(new RetryLimits(100, 100, 1000, 0, 1 << 20));
    try (ReplicatedState growingState = createState(growing)) {
      for (int callId = 0; callId < 6000; callId++) {
        writeCall(growingState, callId, 100);
        assertThat(growing.findCall(KEY, Math.max(0, callId - 1800), true))
            .isInstanceOf(RetryLookup.Recorded.class);
        assertThat(growing.getOutcomeCount()).isLessThanOrEqualTo(2400);
      }
      for (int callId = 6000; callId < 9000; callId++) {
        writeCall(growingState, callId, 10_000);
      }
      assertThat(growing.getOutcomeCount()).isEqualTo(100);
    }
  }

  @Test
  void recentOutcomesAreEvictedAtTheirSizeLimit() {
    int entryBytes = RetryTable.MIN_ENTRY_BYTES + 2 + RequestFingerprint.SIZE_BYTES;
    RetryTable growing = new RetryTable(new RetryLimits(100, 100, 1000, 0, 500L * entryBytes));
    try (ReplicatedState growingState = createState(growing)) {
      for (int callId = 0; callId < 1000; callId++) {
        writeCall(growingState, callId, 1);
      }
      assertThat(growing.getOutcomeCount()).isEqualTo(500);
      assertThat(growing.findCall(KEY, 499, true)).isEqualTo(RetryLookup.Absent.POSSIBLY_EVICTED);
    }
  }

  private static void writeCall(ReplicatedState state, int callId, long elapsedMillis) {
    BatchWriter writer = new BatchWriter(state);
    writer.beginBatch(elapsedMillis);
    var fingerprint = RequestFingerprint.create(1, state.getRetryTable().getServiceMillis(), 0);
    writer.addCallEdit(KEY, callId, fingerprint.appendTo(new byte[2]), ByteBuffer.allocate(0));
    state.commitBatches(writer.sealBatch().getLastTxid());
  }

  private static ReplicatedState createState(RetryTable table) {
    return new ReplicatedState(
        NamespaceStore.createEmpty(
            1 << 26, BlockListener.NONE, new InodeAttributes("root", "root", 0755, 0, 0)),
        table);
  }
}
