package io.qjfs.simulation.cluster;

import io.qjfs.simulation.environment.SimulatedProcess;
import org.jspecify.annotations.Nullable;

/** What runs above the journal clients, and the traffic that it receives. */
public interface Workload {
  /** Starts a namespace server, which calls {@link NamespaceNode#createClient}. */
  void startServer(NamespaceNode node, SimulatedProcess process);

  /** Deletes what the stopped server {@code node} has stored. */
  void wipeServer(NamespaceNode node);

  /** Returns the number of changes acknowledged so far. */
  long getAcknowledgedCount();

  /** Starts no more changes. */
  void stopLoad();

  /** Describes work that is outstanding after {@link #stopLoad}, or returns null if none is. */
  @Nullable String findOutstandingWork();
}
