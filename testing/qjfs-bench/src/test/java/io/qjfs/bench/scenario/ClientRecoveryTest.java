package io.qjfs.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.bench.driver.CallSpan;
import io.qjfs.bench.report.ScenarioResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientRecoveryTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void countsOnlyTheClientsThatWaitedDuringTheStall() {
    List<CallSpan> calls = new ArrayList<>();
    for (int index = 1; index <= 10; index++) {
      calls.add(new CallSpan(MILLISECOND, 10 * index * MILLISECOND, null));
    }
    calls.add(new CallSpan(-900 * MILLISECOND, -MILLISECOND, null));
    calls.add(new CallSpan(2000 * MILLISECOND, 2005 * MILLISECOND, null));
    var result = new ScenarioResult("test");

    ClientRecovery.putFigures(calls, 0, result);

    assertThat(result.getValue("clientsServedMs"))
        .hasToString("half 50.0, 90% 90.0, last 100.0, of 10");
  }

  @Test
  void dividesALatencyIntoConsecutiveParts() {
    // The call needs no handshake, so that step has ended before it was due.
    var steps =
        new CallSpan.Steps(
            MILLISECOND, 3 * MILLISECOND, 7 * MILLISECOND, 15 * MILLISECOND, -MILLISECOND);
    var result = new ScenarioResult("test");

    ClientRecovery.putFigures(List.of(new CallSpan(0, 31 * MILLISECOND, steps)), 0, result);

    assertThat(result.formatJson())
        .contains(
            "\"last\":{\"driver\":1.000,\"closing\":2.000,\"backoff\":4.000,\"connecting\":8.000,"
                + "\"authenticating\":0.000,\"backlog\":16.0}");
  }
}
