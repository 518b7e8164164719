package io.qjfs.bench.report;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The named figures of one scenario, in the order in which they were added. */
public final class ScenarioResult {
  private static final String PHASES = "phases";

  private final Map<String, Object> fields = new LinkedHashMap<>();
  private final List<Phase> phases = new ArrayList<>();

  public ScenarioResult(String scenario) {
    fields.put("scenario", scenario);
  }

  /** Rounds to three decimals below 10, to one below 1,000, and to an integer above. */
  public static BigDecimal roundFigure(double value) {
    int decimalCount = value < 10 ? 3 : value < 1000 ? 1 : 0;
    return BigDecimal.valueOf(value).setScale(decimalCount, RoundingMode.HALF_UP);
  }

  /** Adds a measured figure, unless it is a quotient with the divisor 0. */
  public void putFigure(String name, double value) {
    if (Double.isFinite(value)) {
      fields.put(name, roundFigure(value));
    }
  }

  /** Adds a count, a string, or a list or map of them. */
  public void putValue(String name, Object value) {
    fields.put(name, value);
  }

  public void addPhase(Phase phase) {
    phases.add(phase);
    fields.put(PHASES, phases);
  }

  public @Nullable Object getValue(String name) {
    return fields.get(name);
  }

  public String formatJson() {
    return JsonMapper.shared().writeValueAsString(fields);
  }

  /** Returns the table of the phases, or an empty string if there are none. */
  public String formatPhases() {
    return phases.isEmpty() ? "" : PhaseTable.formatTable(phases);
  }

  public String formatText() {
    var text = new StringBuilder();
    fields.forEach(
        (name, value) -> {
          if (!name.equals(PHASES)) {
            text.append("%-34s %s%n".formatted(name, value));
          }
        });
    return text + formatPhases();
  }
}
