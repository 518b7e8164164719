package io.qjfs.server.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.admin.Json;
import io.qjfs.server.status.Failover;
import io.qjfs.server.status.NamespaceServerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverHistoryTest {
  /** The format of release 0.3.0, in its file and in its status. */
  private static final String TAKEOVERS =
      """
      [{"timeMillis": 5, "phases": {"epoch": 7, "detectionMicros": 2000, "claimMicros": 1000}}]\
      """;

  @TempDir Path directory;

  @Test
  void failoversSurviveARestart() {
    FailoverHistory history = openHistory();
    history.observeStatus(
        parseStatus(
            """
            {"id": "ns1", "failovers": [], "namespace": {"journal": {}}, "takeovers": %s}\
            """),
        5);

    assertThat(history.getFailovers())
        .extracting(Failover::cause)
        .containsExactly("The cluster started");
    assertThat(openHistory().getFailovers()).isEqualTo(history.getFailovers());
  }

  @Test
  void clientPhasesCompleteAFailoverOnce() {
    FailoverHistory history = openHistory();
    String template =
        """
        {"id": "ns1", "failovers": [], "namespace": {"journal": {}}, "takeovers": %s}\
        """;
    history.observeStatus(parseStatus(template), 5);
    Failover incomplete = history.getFailovers().getFirst();
    String takeovers =
        TAKEOVERS.replace(
            "}}]", "}, \"clientPhases\": {\"redirectionMicros\": 7000, \"backlogMicros\": 4000}}]");
    history.observeStatus(parseStatus(template.formatted(takeovers)), 6);

    assertThat(incomplete.clientDelayMillis()).isNull();
    assertThat(
            Failover.mergeFailovers(
                Stream.concat(Stream.of(incomplete), openHistory().getFailovers().stream())))
        .extracting(Failover::clientDelayMillis)
        .containsExactly(11L);
  }

  @Test
  void takeoverFileOfAnEarlierReleaseIsRead() throws IOException {
    Files.writeString(directory.resolve("takeovers.json"), TAKEOVERS);
    assertConvertedTakeover(openHistory().getFailovers());
  }

  @Test
  void statusOfAnEarlierReleaseListsItsTakeoversAsFailovers() {
    assertConvertedTakeover(parseStatus("{\"id\": \"ns1\", \"takeovers\": %s}").failovers());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "[{",
        "[{}]",
        "[null]",
        "{}",
        "{\"formatVersion\": 1, \"failovers\": [{}]}"
      })
  void damagedFilesAreIgnored(String content) throws IOException {
    Files.writeString(directory.resolve("takeovers.json"), content);
    Files.writeString(directory.resolve("failovers.json"), content);
    assertThat(openHistory().getFailovers()).isEmpty();
  }

  private FailoverHistory openHistory() {
    return new FailoverHistory(
        "ns1",
        directory,
        () -> ClusterReport.create("cluster", Instant.EPOCH, List.of(), List.of()));
  }

  private static NamespaceServerStatus parseStatus(String template) {
    return Json.MAPPER.readValue(template.formatted(TAKEOVERS), NamespaceServerStatus.class);
  }

  private static void assertConvertedTakeover(List<Failover> failovers) {
    assertThat(failovers)
        .singleElement()
        .extracting(
            Failover::id,
            Failover::timeMillis,
            Failover::outageMillis,
            failover -> failover.phases().epoch())
        .containsExactly("ns1", 5L, 3L, 7L);
  }
}
