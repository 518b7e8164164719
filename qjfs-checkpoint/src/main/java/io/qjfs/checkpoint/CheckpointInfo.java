package io.qjfs.checkpoint;

import io.qjfs.common.ClusterIdentity;

/**
 * The header of a checkpoint file.
 *
 * @param epoch the epoch of the edit at {@code txid}, or 0 if the file does not record it
 * @param txid the last edit that the checkpoint contains
 * @param digest the digest of the replicated state at {@code txid}
 * @param createdMillis when the first copy was completed, in milliseconds since 1970
 * @param sizeBytes the size of the file
 */
public record CheckpointInfo(
    String clusterId,
    ClusterIdentity identity,
    long epoch,
    long txid,
    long digest,
    long createdMillis,
    long sizeBytes,
    int chunkCount) {
  public CheckpointInfo withCreatedMillis(long timeMillis) {
    return new CheckpointInfo(
        clusterId, identity, epoch, txid, digest, timeMillis, sizeBytes, chunkCount);
  }
}
