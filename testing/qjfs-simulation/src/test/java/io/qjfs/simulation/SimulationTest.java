package io.qjfs.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 2_000;
  private static final int MEMBER_SEED_COUNT = 200;

  @Test
  void keepsEveryPromiseAndReachesEveryPath() {
    SimulationRunner.Result result = SimulationRunner.runSeeds(0, SEED_COUNT);
    if (!result.failures().isEmpty()) {
      throw result.failures().getFirst();
    }
    Map<String, Long> counts = new TreeMap<>(result.counts());
    counts.remove("run.failed_seeds");
    // Only a digest mismatch causes this.
    counts.remove("journal.step_down_restarted");
    assertThat(counts)
        .doesNotContainValue(0L)
        .containsEntry("run.seeds", (long) SEED_COUNT)
        .containsKeys(
            "client.read_checked",
            "client.read_before_acknowledgement",
            "forwarding.success",
            "forwarding.failure",
            "forwarding.disconnect",
            "forwarding.directcontact",
            "handover.storage_nodes",
            "handover.journal_round_trip",
            "checkpoint.purge_checked",
            "standby.confirmed",
            "standby.refused",
            "fault.forgotten_rollback",
            "copy.completed",
            "copy.local_checkpoint",
            "copy.abandoned",
            "copy.undo_chunk",
            "replay.compacted",
            "replay.plain",
            "method.getQuotaUsage",
            "client.outcome_evicted",
            "storage.replica_deleted",
            "storage.internal_block_copied",
            "storage.internal_block_reconstructed",
            "disk.sync_failed");
  }

  @Test
  void keepsEveryPromiseWhileTheMembersChange() {
    SimulationRunner.Result result =
        SimulationRunner.runSeeds(Simulation.FIRST_MEMBER_SEED, MEMBER_SEED_COUNT);
    if (!result.failures().isEmpty()) {
      throw result.failures().getFirst();
    }
    assertThat(result.counts())
        .containsKeys(
            "members.abandoned",
            "members.size_2",
            "members.size_3",
            "members.size_4",
            "members.size_5",
            "checkpoint.purge_checked",
            "fault.old_disk",
            "fault.empty_disk");
  }

  @Test
  void seedReproducesItsTrace() {
    for (long seed = 0; seed < 8; seed++) {
      assertThat(Arrays.mismatch(recordTrace(seed), recordTrace(seed)))
          .as("seed=%d", seed)
          .isEqualTo(-1);
    }
  }

  private static byte[] recordTrace(long seed) {
    ByteArrayOutputStream trace = new ByteArrayOutputStream();
    Simulation.runSeed(seed, new PrintStream(trace, false, StandardCharsets.UTF_8));
    assertThat(trace.size()).isPositive();
    return trace.toByteArray();
  }
}
