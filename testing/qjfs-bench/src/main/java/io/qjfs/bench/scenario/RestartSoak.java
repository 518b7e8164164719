package io.qjfs.bench.scenario;

import io.qjfs.bench.workload.LoadSample;
import io.qjfs.harness.Polling;
import io.qjfs.server.status.AdminApi;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Kills namespace servers at random moments, and compares their states after each round. */
final class RestartSoak {
  private static final double MAX_LOAD_SECONDS = 4;

  /** Covers the start of a process and the takeover of its tables. */
  private static final double MAX_START_SECONDS = 4;

  /** One round in this many stores images, and then frees the memory of every server. */
  private static final int IMAGE_ROUND_INTERVAL = 5;

  private static final int READ_COUNT = 2000;
  private static final Duration REPORT_TIMEOUT = Duration.ofMinutes(1);

  private final ScenarioRun run;
  private final List<String> ids;
  private final RandomGenerator random;
  private int killCount;

  private RestartSoak(ScenarioRun run) {
    this.run = run;
    ids = run.getAdmin().getServerIds();
    random = new SplittableRandom(run.getLoad().getNamespace().getModel().getParameters().seed());
  }

  static LoadSample runSoak(ScenarioRun run) throws IOException {
    var soak = new RestartSoak(run);
    run.markFault("Killing namespace servers at random moments");
    int roundCount = 0;
    for (; ScenarioRun.getSecondsSince(run.getFaultNanos()) < run.getSeconds(); roundCount++) {
      soak.runRound(roundCount % IMAGE_ROUND_INTERVAL == 1);
      run.printEvent("Checked round %d: killCount=%d".formatted(roundCount, soak.killCount));
    }
    run.getResult().putValue("rounds", roundCount);
    run.getResult().putValue("kills", soak.killCount);
    run.getResult().putValue("adoptions", soak.countLogLines("Took over the retained memory"));
    run.getResult().putValue("imageLoads", soak.countLogLines("Loaded the image"));
    return run.finishLoad();
  }

  private void runRound(boolean loadsImage) throws IOException {
    String id = selectServer();
    for (String each : loadsImage ? ids : List.<String>of()) {
      run.getAdmin().storeImage(each);
    }
    startBackgroundWork();
    ScenarioRun.sleepSeconds(random.nextDouble(MAX_LOAD_SECONDS));
    // While no server is ready, one may answer before every node has reported.
    List<String> killedIds = loadsImage || random.nextInt(4) == 0 ? ids : List.of(id);
    run.getLoad().getNamespace().setFullyReported(killedIds.size() == 1);
    restartServers(killedIds, loadsImage);
    while (random.nextBoolean()) {
      ScenarioRun.sleepSeconds(random.nextDouble(MAX_START_SECONDS));
      restartServers(List.of(id), false);
    }
    run.getCluster().waitUntilHealthy();
    run.getLoad().stopLoad();
    run.getCluster().waitForIncrementalReports();
    run.getLoad().getNamespace().setFullyReported(true);
    checkState(id);
    run.getLoad().startSiteLoad();
  }

  private String selectServer() {
    return ids.get(random.nextInt(ids.size()));
  }

  /** The kill may interrupt it, so its result is ignored. */
  private void startBackgroundWork() throws IOException {
    String id = selectServer();
    switch (random.nextInt(6)) {
      case 0 -> run.getCluster().getSimulator().reregisterAllNodes();
      case 1 -> {
        var _ = run.getAdmin().startCheckpoint(id);
      }
      case 2 -> {
        var _ = ScenarioRun.startTimedTask(() -> run.getAdmin().storeImage(id));
      }
      default -> {}
    }
  }

  private void restartServers(List<String> killedIds, boolean freesMemory) {
    run.getCluster().expectExit(killedIds);
    if (freesMemory || random.nextInt(8) == 0) {
      run.getLocal().killNodes(killedIds);
    } else {
      run.getLocal().killJvms(killedIds);
    }
    killCount += killedIds.size();
    killedIds.forEach(run.getLocal()::startNode);
  }

  /** Reads go to {@code restartedId}, and the driver compares their locations with the nodes. */
  private void checkState(String restartedId) throws IOException {
    for (String id : ids) {
      AdminApi.VerifyReply digests = run.getAdmin().verifyState(id);
      if (digests.recomputedDigest() != digests.journaledDigest()
          || run.getAdmin().getStatus(id).digestMismatchCount() > 0) {
        run.getLoad().recordWrongAnswer("The digest of %s differs: %s".formatted(id, digests));
      }
    }
    Polling.waitForValue(
        "equal numbers of replicas",
        REPORT_TIMEOUT,
        this::getReplicaCounts,
        counts -> Set.copyOf(counts).size() == 1);
    String activeId = run.findActive();
    if (!activeId.equals(restartedId)) {
      run.getCluster().waitUntilHealthy();
      run.getAdmin().handOver(activeId);
    }
    run.getLoad().verifyChanges();
    run.getLoad().runReads(READ_COUNT);
    run.getCluster().waitUntilHealthy();
  }

  private List<Long> getReplicaCounts() throws IOException {
    List<Long> counts = new ArrayList<>();
    for (String id : ids) {
      counts.add(run.getAdmin().getNamespace(id).blocks().replicaCount());
    }
    return counts;
  }

  private long countLogLines(String text) {
    return ids.stream()
        .flatMap(id -> run.getLocal().readLog(id).lines())
        .filter(line -> line.contains(text))
        .count();
  }
}
