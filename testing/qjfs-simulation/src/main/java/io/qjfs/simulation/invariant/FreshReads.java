package io.qjfs.simulation.invariant;

import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.JournalConnection;
import io.qjfs.simulation.cluster.NamespaceNode;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * P3: a read reflects every change acknowledged before it began. In the journal, no confirm round
 * succeeds that was requested after a higher epoch was won, and a standby is confirmed only with
 * every earlier commit.
 */
public final class FreshReads implements ClusterObserver {
  private final Map<Long, Long> firstStaleSequences = new HashMap<>();
  private final Map<String, Long> visibleVersions = new HashMap<>();
  private final Map<NamespaceNode, NavigableMap<Long, LogPosition>> requiredPositions =
      new HashMap<>();
  private LogPosition committed = LogPosition.ORIGIN;
  private long highestWonEpoch;

  /** Records that a client has been shown {@code version} of {@code path}. */
  public void recordVisibleVersion(String path, long version) {
    visibleVersions.merge(path, version, Math::max);
  }

  /** Returns the oldest version that a read which begins now may return. */
  public long getVisibleVersion(String path) {
    return visibleVersions.getOrDefault(path, 0L);
  }

  /** Checks a read's result. Later reads must reflect it too, so it can never be lost. */
  public void checkRead(String path, long version, long minimumVersion, long startedVersion) {
    if (version < minimumVersion || version > startedVersion) {
      throw new AssertionError(
          "P3: read version=%d of %s, expected=%d..%d"
              .formatted(version, path, minimumVersion, startedVersion));
    }
    recordVisibleVersion(path, version);
  }

  @Override
  public void onMessage(JournalConnection connection, Message message) {
    if (message instanceof Message.OpenStream open) {
      highestWonEpoch = Math.max(highestWonEpoch, open.epoch());
    }
  }

  @Override
  public void onConfirmRequest(long epoch, long requestSequence) {
    if (epoch < highestWonEpoch) {
      firstStaleSequences.putIfAbsent(epoch, requestSequence);
    }
  }

  @Override
  public void onConfirm(long epoch, long requestSequence) {
    if (requestSequence >= firstStaleSequences.getOrDefault(epoch, Long.MAX_VALUE)) {
      throw new AssertionError(
          "P3: the deposed writer of epoch=%d confirmed requestSequence=%d"
              .formatted(epoch, requestSequence));
    }
  }

  @Override
  public void onIncarnationsForgotten() {
    highestWonEpoch = 0;
    committed = LogPosition.ORIGIN;
  }

  @Override
  public void onCommit(NamespaceNode writer, LogPosition position) {
    if (position.compareTo(committed) > 0) {
      committed = position;
    }
  }

  @Override
  public void onStandbyRequest(NamespaceNode reader, long requestSequence) {
    getRequiredPositions(reader).put(requestSequence, committed);
  }

  @Override
  public void onStandbyConfirm(NamespaceNode reader, long requestSequence, boolean isCurrent) {
    NavigableMap<Long, LogPosition> answered =
        getRequiredPositions(reader).headMap(requestSequence, true);
    LogPosition required = answered.lastEntry().getValue();
    answered.clear();
    if (isCurrent) {
      LogPosition applied = Objects.requireNonNull(reader.getStatus()).getAppliedPosition();
      if (required.isAheadOf(applied)) {
        throw new AssertionError(
            "P3: %s serves reads at %s, although %s was committed"
                .formatted(reader, applied, required));
      }
    }
  }

  private NavigableMap<Long, LogPosition> getRequiredPositions(NamespaceNode reader) {
    return requiredPositions.computeIfAbsent(reader, _ -> new TreeMap<>());
  }
}
