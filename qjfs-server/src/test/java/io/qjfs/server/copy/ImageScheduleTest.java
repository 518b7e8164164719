package io.qjfs.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.ClusterIdentity;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ImageScheduleTest {
  private static final long GIB = 1L << 30;

  private final ImageSchedule schedule = new ImageSchedule();

  private static CheckpointInfo createInfo(long txid, long sizeBytes) {
    return new CheckpointInfo("cluster", ClusterIdentity.LEGACY, 1, txid, 0, 0, sizeBytes, 1);
  }

  @Test
  void storesOneImageAfterEachCheckpoint() {
    assertThat(schedule.tryBeginImage(createInfo(0, GIB), Optional.empty(), GIB, 4 * GIB))
        .isFalse();
    assertThat(schedule.tryBeginImage(createInfo(10, GIB), Optional.empty(), GIB, 4 * GIB))
        .isTrue();
    assertThat(schedule.tryBeginImage(createInfo(10, GIB), Optional.empty(), GIB, 4 * GIB))
        .isFalse();
    assertThat(
            schedule.tryBeginImage(
                createInfo(20, GIB), Optional.of(createInfo(19, GIB)), GIB, 4 * GIB))
        .isTrue();
  }

  @Test
  void keepsCurrentImageAfterRestart() {
    assertThat(
            schedule.tryBeginImage(
                createInfo(10, GIB), Optional.of(createInfo(10, GIB)), GIB, 4 * GIB))
        .isFalse();
  }

  @Test
  void leavesRoomForCheckpoints() {
    assertThat(schedule.tryBeginImage(createInfo(10, GIB), Optional.empty(), GIB, 4 * GIB - 1))
        .isFalse();
  }

  @Test
  void skipsSmallNamespace() {
    assertThat(schedule.tryBeginImage(createInfo(10, GIB / 8), Optional.empty(), GIB, 4 * GIB))
        .isFalse();
  }
}
