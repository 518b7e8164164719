package io.qjfs.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.bench.driver.LatencyTimeline;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimelineFilesTest {
  @Test
  void plotIncludesTheSeriesOfEarlierRuns(@TempDir Path outputDirectory) throws Exception {
    for (var series : Map.of("a&b", 1_500_000L, "qjfs", 42_000L).entrySet()) {
      var timeline = new LatencyTimeline();
      long faultNanos = timeline.getStartNanos(300);
      timeline.recordLatency(faultNanos - 1_000_000_000, 200);
      timeline.recordLatency(faultNanos, series.getValue());
      timeline.recordLatency(faultNanos + 1, 300);
      new TimelineFiles(outputDirectory)
          .writeTimeline("kill", series.getKey(), timeline, faultNanos);
    }
    assertThat(Files.readAllLines(outputDirectory.resolve("kill.qjfs.csv")))
        .containsExactly("dueSeconds,maximumLatencyMs", "-1.000,0.200", "0.000,42.000");
    var svg =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(outputDirectory.resolve("kill.svg").toFile());
    assertThat(svg.getDocumentElement().getTextContent())
        .contains("a&b: at most 1500 ms", "qjfs: at most 42 ms");
  }
}
