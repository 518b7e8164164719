package io.qjfs.namespace.directory;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.store.inode.NamespaceView;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetServerDefaultsResponseProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TrashEmptierTest {
  @Test
  void keepsTrashForOneIntervalAndDeletesNothingElse() throws Exception {
    try (NamespaceFixture namespace = new NamespaceFixture()) {
      for (int user = 0; user < 100; user++) {
        namespace.writeFile(ALICE, "/user/" + user + "/.Trash/Current/file");
      }
      namespace.writeFile(ALICE, "/user/0/.Trash/notes/file");
      namespace.writeFile(ALICE, "/user/0/200101000000/file");
      namespace.writeFile(ALICE, "/user/file");
      String firstScanName =
          TrashEmptier.NAME_FORMAT.format(
              Instant.ofEpochMilli(NamespaceFixture.TIME_MILLIS).plusSeconds(360));

      namespace.advanceSeconds(360 + 3600);

      assertThat(namespace.getFileInfo("/user/0/.Trash/" + firstScanName + "/file").hasFs())
          .isTrue();
      assertThat(namespace.getView().getSummary(NamespaceView.ROOT_DIRECTORY).fileCount())
          .isEqualTo(103);
      namespace.writeFile(ALICE, "/user/0/.Trash/Current/recent");
      namespace.advanceSeconds(370);
      assertThat(namespace.getView().getSummary(NamespaceView.ROOT_DIRECTORY).fileCount())
          .isEqualTo(4);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "5000, false", "5000, true"})
  void forwardClockJumpDoesNotShortenRetention(int uptimeSeconds, boolean isTakeover)
      throws Exception {
    try (NamespaceFixture namespace = new NamespaceFixture()) {
      namespace.makeDirectory(ALICE, "/user/a", 0755);
      namespace.advanceSeconds(uptimeSeconds);
      createCheckpoint(namespace);
      namespace.advanceSeconds(100);

      namespace.shiftWallClock(Duration.ofDays(400));
      if (isTakeover) {
        namespace.methods.becomeActive(namespace.getView());
      }

      assertDeletionBetween(namespace, 3500, 2 * 3600 + 360);
      createCheckpoint(namespace);
      assertDeletionBetween(namespace, 3600, 3600 + 360);
    }
  }

  @Test
  void correctionOfASlowClockDoesNotShortenRetention() throws Exception {
    try (NamespaceFixture namespace = new NamespaceFixture()) {
      namespace.makeDirectory(ALICE, "/user/a", 0755);
      namespace.advanceSeconds(5000);
      namespace.shiftWallClock(Duration.ofMinutes(-30));
      createCheckpoint(namespace);
      namespace.shiftWallClock(Duration.ofMinutes(30));

      assertDeletionBetween(namespace, 3600, 3600 + 360);
    }
  }

  @Test
  void frequentTakeoversDoNotPreventDeletion() throws Exception {
    try (NamespaceFixture namespace = new NamespaceFixture()) {
      createCheckpoint(namespace);
      for (int takeoverCount = 0; takeoverCount < 6; takeoverCount++) {
        namespace.methods.becomeActive(namespace.getView());
        namespace.advanceSeconds(1000);
      }
      assertThat(countFiles(namespace)).isZero();
    }
  }

  /** Returns in the second in which the server renames {@code Current}. */
  private static void createCheckpoint(NamespaceFixture namespace) throws Exception {
    String path = "/user/a/.Trash/Current/file";
    namespace.writeFile(ALICE, path);
    for (int seconds = 0; namespace.getFileInfo(path).hasFs(); seconds++) {
      assertThat(seconds).as("seconds until the checkpoint").isLessThan(360);
      namespace.advanceSeconds(1);
    }
  }

  private static void assertDeletionBetween(
      NamespaceFixture namespace, int minSeconds, int maxSeconds) throws Exception {
    namespace.advanceSeconds(minSeconds);
    assertThat(countFiles(namespace)).as("files after %d s", minSeconds).isOne();
    namespace.advanceSeconds(maxSeconds - minSeconds);
    assertThat(countFiles(namespace)).as("files after %d s", maxSeconds).isZero();
  }

  private static long countFiles(NamespaceFixture namespace) {
    return namespace.getView().getSummary(NamespaceView.ROOT_DIRECTORY).fileCount();
  }

  @Test
  void emptiesTrashWithManyOtherEntries() throws Exception {
    try (NamespaceFixture namespace = new NamespaceFixture()) {
      for (int index = 0; index < 200; index++) {
        namespace.writeFile(ALICE, "/user/a/.Trash/0-" + index);
        namespace.writeFile(ALICE, "/user/a/.Trash/z-" + index);
      }
      namespace.writeFile(ALICE, "/user/a/.Trash/Current/old");
      namespace.advanceSeconds(400);
      namespace.writeFile(ALICE, "/user/a/.Trash/Current/recent");
      namespace.advanceSeconds(3500);
      assertThat(namespace.getFileInfo("/user/a/.Trash/Current/recent").hasFs()).isTrue();
      namespace.advanceSeconds(500);
      assertThat(namespace.getView().getSummary(NamespaceView.ROOT_DIRECTORY).fileCount())
          .isEqualTo(401);
    }
  }

  /** A server in an eastern time zone reads a checkpoint's name as an earlier instant. */
  @Test
  void storesRenameTimeIndependentlyOfTimeZone() throws Exception {
    try (NamespaceFixture namespace = new NamespaceFixture()) {
      namespace.writeFile(ALICE, "/user/a/.Trash/Current/file");
      namespace.advanceSeconds(360);
      assertThat(namespace.getFileInfo(formatCheckpointPath(360)).getFs().getModificationTime())
          .isEqualTo(NamespaceFixture.TIME_MILLIS + 360_000);
    }
  }

  /** The renames are those of {@code -expunge} on a client five hours west of the server. */
  @ParameterizedTest
  @ValueSource(strings = {"rename", "rename2"})
  void keepsCheckpointFromWesternTimeZoneForOneInterval(String method) throws Exception {
    try (NamespaceFixture namespace = new NamespaceFixture()) {
      namespace.writeFile(ALICE, formatCheckpointPath(0) + "/defers-next-checkpoint");
      namespace.writeFile(ALICE, "/user/a/.Trash/Current/data/old");
      namespace.advanceSeconds(3000);
      namespace.writeFile(ALICE, "/user/a/.Trash/Current/data/recent");
      String checkpoint = formatCheckpointPath(3000 - 5 * 3600);
      namespace.callMethod(
          ALICE,
          method,
          "src: '/user/a/.Trash/Current' dst: '%s' %s",
          checkpoint,
          method.equals("rename2") ? "overwriteDest: false" : "");

      namespace.advanceSeconds(3600);
      assertThat(namespace.getFileInfo(checkpoint + "/data/recent").hasFs()).isTrue();
      namespace.advanceSeconds(370);
      assertThat(namespace.getFileInfo(checkpoint).hasFs()).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"-1, false", "-1000, false", "-, true", "-notes, true", "-1-2, true"})
  void deletesCheckpointWithCollisionSuffix(String suffix, boolean isRetained) throws Exception {
    try (NamespaceFixture namespace = new NamespaceFixture()) {
      String checkpoint = formatCheckpointPath(0) + suffix;
      namespace.writeFile(ALICE, checkpoint + "/file");
      namespace.advanceSeconds(3600);
      assertThat(namespace.getFileInfo(checkpoint).hasFs()).isTrue();
      namespace.advanceSeconds(370);
      assertThat(namespace.getFileInfo(checkpoint).hasFs()).isEqualTo(isRetained);
    }
  }

  private static String formatCheckpointPath(long offsetSeconds) {
    return "/user/a/.Trash/"
        + TrashEmptier.NAME_FORMAT.format(
            Instant.ofEpochMilli(NamespaceFixture.TIME_MILLIS).plusSeconds(offsetSeconds));
  }

  /** The first two instants have the same local time. */
  @ParameterizedTest
  @ValueSource(
      strings = {"2026-10-25T00:30:00Z", "2026-10-25T01:30:00Z", "2026-07-01T00:00:00.900Z"})
  void timestampNeverExpiresBeforeItsRename(Instant renameTime) {
    var format = TrashEmptier.NAME_FORMAT.withZone(ZoneId.of("Europe/Berlin"));
    ZonedDateTime timestamp = ZonedDateTime.parse(format.format(renameTime), format);
    assertThat(TrashEmptier.isExpired(timestamp, renameTime)).isFalse();
    assertThat(TrashEmptier.isExpired(timestamp, renameTime.plusSeconds(3601))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "45, 1", "60, 1", "90, 2"})
  void announcesAtLeastTheConfiguredInterval(int seconds, long expectedMinutes) throws Exception {
    Duration leaseLimit = Duration.ofMinutes(1);
    var options =
        new NamespaceOptions(
            "root",
            "supergroup",
            3,
            1024,
            1,
            100,
            leaseLimit,
            leaseLimit,
            Duration.ofSeconds(seconds),
            true);
    try (NamespaceFixture namespace = new NamespaceFixture(options)) {
      var response =
          GetServerDefaultsResponseProto.parseFrom(
              namespace.callMethod(ALICE, "getServerDefaults", ""));
      assertThat(response.getServerDefaults().getTrashInterval()).isEqualTo(expectedMinutes);
    }
  }
}
