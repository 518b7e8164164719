package io.qjfs.localcluster;

import io.qjfs.harness.StatusProvider;
import java.io.IOException;
import java.nio.file.Path;

/** Gives benchmarks and tests the output of {@code qjfs cluster status --json}. */
public final class InProcessStatusProvider implements StatusProvider {
  @Override
  public String getStatusJson(Path clusterDirectory) throws IOException {
    return LocalClusterStatus.probeNodes(
            LocalTopology.loadNodes(new ClusterDirectory(clusterDirectory)))
        .formatJson();
  }
}
