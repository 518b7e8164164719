package io.qjfs.simulation;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.Message;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.JournalConnection;
import io.qjfs.simulation.cluster.JournalNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Syncs on a majority take longer than the confirm timeout, but less than the commit timeout. */
class SlowSyncScenarioTest extends ScenarioTestBase {
  SlowSyncScenarioTest() {
    super(JournalOptions.DEFAULTS.confirmTimeout(), JournalOptions.DEFAULTS.commitTimeout());
  }

  @ParameterizedTest
  @ValueSource(longs = {2_200, 8_000})
  void standbyTakesOverIfTheActiveCouldCommit(long syncMillis) {
    cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onMessage(JournalConnection connection, Message message) {
            if ((message instanceof Message.NewEpoch || message instanceof Message.Append)
                && connection.getReceiver() instanceof JournalNode server
                && server != jn1) {
              server.stallDiskUntil(environment.getTimeNanos() + syncMillis * MILLISECOND);
            }
          }
        });
    List<String> edits = commitEdits(ns1, 1);
    ns1.node.kill();
    runUntil(ns2::isActive);
    assertThat(ns2.appliedEdits).isEqualTo(edits);
  }

  @ParameterizedTest
  @ValueSource(longs = {600, 2_200})
  void rejectionByAMinorityDoesNotEndAClaimThatWaitsForSyncs(long syncMillis) {
    cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onMessage(JournalConnection connection, Message message) {
            if (message instanceof Message.NewEpoch
                && connection.getReceiver() instanceof JournalNode server) {
              server.stallDiskUntil(environment.getTimeNanos() + syncMillis * MILLISECOND);
              // jn1 rejects the second copy at once, as if a rival had claimed that epoch first.
              connection.setNextCopyCount(server == jn1 ? 2 : 1);
            }
          }
        });

    ns1.node.kill();

    runUntil(ns2::isActive);
    assertThat(ns2.activeEpoch).isEqualTo(2);
  }
}
