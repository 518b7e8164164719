package io.qjfs.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.Epochs;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.JournalStatuses;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForcedClaimPlanTest {
  private static final LogPosition EMPTY = LogPosition.ORIGIN;

  private LogPosition[] logEnds = {EMPTY, new LogPosition(2, 90), new LogPosition(3, 80)};
  private LogPosition claimant = EMPTY;
  private LogPosition peer = EMPTY;

  private ForcedClaimPlan createPlan(String... excludedIds) {
    return ForcedClaimPlan.createPlan(
        "ns1",
        JournalStatuses.createStatus(claimant, List.of(), logEnds),
        Map.of(
            "ns2",
            Optional.ofNullable(peer)
                .map(applied -> JournalStatuses.createStatus(applied, List.of()))),
        Set.of(excludedIds));
  }

  @Test
  void continuesFromTheLogWithTheHighestEpochUnlessTheClaimantHasAppliedMore() {
    assertThat(createPlan().sourceId()).isEqualTo("jn3");
    assertThat(createPlan().refusalReasons()).isEmpty();
    claimant = new LogPosition(3, 85);
    assertThat(createPlan().position()).isEqualTo(claimant);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void refusesToChooseBetweenALogAndAStateOfUnrelatedRollbacks(long stateIncarnation) {
    var logEnd = new LogPosition(Epochs.getFirstEpoch(2), 10);
    var state = new LogPosition(Epochs.getFirstEpoch(stateIncarnation), 10);
    logEnds = new LogPosition[] {logEnd, logEnd, EMPTY};
    claimant = logEnd;
    peer = state;
    assertThat(createPlan().refusalReasons())
        .singleElement()
        .asString()
        .contains("[jn1, jn2, ns1]", "[ns2]")
        .doesNotContain("--id ns2");
    assertThat(createPlan("ns2").refusalReasons()).isEmpty();

    claimant = state;
    peer = logEnd;
    assertThat(createPlan("ns1", "ns2").refusalReasons())
        .singleElement()
        .asString()
        .contains("[jn1, jn2]", "[ns1]");

    logEnds = new LogPosition[] {EMPTY, EMPTY, EMPTY};
    assertThat(createPlan().refusalReasons()).singleElement().asString().contains("[ns1]", "[ns2]");
    assertThat(createPlan("ns2").refusalReasons()).isEmpty();
  }

  @Test
  void requiresTheExclusionOfEveryUnreachableServer() {
    logEnds[2] = null;
    peer = null;
    assertThat(createPlan("ns2").refusalReasons())
        .singleElement()
        .asString()
        .contains("--exclude jn3");
    assertThat(createPlan("jn3").refusalReasons())
        .singleElement()
        .asString()
        .contains("--exclude ns2");
    assertThat(createPlan("jn3", "ns2").refusalReasons()).isEmpty();
    logEnds[1] = null;
    assertThat(createPlan("jn2", "jn3", "ns2").refusalReasons())
        .singleElement()
        .asString()
        .contains("no majority");
  }

  @Test
  void refusesWhileAnotherNamespaceServerHasAppliedMoreOfThisIncarnation() {
    peer = new LogPosition(3, 85);
    assertThat(createPlan().refusalReasons()).singleElement().asString().contains("--id ns2");
    logEnds = new LogPosition[] {EMPTY, EMPTY, new LogPosition(Epochs.getFirstEpoch(1), 10)};
    assertThat(createPlan().refusalReasons()).isEmpty();
  }
}
