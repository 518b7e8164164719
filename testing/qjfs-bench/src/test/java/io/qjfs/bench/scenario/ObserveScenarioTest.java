package io.qjfs.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ObserveScenarioTest {
  @Test
  void onlyTheFirstPromptTakeoverBelongsToAFault() {
    assertThat(
            ObserveScenario.mergeEventTimes(
                new TreeSet<>(List.of(10_000L, 50_000L)),
                List.of(5000L, 10_300L, 12_000L, 70_000L)))
        .containsExactly(5000L, 10_000L, 12_000L, 50_000L, 70_000L);
  }

  @Test
  void windowsOfCloseEventsMeetHalfway() {
    List<Long> times = List.of(10_000L, 12_000L, 50_000L);
    assertThat(
            IntStream.rangeClosed(0, 3)
                .mapToLong(index -> ObserveScenario.getWindowStartMillis(times, index)))
        .containsExactly(5000L, 11_000L, 45_000L, Long.MAX_VALUE);
  }
}
