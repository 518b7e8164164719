package io.qjfs.common;

import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Identifies one sequence of edits. Every format and every restore starts a new one.
 *
 * @param nonce drawn by the first writer; until then the ID is unassigned
 * @param originTxid txid of the checkpoint from which the sequence starts
 * @param originDigest digest of that checkpoint, or {@link #UNKNOWN_DIGEST}
 */
public record JournalId(long nonce, long originTxid, long originDigest) {
  /** A journal server learns the origin's digest only from its first writer. */
  public static final long UNKNOWN_DIGEST = 0;

  private static final long UNASSIGNED_NONCE = -1;
  private static final long UNKNOWN_TXID = -1;

  /** The ID of every cluster that release 0.1.0 or 0.2.0 has formatted or restored. */
  public static final JournalId LEGACY = new JournalId(0, 0, UNKNOWN_DIGEST);

  /** The ID of an empty disk, which is compatible with every other. */
  public static final JournalId UNKNOWN = createUnassigned(UNKNOWN_TXID, UNKNOWN_DIGEST);

  /** Returns the ID of data that has been formatted or restored, and has no edit yet. */
  public static JournalId createUnassigned(long originTxid, long originDigest) {
    return new JournalId(UNASSIGNED_NONCE, originTxid, originDigest);
  }

  /** Returns a new assigned ID with this origin. */
  public JournalId assignNonce(RandomGenerator random) {
    return new JournalId(random.nextLong(1, Long.MAX_VALUE), originTxid, originDigest);
  }

  public boolean hasNonce() {
    return nonce != UNASSIGNED_NONCE;
  }

  /** Returns whether data with this ID and data with {@code other} may be combined. */
  public boolean isCompatibleWith(JournalId other) {
    if (hasNonce() && other.hasNonce()) {
      return equals(other);
    }
    boolean txidMatches =
        originTxid == other.originTxid
            || originTxid == UNKNOWN_TXID
            || other.originTxid == UNKNOWN_TXID;
    boolean digestMatches =
        originDigest == other.originDigest
            || originDigest == UNKNOWN_DIGEST
            || other.originDigest == UNKNOWN_DIGEST;
    return txidMatches && digestMatches;
  }

  /**
   * Returns the assigned ID of a majority of the journal servers or, once all have answered, the
   * only assigned one. An old disk therefore cannot decide by answering before the current ones.
   */
  public static Optional<JournalId> findAgreedId(List<JournalId> answers, int serverCount) {
    int majority = Majority.computeSize(serverCount);
    List<JournalId> assignedIds = answers.stream().filter(JournalId::hasNonce).distinct().toList();
    boolean isUncontested = assignedIds.size() == 1 && answers.size() == serverCount;
    return assignedIds.stream()
        .filter(id -> isUncontested || answers.stream().filter(id::equals).count() >= majority)
        .findAny();
  }

  @Override
  public String toString() {
    return hasNonce()
        ? "%016x (from txid %d)".formatted(nonce, originTxid)
        : "unassigned (from txid %d, digest %016x)".formatted(originTxid, originDigest);
  }
}
