package io.qjfs.common.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.placement.LoopThread.IdleAction;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPolicyTest {
  private static final int CPU_COUNT = 16;
  private static final long PERIOD_NANOS = 1_000_000;
  private static final int PAUSE_PERIOD_COUNT = 8;
  private static final int MAIN_THREAD_ID = 100;
  private static final int AUXILIARY_THREAD_ID = 101;

  private final Map<Integer, LoopThread> loops = new HashMap<>();
  private final FakeCpuSystem system = new FakeCpuSystem();
  private final PlacementPolicy policy = new PlacementPolicy(system);
  private boolean mayPoll;
  private int remainingPausePeriods;

  @Test
  void pairSharesCpuOnlyAtModerateLoad() throws IOException {
    addLoops(2, true);

    for (double load : new double[] {0.2, 0.5, 0.2}) {
      runPeriods(3, load, 1);

      boolean isMerged = load < 0.5;
      assertThat(system.ownLocks.cardinality()).isEqualTo(isMerged ? 1 : 2);
      assertThat(getCpus(0).equals(getCpus(1))).isEqualTo(isMerged);
      assertThat(loops.values())
          .extracting(LoopThread::getIdleAction)
          .containsOnly(isMerged ? IdleAction.POLL_AND_YIELD : IdleAction.POLL);
    }
  }

  @Test
  void releasesCpuOfBusyLoopsThatMayNoLongerPoll() throws IOException {
    addLoops(2, true);
    runPeriods(2, 0.2, 1);

    mayPoll = false;
    runPeriods(1, 0.2, 1);

    assertNoReservation();
  }

  @Test
  void reservesDistinctCpusForBusyLoops() throws IOException {
    system.foreignLocks.set(CPU_COUNT - 1);
    addLoops(2, true);

    runPeriods(3, 0.5, 1);

    assertThat(getCpus(0)).hasSize(1).doesNotContain(CPU_COUNT - 1);
    assertThat(getCpus(1)).hasSize(1).doesNotContain(CPU_COUNT - 1).isNotEqualTo(getCpus(0));
    assertThat(getCpus(AUXILIARY_THREAD_ID))
        .hasSize(CPU_COUNT - 3)
        .doesNotContain(CPU_COUNT - 1, getCpus(0).getFirst(), getCpus(1).getFirst());
    assertThat(getCpus(MAIN_THREAD_ID)).hasSize(CPU_COUNT);
    assertThat(loops.values()).allMatch(PlacementPolicyTest::isPolling);
  }

  @Test
  void leavesQuarterOfCpusUnreserved() throws IOException {
    system.foreignLocks.set(0, 4);
    addLoops(CPU_COUNT, true);

    runPeriods(5, 0.9, 1);

    assertThat(system.ownLocks.cardinality()).isEqualTo(8);
  }

  @Test
  void releasesCpuOfLoopThatOnlyPolls() throws IOException {
    addLoops(1, true);
    runPeriods(2, 0.5, 1);

    runPeriods(20, 0, 1);

    assertNoReservation();
  }

  @Test
  void releasesCpusWhileOthersAreSaturated() throws IOException {
    addLoops(4, true);
    runPeriods(2, 0.5, 1);

    runPeriods(20, 0.5, 0);

    assertNoReservation();
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "0, 2"})
  void releasesCpusDuringStealOrBulkWork(int stolenCpus, int backgroundCpus) throws IOException {
    addLoops(1, true);
    runPeriods(2, 0.5, 1);

    for (int period = 0; period < 10; period++) {
      system.stealNanos += stolenCpus * PERIOD_NANOS;
      system.niceNanos += backgroundCpus * PERIOD_NANOS;
      runPeriods(1, 0.5, 0.5);
    }
    assertNoReservation();

    runPeriods(20, 0.5, 1);
    assertThat(getCpus(0)).hasSize(1);
  }

  @Test
  void releasesCpuOfTerminatedLoop() throws IOException {
    addLoops(1, true);
    runPeriods(2, 0.5, 1);

    loops.clear();
    runPeriods(1, 0, 1);

    assertNoReservation();
  }

  @Test
  void leavesCpuOccupiedByAnotherProgram() throws IOException {
    addLoops(1, true);
    runPeriods(2, 0.5, 1);
    List<Integer> occupiedCpus = getCpus(0);

    system.waitingNanos += PERIOD_NANOS / 2;
    runPeriods(1, 0.4, 1);

    assertThat(getCpus(0)).hasSize(1).isNotEqualTo(occupiedCpus);
  }

  @Test
  void avoidsNewForeignReservationBeforePeriodEnds() throws IOException {
    addLoops(1, false);
    runPeriods(2, 0.5, 1);
    assertThat(policy.needsTicks()).isTrue();

    system.foreignLocks.set(3);
    policy.runTick(false);

    assertThat(getCpus(0)).hasSize(CPU_COUNT - 1).doesNotContain(3);
  }

  @Test
  void keepsReservationThroughShortPause() throws IOException {
    addLoops(1, true);
    runPeriods(2, 0.5, 1);
    List<Integer> reservedCpus = getCpus(0);

    setPaused(true);
    assertThat(loops.values()).noneMatch(PlacementPolicyTest::isPolling);
    assertThat(getCpus(0)).hasSize(CPU_COUNT);
    assertThat(getCpus(AUXILIARY_THREAD_ID)).hasSize(CPU_COUNT);
    runPeriods(1, 0, 1);

    setPaused(false);
    assertThat(loops.values()).allMatch(PlacementPolicyTest::isPolling);
    assertThat(getCpus(0)).isEqualTo(reservedCpus);
    assertThat(getCpus(AUXILIARY_THREAD_ID)).doesNotContainAnyElementsOf(reservedCpus);
  }

  @Test
  void releasesCpusDuringLongPause() throws IOException {
    addLoops(1, true);
    runPeriods(2, 0.5, 1);

    setPaused(true);
    runPeriods(2, 0.5, 1);
    assertNoReservation();

    setPaused(false);
    runPeriods(2, 0.5, 1);
    assertThat(getCpus(0)).hasSize(1);
  }

  @Test
  void usesIdleCpusOfFrozenProcess() throws IOException {
    system.foreignLocks.set(0, 8);
    system.isForeignProcessFrozen = true;

    runPeriods(3, 0, 1);

    assertThat(getCpus(AUXILIARY_THREAD_ID)).hasSize(CPU_COUNT);
  }

  @Test
  void partitionsUnreservedCpusAmongSleepingLoops() throws IOException {
    system.foreignLocks.set(4, CPU_COUNT);
    addLoops(2, false);

    runPeriods(2, 0.5, 1);

    assertThat(getCpus(0)).containsExactly(0, 2);
    assertThat(getCpus(1)).containsExactly(1, 3);
  }

  @Test
  void needsPauseForBusyLoopsThatMayNotPoll() throws IOException {
    addLoops(4, false);
    runPeriods(2, 0.2, 1);
    assertThat(policy.needsPause()).isFalse();

    runPeriods(2, 0.5, 1);
    assertThat(policy.needsPause()).isFalse();

    runPeriods(1, 0.5, 1);
    assertThat(policy.needsPause()).isTrue();
  }

  @Test
  void reservesNothingOnMostlyBusyMachine() throws IOException {
    addLoops(2, true);
    runPeriods(3, 0.5, 0.2);
    assertNoReservation();
  }

  @Test
  void placesFourLightLoopsOnOneCpu() throws IOException {
    LoopThread.createGroup(8, 4, () -> true).forEach(loop -> loops.put(loop.groupIndex, loop));
    runPeriods(3, 0.1, 1);

    assertThat(system.ownLocks.cardinality()).isEqualTo(2);
    assertThat(loops.values()).allMatch(PlacementPolicyTest::isPolling);
  }

  @ParameterizedTest
  @CsvSource({"32, 32, true", "8, 8, false", "16, 64, false"})
  void isDisabledOnSmallMachineOrUnderQuota(int processorCount, int cpuCount, boolean expected) {
    assertThat(CpuPlacement.isEnabledByDefault(processorCount, cpuCount)).isEqualTo(expected);
  }

  @Test
  void spillsLoopWithBacklogToUnreservedCpus() throws IOException {
    addLoops(1, true);
    runPeriods(2, 0.5, 1);
    List<Integer> reservedCpus = getCpus(0);
    loops.values().forEach(LoopThread::enableSpilling);

    policy.runTick(false);
    policy.runTick(false);
    assertThat(getCpus(0)).hasSize(CPU_COUNT);
    assertThat(loops.values()).noneMatch(PlacementPolicyTest::isPolling);

    for (int tick = 0; tick < ThreadState.SPILL_TICK_COUNT; tick++) {
      policy.runTick(false);
    }
    assertThat(getCpus(0)).isEqualTo(reservedCpus);
    assertThat(loops.values()).allMatch(PlacementPolicyTest::isPolling);
  }

  private void setPaused(boolean isPaused) {
    remainingPausePeriods = isPaused ? PAUSE_PERIOD_COUNT : 0;
    policy.runTick(isPaused);
  }

  private void assertNoReservation() {
    assertThat(system.ownLocks.cardinality()).isZero();
    assertThat(loops.values()).noneMatch(PlacementPolicyTest::isPolling);
    assertThat(getCpus(AUXILIARY_THREAD_ID)).hasSize(CPU_COUNT);
  }

  private static boolean isPolling(LoopThread loop) {
    return loop.getIdleAction() != IdleAction.SLEEP;
  }

  private void addLoops(int count, boolean canPoll) {
    mayPoll = canPoll;
    LoopThread.createGroup(count, 2, () -> mayPoll)
        .forEach(loop -> loops.put(loop.groupIndex, loop));
  }

  private List<Integer> getCpus(int threadId) {
    return Objects.requireNonNull(system.affinities.get(threadId)).stream().boxed().toList();
  }

  /** Each loop works for {@code load} of a period; unlocked CPUs idle for {@code idleShare}. */
  private void runPeriods(int count, double load, double idleShare) throws IOException {
    for (int period = 0; period < count; period++) {
      long workNanos = (long) (load * PERIOD_NANOS);
      loops.forEach(
          (threadId, loop) -> {
            long pollingNanos = isPolling(loop) ? PERIOD_NANOS - workNanos : 0;
            loop.addWorkNanos(isPolling(loop) ? workNanos : 0);
            system.runningNanos.merge(threadId, workNanos + pollingNanos, Long::sum);
          });
      for (int cpu = 0; cpu < CPU_COUNT; cpu++) {
        boolean isPolled = system.isLocked(cpu) && !system.isForeignProcessFrozen;
        system.idleNanos.merge(cpu, isPolled ? 0 : (long) (idleShare * PERIOD_NANOS), Long::sum);
      }
      policy.placeThreads(loops, PERIOD_NANOS);
      remainingPausePeriods = policy.needsPause() ? PAUSE_PERIOD_COUNT : remainingPausePeriods - 1;
      policy.runTick(remainingPausePeriods > 0);
    }
  }

  private final class FakeCpuSystem implements CpuSystem {
    final BitSet ownLocks = new BitSet();
    final BitSet foreignLocks = new BitSet();
    final Map<Integer, BitSet> affinities = new HashMap<>();
    final Map<Integer, Long> idleNanos = new HashMap<>();
    final Map<Integer, Long> runningNanos = new HashMap<>();
    long waitingNanos;
    long stealNanos;
    long niceNanos;
    boolean isForeignProcessFrozen;

    @Override
    public BitSet getAllowedCpus() {
      BitSet cpus = new BitSet();
      cpus.set(0, CPU_COUNT);
      return cpus;
    }

    @Override
    public CpuTimes getCpuTimes() {
      return new CpuTimes(Map.copyOf(idleNanos), stealNanos, niceNanos);
    }

    @Override
    public Set<Integer> listThreadIds() {
      Set<Integer> threadIds = new HashSet<>(Set.of(MAIN_THREAD_ID, AUXILIARY_THREAD_ID));
      threadIds.addAll(loops.keySet());
      return threadIds;
    }

    @Override
    public ThreadTimes getThreadTimes(int threadId) {
      return new ThreadTimes(runningNanos.getOrDefault(threadId, 0L), waitingNanos);
    }

    @Override
    public boolean isAuxiliaryThread(int threadId) {
      return threadId == AUXILIARY_THREAD_ID;
    }

    @Override
    public void setAffinity(int threadId, BitSet cpus) {
      affinities.put(threadId, cpus);
    }

    @Override
    public boolean tryLock(int cpu) {
      if (isLocked(cpu)) {
        return false;
      }
      ownLocks.set(cpu);
      return true;
    }

    @Override
    public void unlock(int cpu) {
      ownLocks.clear(cpu);
    }

    @Override
    public boolean isLocked(int cpu) {
      return ownLocks.get(cpu) || foreignLocks.get(cpu);
    }
  }
}
