package io.qjfs.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AuditBacklogTest {
  private static final byte[] RECORD = new byte[1000];

  private long timeNanos;
  private final AuditBacklog backlog = new AuditBacklog(() -> timeNanos);

  @Test
  void producerThatWaitsLosesNothingToADiskOfHalfItsRate() throws IOException {
    var buffer = new AuditBuffer(ByteBuffer.allocateDirect(1 << 20), "test");
    for (int step = 0; step < 1000; step++) {
      for (int index = 0; index < 100 && !backlog.isCongested(); index++) {
        assertThat(buffer.offerRecord(RECORD)).isTrue();
      }
      for (int index = 0; index < 50; index++) {
        assertThat(buffer.readRecord()).as("the disk is never idle").isNotNull();
      }
      buffer.releaseRecords(0, 0, 0);
      timeNanos += TimeUnit.MILLISECONDS.toNanos(100);
      backlog.recordSync(buffer);
    }
  }

  @Test
  void stalledDiskDelaysNothingAfterOneSecond() throws IOException {
    var buffer = new AuditBuffer(ByteBuffer.allocateDirect(1 << 20), "test");
    for (int index = 0; index < 600; index++) {
      assertThat(buffer.offerRecord(RECORD)).isTrue();
    }
    backlog.recordSync(buffer);
    assertThat(backlog.isCongested()).isTrue();
    timeNanos += TimeUnit.SECONDS.toNanos(1);
    assertThat(backlog.isCongested()).isFalse();
  }
}
