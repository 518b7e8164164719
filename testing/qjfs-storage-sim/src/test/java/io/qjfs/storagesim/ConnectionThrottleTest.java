package io.qjfs.storagesim;

import static io.qjfs.storagesim.ConnectionThrottle.PROBE_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionThrottleTest {
  @Test
  void admitsOneRetryPerIntervalUntilTheServerReplies() {
    var throttle = new ConnectionThrottle();
    throttle.recordFailure(0);
    assertThat(throttle.tryBeginRetry(PROBE_INTERVAL_NANOS - 1)).isFalse();
    assertThat(throttle.tryBeginRetry(PROBE_INTERVAL_NANOS)).isTrue();
    assertThat(throttle.tryBeginRetry(PROBE_INTERVAL_NANOS)).isFalse();
    throttle.recordReply();
    assertThat(throttle.tryBeginRetry(PROBE_INTERVAL_NANOS)).isTrue();
  }
}
