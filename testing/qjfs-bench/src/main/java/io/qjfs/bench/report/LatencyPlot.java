package io.qjfs.bench.report;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.commons.text.StringEscapeUtils;

/** Renders latency, on a logarithmic axis, for the seconds around a fault. */
final class LatencyPlot {
  private static final int LEFT = 70;
  private static final int RIGHT = 780;
  private static final int TOP = 40;
  private static final int BOTTOM = 310;
  private static final int FIRST_SECOND = -1;
  private static final int LAST_SECOND = 5;
  private static final double LOWEST_MILLIS = 0.1;
  private static final List<String> DECADE_LABELS =
      List.of("0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s");
  private static final List<String> COLORS = List.of("#d55e00", "#0072b2", "#009e73", "#cc79a7");

  record Point(double seconds, double latencyMillis) {}

  private final StringBuilder svg = new StringBuilder();

  private LatencyPlot() {}

  static String renderSvg(String scenario, Map<String, List<Point>> series) {
    var plot = new LatencyPlot();
    plot.drawText(
        LEFT, TOP - 16, "start", "#000", scenario + ": slowest call among those due in each 10 ms");
    plot.drawAxes();
    int index = 0;
    for (Map.Entry<String, List<Point>> entry : series.entrySet()) {
      plot.drawSeries(index++, entry.getKey(), entry.getValue());
    }
    return """
    <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 800 360" font-family="sans-serif" font-size="14">
    <rect width="800" height="360" fill="#fff"/>
    %s</svg>
    """
        .formatted(plot.svg);
  }

  private void drawAxes() {
    for (int decade = 0; decade < DECADE_LABELS.size(); decade++) {
      long y = toY(LOWEST_MILLIS * Math.pow(10, decade));
      drawLine("#ddd", "%s,%s %s,%s".formatted(LEFT, y, RIGHT, y));
      drawText(LEFT - 8, y + 5, "end", "#444", DECADE_LABELS.get(decade));
    }
    for (int second = FIRST_SECOND; second <= LAST_SECOND; second++) {
      long x = toX(second);
      drawLine(second == 0 ? "#444" : "#ddd", "%s,%s %s,%s".formatted(x, TOP, x, BOTTOM));
      drawText(x, BOTTOM + 18, "middle", "#444", Integer.toString(second));
    }
    drawText((LEFT + RIGHT) / 2, BOTTOM + 40, "middle", "#444", "seconds since the fault");
  }

  private void drawSeries(int index, String name, List<Point> points) {
    String color = COLORS.get(index % COLORS.size());
    drawLine(
        color,
        points.stream()
            .filter(point -> point.seconds >= FIRST_SECOND && point.seconds <= LAST_SECOND)
            .map(point -> toX(point.seconds) + "," + toY(point.latencyMillis))
            .collect(Collectors.joining(" ")));
    double maximumMillis = points.stream().mapToDouble(Point::latencyMillis).max().orElse(0);
    drawText(
        RIGHT - 8,
        TOP + 20 + 20L * index,
        "end",
        color,
        name + ": at most " + (long) Math.ceil(maximumMillis) + " ms");
  }

  private void drawLine(String color, String points) {
    svg.append(
        "<polyline fill=\"none\" stroke=\"%s\" stroke-width=\"1.3\" points=\"%s\"/>\n"
            .formatted(color, points));
  }

  private void drawText(long x, long y, String anchor, String color, String text) {
    svg.append(
        "<text x=\"%s\" y=\"%s\" text-anchor=\"%s\" fill=\"%s\">%s</text>\n"
            .formatted(x, y, anchor, color, StringEscapeUtils.escapeXml10(text)));
  }

  private static long toX(double seconds) {
    return LEFT
        + Math.round((seconds - FIRST_SECOND) / (LAST_SECOND - FIRST_SECOND) * (RIGHT - LEFT));
  }

  private static long toY(double latencyMillis) {
    double fraction = Math.log10(latencyMillis / LOWEST_MILLIS) / (DECADE_LABELS.size() - 1);
    return BOTTOM - Math.round(Math.clamp(fraction, 0, 1) * (BOTTOM - TOP));
  }
}
