package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.query.OpenBlockHolders;
import io.qjfs.common.ExpectedFailure;
import io.qjfs.namespace.recovery.ModelDataNode.Status;
import io.qjfs.namespace.recovery.ModelReplica.State;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.RecordType;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ReportBadBlocksResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto.BlockStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and recoveries of blocks whose stamp, state or journaled length misstates their bytes. */
class OpenBlockScenarioTest extends ModelScenario {
  private static final int READ_COUNT = 20;

  private static void appendWithSameStamp(ModelFile file, long length) throws Exception {
    file.reopenFile();
    file.reopenReplicas();
    file.syncBytes(length);
  }

  /** Repeats the read, because the order of the locations is random. */
  private static void assertReadLength(ModelFile file, long expectedLength) throws Exception {
    for (int index = 0; index < READ_COUNT; index++) {
      assertThat(file.readLength()).isEqualTo(expectedLength);
    }
  }

  private void restartWithShorterReplica(ModelFile file, ModelDataNode node, long length) {
    node.stopProcess();
    node.shortenReplica(file.blockId, length);
    node.status = Status.RUNNING;
    cluster.advanceSeconds(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsBytesBeyondBlockSize(boolean isRecovered) throws Exception {
    long length = ModelFile.BLOCK_SIZE * 3 / 2;
    ModelFile file = new ModelFile(cluster, "/file", 3);
    file.createReplicas();
    file.syncBytes(length);

    if (isRecovered) {
      file.recoverLease();
    } else {
      file.closeFile();
    }

    assertClosesWithin(7, file, length);
    file.truncateFile(length - 1);
    assertClosesWithin(4, file, length - 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prefersOpenReplicasOfSameStampAppend(boolean restartsServers) throws Exception {
    ModelFile file = createClosedFile(3);
    if (restartsServers) {
      restartServers();
      cluster.advanceSeconds(4);
    }
    appendWithSameStamp(file, SYNCED_LENGTH);
    restartWithShorterReplica(file, file.pipeline.getFirst(), 500);
    cluster.failOver();

    file.recoverLease();

    assertClosesWithin(4, file, SYNCED_LENGTH);
  }

  @Test
  void ignoresReplicaThatMissedSameStampAppend() throws Exception {
    ModelFile file = createClosedFile(3);
    cluster.nodes.getLast().status = Status.FROZEN;
    cluster.advanceSeconds(OUTAGE_SECONDS);
    appendWithSameStamp(file, SYNCED_LENGTH);
    cluster.endNodeFaults();
    cluster.advanceSeconds(10);

    assertReadLength(file, SYNCED_LENGTH);
    assertRecoveryWaitsFor(file.pipeline, file, "has 100 bytes outside the pipeline");
  }

  private void assertRecoveryWaitsFor(List<ModelDataNode> nodes, ModelFile file, String reason)
      throws Exception {
    nodes.forEach(node -> node.status = Status.FROZEN);
    file.recoverLease();
    assertBlocked(file, reason);
    cluster.failOver();
    assertBlocked(file, reason);
    cluster.endNodeFaults();
    assertClosesWithin(15, file, SYNCED_LENGTH);
  }

  @Test
  void ignoresCopyThatAdoptedStampOfAppend() throws Exception {
    ModelFile file = createSyncedFile(2);
    var copy =
        new ModelReplica(State.FINALIZED, file.getReplica(0).generationStamp, JOURNALED_LENGTH);
    for (ModelDataNode node : cluster.nodes) {
      if (node.replicas.putIfAbsent(file.blockId, copy) == null) {
        node.reportChange(file.blockId, BlockStatus.RECEIVED);
      }
    }
    cluster.runStep();

    assertReadLength(file, SYNCED_LENGTH);
    assertRecoveryWaitsFor(file.pipeline, file, "has 100 bytes outside the pipeline");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresOpenReplicaOfLatePipelineTransfer(boolean hasUnjournaledStamp) throws Exception {
    ModelFile file = createSyncedFile(2);
    if (hasUnjournaledStamp) {
      file.setUpPipeline(file.pipeline);
    }
    long stamp = file.getReplica(0).generationStamp;
    var copy = new ModelReplica(State.BEING_WRITTEN, stamp, JOURNALED_LENGTH);
    cluster.nodes.forEach(node -> node.replicas.putIfAbsent(file.blockId, copy));
    restartServers();
    cluster.advanceSeconds(4);

    assertReadLength(file, SYNCED_LENGTH);
    file.recoverLease();
    assertClosesWithin(4, file, SYNCED_LENGTH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void distrustsFinalizedReplicaAfterRestart(boolean restartsServers) throws Exception {
    ModelFile file = createSyncedFile(2);
    file.finalizeReplica(0);
    file.finalizeReplica(1);
    cluster.nodes.forEach(ModelDataNode::stopProcess);
    if (restartsServers) {
      restartServers();
    }
    restartWithShorterReplica(file, file.pipeline.getFirst(), 500);

    assertReadLength(file, ModelFile.READ_FAILURE);
    assertRecoveryWaitsFor(file.pipeline.subList(1, 2), file, "has 500 bytes");
  }

  @Test
  void offersNoShortenedReplicaOfReopenedBlock() throws Exception {
    ModelFile file = createClosedFile(3);
    file.reopenFile();
    restartWithShorterReplica(file, file.pipeline.getFirst(), 50);
    assertReadLength(file, JOURNALED_LENGTH);

    restartServers();
    cluster.advanceSeconds(4);
    assertReadLength(file, JOURNALED_LENGTH);
  }

  @Test
  void recoversUnwrittenAppendToOldBlockWithoutSilentHolder() throws Exception {
    ModelFile file = createClosedFile(3);
    restartServers();
    cluster.advanceSeconds(4);
    file.reopenFile();
    file.pipeline.getFirst().status = Status.FROZEN;

    file.recoverLease();

    assertClosesWithin(6, file, JOURNALED_LENGTH);
  }

  private void restartNodes() {
    cluster.nodes.forEach(ModelDataNode::stopProcess);
    cluster.endNodeFaults();
    cluster.advanceSeconds(4);
  }

  /** The new active has processed every report as a restarted standby. */
  private void assertAvailableWithoutFirstHolder(ModelFile file, long length) throws Exception {
    file.pipeline.getFirst().status = Status.FROZEN;
    cluster.restartStandby();
    cluster.advanceSeconds(40);
    cluster.failOver();
    cluster.advanceSeconds(10);

    assertReadLength(file, length);
    file.recoverLease();
    assertClosesWithin(4, file, length);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversUnwrittenAppendWithoutSilentHolderAfterServerRestart(boolean isBlockOlderThanNodes)
      throws Exception {
    ModelFile file = createClosedFile(3);
    if (isBlockOlderThanNodes) {
      restartNodes();
    }
    file.reopenFile();
    restartServers();
    cluster.advanceSeconds(4);
    file.pipeline.getFirst().status = Status.FROZEN;

    file.recoverLease();

    assertClosesWithin(6, file, JOURNALED_LENGTH);
  }

  @Test
  void newActiveTrustsHoldersOfUnwrittenAppend() throws Exception {
    ModelFile file = createClosedFile(3);
    restartNodes();
    file.reopenFile();

    assertAvailableWithoutFirstHolder(file, JOURNALED_LENGTH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newActiveTrustsProcessesThatFinalizedBlock(boolean recoversPipeline) throws Exception {
    ModelFile file = new ModelFile(cluster, "/file", 3);
    file.createReplicas();
    if (recoversPipeline) {
      restartNodes();
      file.setUpPipeline(file.pipeline);
      file.updatePipeline();
    }
    file.syncBytes(SYNCED_LENGTH);
    IntStream.range(0, 3).forEach(file::finalizeReplica);

    assertAvailableWithoutFirstHolder(file, SYNCED_LENGTH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void distrustsProcessThatWasJournaledAfterOpening(boolean isReopened) throws Exception {
    ModelFile file = isReopened ? createClosedFile(2) : createSyncedFile(2);
    if (isReopened) {
      restartNodes();
      appendWithSameStamp(file, SYNCED_LENGTH);
    }
    IntStream.range(0, 2).forEach(file::finalizeReplica);
    restartWithShorterReplica(file, file.pipeline.getFirst(), 500);
    new ModelFile(cluster, "/other", 3).createReplicas();
    file.pipeline.getLast().status = Status.FROZEN;
    restartServers();
    cluster.advanceSeconds(40);

    assertReadLength(file, ModelFile.READ_FAILURE);
    assertRecoveryWaitsFor(file.pipeline.subList(1, 2), file, "has 500 bytes");
  }

  @Test
  void removesRecordOfReopenedBlockAfterClose() throws Exception {
    ModelFile file = createClosedFile(3);
    restartNodes();
    file.reopenFile();
    cluster.advanceSeconds(20);
    assertThat(cluster.getActive().countRecords(RecordType.BLOCK_PROCESSES)).isOne();

    file.closeFile();
    cluster.advanceSeconds(20);

    assertThat(cluster.getActive().countRecords(RecordType.BLOCK_PROCESSES)).isZero();
  }

  @Test
  void sameStampAppendsLeaveValidReplicasOnLaggingStandby() throws Exception {
    ModelFile file = createClosedFile(3);
    cluster.advanceSeconds(20);
    for (long length = 200; length <= SYNCED_LENGTH; length += 100) {
      appendWithSameStamp(file, length);
      file.closeFile();
    }

    cluster.failOver();

    assertThat(cluster.getActive().blocks.getReplicaNodeKeys(file.blockId)).hasSize(3);
  }

  @Test
  void failsReadOfUnjournaledBytesOnDeadHolder() throws Exception {
    ModelFile file = new ModelFile(cluster, "/file", 1);
    assertReadLength(file, 0);
    file.createReplicas();
    file.syncBytes(SYNCED_LENGTH);
    file.pipeline.getFirst().stopProcess();
    cluster.advanceSeconds(OUTAGE_SECONDS);

    assertReadLength(file, ModelFile.READ_FAILURE);
  }

  @Test
  void failsReadIfEveryHolderHasLostJournaledBytes() throws Exception {
    ModelFile file = createSyncedFile(1);
    file.pipeline.getFirst().stopProcess();
    file.pipeline.getFirst().replicas.clear();
    cluster.endNodeFaults();
    cluster.advanceSeconds(4);

    assertReadLength(file, ModelFile.READ_FAILURE);
  }

  @Test
  void failsOnlyRangesThatReachOpenBlockWithoutLocation() throws Exception {
    ModelFile file = new ModelFile(cluster, "/file", 3);
    file.createReplicas();
    file.syncBytes(ModelFile.BLOCK_SIZE);
    file.addBlock();
    cluster.advanceSeconds(40);
    file.recoverLease();

    assertThat(file.getLocations(0, ModelFile.BLOCK_SIZE).getBlocks(0).getLocsList()).hasSize(3);
    assertThatThrownBy(() -> file.getLocations(1, ModelFile.BLOCK_SIZE))
        .hasMessageContaining("has no readable replica");
    assertThatThrownBy(() -> file.getLocations(ModelFile.BLOCK_SIZE + 1, Long.MAX_VALUE))
        .hasMessageContaining("has no readable replica");
  }

  @Test
  void failsReadIfOnlyHolderWithBytesHasNoKnownAddress() throws Exception {
    ModelFile file = createSyncedFile(1);
    ModelDataNode source = file.pipeline.getFirst();
    ModelDataNode addedNode =
        cluster.nodes.stream().filter(node -> !node.equals(source)).findFirst().orElseThrow();
    addedNode.replicas.put(file.blockId, new ModelReplica(State.BEING_WRITTEN, 0, SYNCED_LENGTH));
    file.setUpPipeline(List.of(source, addedNode));
    file.updatePipeline();
    addedNode.status = Status.FROZEN;
    source.stopProcess();
    source.replicas.clear();
    source.status = Status.RUNNING;
    restartServers();
    cluster.advanceSeconds(OUTAGE_SECONDS);

    assertReadLength(file, ModelFile.READ_FAILURE);
  }

  /** The Go client takes a file's size from its status, and reads a block in whole chunks. */
  @Test
  void defersReadOfWholeStatusLengthUntilTruncationEnds() throws Exception {
    ModelFile file = createClosedFile(3);
    cluster.advanceSeconds(40);
    file.truncateFile(50);
    long statusLength = file.getLength();

    assertThatThrownBy(() -> file.getLocations(0, statusLength))
        .hasMessageContaining("is being truncated");
    assertThat(file.getLocations(0, Long.MAX_VALUE).getFileLength()).isEqualTo(50);
    assertClosesWithin(4, file, 50);
    assertThat(file.getLocations(0, statusLength).getFileLength()).isEqualTo(50);
  }

  /** A DataNode truncates a replica's data and checksums in two steps. */
  @Test
  void defersReadDuringTruncationUntilItIsOverdue() throws Exception {
    ModelFile file = createClosedFile(3);
    cluster.nodes.forEach(node -> node.commandDelayMillis = 60_000);
    file.truncateFile(50);
    cluster.getActive().allowWaiting(Duration.ZERO);

    assertThatThrownBy(file::getLocations).isInstanceOf(NotReadyException.class);
    cluster.advanceSeconds(11);
    assertReadLength(file, 50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void defersReadDuringTruncationThatFollowsAnotherAtOnce(boolean isFirstResumed) throws Exception {
    ModelFile file = createClosedFile(3);
    cluster.nodes.forEach(node -> node.commandDelayMillis = isFirstResumed ? 0 : 11_000);
    file.truncateFile(60);
    if (isFirstResumed) {
      cluster.failOver();
    }
    runUntilClosed(file);

    file.truncateFile(50);

    cluster.getActive().allowWaiting(Duration.ZERO);
    assertThatThrownBy(file::getLocations).isInstanceOf(NotReadyException.class);
  }

  @Test
  void recoveryThatFollowsForcedOneAtOnceIsNotForced() throws Exception {
    ModelFile file = createSyncedFile(1);
    file.recoverLease();
    cluster.runStep();
    forceRecovery(file);
    runUntilClosed(file);
    file.reopenFile();
    file.reopenReplicas();
    file.syncBytes(SYNCED_LENGTH + 1);
    file.pipeline.getFirst().stopProcess();

    file.recoverLease();

    assertBlocked(file, "(absent)");
    cluster.endNodeFaults();
    assertClosesWithin(30, file, SYNCED_LENGTH + 1);
  }

  /** Returns in the step that closes {@code file}. */
  private void runUntilClosed(ModelFile file) throws Exception {
    for (int step = 0; step < 1000 && !file.isClosed(); step++) {
      cluster.runStep();
    }
    assertThat(file.isClosed()).isTrue();
  }

  /** A read that overlaps a truncation can fail its checksum, and then reports the old stamp. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void keepsReplicaWhoseTruncationFailedAChecksum(boolean isReportedBeforeClose, boolean restarts)
      throws Exception {
    ModelFile file = createClosedFile(2);
    var badBlock = file.getLocations().getLastBlock().toBuilder().removeLocs(1);
    List<ModelReplica> replicas = List.of(file.getReplica(0), file.getReplica(1));
    ModelReplica reported = cluster.getNode(badBlock.getLocs(0)).replicas.get(file.blockId);
    file.truncateFile(50);
    for (int step = 0; step < 100 && reported.length > 50; step++) {
      cluster.runStep();
    }
    if (!isReportedBeforeClose) {
      runUntilClosed(file);
    }

    cluster
        .getActive()
        .callMethod(
            ReportBadBlocksResponseProto.parser(), "reportBadBlocks", "blocks {%s}", badBlock);
    if (restarts) {
      restartServers();
    }
    cluster.advanceSeconds(120);

    assertThat(file.isClosed()).isTrue();
    assertThat(file.getLocations().getLastBlock().getCorrupt()).isFalse();
    assertThat(file.getNodes(file.getLocations().getLastBlock()))
        .map(node -> node.replicas.get(file.blockId))
        .containsExactlyInAnyOrderElementsOf(replicas);
  }

  /** A DataNode can send data from after the truncation with a checksum from before it. */
  @ExpectedFailure("length of the replica under a running read")
  void truncationChangesNoReplicaUnderRunningRead() throws Exception {
    ModelFile file = createClosedFile(1);
    ModelDataNode location = file.getNodes(file.getLocations().getLastBlock()).getFirst();
    ModelReplica openedReplica = location.replicas.get(file.blockId);

    file.truncateFile(50);
    runUntilClosed(file);

    assertThat(openedReplica.length)
        .as("length of the replica under a running read")
        .isEqualTo(JOURNALED_LENGTH);
  }

  @ExpectedFailure("locations of the closed file")
  void offersNoTargetThatNeverReportedItsReplica() throws Exception {
    ModelFile file = new ModelFile(cluster, "/file", 3);
    file.pipeline = file.pipeline.subList(0, 2);
    file.createReplicas();
    file.syncBytes(SYNCED_LENGTH);
    file.closeFile();

    cluster.advanceSeconds(20);

    assertThat(file.getNodes(file.getLocations().getLastBlock()))
        .as("locations of the closed file")
        .allMatch(file::hasIntactReplica);
  }

  @ExpectedFailure("length at an earlier location")
  void earlierLocationShowsNoByteThatRecoveryDiscards() throws Exception {
    ModelFile file = createSyncedFile(3);
    ModelReplica replica =
        file.getNodes(file.getLocations().getLastBlock()).getFirst().replicas.get(file.blockId);
    replica.length += 20;
    file.recoverLease();
    while (replica.state != State.FINALIZED) {
      cluster.runStep();
    }
    long visibleLength = replica.length;

    cluster.advanceSeconds(10);

    assertThat(visibleLength).as("length at an earlier location").isEqualTo(file.getLength());
  }

  @Test
  void readsNoByteThatRecoveryDiscards() throws Exception {
    ModelFile file = createSyncedFile(3);
    file.getReplica(0).length += 20;
    file.getReplica(1).length += 10;
    file.recoverLease();

    for (int step = 0; step < 70; step++) {
      assertThat(file.readLength()).isIn(ModelFile.READ_FAILURE, SYNCED_LENGTH);
      cluster.runStep();
    }

    assertClosesWithin(0, file, SYNCED_LENGTH);
  }

  @Test
  void offersNoLocationToViewThatPredatesTruncationOfRecovery() throws Exception {
    ModelFile file = createSyncedFile(3);
    file.getReplica(0).length += 20;
    file.recoverLease();
    ModelServer server = cluster.getActive();
    BlockConstruction recovery = server.readFile(file.path).getConstruction();
    while (server.hasUnfixedLength(file.path)) {
      cluster.runStep();
    }

    OpenBlockHolders holders =
        server.blocks.findOpenBlockHolders(
            file.blockId,
            server.getLastBlockStamp(file.path),
            JOURNALED_LENGTH,
            recovery,
            StoredProcesses.NONE);

    assertThat(holders).isNotNull().extracting(OpenBlockHolders::nodeKeys).isEqualTo(new long[0]);
  }

  @Test
  void lateHolderNeverGetsStampOfRecoveredBlock() throws Exception {
    ModelFile file = createSyncedFile(3);
    ModelReplica lateReplica = file.getReplica(0);
    lateReplica.length += 20;
    file.pipeline.getFirst().commandDelayMillis = 20_000;
    file.recoverLease();
    assertClosesWithin(12, file, SYNCED_LENGTH);

    cluster.advanceSeconds(20);

    assertThat(lateReplica.state).isEqualTo(State.FINALIZED);
    assertThat(lateReplica.generationStamp)
        .isLessThan(cluster.getActive().getLastBlockStamp(file.path));
  }
}
