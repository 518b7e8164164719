package io.qjfs.store.inode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.common.FeatureLevel;
import io.qjfs.store.encoding.StoreFormatException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RecordType#SETTING} record of the {@link FeatureLevel}: one byte, absent at the base
 * level.
 */
public final class FeatureLevelRecord {
  private static final byte[] KEY = "featureLevel".getBytes(UTF_8);

  private FeatureLevelRecord() {}

  public static byte[] getKey() {
    return KEY.clone();
  }

  public static byte[] encodeValue(FeatureLevel level) {
    return new byte[] {(byte) level.getNumber()};
  }

  /** Throws if {@code record} is this one and has the level of a later release. */
  public static void checkSupported(Inode record) {
    byte[] name = record.name.bytes;
    if (name[0] == RecordType.SETTING.getCode()
        && Arrays.equals(name, 1, record.name.length, KEY, 0, KEY.length)) {
      decodeValue(record.extension);
    }
  }

  /** Throws an {@code UnsupportedFeatureLevelException} for a level of a later release. */
  public static FeatureLevel decodeValue(byte @Nullable [] value) {
    if (value == null) {
      return FeatureLevel.BASE;
    }
    if (value.length == 0) {
      throw new StoreFormatException("The featureLevel record is empty");
    }
    return FeatureLevel.fromNumber(Byte.toUnsignedInt(value[0]));
  }
}
