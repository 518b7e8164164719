package io.qjfs.checkpoint;

/**
 * The header of a checkpoint file.
 *
 * @param txid the last edit that the checkpoint contains
 * @param digest the digest of the replicated state at {@code txid}
 * @param createdMillis when the first copy was completed, in milliseconds since 1970
 * @param sizeBytes the size of the file
 */
public record CheckpointInfo(
    String clusterId, long txid, long digest, long createdMillis, long sizeBytes, int chunkCount) {}
