package io.qjfs.blocks.token;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.RpcConnection;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.protocol.wire.Writables;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.AccessModeProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DataEncryptionKeyProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.BlockKeyProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.ExportedBlockKeysProto;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Signs block access tokens with the committed keys, and exports those keys to the storage nodes,
 * which verify the tokens. Thread-safe.
 */
public final class BlockTokens {
  public static final String MAC_ALGORITHM = "HmacSHA1";

  /** The export of a cluster without block tokens. */
  public static final ExportedBlockKeysProto NO_KEYS =
      ExportedBlockKeysProto.newBuilder()
          .setIsBlockTokenEnabled(false)
          .setKeyUpdateInterval(0)
          .setTokenLifeTime(0)
          .setCurrentKey(BlockKeyProto.newBuilder().setKeyId(0).setExpiryDate(0))
          .build();

  private static final ByteString TOKEN_KIND = ByteString.copyFromUtf8("HDFS_BLOCK_TOKEN");

  /** Shorter than any token identifier, so an encryption key is never the password of a token. */
  private static final int NONCE_BYTES = 8;

  private final long lifetimeMillis;
  private final boolean isTransferEncrypted;
  private final InstantSource clock;
  private final SecureRandom random = new SecureRandom();

  @SuppressWarnings("ThreadLocalUsage") // One instance per process.
  private final ThreadLocal<Signer> signers = new ThreadLocal<>();

  private final Map<RpcConnection, BlockKeyRing> sentKeys =
      Collections.synchronizedMap(new WeakHashMap<>());

  private volatile @Nullable BlockKeyRing keys;

  /** One thread's state for one key. */
  private record Signer(BlockKeyRing.Key key, Mac mac, ByteBuf buffer) {}

  /**
   * Creates an issuer without keys.
   *
   * @param lifetime of a token; also the interval between two rolls of the keys
   * @param isTransferEncrypted whether the storage nodes set {@code dfs.encrypt.data.transfer}
   */
  public BlockTokens(Duration lifetime, boolean isTransferEncrypted, InstantSource clock) {
    lifetimeMillis = lifetime.toMillis();
    this.isTransferEncrypted = isTransferEncrypted;
    this.clock = clock;
  }

  public long getLifetimeMillis() {
    return lifetimeMillis;
  }

  public boolean isTransferEncrypted() {
    return isTransferEncrypted;
  }

  /** Call it from one thread, with committed keys only. */
  public void setKeys(@Nullable BlockKeyRing committedKeys) {
    if (committedKeys == null || !committedKeys.equals(keys)) {
      keys = committedKeys;
    }
  }

  /** Returns false until the first active of the cluster has committed keys. */
  public boolean hasKeys() {
    return keys != null;
  }

  private BlockKeyRing getKeys() throws RemoteError {
    BlockKeyRing committedKeys = keys;
    if (committedKeys == null) {
      throw new RemoteError(ErrorType.RETRIABLE, "The server has no block token keys yet");
    }
    return committedKeys;
  }

  /**
   * Returns a token that permits one kind of access to every replica of the block. The identifier
   * has the Writable encoding, which all Hadoop versions parse.
   */
  public TokenProto createToken(String poolId, long blockId, AccessModeProto mode)
      throws RemoteError {
    Signer signer = getSigner();
    ByteBuf output = signer.buffer.clear();
    byte[] encodedPoolId = poolId.getBytes(UTF_8);
    Writables.writeNumber(output, clock.millis() + lifetimeMillis);
    Writables.writeNumber(output, signer.key.id());
    // The user name is empty: nodes do not check it.
    output.writeInt(0).writeInt(encodedPoolId.length).writeBytes(encodedPoolId);
    Writables.writeNumber(output, blockId);
    Writables.writeNumber(output, 1);
    Writables.writeText(output, mode.name());
    // Empty lists of storage types and storage IDs permit every storage.
    output.writeZero(2);
    byte[] identifier = ByteBufUtil.getBytes(output);
    return TokenProto.newBuilder()
        .setIdentifier(ByteString.copyFrom(identifier))
        .setPassword(ByteString.copyFrom(signer.mac.doFinal(identifier)))
        .setKindBytes(TOKEN_KIND)
        .setServiceBytes(ByteString.EMPTY)
        .build();
  }

  /** Returns a secret with which a client encrypts its connections to the storage nodes. */
  public DataEncryptionKeyProto createEncryptionKey(String poolId) throws RemoteError {
    Signer signer = getSigner();
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return DataEncryptionKeyProto.newBuilder()
        .setKeyId(signer.key.id())
        .setBlockPoolId(poolId)
        .setNonce(ByteString.copyFrom(nonce))
        .setEncryptionKey(ByteString.copyFrom(signer.mac.doFinal(nonce)))
        .setExpiryDate(clock.millis() + lifetimeMillis)
        .build();
  }

  private Signer getSigner() throws RemoteError {
    BlockKeyRing.Key key = getKeys().current();
    Signer signer = signers.get();
    if (signer == null || !signer.key.equals(key)) {
      try {
        Mac mac = Mac.getInstance(MAC_ALGORITHM);
        mac.init(new SecretKeySpec(key.secret().toByteArray(), MAC_ALGORITHM));
        signer = new Signer(key, mac, Unpooled.buffer());
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("Cannot initialize algorithm=" + MAC_ALGORITHM, e);
      }
      signers.set(signer);
    }
    return signer;
  }

  /** Returns the keys for the reply to a registration. */
  public ExportedBlockKeysProto exportKeys() throws RemoteError {
    return toMessage(getKeys());
  }

  /**
   * Returns the keys unless an earlier call has returned them for {@code connection}. A reply is
   * lost only with its connection, so this needs no acknowledgement.
   */
  public @Nullable ExportedBlockKeysProto takeKeyUpdate(RpcConnection connection) {
    BlockKeyRing committedKeys = keys;
    return committedKeys == null || committedKeys.equals(sentKeys.put(connection, committedKeys))
        ? null
        : toMessage(committedKeys);
  }

  /**
   * A node removes its expired keys just before it adds these, and at no other time. An expiry date
   * therefore affects only keys that have left the ring.
   */
  private ExportedBlockKeysProto toMessage(BlockKeyRing ring) {
    var message = ExportedBlockKeysProto.newBuilder();
    long expiryMillis = ring.rollMillis() + lifetimeMillis;
    for (BlockKeyRing.Key key : ring.getKeys()) {
      expiryMillis += lifetimeMillis;
      message.addAllKeys(
          BlockKeyProto.newBuilder()
              .setKeyId(key.id())
              .setExpiryDate(expiryMillis)
              .setKeyBytes(key.secret()));
    }
    return message
        .setIsBlockTokenEnabled(true)
        .setKeyUpdateInterval(lifetimeMillis)
        .setTokenLifeTime(lifetimeMillis)
        .setCurrentKey(message.getAllKeys(ring.getKeys().indexOf(ring.current())))
        .build();
  }
}
