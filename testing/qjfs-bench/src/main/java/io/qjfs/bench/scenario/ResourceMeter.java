package io.qjfs.bench.scenario;

import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.harness.ClusterStatus;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the CPU time and allocation of the cluster and the driver since its creation. The roles
 * "active" and "standby" are those that the servers had at its creation.
 */
final class ResourceMeter {
  private static final String ACTIVE = "active";

  private final ScenarioRun run;
  private final TargetCluster cluster;
  private final @Nullable String activeId;
  private final long startAllocatedBytes;
  private final Map<String, Double> startCpuSeconds;
  private final long[] startThreadCpuNanos;
  private final long activePid;
  private final ThreadTimes startThreadTimes;
  private final long startNanos;

  ResourceMeter(ScenarioRun run) throws IOException {
    this.run = run;
    cluster = run.getCluster();
    activeId = cluster.isLocal() ? run.findActive() : null;
    startAllocatedBytes = getAllocatedBytes();
    activePid = activeId == null ? 0 : cluster.getLocal().getPid(activeId);
    startThreadTimes = ThreadTimes.readProcess(activePid);
    startCpuSeconds = getCpuSecondsByRole();
    startThreadCpuNanos = run.getLoad().getThreadCpuNanos();
    startNanos = System.nanoTime();
  }

  private Map<String, Double> getCpuSecondsByRole() throws IOException {
    Map<String, Double> seconds = new LinkedHashMap<>();
    for (String role :
        List.of(
            ClusterStatus.NAMESPACE_ROLE, ClusterStatus.JOURNAL_ROLE, ClusterStatus.STORAGE_ROLE)) {
      for (String id : cluster.getNodeIds(role)) {
        String inactiveName = role.equals(ClusterStatus.NAMESPACE_ROLE) ? "standby" : role;
        seconds.merge(
            id.equals(activeId) ? ACTIVE : inactiveName, cluster.updateCpuSeconds(id), Double::sum);
      }
    }
    seconds.put("driver", TargetCluster.getCpuSeconds(ProcessHandle.current()));
    MachineCounters machine = MachineCounters.readCounters();
    seconds.put("idle", machine.idleSeconds());
    seconds.put("steal", machine.stealSeconds());
    return seconds;
  }

  private long getAllocatedBytes() throws IOException {
    return activeId != null && cluster.hasAdmin()
        ? cluster.getAdmin().getStatus(activeId).process().allocatedBytes()
        : 0;
  }

  /** Adds the mean cores of each role, unless a meter of a shorter period has added them. */
  void putCoresIfAbsent(ScenarioResult result) throws IOException {
    if (result.getValue("driverCores") == null) {
      putCores(result);
    }
  }

  private void putCores(ScenarioResult result) throws IOException {
    long[] threadCpuNanos = run.getLoad().getThreadCpuNanos();
    double seconds = ScenarioRun.getSecondsSince(startNanos);
    getCpuSecondsByRole()
        .forEach(
            (role, cpuSeconds) ->
                result.putFigure(
                    role + "Cores",
                    (cpuSeconds - startCpuSeconds.getOrDefault(role, 0.0)) / seconds));
    long busiestNanos =
        IntStream.range(0, threadCpuNanos.length)
            .mapToLong(index -> threadCpuNanos[index] - startThreadCpuNanos[index])
            .max()
            .orElseThrow();
    result.putFigure("driverBusyShare", (double) busiestNanos / 1e9 / seconds);
  }

  private void putThreadCores(ScenarioResult result) {
    double seconds = ScenarioRun.getSecondsSince(startNanos);
    Map<String, ThreadTimes.Seconds> secondsByGroup =
        ThreadTimes.readProcess(activePid).getSecondsSince(startThreadTimes);
    ThreadTimes.Seconds total = ThreadTimes.sumSeconds(secondsByGroup);
    result.putValue("activeThreadCores", ThreadTimes.getBusyCores(secondsByGroup, seconds));
    result.putFigure("activeKernelCores", total.kernel() / seconds);
    result.putFigure("activeRunQueueCores", total.runQueue() / seconds);
  }

  /** Adds the cores and the active's cost per operation, for a period without a failover. */
  void putFigures(LoadSample sample, ScenarioResult result) throws IOException {
    putCores(result);
    double operationCount = (double) sample.site().getOperationCount();
    if (activeId != null) {
      double cpuSeconds =
          cluster.updateCpuSeconds(activeId) - startCpuSeconds.getOrDefault(ACTIVE, 0.0);
      result.putFigure("activeCpuMicrosPerOperation", cpuSeconds * 1e6 / operationCount);
      putThreadCores(result);
    }
    if (startAllocatedBytes > 0) {
      result.putFigure(
          "activeAllocatedBytesPerOperation",
          (double) (getAllocatedBytes() - startAllocatedBytes) / operationCount);
    }
  }
}
