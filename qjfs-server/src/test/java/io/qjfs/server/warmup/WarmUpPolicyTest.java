package io.qjfs.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpPolicyTest {
  private static final long INODE_COUNT = 100_000;

  private final WarmUpPolicy policy = new WarmUpPolicy(8);

  @ParameterizedTest
  @CsvSource({
    "8, 100000, 9999, 3000",
    "8, 100000, 10000, 40000",
    "3, 100000, 10000, 3000",
    "8, 99999, 10000, 0"
  })
  void readinessRequiresTheWholeWarmUpOnlyBesideABusyActive(
      int coreCount, long inodeCount, long callsPerSecond, int expectedCallCount) {
    var starting = new WarmUpPolicy(coreCount);
    starting.setActiveCallRate(callsPerSecond);
    starting.observeService(inodeCount, false, 0);
    assertThat(starting.getRequiredCallCount()).isEqualTo(expectedCallCount);
    assertThat(starting.getTargetCallCount()).isEqualTo(expectedCallCount);
  }

  @Test
  void remainingCallsRunOnceTheServerHasBeenReady() {
    assertThat(policy.getTargetCallCount()).isEqualTo(WarmUp.MIN_CALL_COUNT);
    policy.observeService(INODE_COUNT, true, 0);
    policy.observeService(INODE_COUNT, false, 0);
    assertThat(policy.getTargetCallCount()).isEqualTo(WarmUp.FULL_CALL_COUNT);
    assertThat(policy.getRequiredCallCount()).isEqualTo(WarmUp.MIN_CALL_COUNT);
  }

  @Test
  void formerBusyActiveNeedsNoWarmUp() {
    policy.observeService(INODE_COUNT, true, 1000);
    policy.observeService(INODE_COUNT, true, 0);
    policy.setActiveCallRate(10_000);
    assertThat(policy.getTargetCallCount()).isZero();
  }

  @Test
  void fewCoresFinishTheWarmUpOnlyBesideABusyActive() {
    var small = new WarmUpPolicy(2);
    small.observeService(INODE_COUNT, true, 0);
    assertThat(small.getTargetCallCount()).isEqualTo(WarmUp.MIN_CALL_COUNT);

    small.setActiveCallRate(1000);

    assertThat(small.getTargetCallCount()).isEqualTo(WarmUp.FULL_CALL_COUNT);
  }
}
