package io.qjfs.bench.report;

import io.qjfs.bench.driver.LatencyTimeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * Writes {@code SCENARIO.SERIES.csv} for each latency timeline, and {@code SCENARIO.svg} with every
 * series of that scenario in the directory, including those of earlier runs.
 */
public final class TimelineFiles {
  private static final String SUFFIX = ".csv";

  private final Path outputDirectory;

  public TimelineFiles(Path outputDirectory) {
    this.outputDirectory = outputDirectory;
  }

  /** Times in the file are relative to {@code originNanos}, the time of the fault. */
  public void writeTimeline(
      String scenario, String series, LatencyTimeline timeline, long originNanos)
      throws IOException {
    List<String> lines = new ArrayList<>(List.of("dueSeconds,maximumLatencyMs"));
    for (int index = 0; index < timeline.getIntervalCount(); index++) {
      if (timeline.getLatencyMicros(index) > 0) {
        double seconds = (timeline.getStartNanos(index) - originNanos) / 1e9;
        lines.add(
            String.format(
                Locale.ROOT, "%.3f,%.3f", seconds, timeline.getLatencyMicros(index) / 1e3));
      }
    }
    Files.createDirectories(outputDirectory);
    Files.write(outputDirectory.resolve(scenario + "." + series + SUFFIX), lines);
    Files.writeString(
        outputDirectory.resolve(scenario + ".svg"),
        LatencyPlot.renderSvg(scenario, readSeries(scenario + ".")));
  }

  private Map<String, List<LatencyPlot.Point>> readSeries(String prefix) throws IOException {
    Map<String, List<LatencyPlot.Point>> series = new TreeMap<>();
    try (var files = Files.newDirectoryStream(outputDirectory, prefix + "*" + SUFFIX)) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        series.put(
            name.substring(prefix.length(), name.length() - SUFFIX.length()),
            Files.readAllLines(file).stream().skip(1).map(TimelineFiles::parsePoint).toList());
      }
    }
    return series;
  }

  private static LatencyPlot.Point parsePoint(String line) {
    String[] values = line.split(",", 2);
    return new LatencyPlot.Point(Double.parseDouble(values[0]), Double.parseDouble(values[1]));
  }
}
