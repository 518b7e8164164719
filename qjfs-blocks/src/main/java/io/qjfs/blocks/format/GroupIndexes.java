package io.qjfs.blocks.format;

import io.qjfs.common.StripeLayout;
import java.util.List;
import java.util.stream.IntStream;

/** The indexes of the internal blocks that a group of a given length has. */
public final class GroupIndexes {
  /** Among the keys of a group's targets or holders, an index without a node. */
  public static final long NO_NODE_KEY = 0;

  private GroupIndexes() {}

  /** Returns one bit for each internal block with bytes. */
  public static int getMask(StripeLayout layout, long groupLength) {
    int parityMask = ((1 << layout.parityUnits()) - 1) << layout.dataUnits();
    return groupLength == 0 ? 0 : parityMask | ((1 << layout.countDataBlocks(groupLength)) - 1);
  }

  /** Returns the number of indexes in {@code mask} that are below {@code index}. */
  public static int getPosition(int mask, int index) {
    return Integer.bitCount(mask & ((1 << index) - 1));
  }

  public static boolean contains(int mask, int index) {
    return (mask >>> index & 1) != 0;
  }

  /** Returns the indexes of {@code replicas} as Hadoop's messages have them. */
  public static byte[] encodeIndexes(List<Replica> replicas) {
    byte[] indexes = new byte[replicas.size()];
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = (byte) replicas.get(i).index;
    }
    return indexes;
  }

  /** Returns the indexes of {@code mask} in ascending order. */
  public static int[] toArray(int mask) {
    return IntStream.range(0, StripeLayout.MAX_TOTAL_UNITS)
        .filter(index -> contains(mask, index))
        .toArray();
  }
}
