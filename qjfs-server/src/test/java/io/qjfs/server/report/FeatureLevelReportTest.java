package io.qjfs.server.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.admin.Json;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeatureLevelReportTest {
  private static final String UNREACHABLE = null;
  private static final String RELEASE_030 = "{}";
  private static final String LEVEL_1 = "{\"maxFeatureLevel\": 1}";
  private static final String LEVEL_2 = "{\"maxFeatureLevel\": 2}";

  @Test
  void waitsForEarlierReleasesAndUnreachableServers() {
    assertThat(evaluateServers(0, RELEASE_030, LEVEL_1))
        .isEqualTo(new FeatureLevelReport(0, 0, 2, List.of("ns2")));
    assertThat(evaluateServers(0, UNREACHABLE, LEVEL_1))
        .isEqualTo(new FeatureLevelReport(0, 0, 2, List.of("ns2")));
    assertThat(evaluateServers(0, LEVEL_1, RELEASE_030).getSummary())
        .isEqualTo("0; level 1 waits until these servers run the new release: jn1");
  }

  @Test
  void lowestReleaseBoundsTheLevel() {
    assertThat(evaluateServers(0, LEVEL_2, LEVEL_1))
        .isEqualTo(new FeatureLevelReport(0, 1, 2, List.of()));
    assertThat(evaluateServers(1, LEVEL_2, LEVEL_1))
        .isEqualTo(new FeatureLevelReport(1, 1, 2, List.of("jn1")));
  }

  @Test
  void latestLevelWaitsForNoServer() {
    assertThat(evaluateServers(2, UNREACHABLE, LEVEL_2).getSummary()).isEqualTo("2");
  }

  /** The active, ns1, reads level 2. */
  private static FeatureLevelReport evaluateServers(
      int level, String standbyProcess, String journalProcess) {
    return FeatureLevelReport.evaluateServers(
        List.of(
            createReport("ns1", LEVEL_2, level, NamespaceServerStatus.class),
            createReport("ns2", standbyProcess, 0, NamespaceServerStatus.class)),
        List.of(createReport("jn1", journalProcess, 0, JournalProcessStatus.class)));
  }

  private static <T> ServerReport<T> createReport(
      String id, String process, int level, Class<T> statusType) {
    String json =
        "{\"failovers\": [], \"process\": %s, \"namespace\": {\"featureLevel\": %d}}"
            .formatted(process, level);
    return new ServerReport<>(
        id, "host", 0, process == null ? null : Json.MAPPER.readValue(json, statusType), null);
  }
}
