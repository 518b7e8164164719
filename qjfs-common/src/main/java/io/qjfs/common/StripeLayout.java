package io.qjfs.common;

import java.util.List;
import java.util.Locale;

/**
 * How an erasure-coded file divides a block group. A layout has a 16-bit code, which a striped file
 * stores as its replication, so that no table of policies is needed to interpret a file or a group.
 *
 * <p>The code has bit 15 set, the codec's ordinal in bits 12 and 13, {@code log2(cellSize) - 10} in
 * bits 8 to 11, the data units in bits 4 to 7, and the parity units in bits 0 to 3.
 */
public record StripeLayout(Codec codec, int dataUnits, int parityUnits, int cellSize) {
  public static final int MAX_TOTAL_UNITS = 16;
  public static final int MIN_CELL_SIZE = 1 << 10;
  public static final int MAX_CELL_SIZE = 4 << 20;

  private static final int STRIPED_FLAG = 1 << 15;
  private static final int SYSTEM_CELL_SIZE = 1 << 20;
  private static final List<Codec> CODECS = List.of(Codec.values());

  public static final StripeLayout RS_6_3 = new StripeLayout(Codec.RS, 6, 3, SYSTEM_CELL_SIZE);
  public static final StripeLayout RS_3_2 = new StripeLayout(Codec.RS, 3, 2, SYSTEM_CELL_SIZE);
  public static final StripeLayout XOR_2_1 = new StripeLayout(Codec.XOR, 2, 1, SYSTEM_CELL_SIZE);

  /** The built-in policies of HDFS, whose IDs start at 1. */
  public static final List<StripeLayout> SYSTEM_LAYOUTS =
      List.of(
          RS_6_3,
          RS_3_2,
          new StripeLayout(Codec.RS_LEGACY, 6, 3, SYSTEM_CELL_SIZE),
          XOR_2_1,
          new StripeLayout(Codec.RS, 10, 4, SYSTEM_CELL_SIZE));

  /** The ordinals are stored. */
  public enum Codec {
    RS,
    RS_LEGACY,
    XOR;

    /** Returns the name that clients and DataNodes use. */
    public String getName() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  public StripeLayout {
    if (dataUnits < 1
        || parityUnits < 1
        || dataUnits > MAX_TOTAL_UNITS - parityUnits
        || (codec == Codec.XOR && parityUnits != 1)) {
      throw new IllegalArgumentException(
          ("A group needs 2 to %d blocks, with at least one of each kind, and xor allows one parity"
                  + " block: dataUnits=%d, parityUnits=%d")
              .formatted(MAX_TOTAL_UNITS, dataUnits, parityUnits));
    }
    if (cellSize < MIN_CELL_SIZE || cellSize > MAX_CELL_SIZE || Integer.bitCount(cellSize) != 1) {
      throw new IllegalArgumentException(
          "cellSize=%d is not a power of two from %d to %d"
              .formatted(cellSize, MIN_CELL_SIZE, MAX_CELL_SIZE));
    }
  }

  /** Returns whether a stored replication is the code of a layout. */
  public static boolean isStriped(int replication) {
    return (replication & STRIPED_FLAG) != 0;
  }

  /** Throws an {@code IllegalArgumentException} unless {@link #getCode} can return {@code code}. */
  public static StripeLayout fromCode(int code) {
    int codecIndex = (code ^ STRIPED_FLAG) >>> 12;
    if (codecIndex >= CODECS.size()) {
      throw new IllegalArgumentException("Not the code of a stripe layout: code=" + code);
    }
    return new StripeLayout(
        CODECS.get(codecIndex), (code >>> 4) & 15, code & 15, MIN_CELL_SIZE << ((code >>> 8) & 15));
  }

  public int getCode() {
    int cellCode = Integer.numberOfTrailingZeros(cellSize / MIN_CELL_SIZE);
    return STRIPED_FLAG
        | (codec.ordinal() << 12)
        | (cellCode << 8)
        | (dataUnits << 4)
        | parityUnits;
  }

  /** Returns the ID of the built-in policy with this layout, or 0. */
  public int getSystemPolicyId() {
    return SYSTEM_LAYOUTS.indexOf(this) + 1;
  }

  /** Returns the name of the policy with this layout, such as "RS-6-3-1024k". */
  public String getPolicyName() {
    String codecName = codec.getName().toUpperCase(Locale.ROOT);
    return codecName + "-" + dataUnits + "-" + parityUnits + "-" + cellSize / 1024 + "k";
  }

  /** Returns the number of internal blocks of a full group. */
  public int getTotalUnits() {
    return dataUnits + parityUnits;
  }

  /** Returns the number of data blocks that have bytes in a group of this length. */
  public int countDataBlocks(long groupLength) {
    return (int) Math.min(dataUnits, Math.ceilDiv(groupLength, cellSize));
  }

  /** Returns the length of an internal block. Parity blocks are as long as the first data block. */
  public long getInternalBlockLength(long groupLength, int blockIndex) {
    long stripeSize = (long) cellSize * dataUnits;
    long cellOffset = blockIndex < dataUnits ? (long) blockIndex * cellSize : 0;
    return groupLength / stripeSize * cellSize
        + Math.clamp(groupLength % stripeSize - cellOffset, 0, cellSize);
  }

  /** Returns the total length of the data and parity blocks of a group. */
  public long computeSpaceConsumed(long groupLength) {
    return groupLength + parityUnits * getInternalBlockLength(groupLength, 0);
  }
}
