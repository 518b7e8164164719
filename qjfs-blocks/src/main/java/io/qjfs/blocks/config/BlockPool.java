package io.qjfs.blocks.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.blocks.token.BlockTokens;
import io.qjfs.common.StorageIdentity;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import org.jspecify.annotations.Nullable;

/** The identity, the token keys and the bandwidth that the storage nodes adopt. Thread-safe. */
public final class BlockPool {
  private final BalancerBandwidth balancerBandwidth = new BalancerBandwidth();
  private volatile @Nullable StorageIdentity identity;
  private volatile String id = "";
  private volatile byte[] encodedId = new byte[0];
  private volatile @Nullable BlockTokens tokens;

  public void setIdentity(StorageIdentity identity) {
    id = identity.blockPoolId();
    encodedId = id.getBytes(UTF_8);
    this.identity = identity;
  }

  /** Throws until a new cluster has committed its first epoch. */
  public StorageIdentity getIdentity() throws RemoteError {
    StorageIdentity current = identity;
    if (current == null) {
      throw new RemoteError(
          ErrorType.RETRIABLE,
          "The server has not yet learned its cluster's identity from the journal");
    }
    return current;
  }

  /** Returns the empty string before {@link #setIdentity}. */
  public String getId() {
    return id;
  }

  public byte[] getEncodedId() {
    return encodedId;
  }

  public BalancerBandwidth getBalancerBandwidth() {
    return balancerBandwidth;
  }

  public void setTokens(BlockTokens tokens) {
    this.tokens = tokens;
  }

  /** Returns null if the storage nodes check no block access tokens. */
  public @Nullable BlockTokens findTokens() {
    return tokens;
  }
}
