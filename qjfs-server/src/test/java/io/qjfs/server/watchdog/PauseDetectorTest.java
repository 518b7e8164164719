package io.qjfs.server.watchdog;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.server.failover.Replacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  private boolean isStopped = true;
  private final PauseDetector detector = new PauseDetector(Duration.ofMillis(400), () -> isStopped);

  @Test
  void reportsEachStopOnce() {
    assertThat(simulatePause(Replacement.READY, 1000)).containsExactly(50L);
    assertThat(simulatePause(Replacement.READY, 1000)).containsExactly(50L);
  }

  @Test
  void shortStopsDoNotAccumulate() {
    for (int count = 0; count < 100; count++) {
      assertThat(simulatePause(Replacement.READY, 4)).isEmpty();
    }
  }

  @Test
  void waitsForTheLeaseToExpireUnlessTheProcessIsStopped() {
    isStopped = false;
    assertThat(simulatePause(Replacement.READY, 1000)).containsExactly(500L);
  }

  @Test
  void waitsForTheLeaseToExpireUnlessAStandbyIsReady() {
    assertThat(simulatePause(Replacement.UNREADY, 1000)).containsExactly(500L);
  }

  @Test
  void neverReportsTheOnlyServer() {
    assertThat(simulatePause(Replacement.NONE, 1000)).isEmpty();
  }

  /** Returns the silence at each report, in milliseconds. */
  private List<Long> simulatePause(Replacement replacement, int tickCount) {
    detector.recordHeartbeat(replacement);
    List<Long> reports = new ArrayList<>();
    for (int tick = 0; tick < tickCount; tick++) {
      if (detector.recordSilentTick()) {
        reports.add(detector.getSilence().toMillis());
      }
    }
    return reports;
  }
}
