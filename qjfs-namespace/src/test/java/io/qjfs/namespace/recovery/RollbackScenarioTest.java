package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.ExpectedFailure;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ConcatResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateFlagProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetSafeModeResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetTimesResponseProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files whose replicas have changed after the state to which the namespace returns. */
class RollbackScenarioTest extends ModelScenario {
  private static void appendAndClose(ModelFile file) throws Exception {
    file.appendWithStamp(SYNCED_LENGTH);
  }

  private void truncateAndWait(ModelFile file, long length) throws Exception {
    file.truncateFile(length);
    assertClosesWithin(7, file, length);
  }

  private void rewriteFile(ModelFile file, long retainedLength) throws Exception {
    truncateAndWait(file, retainedLength);
    appendAndClose(file);
  }

  /** Gives the replicas a stamp of an earlier release, {@code distance} above the counter. */
  private void setUntaggedStamp(ModelFile file, long distance) {
    long stamp = cluster.getActive().allocateUntaggedStamps(distance);
    file.pipeline.forEach(node -> node.replicas.get(file.blockId).generationStamp = stamp);
  }

  /** Returns before the server truncates the replicas of {@code file}. */
  private void rollBackUntilReported(int editCount, ModelFile file) throws Exception {
    cluster.beginRollback(editCount);
    for (int step = 0; step < 100 && countSources(file) < file.pipeline.size(); step++) {
      cluster.runStep();
    }
    assertThat(countSources(file)).isEqualTo(file.pipeline.size());
    assertThat(file.isClosed()).isTrue();
  }

  private int countSources(ModelFile file) {
    return cluster.getActive().blocks.getSourceNodeKeys(file.blockId).length;
  }

  private static void assertUnreadable(ModelFile file) throws Exception {
    assertThat(file.getLocations().getLastBlock().getLocsList()).as("locations").isEmpty();
  }

  private static void assertRepaired(ModelFile file, long length) throws Exception {
    assertThat(file.isClosed()).isTrue();
    assertThat(file.getLength()).isEqualTo(length);
    assertThat(file.getLocations().getLastBlock().getCorrupt()).isFalse();
    assertThat(file.getNodes(file.getLocations().getLastBlock()))
        .hasSize(2)
        .allMatch(node -> node.replicas.get(file.blockId).length == length);
  }

  private ModelFile createTruncatedFile(int truncationCount) throws Exception {
    ModelFile file = createClosedFile(2);
    for (int index = 1; index <= truncationCount; index++) {
      truncateAndWait(file, JOURNALED_LENGTH - index);
    }
    return file;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 8, 40})
  void copiesReplicasWithLostAppend(int truncationCount) throws Exception {
    ModelFile file = createTruncatedFile(truncationCount);
    int editCount = cluster.getEditCount();
    appendAndClose(file);
    cluster.rollBack(editCount);

    for (ModelDataNode node : cluster.nodes) {
      node.replaceDisk();
      cluster.endNodeFaults();
      cluster.advanceSeconds(60);
    }

    assertThat(file.getNodes(file.getLocations().getLastBlock()))
        .hasSize(2)
        .allMatch(
            node -> node.replicas.get(file.blockId).length == JOURNALED_LENGTH - truncationCount);
    assertThat(file.getLocations().getLastBlock().getCorrupt()).isFalse();
  }

  @Test
  void copiesExtendedReplicasWhileSafeModePreventsTheirTruncation() throws Exception {
    ModelFile file = createClosedFile(2);
    int editCount = cluster.getEditCount();
    appendAndClose(file);
    file.pipeline.getFirst().replaceDisk();
    cluster.beginRollback(editCount);

    cluster
        .getActive()
        .callMethod(SetSafeModeResponseProto.parser(), "setSafeMode", "action: SAFEMODE_ENTER");
    cluster.advanceSeconds(60);
    assertThat(countSources(file)).isEqualTo(2);
    assertUnreadable(file);

    cluster
        .getActive()
        .callMethod(SetSafeModeResponseProto.parser(), "setSafeMode", "action: SAFEMODE_LEAVE");
    cluster.advanceSeconds(10);
    assertRepaired(file, JOURNALED_LENGTH);
  }

  @Test
  void appendFirstRemovesBytesOfLostAppend() throws Exception {
    ModelFile file = createClosedFile(2);
    int editCount = cluster.getEditCount();
    appendAndClose(file);
    rollBackUntilReported(editCount, file);

    assertThatThrownBy(file::reopenFile).hasMessageContaining("in progress");
    assertClosesWithin(7, file, JOURNALED_LENGTH);

    assertThat(cluster.getActive().blocks.getReplicaNodeKeys(file.blockId)).hasSize(2);
    assertThat(file.getReplica(0).length).isEqualTo(JOURNALED_LENGTH);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8, 9})
  void offersNoReplicaWithLostTruncation(int truncationCount) throws Exception {
    ModelFile file = createTruncatedFile(truncationCount);
    int editCount = cluster.getEditCount();
    truncateAndWait(file, 10);
    appendAndClose(file);

    cluster.rollBack(editCount);

    assertThat(file.getLocations().getLastBlock().getLocsList()).isEmpty();
    assertThatThrownBy(file::reopenFile).hasMessageContaining("no live replica");
    assertThat(file.pipeline).allMatch(node -> node.replicas.containsKey(file.blockId));
  }

  @Test
  void openFileAdoptsNoReplicaWithLostTruncation() throws Exception {
    ModelFile file = createSyncedFile(2);
    int editCount = cluster.getEditCount();
    file.closeFile();
    truncateAndWait(file, 10);
    appendAndClose(file);

    cluster.rollBack(editCount);

    assertThat(file.readLength()).isEqualTo(ModelFile.READ_FAILURE);
    file.recoverLease();
    assertClosesWithin(7, file, JOURNALED_LENGTH);
    assertThat(file.getLocations().getLastBlock().getLocsList()).isEmpty();
  }

  @Test
  void repeatsTruncationWhoseEndWasLost() throws Exception {
    ModelFile file = createClosedFile(2);
    file.truncateFile(10);
    int editCount = cluster.getEditCount();
    assertClosesWithin(7, file, 10);

    cluster.rollBack(editCount);

    assertClosesWithin(7, file, 10);
  }

  @Test
  void repeatedTruncationRemovesBytesOfLostAppend() throws Exception {
    ModelFile file = createClosedFile(2);
    file.truncateFile(50);
    int editCount = cluster.getEditCount();
    assertClosesWithin(7, file, 50);
    appendAndClose(file);

    cluster.rollBack(editCount);

    assertRepaired(file, 50);
  }

  @Test
  void repeatedTruncationAdoptsNoReplicaWithLaterTruncation() throws Exception {
    ModelFile file = createClosedFile(2);
    file.truncateFile(50);
    int editCount = cluster.getEditCount();
    assertClosesWithin(7, file, 50);
    rewriteFile(file, 10);

    cluster.rollBack(editCount);

    assertUnreadable(file);
    assertBlocked(file, "may have been rewritten");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void truncatesReplicasWithLostAppend(boolean hasNewStamp, boolean isClosed) throws Exception {
    ModelFile file = createClosedFile(2);
    cluster
        .getActive()
        .callMethod(SetTimesResponseProto.parser(), "setTimes", "src: '/file' mtime: 7 atime: 7");
    int editCount = cluster.getEditCount();
    file.reopenFile();
    if (hasNewStamp) {
      file.setUpPipeline(file.pipeline);
      file.updatePipeline();
    } else {
      file.reopenReplicas();
    }
    file.syncBytes(SYNCED_LENGTH);
    if (isClosed) {
      file.closeFile();
    }

    cluster.rollBack(editCount);

    assertRepaired(file, JOURNALED_LENGTH);
    assertThat(cluster.getActive().readFile(file.path).getModificationTime()).isEqualTo(7);
  }

  /** The first holder has missed the lost append, so the block needs no repair. */
  @ParameterizedTest
  @ValueSource(longs = {SYNCED_LENGTH, SYNCED_LENGTH - 1})
  void offersNoLateReplicaOfLostAppendWithoutStamp(long newLength) throws Exception {
    ModelFile file = createClosedFile(2);
    ModelDataNode firstHolder = file.pipeline.getFirst();
    ModelDataNode lateHolder = file.pipeline.getLast();
    int editCount = cluster.getEditCount();
    stopOtherNodes(lateHolder);
    file.appendWithoutStamp(SYNCED_LENGTH);
    cluster.beginRollback(editCount);
    stopOtherNodes(firstHolder);
    file.appendWithoutStamp(newLength);
    assertThat(file.readLength()).isEqualTo(newLength);

    stopOtherNodes(lateHolder);
    lateHolder.status = ModelDataNode.Status.RUNNING;
    cluster.advanceSeconds(60);

    assertUnreadable(file);
  }

  private void stopOtherNodes(ModelDataNode runningNode) {
    cluster.nodes.stream()
        .filter(node -> !node.equals(runningNode))
        .forEach(ModelDataNode::stopProcess);
    cluster.advanceSeconds(OUTAGE_SECONDS);
  }

  @Test
  void readerStartsTheTruncationAndGetsNoExtendedReplica() throws Exception {
    ModelFile file = createClosedFile(2);
    int editCount = cluster.getEditCount();
    appendAndClose(file);
    rollBackUntilReported(editCount, file);

    assertThat(file.readLength()).isEqualTo(ModelFile.READ_FAILURE);
    cluster.getActive().blocks.runMaintenance();
    // The scan makes no progress without elapsed time.
    cluster.getActive().runBackgroundChanges(0);

    assertThat(file.isClosed()).isFalse();
    assertThat(file.readLength()).isEqualTo(ModelFile.READ_FAILURE);
    assertClosesWithin(7, file, JOURNALED_LENGTH);
    assertRepaired(file, JOURNALED_LENGTH);
  }

  /** Only the last block of a file can be truncated. */
  @Test
  void addsNoBlockAfterExtendedReplicas() throws Exception {
    ModelFile file = createClosedFile(2);
    var source = new ModelFile(cluster, "/source", 2);
    source.createReplicas();
    source.syncBytes(1);
    source.closeFile();
    int editCount = cluster.getEditCount();
    appendAndClose(file);
    cluster.beginRollback(editCount);
    ModelServer server = cluster.getActive();
    String concat = "trg: '/file' srcs: '/source'";
    String append = "src: '/file' clientName: 'writer' flag: " + CreateFlagProto.NEW_BLOCK_VALUE;

    assertThatThrownBy(() -> server.callMethod(ConcatResponseProto.parser(), "concat", concat))
        .hasMessageContaining("since the last rollback");
    assertThatThrownBy(() -> server.callMethod(AppendResponseProto.parser(), "append", append))
        .hasMessageContaining("since the last rollback");

    cluster.advanceSeconds(40);
    server.callMethod(ConcatResponseProto.parser(), "concat", concat);
    assertThat(file.getLength()).isEqualTo(JOURNALED_LENGTH + 1);
  }

  @Test
  void stopsScanningForExtendedBlockUntilItIsTheLastOne() throws Exception {
    ModelFile file = createClosedFile(2);
    var source = new ModelFile(cluster, "/source", 2);
    source.createReplicas();
    source.syncBytes(1);
    source.closeFile();
    cluster
        .getActive()
        .callMethod(ConcatResponseProto.parser(), "concat", "trg: '/file' srcs: '/source'");
    int editCount = cluster.getEditCount();
    truncateAndWait(file, JOURNALED_LENGTH);
    appendAndClose(file);
    cluster.rollBack(editCount);

    // Without background changes, a request for a scan stays pending.
    cluster.runsBackgroundChanges = false;
    cluster.advanceSeconds(OUTAGE_SECONDS);
    assertThat(cluster.getActive().blocks.findRecoveries().pollLostAppends())
        .as("another scan is requested")
        .isFalse();

    cluster.runsBackgroundChanges = true;
    file.truncateFile(JOURNALED_LENGTH);
    cluster.advanceSeconds(10);
    assertRepaired(file, JOURNALED_LENGTH);
  }

  @Test
  void offersNoReplicaThatAnEarlierReleaseMayHaveTruncated() throws Exception {
    ModelFile file = createClosedFile(2);
    int editCount = cluster.getEditCount();
    setUntaggedStamp(file, 1);

    cluster.rollBack(editCount);

    assertUnreadable(file);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8})
  void earlierReleaseNeedsNoTagWithoutRollback(int truncationCount) throws Exception {
    ModelFile file = createTruncatedFile(truncationCount);
    file.reopenFile();
    setUntaggedStamp(file, 1);
    file.reopenReplicas();
    cluster.advanceSeconds(1);

    assertThat(file.readLength()).isEqualTo(JOURNALED_LENGTH - truncationCount);
    file.recoverLease();
    assertClosesWithin(7, file, JOURNALED_LENGTH - truncationCount);
    assertRepaired(file, JOURNALED_LENGTH - truncationCount);
  }

  private ModelFile createFileWithUntaggedLostAppend() throws Exception {
    ModelFile file = createClosedFile(2);
    int editCount = cluster.getEditCount();
    appendAndClose(file);
    setUntaggedStamp(file, 1);
    cluster.rollBack(editCount);
    return file;
  }

  @ExpectedFailure("locations after an untagged lost append")
  void readsFileWhoseLostAppendIsFromAnEarlierRelease() throws Exception {
    ModelFile file = createFileWithUntaggedLostAppend();
    cluster.advanceSeconds(30);
    assertThat(file.getLocations().getLastBlock().getLocsList())
        .as("locations after an untagged lost append")
        .isNotEmpty();
  }

  @Test
  void operatorAcceptsTheUntaggedReplicasOfOneFile() throws Exception {
    ModelFile file = createFileWithUntaggedLostAppend();
    assertBlocked(file, "may have been rewritten");
    assertThat(cluster.getActive().listBlockedRecoveries("/")).isEmpty();

    forceRecovery(file);
    cluster.advanceSeconds(10);

    assertRepaired(file, JOURNALED_LENGTH);
    assertThat(cluster.getActive().listBlockedRecoveries(file.path)).isEmpty();
  }

  @Test
  void readsOftenTruncatedFileDuringPipelineSetup() throws Exception {
    ModelFile file = createTruncatedFile(8);
    file.reopenFile();
    file.setUpPipeline(file.pipeline);
    cluster.advanceSeconds(1);

    assertThat(file.readLength()).isEqualTo(JOURNALED_LENGTH - 8);
  }

  @Test
  void rewrittenBlockWithoutJournaledLengthIsNotRemoved() throws Exception {
    var file = new ModelFile(cluster, "/file", 2);
    file.createReplicas();
    file.syncBytes(JOURNALED_LENGTH);
    int editCount = cluster.getEditCount();
    file.closeFile();
    rewriteFile(file, 10);
    cluster.rollBack(editCount);

    file.recoverLease();

    assertBlocked(file, "may have been rewritten");
    forceRecovery(file);
    assertClosesWithin(7, file, 0);
  }

  @Test
  void offersNoReplicaThatALostRecoveryHasShortened() throws Exception {
    ModelFile file = createClosedFile(2);
    int editCount = cluster.getEditCount();
    file.reopenFile();
    file.reopenReplicas();
    for (ModelDataNode node : file.pipeline) {
      node.stopProcess();
      node.shortenReplica(file.blockId, 10);
    }
    cluster.endNodeFaults();
    cluster.advanceSeconds(10);
    file.recoverLease();
    assertBlocked(file, "has 10 bytes");
    forceRecovery(file);
    assertClosesWithin(10, file, 10);
    appendAndClose(file);

    cluster.rollBack(editCount);

    assertUnreadable(file);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterBackupRefusesReplicasOfAnEarlierRestore(boolean hasNewStamp) throws Exception {
    ModelFile file = createClosedFile(2);
    int editCount = cluster.getEditCount();
    if (hasNewStamp) {
      appendAndClose(file);
    } else {
      file.reopenFile();
      file.reopenReplicas();
      file.syncBytes(SYNCED_LENGTH);
      file.closeFile();
    }
    List<ByteBuffer> laterBackup = cluster.createBackup();
    cluster.rollBack(editCount);
    assertRepaired(file, JOURNALED_LENGTH);
    appendAndClose(file);

    cluster.restoreBackup(laterBackup);

    assertUnreadable(file);
  }

  @Test
  void backupOfOneRestoreRefusesReplicasOfAnother() throws Exception {
    ModelFile file = createClosedFile(2);
    int editCount = cluster.getEditCount();
    cluster.rollBack(editCount);
    appendAndClose(file);
    List<ByteBuffer> laterBackup = cluster.createBackup();
    cluster.rollBack(editCount);
    assertRepaired(file, JOURNALED_LENGTH);
    appendAndClose(file);

    cluster.restoreBackup(laterBackup);

    assertUnreadable(file);
  }
}
