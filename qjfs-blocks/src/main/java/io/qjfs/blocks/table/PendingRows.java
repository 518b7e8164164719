package io.qjfs.blocks.table;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.NativeRegion;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an earlier process has left in one table. Each is adopted once, before its first
 * access. A table consists of <em>units</em>, and a unit of <em>parts</em> of a few rows, so that
 * an access waits for about a microsecond of work. Thread-safe.
 */
public final class PendingRows implements AutoCloseable {
  private static final int STRIPE_COUNT = 128;

  /** Has exclusive access to the given parts, and may lock their rows. */
  @FunctionalInterface
  public interface Adopter {
    void adoptParts(int unit, int firstPart, int endPart);
  }

  private static final class Stripe {
    final ReentrantLock lock = new ReentrantLock();
    @Nullable Adopter adopter;
  }

  private final int unitCount;
  private final int wordsPerUnit;
  private final Supplier<Adopter> adopterFactory;
  private final Stripe[] stripes = new Stripe[STRIPE_COUNT];

  /** A bit for each adopted part. */
  private final NativeRegion bitmap;

  private volatile boolean isFinished;

  /**
   * Starts with no part adopted.
   *
   * @param partsPerUnit a multiple of 64
   * @param adopterFactory supplies the adopters that run on the accessing threads
   */
  PendingRows(int unitCount, int partsPerUnit, Supplier<Adopter> adopterFactory) {
    this.unitCount = unitCount;
    this.adopterFactory = adopterFactory;
    wordsPerUnit = partsPerUnit / Long.SIZE;
    bitmap = NativeRegion.reserve((unitCount + 1L) * wordsPerUnit * Long.BYTES);
    bitmap.populatePrefix(bitmap.getSizeBytes());
    for (int i = 0; i < STRIPE_COUNT; i++) {
      stripes[i] = new Stripe();
    }
  }

  public int getUnitCount() {
    return unitCount;
  }

  /** Precedes an access to one row. The caller holds no row lock, unless it is the adopter. */
  void adoptPart(long unit, int part) {
    if (unit < unitCount) {
      adoptMaskedParts((int) unit, part / Long.SIZE, 1L << part, null);
    }
  }

  /** Like {@link #adoptPart}, for a whole unit. A null {@code adopter} is one of the factory's. */
  public void adoptUnit(long unit, @Nullable Adopter adopter) {
    for (int wordIndex = 0; unit < unitCount && wordIndex < wordsPerUnit; wordIndex++) {
      adoptMaskedParts((int) unit, wordIndex, -1, adopter);
    }
  }

  private void adoptMaskedParts(int unit, int wordIndex, long mask, @Nullable Adopter adopter) {
    long address = bitmap.getAddress() + ((long) unit * wordsPerUnit + wordIndex) * Long.BYTES;
    long adoptedBits = NativeMemory.getLong(address);
    VarHandle.acquireFence();
    Stripe stripe = stripes[unit % STRIPE_COUNT];
    if ((mask & ~adoptedBits) == 0 || stripe.lock.isHeldByCurrentThread()) {
      return;
    }
    stripe.lock.lock();
    try {
      adoptedBits = NativeMemory.getLong(address);
      VarHandle.acquireFence();
      if (!isFinished) {
        adoptRuns(
            adopter == null ? getAdopter(stripe) : adopter, unit, wordIndex, mask & ~adoptedBits);
        VarHandle.releaseFence();
        NativeMemory.putLong(address, adoptedBits | mask);
      }
    } finally {
      stripe.lock.unlock();
    }
  }

  private Adopter getAdopter(Stripe stripe) {
    if (stripe.adopter == null) {
      stripe.adopter = adopterFactory.get();
    }
    return stripe.adopter;
  }

  private static void adoptRuns(Adopter adopter, int unit, int wordIndex, long pendingBits) {
    for (long bits = pendingBits; bits != 0; ) {
      int firstBit = Long.numberOfTrailingZeros(bits);
      int firstPart = wordIndex * Long.SIZE + firstBit;
      adopter.adoptParts(
          unit, firstPart, firstPart + Long.numberOfTrailingZeros(~(bits >>> firstBit)));
      bits &= bits + (1L << firstBit);
    }
  }

  /** Frees the bitmap's pages once every unit is adopted. A late access may still read it. */
  void releaseBitmap() {
    isFinished = true;
    bitmap.releasePages(0, bitmap.getSizeBytes());
  }

  @Override
  public void close() {
    bitmap.close();
  }
}
