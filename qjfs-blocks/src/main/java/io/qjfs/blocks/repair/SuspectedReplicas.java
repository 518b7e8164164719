package io.qjfs.blocks.repair;

import io.qjfs.blocks.policy.ReplicaExclusion;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Reported checksum failures that await verification. Reporters are served round-robin, so that
 * none delays the others. Thread-safe.
 */
public final class SuspectedReplicas {
  static final int MAX_COUNT_PER_REPORTER = 64;
  private static final int MAX_REPORTER_COUNT = 1024;

  private final SequencedMap<String, SequencedSet<ReplicaExclusion>> queues = new LinkedHashMap<>();

  /** Drops the report beyond the limits. The next reader of the replica repeats it. */
  public synchronized void addReplica(String reporter, ReplicaExclusion replica) {
    if (queues.size() < MAX_REPORTER_COUNT || queues.containsKey(reporter)) {
      SequencedSet<ReplicaExclusion> queue =
          queues.computeIfAbsent(reporter, _ -> new LinkedHashSet<>());
      if (queue.size() < MAX_COUNT_PER_REPORTER) {
        queue.add(replica);
      }
    }
  }

  synchronized @Nullable ReplicaExclusion pollReplica() {
    Map.Entry<String, SequencedSet<ReplicaExclusion>> entry = queues.pollFirstEntry();
    if (entry == null) {
      return null;
    }
    ReplicaExclusion replica = entry.getValue().removeFirst();
    if (!entry.getValue().isEmpty()) {
      queues.putLast(entry.getKey(), entry.getValue());
    }
    return replica;
  }
}
