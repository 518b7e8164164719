package io.qjfs.journal.client;

import io.qjfs.common.Epochs;
import io.qjfs.journal.Lineage;
import io.qjfs.journal.protocol.JournalServerStatus;
import java.util.List;
import java.util.random.RandomGenerator;

/** Chooses the epoch of a claim: the next one, or the first of a new incarnation. */
final class EpochSelector {
  private final RandomGenerator random;
  private long usedIncarnation;
  private long endedIncarnation = -1;

  EpochSelector(RandomGenerator random) {
    this.random = random;
  }

  void reportUsedIncarnation(long incarnation) {
    usedIncarnation = Math.max(usedIncarnation, incarnation);
  }

  void endIncarnation(long epoch) {
    endedIncarnation = Math.max(endedIncarnation, Epochs.getIncarnation(epoch));
  }

  boolean isIncarnationEnded(long epoch) {
    return Epochs.getIncarnation(epoch) <= endedIncarnation;
  }

  /**
   * Returns whether no server that holds the best log of {@code lineage} has promised the
   * incarnation of {@code epoch}. An abandoned lineage may then have used its further epochs and
   * its IDs.
   */
  static boolean isForeignEpoch(long epoch, Lineage lineage, List<JournalServerStatus> servers) {
    return servers.stream()
        .filter(server -> server.getLogEnd().getIncarnation() == lineage.incarnation())
        .noneMatch(
            server ->
                Epochs.getIncarnation(server.promisedEpoch()) == Epochs.getIncarnation(epoch));
  }

  long selectEpoch(long highestEpoch, boolean needsIncarnation) {
    long incarnation = Epochs.getIncarnation(highestEpoch);
    boolean isLastEpoch = Epochs.getIncarnation(highestEpoch + 1) > incarnation;
    return needsIncarnation || isLastEpoch || isIncarnationEnded(highestEpoch)
        ? Epochs.drawFirstEpoch(Math.max(incarnation, usedIncarnation), random)
        : highestEpoch + 1;
  }
}
