package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.namespace.request.NotReadyException;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetLocatedFileInfoResponseProto;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby returns only the locations that need no knowledge of the active. */
class StandbyReadScenarioTest extends ModelScenario {
  @BeforeEach
  void waitForInitialReports() {
    cluster.advanceSeconds(40);
  }

  private List<Callable<?>> createLocationReads() {
    ModelServer standby = cluster.getStandby();
    standby.replayJournal();
    return List.of(
        () ->
            standby.callMethod(
                GetBlockLocationsResponseProto.parser(),
                "getBlockLocations",
                "src: '/file' offset: 0 length: 1"),
        () ->
            standby.callMethod(
                GetLocatedFileInfoResponseProto.parser(), "getLocatedFileInfo", "src: '/file'"),
        () ->
            standby.callMethod(
                GetListingResponseProto.parser(),
                "getListing",
                "src: '/' startAfter: '' needLocation: true"));
  }

  private void assertRedirected() {
    for (Callable<?> read : createLocationReads()) {
      assertThatThrownBy(read::call)
          .isInstanceOfSatisfying(
              NotReadyException.class, e -> assertThat(e.hasProgress()).isFalse());
    }
  }

  private void assertServed(ModelFile file) throws Exception {
    for (Callable<?> read : createLocationReads()) {
      assertThat(read.call().toString())
          .contains(file.pipeline.getFirst().getId().getDatanodeUuid());
    }
  }

  @Test
  void redirectsOpenFileUntilItIsRecovered() throws Exception {
    ModelFile file = createSyncedFile(3);
    cluster.advanceSeconds(4);
    assertRedirected();

    file.recoverLease();
    assertRedirected();

    assertClosesWithin(7, file, SYNCED_LENGTH);
    cluster.advanceSeconds(1);
    assertServed(file);
  }

  @Test
  void redirectsFileUntilItIsTruncated() throws Exception {
    ModelFile file = createClosedFile(3);
    assertServed(file);

    file.truncateFile(10);
    assertRedirected();

    assertClosesWithin(7, file, 10);
    cluster.advanceSeconds(1);
    assertServed(file);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redirectsFileWithLostAppendUntilItIsRepaired(boolean hasNewStamp) throws Exception {
    ModelFile file = createClosedFile(3);
    int editCount = cluster.getEditCount();
    if (hasNewStamp) {
      file.appendWithStamp(SYNCED_LENGTH);
    } else {
      file.appendWithoutStamp(SYNCED_LENGTH);
    }
    cluster.runsBackgroundChanges = false;
    cluster.rollBack(editCount);
    assertRedirected();

    cluster.runsBackgroundChanges = true;
    cluster.advanceSeconds(20);
    assertServed(file);
  }
}
