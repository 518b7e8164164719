package io.qjfs.server.monitor;

import io.qjfs.blocks.health.UnhealthyBlockCounts;
import io.qjfs.blocks.query.NodeReport;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.status.UsageStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the HTTP port shows of a namespace server. No method blocks. */
public interface MonitoredServer {
  NamespaceServerStatus getStatus();

  UsageStatus getUsage();

  /** Returns the live or the dead storage nodes; none while the namespace is loading. */
  List<NodeReport> getNodeReports(boolean isLive);

  /** Returns null while the namespace is loading. */
  UnhealthyBlockCounts.@Nullable Snapshot findBlockCounts();
}
