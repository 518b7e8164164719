package io.qjfs.bench.report;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Formats phases as a compact Markdown table, whose columns docs/testing/benchmark-output.md
 * defines.
 */
final class PhaseTable {
  private static final int MAXIMUM_NAME_LENGTH = 16;

  private PhaseTable() {}

  static String formatTable(List<Phase> phases) {
    List<String> headings = new ArrayList<>(List.of("phase", "s", "ms"));
    headings.addAll(phases.getFirst().processes().keySet());
    headings.addAll(List.of("MB/s", "idle"));
    List<List<String>> rows = new ArrayList<>();
    rows.add(headings);
    rows.add(headings.stream().map(_ -> "-").toList());
    phases.forEach(phase -> rows.add(formatCells(phase)));
    return rows.stream().map(row -> formatRow(row, rows)).collect(Collectors.joining());
  }

  private static List<String> formatCells(Phase phase) {
    List<String> cells = new ArrayList<>();
    cells.add(phase.name().substring(0, Math.min(phase.name().length(), MAXIMUM_NAME_LENGTH)));
    cells.add(formatFigures(phase.seconds()));
    cells.add(formatFigures(phase.readP50Ms(), phase.readP99Ms(), phase.stallMs()));
    for (Phase.ProcessUse use : phase.processes().values()) {
      cells.add(
          formatFigures(
              use.userCores(),
              use.kernelCores(),
              use.runQueueThreads(),
              use.diskMegabytesPerSecond().setScale(0, RoundingMode.HALF_UP)));
    }
    cells.add(formatFigures(phase.loopbackMegabytesPerSecond()));
    cells.add(formatFigures(phase.idleCores(), phase.diskWaitCores()));
    return cells;
  }

  /** Keeps one decimal below 10, and omits leading and trailing zeros. */
  private static String formatFigures(BigDecimal... figures) {
    return Stream.of(figures)
        .map(figure -> figure.setScale(figure.doubleValue() < 10 ? 1 : 0, RoundingMode.HALF_UP))
        .map(figure -> figure.stripTrailingZeros().toPlainString().replaceFirst("^0\\.", "."))
        .collect(Collectors.joining("/"));
  }

  private static String formatRow(List<String> row, Collection<List<String>> rows) {
    return IntStream.range(0, row.size())
        .mapToObj(
            index -> {
              int width =
                  rows.stream().mapToInt(cells -> cells.get(index).length()).max().orElseThrow();
              return ("%-" + width + "s").formatted(row.get(index));
            })
        .collect(Collectors.joining(" | ", "| ", " |\n"));
  }
}
