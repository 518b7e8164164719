package io.qjfs.blocks.token;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/**
 * The secrets that namespace servers and storage nodes share. Nodes receive {@code next} one roll
 * before it signs a token, and keep {@code previous} for one roll after it has signed its last.
 *
 * @param rollMillis when {@code current} began to sign
 */
public record BlockKeyRing(long rollMillis, Key previous, Key current, Key next) {
  private static final byte FORMAT_VERSION = 1;
  private static final int SECRET_BYTES = 32;
  private static final int SIZE_BYTES = 1 + Long.BYTES + 3 * (Integer.BYTES + SECRET_BYTES);

  /** The ID is random, so that a key created after a restore does not replace one on a node. */
  public record Key(int id, ByteString secret) {
    static Key generateKey(RandomGenerator random) {
      byte[] secret = new byte[SECRET_BYTES];
      random.nextBytes(secret);
      return new Key(random.nextInt(Integer.MAX_VALUE), ByteString.copyFrom(secret));
    }

    static Key readFrom(ByteBuffer input) {
      return new Key(input.getInt(), ByteString.copyFrom(input, SECRET_BYTES));
    }

    @Override
    public String toString() {
      return "keyId=" + id;
    }
  }

  public static BlockKeyRing generateKeys(long timeMillis, RandomGenerator random) {
    return new BlockKeyRing(
        timeMillis, Key.generateKey(random), Key.generateKey(random), Key.generateKey(random));
  }

  public BlockKeyRing rollKeys(long timeMillis, RandomGenerator random) {
    return new BlockKeyRing(
        timeMillis,
        /* previous= */ current,
        /* current= */ next,
        /* next= */ Key.generateKey(random));
  }

  /** Returns the keys, oldest first. */
  List<Key> getKeys() {
    return List.of(previous, current, next);
  }

  /** Returns the store record: version (1), rollMillis (8), and thrice ID (4) and secret (32). */
  public byte[] toBytes() {
    ByteBuffer output = ByteBuffer.allocate(SIZE_BYTES).put(FORMAT_VERSION).putLong(rollMillis);
    getKeys().forEach(key -> key.secret().copyTo(output.putInt(key.id())));
    return output.array();
  }

  public static BlockKeyRing parseBytes(byte[] value) {
    ByteBuffer input = ByteBuffer.wrap(value);
    if (input.get() != FORMAT_VERSION) {
      throw new IllegalStateException("Unsupported block key record: formatVersion=" + value[0]);
    }
    return new BlockKeyRing(
        input.getLong(), Key.readFrom(input), Key.readFrom(input), Key.readFrom(input));
  }
}
