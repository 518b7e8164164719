package io.qjfs.blocks.memory;

import io.qjfs.common.memory.NativeMemory;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.LockSupport;

/** Locks in the highest bit of an off-heap word. The holder may change the other bits. */
public final class SpinLocks {
  public static final long LOCK_BIT = Long.MIN_VALUE;

  private static final int MAX_SPIN_COUNT = 200;
  private static final long BACKOFF_NANOS = 20_000;

  private SpinLocks() {}

  /** Not reentrant. */
  public static void lockWord(long address) {
    if (!tryLockWord(address)) {
      awaitLock(address);
    }
  }

  private static boolean tryLockWord(long address) {
    long unlocked = NativeMemory.getLong(address) & ~LOCK_BIT;
    return NativeMemory.compareAndSetLong(address, unlocked, unlocked | LOCK_BIT);
  }

  private static void awaitLock(long address) {
    for (long attempt = 0; !tryLockWord(address); attempt++) {
      delayRetry(attempt);
    }
  }

  public static void delayRetry(long attempt) {
    if (attempt < MAX_SPIN_COUNT) {
      Thread.onSpinWait();
    } else {
      LockSupport.parkNanos(BACKOFF_NANOS);
    }
  }

  public static void unlockWord(long address) {
    VarHandle.releaseFence();
    NativeMemory.putLong(address, NativeMemory.getLong(address) & ~LOCK_BIT);
  }
}
