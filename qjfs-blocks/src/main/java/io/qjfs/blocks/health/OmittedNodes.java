package io.qjfs.blocks.health;

import io.qjfs.blocks.node.StorageNode;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The storage nodes whose locations a copy or a restart has dropped, although they were in service.
 * Until they have reported, any block with too few locations may have a replica on one of them.
 * Thread-safe.
 */
public final class OmittedNodes {
  /** Decides whether the reports that are still missing have timed out. */
  @FunctionalInterface
  interface Timeout {
    boolean isExpired(long lastProgressMillis, boolean hasUnreportedNode);
  }

  private final Set<StorageNode> nodes = ConcurrentHashMap.newKeySet();
  private long lastProgressMillis;
  private boolean hasStarted;

  /** Must precede the end of the load. */
  public void addNode(StorageNode node) {
    nodes.add(node);
  }

  public boolean containsNode(StorageNode node) {
    return nodes.contains(node);
  }

  public int getNodeCount() {
    return nodes.size();
  }

  /**
   * Removes the nodes that have reported or timed out. Maintenance thread only.
   *
   * @param isStarting whether this server still waits for the first call of any node
   */
  void updateState(long timeMillis, boolean isStarting, Timeout timeout) {
    if (nodes.removeIf(node -> node.getReports().hasLocations()) || !hasStarted) {
      lastProgressMillis = timeMillis;
    }
    hasStarted |= !isStarting;
    nodes.removeIf(node -> timeout.isExpired(lastProgressMillis, node.isResponsive()));
  }
}
