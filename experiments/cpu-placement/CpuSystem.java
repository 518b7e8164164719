package io.qjfs.common.placement;

import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;

/** What placement needs from the operating system. Confined to one thread. */
interface CpuSystem {
  /** The lock that pauses placement. Every other lock ID is the number of a reserved CPU. */
  int PAUSE_LOCK_ID = -1;

  /** Cumulative time for which a thread has run, and has waited in a run queue. */
  record ThreadTimes(long runningNanos, long waitingNanos) {}

  /**
   * Cumulative idle time of each online CPU, and steal and low-priority time of all CPUs together.
   */
  record CpuTimes(Map<Integer, Long> idleNanos, long stealNanos, long niceNanos) {}

  /** Returns the affinity of the main thread, which is never changed. */
  BitSet getAllowedCpus() throws IOException;

  CpuTimes getCpuTimes() throws IOException;

  Set<Integer> listThreadIds() throws IOException;

  /** Returns zeros for a thread that has exited. */
  ThreadTimes getThreadTimes(int threadId);

  /** Returns whether the thread must stay off reserved CPUs. */
  boolean isAuxiliaryThread(int threadId);

  /** Has no effect on a thread that has exited. */
  void setAffinity(int threadId, BitSet cpus);

  /** Takes a machine-wide lock, unless a process holds it. */
  boolean tryLock(int lockId);

  void unlock(int lockId);

  /** Returns whether any process, this one included, holds the lock. */
  boolean isLocked(int lockId);
}
