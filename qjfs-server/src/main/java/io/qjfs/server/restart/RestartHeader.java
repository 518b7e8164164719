package io.qjfs.server.restart;

import io.qjfs.common.ClusterIdentity;
import io.qjfs.server.state.StateVersion;

/**
 * What a restart point holds.
 *
 * @param version the txid, with the digest that the journal records for it
 * @param unverifiedRestartCount the restarts since a process was last ready and had recounted
 */
public record RestartHeader(
    ClusterIdentity identity,
    long epoch,
    StateVersion version,
    long stateGroupId,
    long indexGroupId,
    int unverifiedRestartCount) {
  /**
   * A record type of the state log. It must change with this record and with the retry table's
   * pages.
   */
  static final int CHUNK_TYPE = 250;

  /** The record type of the block index's header. */
  static final int INDEX_CHUNK_TYPE = 252;
}
