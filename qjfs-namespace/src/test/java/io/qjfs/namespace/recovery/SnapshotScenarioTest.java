package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.qjfs.namespace.lease.BlockedRecovery;
import io.qjfs.namespace.recovery.ModelDataNode.Status;
import io.qjfs.store.inode.RecordType;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteSnapshotResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas of blocks that snapshots share, with the real block manager. */
class SnapshotScenarioTest extends ModelScenario {
  private static final String SNAPSHOT_PATH = "/.snapshot/s/file";

  @BeforeEach
  void allowSnapshots() throws Exception {
    cluster.getActive().raiseFeatureLevel();
    callMethod("allowSnapshot", "snapshotRoot: '/'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "failover", "lostResults", "absentNode"})
  void truncationCopiesTheSharedBlock(String fault) throws Exception {
    ModelFile file = createClosedFile(3);
    createSnapshot();
    cluster.nodes.forEach(node -> node.losesRecoveryResults = fault.equals("lostResults"));
    if (fault.equals("absentNode")) {
      file.pipeline.getFirst().status = Status.FROZEN;
    }

    file.truncateFile(40);
    if (fault.equals("failover")) {
      restartServers();
    }
    cluster.advanceSeconds(4);
    cluster.endNodeFaults();

    assertClosesWithin(40, file, 40);
    cluster.advanceSeconds(OUTAGE_SECONDS);
    assertReplicas("/file", 40, 40);
    assertReplicas(SNAPSHOT_PATH, JOURNALED_LENGTH, JOURNALED_LENGTH);
    deleteSnapshot();
    assertIsDeleted(file.blockId);
    assertReplicas("/file", 40, 40);
  }

  @Test
  void sourceOfCopyOutlivesItsSnapshot() throws Exception {
    ModelFile file = createClosedFile(3);
    createSnapshot();
    cluster.runsBackgroundChanges = false;
    file.truncateFile(40);
    deleteSnapshot();
    cluster.advanceSeconds(60);
    cluster.runsBackgroundChanges = true;

    assertClosesWithin(10, file, 40);
    assertIsDeleted(file.blockId);
    assertReplicas("/file", 40, 40);
  }

  @Test
  void appendLeavesSnapshotReadable() throws Exception {
    ModelFile file = createClosedFile(3);
    createSnapshot();
    file.reopenFile();
    file.setUpPipeline(file.pipeline);
    file.updatePipeline();
    file.syncBytes(SYNCED_LENGTH);
    assertReplicas(SNAPSHOT_PATH, JOURNALED_LENGTH, SYNCED_LENGTH);

    file.closeFile();
    assertReplicas(SNAPSHOT_PATH, JOURNALED_LENGTH, SYNCED_LENGTH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockOfDeletedOpenFileIsRecoveredAndReplicated(boolean restartsServers) throws Exception {
    ModelFile file = createSyncedFile(3);
    file.journalLength(500);
    createSnapshot();
    assertReplicas(SNAPSHOT_PATH, 500, SYNCED_LENGTH);

    callMethod("delete", "src: '/file' recursive: false");
    if (restartsServers) {
      restartServers();
    }
    cluster.advanceSeconds(20);
    file.pipeline.getFirst().replaceDisk();
    cluster.endNodeFaults();
    cluster.advanceSeconds(OUTAGE_SECONDS);

    assertReplicas(SNAPSHOT_PATH, 500, SYNCED_LENGTH);
    assertThat(cluster.getActive().countRecords(RecordType.RETAINED_INCOMPLETE_BLOCK)).isZero();
    deleteSnapshot();
    assertIsDeleted(file.blockId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "truncate", "failover"})
  void lostAppendIsRepairedAfterTheBlockLeftItsFile(String event) throws Exception {
    ModelFile file = createClosedFile(3);
    createSnapshot();
    int editCount = cluster.getEditCount();
    file.appendWithStamp(SYNCED_LENGTH);
    cluster.beginRollback(editCount);
    if (event.equals("truncate")) {
      file.truncateFile(0);
      file.reopenFile();
    } else {
      callMethod("delete", "src: '/file' recursive: false");
    }
    if (event.equals("failover")) {
      for (int step = 0;
          cluster.getActive().countRecords(RecordType.RETAINED_INCOMPLETE_BLOCK) == 0;
          step++) {
        assertThat(step).isLessThan(1000);
        cluster.runStep();
      }
      restartServers();
    }
    cluster.advanceSeconds(60);

    assertReplicas(SNAPSHOT_PATH, JOURNALED_LENGTH, JOURNALED_LENGTH);
    assertThat(cluster.getActive().countRecords(RecordType.RETAINED_INCOMPLETE_BLOCK)).isZero();
    deleteSnapshot();
    assertIsDeleted(file.blockId);
  }

  @Test
  void operatorEndsTheRecoveryOfDeletedFileWithoutHolders() throws Exception {
    ModelFile file = createSyncedFile(3);
    file.journalLength(500);
    createSnapshot();
    cluster.nodes.forEach(node -> node.status = Status.FROZEN);
    callMethod("delete", "src: '/file' recursive: false");
    cluster.advanceSeconds(OUTAGE_SECONDS);

    for (String path : List.of("/", SNAPSHOT_PATH)) {
      assertThat(cluster.getActive().listBlockedRecoveries(path))
          .extracting(BlockedRecovery::blockId, BlockedRecovery::journaledLength)
          .containsExactly(tuple(file.blockId, 500L));
    }
    forceRecovery(file);
    cluster.advanceSeconds(10);
    assertThat(cluster.getActive().listBlockedRecoveries("/")).isEmpty();
    assertThat(cluster.getActive().countRecords(RecordType.RETAINED_INCOMPLETE_BLOCK)).isZero();
  }

  private void createSnapshot() throws Exception {
    callMethod("createSnapshot", "snapshotRoot: '/' snapshotName: 's'");
  }

  private void deleteSnapshot() throws Exception {
    callMethod("deleteSnapshot", "snapshotRoot: '/' snapshotName: 's'");
  }

  private void callMethod(String method, String request) throws Exception {
    cluster.getActive().callMethod(DeleteSnapshotResponseProto.parser(), method, "%s", request);
  }

  private void assertReplicas(String path, long fileLength, long replicaLength) throws Exception {
    LocatedBlocksProto locations =
        cluster
            .getActive()
            .callMethod(
                GetBlockLocationsResponseProto.parser(),
                "getBlockLocations",
                "src: '%s' offset: 0 length: 1",
                path)
            .getLocations();
    assertThat(locations.getFileLength()).isEqualTo(fileLength);
    assertThat(locations.getIsLastBlockComplete()).isTrue();
    ExtendedBlockProto block = locations.getLastBlock().getB();
    assertThat(locations.getLastBlock().getLocsList())
        .hasSize(3)
        .extracting(location -> cluster.getNode(location).replicas.get(block.getBlockId()))
        .allMatch(
            replica ->
                replica.length == replicaLength
                    && replica.generationStamp == block.getGenerationStamp());
  }

  private void assertIsDeleted(long blockId) {
    cluster.advanceSeconds(60);
    assertThat(cluster.nodes).noneMatch(node -> node.replicas.containsKey(blockId));
  }
}
