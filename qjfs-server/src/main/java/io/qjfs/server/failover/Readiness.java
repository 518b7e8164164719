package io.qjfs.server.failover;

import org.jspecify.annotations.Nullable;

/** Whether a takeover by this server would now be fast and would serve file data, or why not. */
public sealed interface Readiness {
  /** Also the readiness of the active. */
  record Ready() implements Readiness {}

  /** The only defect is code that is not yet compiled. */
  record WarmingUp() implements Readiness {}

  /** The server's round trip to the journal is so much longer that it would hand back its role. */
  record SlowNetwork(long roundTripMillis, long activeRoundTripMillis) implements Readiness {}

  /** The server lacks replica locations. */
  record AwaitingReports(String progress) implements Readiness {}

  /** The server lacks the locations of a few nodes, for which only some reads would wait. */
  record AwaitingOmittedNodes(int nodeCount) implements Readiness {}

  /** The server has full reports and current heartbeats from fewer nodes than the active. */
  record MissingNodes(long nodeCount, long expectedNodeCount) implements Readiness {}

  /** The server has not applied the recent commits, or does not know them. */
  record Lagging(long lagEdits) implements Readiness {}

  /** A claim would fail. */
  record NoClaimQuorum(String reason) implements Readiness {}

  /** The server's digest differs from the journaled one. */
  record Diverged() implements Readiness {}

  /** The server only waits for its clients to leave. */
  record Stopping() implements Readiness {}

  /** Whether the journal servers suffice for a read is decided by its own round. */
  default boolean permitsReads() {
    return this instanceof Ready
        || this instanceof WarmingUp
        || this instanceof AwaitingOmittedNodes
        || this instanceof NoClaimQuorum;
  }

  default @Nullable String getNotReadyReason() {
    return switch (this) {
      case Ready _ -> null;
      case WarmingUp _ -> "it is warming up its serving path";
      case SlowNetwork(long roundTripMillis, long activeRoundTripMillis) ->
          "its round trip to the journal servers takes %,d ms, but the active's %,d ms"
              .formatted(roundTripMillis, activeRoundTripMillis);
      case AwaitingReports(String progress) -> "it is waiting for block reports (" + progress + ")";
      case AwaitingOmittedNodes(int nodeCount) ->
          "it is waiting for the reports of %,d storage nodes".formatted(nodeCount);
      case MissingNodes(long nodeCount, long expectedNodeCount) ->
          "%,d storage nodes report to it, but %,d to the active"
              .formatted(nodeCount, expectedNodeCount);
      case Lagging(long lagEdits) ->
          lagEdits == 0
              ? "it has no current answer from a majority of journal servers, or its replay is"
                  + " stuck"
              : "it is %,d edits behind".formatted(lagEdits);
      case NoClaimQuorum(String reason) -> reason;
      case Stopping _ -> "it is stopping";
      case Diverged _ -> "its digest differs from the journaled one";
    };
  }
}
