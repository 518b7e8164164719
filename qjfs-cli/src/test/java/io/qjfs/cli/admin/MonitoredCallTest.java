package io.qjfs.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MonitoredCallTest {
  private final CountDownLatch remainingProbes = new CountDownLatch(5);

  private boolean runBlockedCall(MonitoredCall.Probe probe) throws IOException {
    return MonitoredCall.runCall(
        () -> remainingProbes.await(30, TimeUnit.SECONDS), probe, Duration.ofMillis(1));
  }

  @Test
  void waitsWhileTheServerAnswersProbes() throws IOException {
    assertThat(runBlockedCall(remainingProbes::countDown)).isTrue();
  }

  @Test
  void failsWhenAProbeTimesOut() {
    assertThatThrownBy(
            () ->
                runBlockedCall(
                    () -> {
                      throw new SocketTimeoutException();
                    }))
        .isInstanceOf(SocketTimeoutException.class);
  }
}
