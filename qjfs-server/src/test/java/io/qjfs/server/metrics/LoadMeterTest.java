package io.qjfs.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.qjfs.common.admin.AdminException;
import io.qjfs.protocol.FakeCall;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.CallerContext;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.UsageStatus.CallRate;
import io.qjfs.server.status.UsageStatus.MethodCalls;
import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadMeterTest {
  private final LoadMeter meter = new LoadMeter();

  private static FakeCall createCall(String method, String user, String context) {
    var call = new FakeCall(method, 1, new byte[0]);
    call.caller = Caller.createLocal(user).withContext(new CallerContext(context, null));
    return call;
  }

  @Test
  void sumsTheMethodsOfAllEventLoopsExactly() {
    for (int loopIndex = 0; loopIndex < 3; loopIndex++) {
      LoadMeter.Recorder recorder = meter.createRecorder();
      recorder.recordCall(createCall("mkdirs", "alice", ""), loopIndex == 0, 2000);
      recorder.recordCall(createCall("getListing", "alice", ""), false, 4000);
    }
    meter.closeInterval();

    assertThat(meter.getLoad().methods())
        .hasSize(2)
        .containsEntry("mkdirs", new MethodCalls(3, 1, 6))
        .containsEntry("getListing", new MethodCalls(3, 0, 12));
    assertThat(meter.getLoad().meanLatencyMicros()).isEqualTo(3);
    assertThat(meter.getLoad().jobs()).isEmpty();
  }

  @Test
  void findsABusyUserWhoStartsLateAmongUniqueNamesAndForgetsIdleOnes() {
    LoadMeter.Recorder recorder = meter.createRecorder();
    FakeCall busyCall = createCall("getListing", "busy", "job");
    for (int second = 0; second < 100; second++) {
      // Every tenth call, which a fixed sampling interval of 10 would always or never see.
      for (int index = 0; index < 10_000; index++) {
        String name = second + "-" + index;
        recorder.recordCall(
            second >= 20 && index % 10 == 0 ? busyCall : createCall("getListing", name, name),
            false,
            0);
      }
      meter.closeInterval();
    }

    for (List<CallRate> rates : List.of(meter.getLoad().users(), meter.getLoad().jobs())) {
      assertThat(rates).hasSize(RateRanking.MAX_REPORTED_COUNT);
      assertThat(rates.getFirst().name()).isIn("busy", "job");
      assertThat(rates.getFirst().callsPerSecond()).isCloseTo(1000, withinPercentage(10));
    }
    for (int second = 0; second < 300; second++) {
      meter.closeInterval();
    }
    assertThat(meter.getLoad().users()).isEmpty();
  }

  @Test
  void rankingRetainsABoundedNumberOfNames() {
    var ranking = new RateRanking();
    for (int index = 0; index < 10 * RateRanking.MAX_RETAINED_COUNT; index++) {
      ranking.addCalls("name" + index, 1);
    }
    ranking.closeInterval();

    assertThat(ranking.getRetainedCount()).isEqualTo(RateRanking.MAX_RETAINED_COUNT);
  }

  @Test
  void uniqueContextsDisplaceNoUserFromTop() throws AdminException {
    var sampler = new CallSampler();
    sampler.startSample();
    int callCount = 2 * CallSampler.MAX_METHOD_KEY_COUNT;
    for (int index = 0; index < callCount; index++) {
      sampler.recordCall(createCall("getListing", "alice", "query" + index), false, 0);
    }
    sampler.recordCall(createCall("mkdirs", "bob", ""), false, 0);
    AdminApi.TopReply reply = sampler.finishSample();

    assertThat(reply.loads())
        .map(AdminApi.CallLoad::user)
        .containsExactlyInAnyOrder("alice", "bob");
    assertThat(reply.jobLoads().size()).isEqualTo(CallSampler.MAX_JOB_KEY_COUNT + 1);
    assertThat(reply.jobLoads().stream().mapToLong(AdminApi.CallLoad::callCount).sum())
        .isEqualTo(callCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SPARK_TASK_application_17_0003_1_JId_0_SId_2_0_TId_55_0 | false | SPARK_TASK_application_17_0003_1
          mr_attempt_1700000000000_0007_m_000012_0                | false | mr_attempt_1700000000000_0007
          HIVE_QUERY_ID:hive_2027                                 | false | HIVE_QUERY_ID:hive_2027
          clientIp:10.0.0.1,clientPort:5,clientId:ab,clientCallId:7,realUser:a,job-17 | true | job-17
          clientIp:10.0.0.1,clientPort:5,clientId:ab,clientCallId:7                   | true | ''
          """)
  void tasksOfAJobShareItsName(String text, boolean isRelayed, String expectedName) {
    var context = new CallerContext(text, isRelayed ? InetAddress.getLoopbackAddress() : null);
    assertThat(JobNames.extractJobName(context)).isEqualTo(expectedName);
  }

  @Test
  void longNameEndsAtAWholeCharacter() {
    assertThat(JobNames.extractJobName(new CallerContext("a" + "😀".repeat(100), null)))
        .isEqualTo("a" + "😀".repeat(63));
  }
}
