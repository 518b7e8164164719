package io.qjfs.bench.scenario;

import static io.qjfs.bench.report.ScenarioResult.roundFigure;

import io.qjfs.bench.workload.LoadSample;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Divides the wait for warm servers by the reason why the first of them is not ready. */
final class StartPhases {
  private final ScenarioRun run;
  private final @Nullable String activeId;
  private final List<Map<String, Object>> phases = new ArrayList<>();
  private LoadSample total;
  private String reason = TargetCluster.NO_STATUS;
  private Map<String, Double> startCpuSeconds;

  private StartPhases(ScenarioRun run, @Nullable String activeId) {
    this.run = run;
    this.activeId = activeId;
    total = run.getLoad().takeSample();
    startCpuSeconds = getCpuSecondsByRole();
  }

  /** Adds {@code startPhases} to the result, and returns the calls since the previous sample. */
  static LoadSample waitUntilHealthy(ScenarioRun run, @Nullable String activeId) {
    var meter = new StartPhases(run, activeId);
    run.getCluster().waitUntilHealthy(meter::observeReason);
    meter.observeReason("");
    run.getResult().putValue("startPhases", meter.phases);
    return meter.total;
  }

  private void observeReason(String text) {
    String nextReason = text.replaceAll(" \\(.*|\\b\\d[\\d,]* ", "");
    if (nextReason.equals(reason)) {
      return;
    }
    LoadSample sample = run.getLoad().takeSample();
    Map<String, Object> phase = new LinkedHashMap<>();
    phase.put("reason", reason);
    phase.put("seconds", roundFigure(sample.seconds()));
    phase.put("readP99Ms", roundFigure(sample.site().getReadMillis(99)));
    phase.put("changeP99Ms", roundFigure(sample.site().getChangeMillis(99)));
    phase.put("driverDelayP99Ms", roundFigure(sample.site().getStartDelayMillis(99)));
    phase.put("stallMs", roundFigure(sample.site().getMaximumMillis()));
    Map<String, Double> cpuSeconds = getCpuSecondsByRole();
    cpuSeconds.forEach(
        (role, seconds) ->
            phase.put(
                role + "Cores",
                roundFigure(
                    (seconds - startCpuSeconds.getOrDefault(role, 0.0)) / sample.seconds())));
    phases.add(phase);
    total = total.appendSample(sample);
    startCpuSeconds = cpuSeconds;
    reason = nextReason;
  }

  private Map<String, Double> getCpuSecondsByRole() {
    try {
      return ResourceMeter.getCpuSecondsByRole(run.getCluster(), activeId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
