package io.qjfs.common;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What distinguishes clusters with the same configured {@code cluster-id}. Every checkpoint has it.
 *
 * @param inheritedStorage the identifiers of the cluster from which this one was restored, or null
 *     if they derive from {@code journalId}
 */
public record ClusterIdentity(JournalId journalId, @Nullable StorageIdentity inheritedStorage) {
  /** The identity of all data of releases 0.1.0 and 0.2.0. */
  public static final ClusterIdentity LEGACY = new ClusterIdentity(JournalId.LEGACY, null);

  /** Returns this identity after the journal has got its ID. */
  public ClusterIdentity withJournalId(JournalId newJournalId) {
    return new ClusterIdentity(newJournalId, inheritedStorage);
  }

  /** Returns the identity of a checkpoint. One that precedes the first edit is its own origin. */
  public ClusterIdentity resolveOrigin(long txid, long digest) {
    long storageHash = inheritedStorage == null ? 0 : inheritedStorage.blockPoolId().hashCode();
    return journalId.hasNonce()
        ? this
        : withJournalId(JournalId.createUnassigned(txid, digest + storageHash));
  }

  /** Returns what storage nodes see, or nothing until a formatted cluster has had a writer. */
  public Optional<StorageIdentity> findStorageIdentity(String configuredClusterId) {
    if (inheritedStorage != null || !journalId.hasNonce()) {
      return Optional.ofNullable(inheritedStorage);
    }
    boolean isLegacy = journalId.equals(JournalId.LEGACY);
    String suffix = isLegacy ? "" : "-%016x".formatted(journalId.nonce());
    return Optional.of(StorageIdentity.deriveFrom(configuredClusterId + suffix));
  }
}
