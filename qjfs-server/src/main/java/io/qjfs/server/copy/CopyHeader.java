package io.qjfs.server.copy;

import io.qjfs.blocks.copy.IndexImport;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.admin.Json;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * The version that a copy holds.
 *
 * @param version the txid, with the digest that the journal records for it
 * @param namespaceBytes the approximate size of the store and the retry table
 */
record CopyHeader(
    ClusterIdentity identity,
    long epoch,
    StateVersion version,
    long indexBytes,
    long namespaceBytes) {
  /** Chunks depend on the memory layout, so servers of different releases use different paths. */
  static final String PATH =
      "/copy/1/"
          + Objects.requireNonNullElse(
              CopyHeader.class.getPackage().getImplementationVersion(), "unreleased");

  void checkVersion(ReplicatedState state) throws IOException {
    if (!state.getCommittedVersion().equals(version)) {
      throw new IOException(
          "The namespace has %s, expected %s".formatted(state.getCommittedVersion(), version));
    }
  }

  /** Verifies the two parts of a copy against each other. Closes {@code state} on failure. */
  void finishCopy(ReplicatedState state, IndexImport index) throws IOException {
    try {
      checkVersion(state);
      index.finishImport(state.getStore().getLatestView().getBlockCount());
      state.setCheckpointEpoch(epoch);
    } catch (IOException | RuntimeException e) {
      state.close();
      throw e;
    }
  }

  byte[] encodeBefore(byte[] indexHeader) throws IOException {
    byte[] json = Json.MAPPER.writeValueAsBytes(this);
    return ByteBuffer.allocate(Integer.BYTES + json.length + indexHeader.length)
        .putInt(json.length)
        .put(json)
        .put(indexHeader)
        .array();
  }

  /** Leaves the index header in {@code input}. */
  static CopyHeader readFrom(ByteBuffer input) throws IOException {
    byte[] json = new byte[Objects.checkIndex(input.getInt(), input.remaining())];
    input.get(json);
    return Json.MAPPER.readValue(json, CopyHeader.class);
  }
}
