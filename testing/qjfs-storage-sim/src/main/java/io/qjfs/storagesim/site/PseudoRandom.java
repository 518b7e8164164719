package io.qjfs.storagesim.site;

import java.util.SplittableRandom;

/** Stateless hashing and seeded permutations. */
final class PseudoRandom {
  /** Multiplication by this prime permutes the remainders of any smaller modulus. */
  static final long LARGE_PRIME = 2_654_435_761L;

  private PseudoRandom() {}

  /** Returns element {@code index} of the SplitMix64 sequence that starts at {@code seed}. */
  static long computeHash(long seed, long index) {
    long value = seed + (index + 1) * 0x9E3779B97F4A7C15L;
    value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
    return value ^ (value >>> 31);
  }

  /** Maps the low 32 bits of {@code hash} to the range from 0 to {@code bound}, exclusive. */
  static int reduceHash(long hash, int bound) {
    return (int) (((hash & 0xFFFFFFFFL) * bound) >>> 32);
  }

  static int[] createPermutation(int length, SplittableRandom random) {
    int[] permutation = new int[length];
    for (int index = 0; index < length; index++) {
      int otherIndex = random.nextInt(index + 1);
      permutation[index] = permutation[otherIndex];
      permutation[otherIndex] = index;
    }
    return permutation;
  }
}
