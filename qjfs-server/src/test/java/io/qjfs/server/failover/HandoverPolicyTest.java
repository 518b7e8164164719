package io.qjfs.server.failover;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.health.StorageReach;
import io.qjfs.journal.PeerView;
import io.qjfs.journal.protocol.PeerReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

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

  private static List<Long> collectHandoverMillis(
      LongUnaryOperator activeNodeCount, LongUnaryOperator standbyNodeCount) {
    var policy = new HandoverPolicy(Duration.ofSeconds(3), _ -> {});
    List<Long> handoverMillis = new ArrayList<>();
    for (long step = 0; step < 200; step++) {
      long millis = 50 * step;
      List<Long> values = createReach(standbyNodeCount, millis - REPORT_AGE_MILLIS).toValues();
      policy.checkActive(
          _ -> handoverMillis.add(millis),
          new PeerView(0, 0, List.of(new PeerReport("ns2", true, false, 0, values))),
          createReach(activeNodeCount, millis),
          MILLISECONDS.toNanos(millis));
    }
    return handoverMillis;
  }

  private static StorageReach createReach(LongUnaryOperator nodeCount, long millis) {
    return new StorageReach(nodeCount.applyAsLong(millis), nodeCount.applyAsLong(millis), 0, 0);
  }
}
