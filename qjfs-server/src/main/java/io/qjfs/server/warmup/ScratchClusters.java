package io.qjfs.server.warmup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Independent {@link ScratchCluster}s. Each runs on one thread, and their calls all count toward
 * the compiler's thresholds.
 */
final class ScratchClusters implements AutoCloseable {
  private final List<ScratchCluster> clusters = new ArrayList<>();
  private int handoverCount;

  int getClusterCount() {
    return clusters.size();
  }

  void startCluster() throws IOException {
    clusters.add(new ScratchCluster());
    clusters.getLast().start();
  }

  void handOver() {
    clusters.get(handoverCount++ % clusters.size()).handOver();
  }

  /** Throws the failure of a call, if there was one. */
  int getCallCount() throws IOException {
    int callCount = 0;
    for (ScratchCluster cluster : clusters) {
      callCount += cluster.getCallCount();
    }
    return callCount;
  }

  @Override
  public void close() {
    clusters.forEach(ScratchCluster::close);
  }
}
