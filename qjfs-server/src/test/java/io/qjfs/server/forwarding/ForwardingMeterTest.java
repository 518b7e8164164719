package io.qjfs.server.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ForwardingMeterTest {
  private final ForwardingMeter meter = new ForwardingMeter();

  private long[] sampleRates(int sampleCount, int callsPerSample) {
    return LongStream.range(0, sampleCount)
        .map(
            _ -> {
              for (int count = 0; count < callsPerSample; count++) {
                meter.recordServedCall();
              }
              return meter.sampleRate();
            })
        .toArray();
  }

  @Test
  void rateFollowsTheLastFourSamples() {
    assertThat(sampleRates(5, 100)).containsExactly(500, 1000, 1500, 2000, 2000);
    assertThat(sampleRates(4, 0)).containsExactly(1500, 1000, 500, 0);
  }

  @Test
  void refusalByAnOverloadedActiveHidesTheRateForOneSecond() {
    meter.recordRefusal();
    assertThat(sampleRates(20, 100)).containsOnly(0);
    assertThat(sampleRates(1, 100)).containsExactly(2000);
  }
}
