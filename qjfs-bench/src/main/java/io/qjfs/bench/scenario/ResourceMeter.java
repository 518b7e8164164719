package io.qjfs.bench.scenario;

import io.qjfs.bench.report.ScenarioResult;
import io.qjfs.bench.workload.LoadSample;
import io.qjfs.harness.ClusterStatus;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Measures the CPU time and allocation of the cluster and the driver since its creation. */
final class ResourceMeter {
  private final TargetCluster cluster;
  private final @Nullable String activeId;
  private final Map<String, Double> startCpuSeconds;
  private final long startAllocatedBytes;

  ResourceMeter(ScenarioRun run) throws IOException {
    cluster = run.getCluster();
    activeId = cluster.isLocal() ? run.findActive() : null;
    startAllocatedBytes = getAllocatedBytes();
    startCpuSeconds = getCpuSecondsByRole();
  }

  private Map<String, Double> getCpuSecondsByRole() {
    Map<String, Double> seconds = new LinkedHashMap<>();
    for (String role :
        List.of(
            ClusterStatus.NAMESPACE_ROLE, ClusterStatus.JOURNAL_ROLE, ClusterStatus.STORAGE_ROLE)) {
      for (String id : cluster.getNodeIds(role)) {
        String inactiveName = role.equals(ClusterStatus.NAMESPACE_ROLE) ? "standby" : role;
        seconds.merge(
            id.equals(activeId) ? "active" : inactiveName, cluster.getCpuSeconds(id), Double::sum);
      }
    }
    seconds.put("driver", TargetCluster.getCpuSeconds(ProcessHandle.current()));
    return seconds;
  }

  private long getAllocatedBytes() throws IOException {
    return activeId != null && cluster.hasAdmin()
        ? cluster.getAdmin().getStatus(activeId).process().allocatedBytes()
        : 0;
  }

  /** Adds the figures for {@code sample}, which covers the time since this meter was created. */
  void putFigures(LoadSample sample, ScenarioResult result) throws IOException {
    double operationCount = (double) sample.site().getOperationCount();
    getCpuSecondsByRole()
        .forEach(
            (role, endSeconds) -> {
              double cpuSeconds = endSeconds - startCpuSeconds.getOrDefault(role, 0.0);
              result.putFigure(role + "Cores", cpuSeconds / sample.seconds());
              if (role.equals("active")) {
                result.putFigure("activeCpuMicrosPerOperation", cpuSeconds * 1e6 / operationCount);
              }
            });
    if (startAllocatedBytes > 0) {
      result.putFigure(
          "activeAllocatedBytesPerOperation",
          (double) (getAllocatedBytes() - startAllocatedBytes) / operationCount);
    }
    result.putFigure("driverDelayP99Ms", sample.site().getStartDelayMillis(99));
  }
}
