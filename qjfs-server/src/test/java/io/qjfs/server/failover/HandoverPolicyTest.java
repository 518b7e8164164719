package io.qjfs.server.failover;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.health.StorageCoverage;
import io.qjfs.journal.PeerView;
import io.qjfs.journal.protocol.PeerReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The standby's reports are 400 ms old, the sum of the periods on their way. */
class HandoverPolicyTest {
  private static final long REPORT_AGE_MILLIS = 400;
  private static final LongUnaryOperator ALL_NODES = _ -> 3000;

  /** From the time 0 on, the nodes become overdue within one heartbeat interval. */
  private static final LongUnaryOperator LOST_NODES = millis -> Math.clamp(3000 - millis, 0, 3000);

  @Test
  void activeThatAloneLosesTheStorageNodesHandsOver() {
    assertThat(collectHandoverMillis(LOST_NODES, ALL_NODES).getFirst()).isBetween(1000L, 1200L);
  }

  @Test
  void lossOfTheStorageNodesByBothServersCausesNoHandover() {
    assertThat(collectHandoverMillis(LOST_NODES, LOST_NODES)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "100000, 25000, 0, true",
    "100000, 24000, 0, false",
    "1000, 1000, 0, true",
    "900, 900, 0, false",
    "100000, 50000, 300, false"
  })
  void activeHandsOverToAFastStandbyThatForwardsMuchOfItsLoad(
      long callRate, long forwardedRate, long standbyRoundTripMillis, boolean expectsHandover) {
    var policy = new HandoverPolicy(Duration.ofSeconds(3), _ -> {});
    assertThat(startsHandover(policy, callRate, forwardedRate, standbyRoundTripMillis))
        .isEqualTo(expectsHandover);
  }

  @Test
  void formerActiveClaimsTheRoleOnlyForClearlyMoreCalls() {
    var policy = new HandoverPolicy(Duration.ofSeconds(3), _ -> {});
    assertThat(policy.filterForwardedRate(50_000, 0)).isEqualTo(50_000);
    assertThat(startsHandover(policy, 100_000, 40_000, 0)).isTrue();

    assertThat(policy.filterForwardedRate(60_000, MINUTES.toNanos(9))).isZero();
    assertThat(policy.filterForwardedRate(61_000, MINUTES.toNanos(9))).isEqualTo(61_000);
    assertThat(policy.filterForwardedRate(60_000, MINUTES.toNanos(11))).isEqualTo(60_000);
  }

  private static boolean startsHandover(
      HandoverPolicy policy, long callRate, long forwardedRate, long standbyRoundTripMillis) {
    StorageCoverage coverage = createCoverage(ALL_NODES, 0);
    List<Long> values = new ArrayList<>(coverage.toValues());
    values.addAll(List.of(0L, forwardedRate));
    var standby =
        new PeerReport("ns2", true, false, MILLISECONDS.toNanos(standbyRoundTripMillis), values);
    List<String> successorIds = new ArrayList<>();
    for (long millis = 0; millis <= 500; millis += 50) {
      assertThat(successorIds).isEmpty();
      policy.checkActive(
          successorIds::add,
          new PeerView(0, 0, List.of(standby)),
          coverage,
          callRate,
          MILLISECONDS.toNanos(millis));
    }
    return !successorIds.isEmpty();
  }

  private static List<Long> collectHandoverMillis(
      LongUnaryOperator activeNodeCount, LongUnaryOperator standbyNodeCount) {
    var policy = new HandoverPolicy(Duration.ofSeconds(3), _ -> {});
    List<Long> handoverMillis = new ArrayList<>();
    for (long step = 0; step < 200; step++) {
      long millis = 50 * step;
      List<Long> values = createCoverage(standbyNodeCount, millis - REPORT_AGE_MILLIS).toValues();
      policy.checkActive(
          _ -> handoverMillis.add(millis),
          new PeerView(0, 0, List.of(new PeerReport("ns2", true, false, 0, values))),
          createCoverage(activeNodeCount, millis),
          0,
          MILLISECONDS.toNanos(millis));
    }
    return handoverMillis;
  }

  private static StorageCoverage createCoverage(LongUnaryOperator nodeCount, long millis) {
    return new StorageCoverage(nodeCount.applyAsLong(millis), nodeCount.applyAsLong(millis), 0, 0);
  }
}
