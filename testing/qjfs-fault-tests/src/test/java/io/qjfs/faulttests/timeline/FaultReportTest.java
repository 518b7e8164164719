package io.qjfs.faulttests.timeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultReportTest {
  @TempDir private Path directory;

  @Test
  void attributesACallToTheFaultThatInterruptedIt() throws IOException {
    writeCsv(
        CallLog.FILE_NAME,
        "METADATA,9000,9005,false",
        "METADATA,9990,10400,false",
        "WRITE,11000,71000,true",
        "METADATA,20100,20130,false");

    List<FaultReport> reports = createReports("20000,freeze", "", "10000,kill");

    assertThat(reports)
        .containsExactly(
            new FaultReport(0, "start", Map.of(CallKind.METADATA, 5L), Map.of(), 0),
            new FaultReport(
                10000,
                "kill",
                Map.of(CallKind.METADATA, 410L, CallKind.WRITE, 60000L),
                Map.of(CallKind.WRITE, 1L),
                0),
            new FaultReport(20000, "freeze", Map.of(CallKind.METADATA, 30L), Map.of(), 0));
    assertThat(reports).extracting(FaultReport::hasPassed).containsExactly(true, false, true);
  }

  @Test
  void failsForACallServedWithinAnOutage() throws IOException {
    writeCsv(CallLog.FILE_NAME);
    writeCsv(ServedCallTimeline.FILE_NAME, "990,1010", "1500,2020", "2100,2120");

    assertThat(createReports("900,kill", "1000,no-quorum", "2000,quorum"))
        .allMatch(FaultReport::hasPassed);
    assertThat(createReports("900,kill", "2050,no-quorum", "3000,quorum").getLast().hasPassed())
        .isFalse();
    assertThatThrownBy(() -> createReports("1000,no-quorum")).hasMessageContaining("'quorum'");
    assertThatThrownBy(() -> createReports("kill")).hasMessageContaining("line=kill");
  }

  @Test
  void logKeepsTheLongestCallAndEveryFailure() throws IOException {
    try (var log = new CallLog(directory)) {
      for (int seconds : List.of(1, 3600, 2)) {
        log.recordCall(
            CallKind.READ, System.nanoTime() - Duration.ofSeconds(seconds).toNanos(), false);
        log.recordCall(CallKind.READ, System.nanoTime(), true);
      }
    }

    FaultReport report = createReports().getFirst();
    assertThat(report.stallMillis().get(CallKind.READ)).isGreaterThanOrEqualTo(3_600_000);
    assertThat(report.failedCalls()).isEqualTo(Map.of(CallKind.READ, 3L));
  }

  private void writeCsv(String name, String... lines) throws IOException {
    Files.writeString(directory.resolve(name), "header\n" + String.join("\n", lines));
  }

  private List<FaultReport> createReports(String... faults) throws IOException {
    Path faultLog = Files.write(directory.resolve("faults.csv"), List.of(faults));
    return FaultReport.createReports(directory, List.of(faultLog));
  }
}
