package io.qjfs.journal.client;

import io.qjfs.common.Epochs;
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

  long selectEpoch(long highestEpoch, boolean isForced) {
    long incarnation = Epochs.getIncarnation(highestEpoch);
    boolean isLastEpoch = Epochs.getIncarnation(highestEpoch + 1) > incarnation;
    return isForced || isLastEpoch || isIncarnationEnded(highestEpoch)
        ? Epochs.drawFirstEpoch(Math.max(incarnation, usedIncarnation), random)
        : highestEpoch + 1;
  }
}
