package io.qjfs.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.server.status.NamespaceServerStatus.ClientPhases;
import org.junit.jupiter.api.Test;

class ClientPhaseMeterTest {
  private static final long PROMOTION_NANOS = 1_000_000;

  private final ClientPhaseMeter meter = new ClientPhaseMeter(PROMOTION_NANOS);

  @Test
  void measuresEachPhaseFromThePromotion() {
    for (int step = 0; step <= 100; step++) {
      meter.recordConnectionCount(50 + step, PROMOTION_NANOS + 1000L * step);
    }
    meter.recordConnectionCount(140, PROMOTION_NANOS + 500_000);
    meter.recordRetriedCall(PROMOTION_NANOS + 20_000, PROMOTION_NANOS + 50_000);
    meter.recordRetriedCall(PROMOTION_NANOS + 7_000, PROMOTION_NANOS + 9_000);

    assertThat(meter.getPhases(5)).isEqualTo(new ClientPhases(7, 90, 30, 5, 100));
  }

  @Test
  void excludesTheTimeForWhichACandidateHeldACall() {
    meter.recordConnectionCount(1, PROMOTION_NANOS);
    meter.recordRetriedCall(0, PROMOTION_NANOS + 4_000);

    assertThat(meter.getPhases(0)).isEqualTo(new ClientPhases(0, 0, 4, 0, 0));
  }
}
