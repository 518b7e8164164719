package io.qjfs.bench.scenario;

import io.qjfs.bench.driver.Measurement;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.MethodCall;
import io.qjfs.bench.workload.SiteLoad;
import java.io.IOException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongFunction;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/**
 * Times client methods one at a time, with one client and with many, in a small and in a huge
 * directory. Each method acts on the entries that the methods before it have left.
 */
final class MethodScenario {
  private static final int CALLS_FOR_ONE_CLIENT = 500;
  private static final int CALLS_FOR_MANY_CLIENTS = 20_000;
  private static final int MANY_CLIENTS = 2000;
  private static final int SMALL_DIRECTORY_SIZE = 10;
  private static final int MAXIMUM_HUGE_DIRECTORY_SIZE = 1_000_000;

  private MethodScenario() {}

  /** Returns distinct names whose order is unrelated to that of the indexes. */
  private static String createName(long index) {
    return "sample-" + HexFormat.of().toHexDigits((int) index * 0x9E3779B1);
  }

  static LoadSample runMethods(ScenarioRun run) throws IOException {
    SiteLoad load = run.getLoad();
    load.stopLoad();
    String directory = load.getRunDirectory() + "/methods";
    // Full size from scale 0.01, because Apache HDFS is compared at small scales.
    double size = Math.min(1, 100 * load.getNamespace().getModel().getParameters().scale());
    long hugeSize = Math.round(MAXIMUM_HUGE_DIRECTORY_SIZE * size);
    load.writeEmptyFiles(hugeSize, index -> directory + "/huge/" + createName(index) + ".existing");
    run.getResult().putValue("hugeDirectoryEntries", hugeSize);
    Map<String, LongFunction<String>> layouts = new LinkedHashMap<>();
    layouts.put(
        "Small",
        index -> directory + "/small/" + index / SMALL_DIRECTORY_SIZE + "/" + createName(index));
    layouts.put("Huge", index -> directory + "/huge/" + createName(index));
    Map<String, Map<String, Object>> figures = new LinkedHashMap<>();
    run.getResult().putValue("methods", figures);
    var total = new Measurement();
    long startNanos = System.nanoTime();
    // Many clients come first, so that the servers have compiled each method for the single client.
    for (int clientCount : new int[] {(int) Math.max(2, MANY_CLIENTS * size), 1}) {
      long callCount =
          (long)
              Math.ceil(size * (clientCount == 1 ? CALLS_FOR_ONE_CLIENT : CALLS_FOR_MANY_CLIENTS));
      for (Map.Entry<String, LongFunction<String>> layout : layouts.entrySet()) {
        run.printEvent(
            "Timing methods: clientCount=%d, directory=%s".formatted(clientCount, layout.getKey()));
        for (MethodCall method : MethodCall.SEQUENCE) {
          long methodStartNanos = System.nanoTime();
          Measurement calls =
              load.runOperations(
                  clientCount,
                  callCount,
                  index -> method.newOperation(layout.getValue().apply(index)));
          double callsPerSecond =
              (double) calls.getOperationCount() / ScenarioRun.getSecondsSince(methodStartNanos);
          Map<String, Object> row =
              figures.computeIfAbsent(method.getName(), _ -> new LinkedHashMap<>());
          if (clientCount == 1) {
            row.put(
                "p50Micros" + layout.getKey(),
                calls.getLatencies(_ -> true).getValueAtPercentile(50));
          } else {
            row.put("callsPerSecond" + layout.getKey(), Math.round(callsPerSecond));
          }
          total.addMeasurement(calls);
        }
      }
    }
    try (DistributedFileSystem fileSystem = load.openSuperuserFileSystem()) {
      fileSystem.delete(new org.apache.hadoop.fs.Path(directory), true);
    }
    return new LoadSample(
        ScenarioRun.getSecondsSince(startNanos), total, new Measurement(), new Measurement());
  }
}
