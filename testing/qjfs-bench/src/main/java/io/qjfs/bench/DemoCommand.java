package io.qjfs.bench;

import io.qjfs.bench.report.ProgressLog;
import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.scenario.Scenario;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code qjfs demo}: a short failover-kill scenario, sized for a laptop. */
@Command(
    name = "demo",
    description =
        "Start a cluster, kill its active server under load, check the result and clean up.",
    footer = "%nExample:%n  qjfs demo")
public final class DemoCommand implements Callable<Integer> {
  /**
   * The servers, the storage nodes and the clients share the machine: each core gets 345
   * operations/s.
   */
  private static final double LOAD_PER_CORE = 0.005;

  @Override
  public Integer call() throws IOException {
    var bench = new BenchCommand();
    bench.scenarios = List.of(Scenario.FAILOVER_KILL);
    bench.scale = 0.001;
    bench.load = Math.min(1, LOAD_PER_CORE * Runtime.getRuntime().availableProcessors());
    bench.warmupSeconds = 4;
    bench.seconds = 2.0;
    boolean passed = bench.runScenarios(new ProgressLog(System.out), DemoCommand::printSummary);
    System.out.println(passed ? "PASSED" : "FAILED");
    return passed ? 0 : BenchCommand.CHECK_FAILED;
  }

  private static void printSummary(ScenarioResult result) {
    if (result.getValue("error") != null) {
      System.out.println(result.formatText());
      return;
    }
    System.out.printf(
        """

        Stall (the slowest call)  %s ms
        Operations per second     %s
        Failed calls              %s
        Wrong answers             %s
        Equal digests             %s
        """,
        result.getValue("stallMs"),
        result.getValue("operationsPerSecond"),
        result.getValue("failedCalls"),
        result.getValue("wrongAnswers"),
        result.getValue("digestsEqual"));
  }
}
