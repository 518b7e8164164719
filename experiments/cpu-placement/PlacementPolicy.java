package io.qjfs.common.placement;

import static java.util.function.Predicate.not;

import io.qjfs.common.placement.LoopThread.IdleAction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives the affinity of this process's threads from the CPU usage of the last period.
 *
 * <ul>
 *   <li>While the machine has idle CPUs, each busy subgroup of event loops reserves one, or one per
 *       loop.
 *   <li>The other loops of a group divide the unreserved CPUs among them.
 *   <li>Auxiliary threads use all unreserved CPUs.
 *   <li>A pause is needed when those or the host are saturated, and during bulk work.
 *   <li>During a pause, no loop polls and every CPU counts as unreserved. Reservations end if it
 *       lasts for a whole period.
 * </ul>
 *
 * <p>Loads and idle times are in CPUs.
 */
final class PlacementPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(CpuPlacement.class);
  private static final double RESERVATION_LOAD = 0.1;
  private static final double RELEASE_LOAD = 0.04;

  /** A subgroup with one CPU needs one per loop above this load. */
  private static final double SPLIT_LOAD = 0.85;

  /** A subgroup with several CPUs needs only one below this load. */
  private static final double MERGE_LOAD = 0.65;

  /** Share of time in the run queue that shows another program's thread on a reserved CPU. */
  private static final double MAX_WAITING_SHARE = 0.3;

  private static final double MAX_RESERVED_SHARE = 0.75;

  /** Load of one process's loops that may not poll, as a share of all CPUs. */
  private static final double MAX_SLEEPING_LOAD_SHARE = 0.06;

  /** Consecutive periods of that load or of congestion. The reports of a large file cause fewer. */
  private static final int LOADED_PERIOD_LIMIT = 3;

  /** Idle time, as a share of all CPUs, that a reservation must leave. */
  private static final double RESERVATION_SPARE_SHARE = 0.1;

  /** The same share for the first reservation of the machine. A partial placement does harm. */
  private static final double INITIAL_SPARE_SHARE = 0.22;

  /** The same share, below which the threads without a reservation wait too long for a CPU. */
  private static final double CONGESTED_SPARE_SHARE = 0.07;

  /** Share of steal time above which polling takes host CPU time from threads that have work. */
  private static final double MAX_STEAL_SHARE = 0.12;

  private static final int STEAL_AVERAGE_PERIODS = 8;

  /** Share of low-priority time that shows bulk work, which needs the CPU time of polling. */
  private static final double MAX_BACKGROUND_SHARE = 0.09;

  private static final int BACKGROUND_AVERAGE_PERIODS = 3;

  /** A frozen process keeps its locks, but leaves its CPUs idle for more than this share. */
  private static final double FROZEN_IDLE_SHARE = 0.3;

  private final CpuSystem system;
  private final Map<Integer, ThreadState> threads = new HashMap<>();
  private final Map<Integer, Double> idleShares = new HashMap<>();

  /** The CPUs that any process has reserved. */
  private final BitSet lockedCpus = new BitSet();

  // The CPUs that other processes have reserved and released in this period.
  private final BitSet newlyLockedCpus = new BitSet();
  private final BitSet newlyUnlockedCpus = new BitSet();

  private CpuSystem.@Nullable CpuTimes cpuTimes;
  private double stealShare;
  private double backgroundShare;
  private BitSet allowedCpus = new BitSet();

  /** The CPUs for threads without a reservation. */
  private BitSet sharedCpus = new BitSet();

  private double spareCpus;
  private long loadedPeriodCount;
  private boolean isCongested;
  private boolean isBusy;
  private boolean isPaused;

  /** Whether a pause began or ended in this period, whose measurements are then meaningless. */
  private boolean hasPauseChanged;

  PlacementPolicy(CpuSystem system) {
    this.system = system;
  }

  /** Ends a period of {@code periodNanos}. {@code loops} has the running loops by thread ID. */
  void placeThreads(Map<Integer, LoopThread> loops, long periodNanos) throws IOException {
    measureCpus(periodNanos);
    Set<Integer> threadIds = system.listThreadIds();
    threadIds.forEach(threadId -> threads.computeIfAbsent(threadId, ThreadState::new));
    for (ThreadState thread : threads.values()) {
      thread.loop = loops.get(thread.threadId);
      thread.measurePeriod(system, periodNanos);
    }
    isBusy = sumLoads(threads.values()) >= RELEASE_LOAD;
    double sleepingLoad =
        sumLoads(threads.values().stream().filter(not(ThreadState::mayPoll)).toList());
    boolean isLoaded = sleepingLoad > MAX_SLEEPING_LOAD_SHARE * allowedCpus.cardinality();
    assignCpus();
    loadedPeriodCount = isLoaded || isCongested ? loadedPeriodCount + 1 : 0;
    threads
        .values()
        .removeIf(thread -> thread.loop == null && !threadIds.contains(thread.threadId));
  }

  /** Follows a pause and the reservations of other processes without waiting for the period. */
  void runTick(boolean shouldPause) {
    boolean hasChanged = shouldPause != isPaused;
    hasPauseChanged |= hasChanged;
    isPaused = shouldPause;
    hasChanged |= updateLockedCpus();
    for (ThreadState thread : threads.values()) {
      hasChanged |= thread.updateSpilling();
    }
    if (hasChanged) {
      applyAffinities();
    }
  }

  /** Returns whether threads that do not poll need more CPU time than reservations would leave. */
  boolean needsPause() {
    return loadedPeriodCount >= LOADED_PERIOD_LIMIT;
  }

  /** Returns false on an idle machine, where one tick per period is enough. */
  boolean needsTicks() {
    return isPaused || isBusy || !lockedCpus.isEmpty();
  }

  private void measureCpus(long periodNanos) throws IOException {
    CpuSystem.CpuTimes startTimes = cpuTimes;
    cpuTimes = system.getCpuTimes();
    if (startTimes == null) {
      return;
    }
    for (Map.Entry<Integer, Long> entry : cpuTimes.idleNanos().entrySet()) {
      long startNanos = startTimes.idleNanos().getOrDefault(entry.getKey(), entry.getValue());
      idleShares.put(entry.getKey(), (double) (entry.getValue() - startNanos) / periodNanos);
    }
    double stolenCpus = (double) (cpuTimes.stealNanos() - startTimes.stealNanos()) / periodNanos;
    stealShare += (stolenCpus / idleShares.size() - stealShare) / STEAL_AVERAGE_PERIODS;
    double backgroundCpus = (double) (cpuTimes.niceNanos() - startTimes.niceNanos()) / periodNanos;
    backgroundShare +=
        (backgroundCpus / idleShares.size() - backgroundShare) / BACKGROUND_AVERAGE_PERIODS;
  }

  /** Returns the higher of steal time and low-priority time, each relative to its limit. */
  private double getPressureRatio() {
    return Math.max(stealShare / MAX_STEAL_SHARE, backgroundShare / MAX_BACKGROUND_SHARE);
  }

  private void assignCpus() throws IOException {
    inspectLocks();
    for (ThreadState thread : threads.values()) {
      if (!thread.mayPoll() || (isPaused && !hasPauseChanged)) {
        releaseCpu(thread);
      }
    }
    if (!isPaused && !hasPauseChanged) {
      List<List<ThreadState>> subgroups = listSubgroups();
      releaseCpus(subgroups);
      subgroups.forEach(this::reserveFirstCpu);
      subgroups.forEach(this::placePartners);
    }
    hasPauseChanged = false;
    LOG.debug(
        "Period: paused={}, reservedCpus={}, spareCpus={}",
        isPaused,
        lockedCpus.cardinality(),
        Math.round(spareCpus));
    applyAffinities();
  }

  private void inspectLocks() throws IOException {
    allowedCpus = system.getAllowedCpus();
    lockedCpus.and(allowedCpus);
    sharedCpus = new BitSet();
    for (int cpu : allowedCpus.stream().toArray()) {
      boolean isFrozen =
          !newlyLockedCpus.get(cpu) && !hasPauseChanged && getIdleShare(cpu) > FROZEN_IDLE_SHARE;
      sharedCpus.set(cpu, !lockedCpus.get(cpu) || isFrozen);
    }
    boolean wasStable = newlyLockedCpus.isEmpty() && !isPaused && !hasPauseChanged;
    newlyLockedCpus.clear();
    wasStable &= !updateLockedCpus();
    // Their threads have stopped polling, so they have more idle time than was measured.
    newlyUnlockedCpus.stream().forEach(cpu -> idleShares.put(cpu, 1.0));
    newlyUnlockedCpus.clear();
    spareCpus = sharedCpus.stream().mapToDouble(this::getIdleShare).sum();
    isCongested =
        wasStable
            && !sharedCpus.equals(allowedCpus)
            && (spareCpus < CONGESTED_SPARE_SHARE * allowedCpus.cardinality()
                || getPressureRatio() > 1);
  }

  /** Returns whether another process has reserved or released a CPU. */
  private boolean updateLockedCpus() {
    boolean hasChanged = false;
    for (int cpu = allowedCpus.nextSetBit(0); cpu >= 0; cpu = allowedCpus.nextSetBit(cpu + 1)) {
      boolean isLocked = system.isLocked(cpu);
      if (isLocked != lockedCpus.get(cpu)) {
        hasChanged = true;
        lockedCpus.set(cpu, isLocked);
        sharedCpus.set(cpu, !isLocked);
        newlyLockedCpus.set(cpu, isLocked);
        newlyUnlockedCpus.set(cpu, !isLocked);
      }
    }
    return hasChanged;
  }

  private double getIdleShare(int cpu) {
    return idleShares.getOrDefault(cpu, 0.0);
  }

  /** Returns the loops that may poll. Single loops come first: every call passes through them. */
  private List<List<ThreadState>> listSubgroups() {
    Map<LoopThread, List<ThreadState>> subgroups = new LinkedHashMap<>();
    for (ThreadState thread : threads.values()) {
      if (thread.loop != null && thread.mayPoll()) {
        subgroups.computeIfAbsent(thread.loop.subgroupLeader, _ -> new ArrayList<>()).add(thread);
      }
    }
    return subgroups.values().stream().sorted(Comparator.comparingInt(List::size)).toList();
  }

  private static double sumLoads(Collection<ThreadState> loops) {
    return loops.stream().mapToDouble(thread -> thread.load).sum();
  }

  private static boolean hasReservedCpu(List<ThreadState> subgroup) {
    return subgroup.stream().anyMatch(ThreadState::hasReservedCpu);
  }

  private void releaseCpus(List<List<ThreadState>> subgroups) {
    for (List<ThreadState> subgroup : subgroups) {
      boolean isContended =
          subgroup.stream().mapToDouble(thread -> thread.waitingShare).sum() > MAX_WAITING_SHARE;
      if (isContended || sumLoads(subgroup) < RELEASE_LOAD) {
        subgroup.forEach(this::releaseCpu);
      }
    }
  }

  private void releaseCpu(ThreadState thread) {
    int cpu = thread.reservedCpu;
    if (cpu == ThreadState.NO_CPU) {
      return;
    }
    thread.reservedCpu = ThreadState.NO_CPU;
    if (countThreadsOn(cpu) == 0) {
      system.unlock(cpu);
      lockedCpus.clear(cpu);
      sharedCpus.set(cpu);
    }
  }

  private long countThreadsOn(int cpu) {
    return threads.values().stream().filter(thread -> thread.reservedCpu == cpu).count();
  }

  private void reserveFirstCpu(List<ThreadState> subgroup) {
    double load = sumLoads(subgroup);
    if (!hasReservedCpu(subgroup) && load >= RESERVATION_LOAD) {
      tryReserveCpu(
          subgroup.getFirst(),
          load,
          lockedCpus.isEmpty() ? INITIAL_SPARE_SHARE : RESERVATION_SPARE_SHARE);
    }
  }

  /** Moves the other loops of a subgroup to or from the CPU of the first that has one. */
  private void placePartners(List<ThreadState> subgroup) {
    ThreadState holder =
        subgroup.stream().filter(ThreadState::hasReservedCpu).findFirst().orElse(null);
    for (ThreadState partner : subgroup) {
      if (holder != null && !partner.equals(holder)) {
        placePartner(partner, holder.reservedCpu, sumLoads(subgroup));
      }
    }
  }

  private void placePartner(ThreadState partner, int cpu, double subgroupLoad) {
    boolean isMerged = partner.reservedCpu == cpu;
    boolean shouldMerge =
        subgroupLoad < (partner.hasReservedCpu() && !isMerged ? MERGE_LOAD : SPLIT_LOAD);
    if (shouldMerge != isMerged) {
      releaseCpu(partner);
    }
    if (shouldMerge) {
      partner.reservedCpu = cpu;
    } else if (!partner.hasReservedCpu()) {
      tryReserveCpu(partner, partner.load, RESERVATION_SPARE_SHARE);
    }
  }

  private void tryReserveCpu(ThreadState thread, double load, double minSpareShare) {
    double remainingCpus = spareCpus - Math.max(0, 1 - load);
    List<Integer> candidates = new ArrayList<>(sharedCpus.stream().boxed().toList());
    candidates.removeIf(lockedCpus::get);
    candidates.sort(Comparator.comparingDouble(this::getIdleShare));
    while (!thread.hasReservedCpu()
        && getPressureRatio() < 0.5
        && remainingCpus >= minSpareShare * allowedCpus.cardinality()
        && candidates.size() > Math.max(1, allowedCpus.cardinality() * (1 - MAX_RESERVED_SHARE))) {
      int cpu = candidates.removeLast();
      if (system.tryLock(cpu)) {
        thread.reservedCpu = cpu;
        lockedCpus.set(cpu);
        sharedCpus.clear(cpu);
        idleShares.put(cpu, 0.0);
        spareCpus = remainingCpus;
      }
    }
  }

  private void applyAffinities() {
    threads.values().forEach(this::applyAffinity);
  }

  private void applyAffinity(ThreadState thread) {
    BitSet affinity = selectAffinity(thread);
    if (!affinity.equals(thread.affinity)) {
      thread.affinity = affinity;
      system.setAffinity(thread.threadId, affinity);
    }
    thread.sharesCpu = thread.hasReservedCpu() && countThreadsOn(thread.reservedCpu) > 1;
    if (thread.loop != null) {
      IdleAction pollingAction = thread.sharesCpu ? IdleAction.POLL_AND_YIELD : IdleAction.POLL;
      thread.loop.setIdleAction(isPinned(thread) ? pollingAction : IdleAction.SLEEP);
    }
  }

  private BitSet selectAffinity(ThreadState thread) {
    BitSet affinity = new BitSet();
    LoopThread loop = thread.loop;
    BitSet usableCpus = isPaused ? allowedCpus : sharedCpus;
    if (isPinned(thread)) {
      affinity.set(thread.reservedCpu);
    } else if (loop != null && loop.groupSize <= usableCpus.cardinality()) {
      int[] cpus = usableCpus.stream().toArray();
      for (int index = loop.groupIndex; index < cpus.length; index += loop.groupSize) {
        affinity.set(cpus[index]);
      }
    } else if (loop != null || thread.isAuxiliary) {
      affinity.or(usableCpus);
    }
    if (thread.hasReservedCpu() && !isPaused) {
      affinity.set(thread.reservedCpu);
    }
    return affinity.isEmpty() ? allowedCpus : affinity;
  }

  private boolean isPinned(ThreadState thread) {
    return thread.hasReservedCpu() && !isPaused && !thread.isSpilled();
  }
}
