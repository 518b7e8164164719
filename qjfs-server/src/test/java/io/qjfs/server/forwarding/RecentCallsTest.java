package io.qjfs.server.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.protocol.FakeCall;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentCallsTest {
  private final RecentCalls recentCalls = new RecentCalls();

  @Test
  void callsThatReturnTogetherDoNotKeepEvictingEachOther() {
    List<FakeCall> calls = new ArrayList<>();
    for (int callId = 0; callId < 5000; callId++) {
      calls.add(new FakeCall("getFileInfo", callId, new byte[0]));
    }
    for (int round = 0; round < 6; round++) {
      calls.removeIf(this::isRecognized);
    }
    assertThat(calls.size()).isZero();
  }

  private boolean isRecognized(FakeCall call) {
    call.retryCount += 2;
    boolean isFound = recentCalls.removeCall(call, 1, 0) != RecentCalls.ABSENT;
    if (!isFound) {
      recentCalls.addCall(call, 1, 0);
    }
    return isFound;
  }
}
