package io.qjfs.namespace.recovery;

import static io.qjfs.namespace.recovery.ModelFile.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.ExpectedFailure;
import io.qjfs.namespace.request.NotReadyException;
import java.time.Duration;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto.BlockStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls of a writer that do not name the block to which they refer. */
class WriterScenarioTest extends ModelScenario {
  private ModelFile createFileWithEmptySecondBlock() throws Exception {
    ModelFile file = new ModelFile(cluster, "/file", 1);
    file.createReplicas();
    file.syncBytes(BLOCK_SIZE);
    file.finalizeReplica(0);
    file.addBlock();
    return file;
  }

  /** Returns a file whose empty second block has a length that its first had before its end. */
  private ModelFile createFileWithDelayedFsync() throws Exception {
    ModelFile file = createFileWithEmptySecondBlock();
    file.journalLength(BLOCK_SIZE - 1);
    return file;
  }

  @Test
  void journalsFullBlockOfSilentHolderAfterTimeout() throws Exception {
    ModelFile file = createFileWithEmptySecondBlock();
    file.createReplicas();
    file.syncBytes(BLOCK_SIZE);
    file.pipeline.getFirst().stopProcess();

    file.journalLength(BLOCK_SIZE);

    assertThat(file.getLength()).isEqualTo(2 * BLOCK_SIZE);
  }

  @Test
  void ignoresFsyncOfFullPreviousBlock() throws Exception {
    ModelFile file = createFileWithEmptySecondBlock();
    cluster.getActive().allowWaiting(Duration.ofSeconds(4));

    file.journalLength(BLOCK_SIZE);

    assertThat(file.getLength()).isEqualTo(BLOCK_SIZE);
    file.recoverLease();
    assertClosesWithin(4, file, BLOCK_SIZE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fsyncOfFullBlockWaitsForReportOrHeartbeat(boolean isBlockFull) throws Exception {
    ModelFile file = createFileWithEmptySecondBlock();
    file.createReplicas();
    if (isBlockFull) {
      file.syncBytes(BLOCK_SIZE);
      file.finalizeReplica(0);
    }
    file.pipeline.getFirst().status = ModelDataNode.Status.FROZEN;
    cluster.advanceSeconds(4);
    cluster.getActive().allowWaiting(Duration.ofSeconds(4));
    assertThatThrownBy(() -> file.journalLength(BLOCK_SIZE)).isInstanceOf(NotReadyException.class);
    cluster.endNodeFaults();
    cluster.runStep();
    if (!isBlockFull) {
      assertThatThrownBy(() -> file.journalLength(BLOCK_SIZE))
          .isInstanceOf(NotReadyException.class);
      cluster.advanceSeconds(3);
    }

    file.journalLength(BLOCK_SIZE);

    assertThat(file.getLength()).isEqualTo(isBlockFull ? 2 * BLOCK_SIZE : BLOCK_SIZE);
  }

  /** A DataNode that batches its reports sends them after a heartbeat. */
  @Test
  void journalsFullBlockWhoseReportFollowsHeartbeat() throws Exception {
    ModelFile file = createFileWithEmptySecondBlock();
    file.createReplicas();
    cluster.advanceSeconds(6);
    file.syncBytes(BLOCK_SIZE);
    file.finalizeReplica(0);
    file.pipeline.getFirst().delaysIncrementalReports = true;
    cluster.advanceSeconds(3);
    cluster.getActive().allowWaiting(Duration.ofSeconds(3));
    assertThatThrownBy(() -> file.journalLength(BLOCK_SIZE)).isInstanceOf(NotReadyException.class);
    file.pipeline.getFirst().delaysIncrementalReports = false;
    cluster.runStep();

    file.journalLength(BLOCK_SIZE);

    assertThat(file.getLength()).isEqualTo(2 * BLOCK_SIZE);
  }

  @Test
  void countsHeartbeatsSinceFirstAttemptOfFsync() throws Exception {
    ModelFile file = createFileWithEmptySecondBlock();
    cluster.getActive().allowWaiting(Duration.ofSeconds(1));
    assertThatThrownBy(() -> file.journalLength(BLOCK_SIZE)).isInstanceOf(NotReadyException.class);
    cluster.advanceSeconds(3);
    assertThatThrownBy(() -> file.journalLength(BLOCK_SIZE)).isInstanceOf(NotReadyException.class);
    cluster.advanceSeconds(4);

    file.journalLength(BLOCK_SIZE);

    assertThat(file.getLength()).isEqualTo(BLOCK_SIZE);
  }

  @Test
  void abandonsEmptyBlockAfterDelayedFsync() throws Exception {
    ModelFile file = createFileWithDelayedFsync();

    file.abandonBlock();

    assertThat(file.getLength()).isEqualTo(BLOCK_SIZE);
  }

  @Test
  void recoveryKeepsLostSecondBlockAsMissing() throws Exception {
    ModelFile file = new ModelFile(cluster, "/file", 1);
    file.createReplicas();
    file.syncBytes(BLOCK_SIZE);
    file.finalizeReplica(0);
    file.addBlock();
    file.createReplicas();
    file.syncBytes(SYNCED_LENGTH);
    file.journalLength(SYNCED_LENGTH);
    cluster.runStep();
    file.pipeline.getFirst().replicas.remove(file.blockId);

    file.recoverLease();

    assertClosesWithin(4, file, BLOCK_SIZE + SYNCED_LENGTH);
  }

  @ExpectedFailure("2097151")
  void recoveryRemovesEmptyBlockAfterDelayedFsync() throws Exception {
    ModelFile file = createFileWithDelayedFsync();

    file.recoverLease();

    assertClosesWithin(4, file, BLOCK_SIZE);
  }

  @ExpectedFailure("length of the open file")
  void delayedFsyncDoesNotLengthenOpenFile() throws Exception {
    assertThat(createFileWithDelayedFsync().getLength())
        .as("length of the open file")
        .isEqualTo(BLOCK_SIZE);
  }

  @Test
  void refusesToAbandonSyncedSecondBlock() throws Exception {
    ModelFile file = createFileWithDelayedFsync();
    file.createReplicas();
    file.syncBytes(SYNCED_LENGTH);

    assertThatThrownBy(file::abandonBlock).hasMessageContaining("synced bytes");
  }

  @Test
  void refusesToAbandonReopenedSecondBlock() throws Exception {
    ModelFile file = createFileWithDelayedFsync();
    file.createReplicas();
    file.syncBytes(SYNCED_LENGTH);
    file.closeFile();
    file.reopenFile();

    assertThatThrownBy(file::abandonBlock).hasMessageContaining("length=" + SYNCED_LENGTH);
  }

  /** The Go client keeps the stamp, and closes the file although its pipeline setup has failed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finalizesReplicasOfFailedAppend(boolean restartsAllAtOnce) throws Exception {
    ModelFile file = createClosedFile(3);
    file.reopenFile();
    file.pipeline.getLast().replaceDisk();
    file.pipeline = file.pipeline.subList(0, 2);
    file.reopenReplicas();
    assertThat(file.tryComplete(true)).isTrue();

    if (restartsAllAtOnce) {
      restartServers();
    } else {
      cluster.advanceSeconds(15);
      assertThat(file.getReplica(0).state).isEqualTo(ModelReplica.State.FINALIZED);
    }
    file.pipeline.forEach(ModelDataNode::stopProcess);
    cluster.endNodeFaults();
    cluster.advanceSeconds(60);

    assertClosesWithin(0, file, JOURNALED_LENGTH);
    assertThat(cluster.getActive().blocks.getReplicaNodeKeys(file.blockId)).hasSize(3);
  }

  /** The Go client's second {@code Close} ignores the failure of the first. */
  @Test
  void recoveryIgnoresUnsentBytesOfRepeatedClose() throws Exception {
    ModelFile file = createClosedFile(1);
    file.reopenFile();
    file.reopenReplicas();
    file.syncBytes(SYNCED_LENGTH);
    file.pipeline.getFirst().stopProcess();
    file.bufferBytes(2 * SYNCED_LENGTH);

    file.requestStamp();
    assertThat(file.tryComplete(true)).isFalse();
    assertThat(file.tryComplete(false)).isFalse();

    assertThat(file.getLength()).isEqualTo(JOURNALED_LENGTH);
    cluster.endNodeFaults();
    file.recoverLease();
    assertClosesWithin(10, file, SYNCED_LENGTH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsStampAfterResentReportsOfWrite(boolean hasAppend) throws Exception {
    ModelFile file = createClosedFile(3);
    if (hasAppend) {
      file.reopenFile();
      file.reopenReplicas();
      file.syncBytes(SYNCED_LENGTH);
      file.closeFile();
    }
    cluster.advanceSeconds(4);
    long stamp = cluster.getActive().getLastBlockStamp(file.path);

    file.pipeline.forEach(node -> node.reportChange(file.blockId, BlockStatus.RECEIVING));
    cluster.advanceSeconds(2);
    file.pipeline.forEach(node -> node.reportChange(file.blockId, BlockStatus.RECEIVED));
    cluster.advanceSeconds(30);

    assertThat(cluster.getActive().getLastBlockStamp(file.path)).isEqualTo(stamp);
  }

  @Test
  void keepsStampAfterSuccessfulAndEmptyAppends() throws Exception {
    ModelFile file = createClosedFile(3);
    long stamp = cluster.getActive().getLastBlockStamp(file.path);
    file.reopenFile();
    file.reopenReplicas();
    cluster.advanceSeconds(4);
    file.syncBytes(SYNCED_LENGTH);
    file.closeFile();
    file.reopenFile();
    assertThat(file.tryComplete(true)).isTrue();

    cluster.advanceSeconds(15);

    assertThat(cluster.getActive().getLastBlockStamp(file.path)).isEqualTo(stamp);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedCompleteNeedsNoBlock(boolean isFirstCallLost) throws Exception {
    ModelFile file = createSyncedFile(1);
    file.closeFile();
    file.reopenFile();
    file.reopenReplicas();
    file.syncBytes(2 * SYNCED_LENGTH);
    file.finalizeReplica(0);
    if (isFirstCallLost) {
      file.requestStamp();
    } else {
      assertThat(file.tryComplete(true)).isFalse();
      assertThat(file.getLength()).isEqualTo(2 * SYNCED_LENGTH);
    }
    assertThat(file.tryComplete(false)).as("before the report").isFalse();

    cluster.runStep();

    assertThat(file.tryComplete(false)).isTrue();
    assertClosesWithin(0, file, 2 * SYNCED_LENGTH);
  }
}
