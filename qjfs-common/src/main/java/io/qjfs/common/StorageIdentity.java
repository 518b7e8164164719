package io.qjfs.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/**
 * The identifiers under which storage nodes keep this cluster's blocks.
 *
 * @param clusterId HDFS's cluster ID; an Apache DataNode that has stored another one exits
 * @param creationTimeMillis HDFS's {@code cTime}
 */
public record StorageIdentity(
    String clusterId, String blockPoolId, int namespaceId, long creationTimeMillis) {
  /** The length of an encoded {@code ExtendedBlockProto} then takes one byte. */
  private static final int MAX_BLOCK_POOL_ID_BYTES = 90;

  private static final int MAX_CLUSTER_ID_BYTES = 1024;

  public StorageIdentity {
    if (clusterId.getBytes(UTF_8).length > MAX_CLUSTER_ID_BYTES
        || blockPoolId.getBytes(UTF_8).length > MAX_BLOCK_POOL_ID_BYTES) {
      throw new IllegalArgumentException(
          "clusterId=%s exceeds %d bytes, or blockPoolId=%s exceeds %d bytes"
              .formatted(clusterId, MAX_CLUSTER_ID_BYTES, blockPoolId, MAX_BLOCK_POOL_ID_BYTES));
    }
  }

  /** Returns the identity of the same block pool within a federation. */
  public StorageIdentity withClusterId(String federationId) {
    return new StorageIdentity(federationId, blockPoolId, namespaceId, creationTimeMillis);
  }

  /** Derives the other identifiers from {@code clusterId}. Part of the stored format. */
  public static StorageIdentity deriveFrom(String clusterId) {
    UUID digest = UUID.nameUUIDFromBytes(clusterId.getBytes(UTF_8));
    long hash = digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
    int namespaceId = (int) (hash >>> 33) | 1;
    // A DataNode recognizes a pool's directory by the form BP-NUMBER-ADDRESS-TIME.
    return new StorageIdentity(clusterId, "BP-" + namespaceId + "-0.0.0.0-0", namespaceId, 0);
  }
}
