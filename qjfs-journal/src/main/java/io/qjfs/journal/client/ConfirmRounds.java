package io.qjfs.journal.client;

import io.qjfs.journal.io.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Numbers confirm rounds and maps them to request sequences. A request is served only by a round
 * that starts after it arrived. Requests that arrive during a round share the next one.
 */
final class ConfirmRounds {
  static final long NO_SEQUENCE = Long.MIN_VALUE;

  /** On a network slower than this, rounds overlap, so a read waits little more than one trip. */
  private static final long OVERLAP_NANOS = 500_000;

  private static final int MAX_OPEN_ROUNDS = 32;

  private record Round(long number, long requestSequence) {}

  private final Deque<Round> openRounds = new ArrayDeque<>();
  private long lastRound;
  private long lastRoundNanos;
  private long requestedSequence = NO_SEQUENCE;
  private boolean roundRequested;
  private long confirmedRound;
  private long confirmedSequence = NO_SEQUENCE;

  /** Requests a round, and returns the number of the first round that satisfies the request. */
  long requestRound() {
    roundRequested = true;
    return lastRound + 1;
  }

  void addRequest(long requestSequence) {
    if (requestSequence > requestedSequence) {
      requestedSequence = requestSequence;
      requestRound();
    }
  }

  /** Returns whether a requested round should start now. */
  boolean isRoundDue(Scheduler scheduler) {
    return roundRequested
        && (openRounds.isEmpty()
            || (openRounds.size() < MAX_OPEN_ROUNDS
                && scheduler.getTimeNanos() - lastRoundNanos >= OVERLAP_NANOS));
  }

  void startRound(long nowNanos) {
    roundRequested = false;
    lastRoundNanos = nowNanos;
    openRounds.add(new Round(++lastRound, requestedSequence));
  }

  /** Records that a majority of voters has answered {@code round} or a later one. */
  void completeThrough(long round) {
    confirmedRound = round;
    while (!openRounds.isEmpty() && openRounds.getFirst().number() <= round) {
      confirmedSequence = openRounds.removeFirst().requestSequence();
    }
  }

  long getLastRound() {
    return lastRound;
  }

  long getConfirmedRound() {
    return confirmedRound;
  }

  long getConfirmedSequence() {
    return confirmedSequence;
  }
}
