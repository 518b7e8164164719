package io.qjfs.bench.scenario;

import io.qjfs.bench.driver.Measurement;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.bench.workload.MethodCall;
import io.qjfs.bench.workload.MethodSequence;
import io.qjfs.bench.workload.SiteLoad;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/**
 * Times client methods one at a time, in a small and in a huge directory: with many clients of the
 * fast driver, with one stock client, and as shell commands.
 */
final class MethodScenario {
  private static final int CALLS_FOR_ONE_CLIENT = 300;
  private static final int CALLS_FOR_MANY_CLIENTS = 20_000;
  private static final int RARE_CALL_DIVISOR = 20;
  private static final int NODES_PER_LIST_DIVISOR = 10;
  private static final int MINIMUM_CALL_COUNT = 15;
  private static final int ENTRY_COMMAND_COUNT = 100;
  private static final int DIRECTORY_COMMAND_COUNT = 3;
  private static final int MANY_CLIENTS = 2000;
  private static final int SMALL_DIRECTORY_SIZE = 10;
  private static final int MAXIMUM_HUGE_DIRECTORY_SIZE = 1_000_000;

  /** The paths of new entries, and a directory of the same size that has existing ones. */
  private record Layout(String name, String filledDirectory, LongFunction<String> pathByIndex) {
    List<String> createPaths(int count) {
      return LongStream.range(0, count).mapToObj(pathByIndex).toList();
    }

    List<MethodCall.Entry> createEntries(int count) {
      return createPaths(count).stream().map(MethodCall.Entry::new).toList();
    }
  }

  private final SiteLoad load;
  private final double scale;
  private final int nodeListDivisor;
  private final List<MethodCall> methods = new ArrayList<>(MethodSequence.CLUSTER_CALLS);
  private final Map<String, Map<String, Long>> methodFigures = new LinkedHashMap<>();
  private final Map<String, Map<String, Long>> commandFigures = new LinkedHashMap<>();
  private final Measurement total = new Measurement();

  private MethodScenario(SiteLoad load, int nodeCount) {
    nodeListDivisor = Math.max(1, nodeCount / NODES_PER_LIST_DIVISOR);
    this.load = load;
    scale = load.getNamespace().getModel().getParameters().scale();
    methods.addAll(MethodSequence.ENTRY_CALLS);
    if (nodeCount > 0) {
      methods.addAll(MethodSequence.BLOCK_CALLS);
    }
  }

  static LoadSample runMethods(ScenarioRun run) throws IOException {
    run.getLoad().stopLoad();
    String directory = run.getLoad().getRunDirectory() + "/methods";
    try (DistributedFileSystem fileSystem = run.getLoad().openSuperuserFileSystem()) {
      LoadSample sample =
          new MethodScenario(run.getLoad(), fileSystem.getDataNodeStats().length)
              .timeEverything(run, directory, fileSystem.getConf());
      fileSystem.delete(new org.apache.hadoop.fs.Path(directory), true);
      return sample;
    }
  }

  private LoadSample timeEverything(ScenarioRun run, String directory, Configuration configuration)
      throws IOException {
    var small =
        new Layout(
            "Small",
            directory + "/filled",
            index ->
                directory + "/small/" + index / SMALL_DIRECTORY_SIZE + "/" + createName(index));
    var huge =
        new Layout("Huge", directory + "/huge", index -> directory + "/huge/" + createName(index));
    // Full size from scale 0.01, because Apache HDFS is compared at small scales.
    long hugeSize = Math.round(MAXIMUM_HUGE_DIRECTORY_SIZE * Math.min(1, 100 * scale));
    fillDirectory(small, SMALL_DIRECTORY_SIZE);
    fillDirectory(huge, hugeSize);
    run.getResult().putValue("hugeDirectoryEntries", hugeSize);
    run.getResult().putValue("methods", methodFigures);
    run.getResult().putValue("commands", commandFigures);
    long startNanos = System.nanoTime();
    // The last pass overwrites the figures of the warm-up.
    boolean warmsUp = scaleCount(MANY_CLIENTS) == MANY_CLIENTS;
    for (Layout layout : warmsUp ? List.of(small, huge, small) : List.of(small, huge)) {
      run.printEvent("Timing methods: directory=" + layout.name());
      timeManyClients(run, layout);
      timeOneClient(layout, configuration);
      timeCommands(layout, configuration);
    }
    return new LoadSample(ScenarioRun.getSecondsSince(startNanos), total);
  }

  private void fillDirectory(Layout layout, long entryCount) {
    load.writeEmptyFiles(
        entryCount, index -> layout.filledDirectory() + "/" + createName(index) + ".existing");
  }

  private void timeManyClients(ScenarioRun run, Layout layout) {
    String activeId = run.getCluster().isLocal() ? run.findActive() : null;
    int clientCount = scaleCount(MANY_CLIENTS);
    List<MethodCall.Entry> entries = layout.createEntries(scaleCount(CALLS_FOR_MANY_CLIENTS));
    // Opens the connections.
    load.runOperations(
        clientCount, entries.size(), _ -> methods.getFirst().newOperation(entries.getFirst()));
    for (MethodCall method : methods) {
      double startCpuSeconds = activeId == null ? 0 : run.getCluster().updateCpuSeconds(activeId);
      long startNanos = System.nanoTime();
      Measurement calls =
          load.runOperations(
              clientCount,
              countCalls(method, entries),
              index -> method.newOperation(entries.get((int) index)));
      putFigure(
          methodFigures,
          method.getLabel(),
          "callsPerSecond" + layout.name(),
          Math.round((double) calls.getOperationCount() / ScenarioRun.getSecondsSince(startNanos)));
      total.addMeasurement(calls);
      if (activeId != null) {
        double cpuSeconds = run.getCluster().updateCpuSeconds(activeId) - startCpuSeconds;
        putFigure(
            methodFigures,
            method.getLabel(),
            "activeCpuMicros" + layout.name(),
            Math.round(cpuSeconds * 1e6 / countCalls(method, entries)));
      }
    }
  }

  private void timeOneClient(Layout layout, Configuration configuration) throws IOException {
    List<MethodCall.Entry> entries = layout.createEntries(scaleCount(CALLS_FOR_ONE_CLIENT));
    try (StockRpcClient client = StockRpcClient.connectToActive(configuration)) {
      for (MethodCall method : methods) {
        List<Long> nanos = new ArrayList<>();
        for (MethodCall.Entry entry : entries.subList(0, countCalls(method, entries))) {
          nanos.add(client.timeCall(method.newOperation(entry)));
        }
        putFigure(
            methodFigures,
            method.getLabel(),
            "p50Micros" + layout.name(),
            computeMedianMicros(nanos));
      }
    }
  }

  private void timeCommands(Layout layout, Configuration configuration) throws IOException {
    Map<String, List<Long>> nanosByCommand =
        ShellTimings.timeCommands(
            configuration,
            ShellTimings.ENTRY_COMMANDS,
            layout.createPaths(scaleCount(ENTRY_COMMAND_COUNT)));
    nanosByCommand.putAll(
        ShellTimings.timeCommands(
            configuration,
            ShellTimings.DIRECTORY_COMMANDS,
            Collections.nCopies(DIRECTORY_COMMAND_COUNT, layout.filledDirectory())));
    nanosByCommand.forEach(
        (command, nanos) ->
            putFigure(
                commandFigures, command, "p50Micros" + layout.name(), computeMedianMicros(nanos)));
  }

  /** Reduces {@code count} below scale 0.001. */
  private int scaleCount(int count) {
    return Math.clamp(Math.round(count * 1000.0 * scale), 2, count);
  }

  private int countCalls(MethodCall method, List<MethodCall.Entry> entries) {
    int divisor =
        (method.isRare() ? RARE_CALL_DIVISOR : 1) * (method.listsNodes() ? nodeListDivisor : 1);
    return Math.min(entries.size(), Math.max(MINIMUM_CALL_COUNT, entries.size() / divisor));
  }

  /** Returns distinct names whose order is unrelated to that of the indexes. */
  private static String createName(long index) {
    return "sample-" + HexFormat.of().toHexDigits((int) index * 0x9E3779B1);
  }

  private static long computeMedianMicros(List<Long> nanos) {
    return nanos.stream().sorted().toList().get(nanos.size() / 2) / 1000;
  }

  private static void putFigure(
      Map<String, Map<String, Long>> table, String row, String column, long value) {
    table.computeIfAbsent(row, _ -> new LinkedHashMap<>()).put(column, value);
  }
}
