package io.qjfs.namespace.file;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.qjfs.blocks.node.NodeKeys;
import io.qjfs.blocks.recovery.RecoveryDecision;
import io.qjfs.blocks.recovery.RecoveryDecision.Action;
import io.qjfs.common.ExpectedFailure;
import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.storage.ReplicaWaits;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetAdditionalDatanodeResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ListCorruptFileBlocksResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.CorruptFileBlocksProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileLifecycleTest {
  private static final String APPEND_BY_BOB = "src: '/file' clientName: 'bob'";

  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @Test
  void refusesReadWithoutLocationsWhileReportsAreOutstanding() throws Exception {
    namespace.addBlock(ALICE, "/file", writeUnreportedBlock(), 10);
    byte[] request =
        NamespaceFixture.encodeRequest("getBlockLocations", "src: '/file' offset: 0 length: 1");
    assertThat(namespace.callMethod(ALICE, "getBlockLocations", request, false)).isNotEmpty();

    namespace.blocks.isAwaitingReports = true;
    assertThatThrownBy(() -> namespace.callMethod(ALICE, "getBlockLocations", request, false))
        .hasMessageContaining("waiting for storage node reports");
  }

  @Test
  void completeWaitsForReplicaReport() throws Exception {
    byte[] request = encodeComplete(writeUnreportedBlock());

    assertThatThrownBy(() -> namespace.callMethod(ALICE, "complete", request, true))
        .isInstanceOf(NotReadyException.class);
    assertThat(namespace.callMethod(ALICE, "complete", request, false)).isEqualTo(Outcomes.FALSE);
    namespace.blocks.unreportedBlockIds.clear();
    assertThat(namespace.callMethod(ALICE, "complete", request, true)).isEqualTo(Outcomes.TRUE);
    assertThat(namespace.callMethod(ALICE, "complete", request, true))
        .as("a resend")
        .isEqualTo(Outcomes.TRUE);
  }

  @Test
  void completeIsNotifiedOfReportBeforeOrAfterRegistration() throws Exception {
    byte[] request = encodeComplete(writeUnreportedBlock());
    NotReadyException reason =
        catchThrowableOfType(
            NotReadyException.class, () -> namespace.callMethod(ALICE, "complete", request, true));
    var notifier = requireNonNull(reason.getNotifier());
    AtomicInteger notificationCount = new AtomicInteger();

    notifier.accept(notificationCount::incrementAndGet);
    assertThat(notificationCount).hasValue(0);
    namespace.blocks.reportCallback.run();
    assertThat(notificationCount).hasValue(1);

    namespace.blocks.unreportedBlockIds.clear();
    notifier.accept(notificationCount::incrementAndGet);
    assertThat(notificationCount).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"complete", "append", "truncate"})
  void waitForLostBlockEndsAlthoughEachAttemptTimesOutEarlier(String method) throws Exception {
    ExtendedBlockProto block;
    String arguments = method.equals("truncate") ? "newLength: 5" : "";
    if (method.equals("complete")) {
      namespace.createFile(ALICE, "/file");
      block = namespace.addBlock(ALICE, "/file", null, 10);
      arguments = "last {" + block + "}";
    } else {
      block = namespace.writeFile(ALICE, "/file", 10);
    }
    byte[] request =
        NamespaceFixture.encodeRequest(method, "src: '/file' clientName: 'alice' %s", arguments);
    namespace.blocks.unreportedBlockIds.add(block.getBlockId());
    namespace.setWaitedNanos(ReplicaWaits.UNTRACKED_NANOS);
    for (int second = 0; second < 10; second++) {
      assertThatThrownBy(() -> namespace.callMethod(ALICE, method, request, true))
          .isInstanceOf(NotReadyException.class);
      namespace.advanceSeconds(1);
    }

    if (method.equals("complete")) {
      assertThat(namespace.callMethod(ALICE, method, request, true)).isEqualTo(Outcomes.FALSE);
    } else {
      assertThatThrownBy(() -> namespace.callMethod(ALICE, method, request, true))
          .hasMessageContaining("no live replica");
    }
  }

  @Test
  void completeNeedsNoReportIfConfigured() throws Exception {
    try (NamespaceFixture other = new NamespaceFixture(NamespaceFixture.createOptions(false))) {
      other.blocks.unreportedBlockIds.add(other.blocks.allocateBlockId(0));

      other.writeFile(ALICE, "/file", 10);

      assertThat(other.isClosed("/file")).isTrue();
    }
  }

  @Test
  void lastBlockIsTheSameWithinAndOutsideTheRange() throws Exception {
    namespace.writeFile(ALICE, "/file", 100, 100, 10);

    assertThat(namespace.getLocations("/file", 0, 300).getLastBlock())
        .isEqualTo(namespace.getLocations("/file", 0, 1).getLastBlock());
  }

  @Test
  void appendAfterFullBlockNeedsNoReport() throws Exception {
    namespace.blocks.unreportedBlockIds.add(
        namespace.writeFile(ALICE, "/file", NamespaceFixture.BLOCK_SIZE).getBlockId());

    namespace.callMethod(
        BOB, "append", NamespaceFixture.encodeRequest("append", APPEND_BY_BOB), true);

    assertThat(namespace.isClosed("/file")).isFalse();
  }

  @Test
  void appendAndTruncateWaitForReportOfReopenedBlock() throws Exception {
    ExtendedBlockProto block = namespace.writeFile(ALICE, "/file", 10);
    namespace.blocks.unreportedBlockIds.add(block.getBlockId());
    byte[] append = NamespaceFixture.encodeRequest("append", "src: '/file' clientName: 'alice'");
    byte[] truncate =
        NamespaceFixture.encodeRequest("truncate", "src: '/file' clientName: 'alice' newLength: 5");

    assertThatThrownBy(() -> namespace.callMethod(ALICE, "append", append, true))
        .isInstanceOf(NotReadyException.class);
    assertThatThrownBy(() -> namespace.callMethod(ALICE, "truncate", truncate, true))
        .isInstanceOf(NotReadyException.class);
    namespace.blocks.unreportedBlockIds.clear();
    assertThat(namespace.callMethod(ALICE, "truncate", truncate, true)).isEqualTo(Outcomes.FALSE);
  }

  @Test
  void appendWaitsBrieflyForFurtherReportsOfPreviousAppend() throws Exception {
    namespace.writeFile(ALICE, "/file", 10);
    namespace.blocks.hasShorterReplica = true;
    byte[] request = NamespaceFixture.encodeRequest("append", APPEND_BY_BOB);

    assertThatThrownBy(() -> namespace.callMethod(BOB, "append", request, true))
        .isInstanceOf(NotReadyException.class);
    namespace.setWaitedNanos(1_000_000_000);
    namespace.callMethod(BOB, "append", request, true);
    assertThat(namespace.isClosed("/file")).isFalse();
  }

  @Test
  void attemptsOfAPipelineReplacementShareOneTimeout() throws Exception {
    String method = "getAdditionalDatanode";
    byte[] request =
        NamespaceFixture.encodeRequest(
            method,
            "src: '/file' clientName: 'alice' blk {%s} numAdditionalNodes: 2 existings {id {"
                + "ipAddr: '' hostName: '' datanodeUuid: 'a' xferPort: 1 infoPort: 2 ipcPort: 3}}",
            writeUnreportedBlock());
    namespace.blocks.isAwaitingReports = true;
    namespace.setWaitedNanos(ReplicaWaits.UNTRACKED_NANOS);
    for (int second = 0; second < 10; second++) {
      assertThatThrownBy(() -> namespace.callMethod(ALICE, method, request, true))
          .isInstanceOf(NotReadyException.class);
      namespace.advanceSeconds(1);
    }
    assertThat(namespace.callMethod(ALICE, method, request, true)).isNotEmpty();
  }

  @Test
  void pipelineReplacementAwaitsRegistrationsAndKeepsExistingNodes() throws Exception {
    String method = "getAdditionalDatanode";
    byte[] request =
        NamespaceFixture.encodeRequest(
            method,
            "src: '/file' clientName: 'alice' blk {%s} numAdditionalNodes: 2 existings {id {"
                + "ipAddr: '' hostName: '' datanodeUuid: 'a' xferPort: 1 infoPort: 2 ipcPort: 3}}",
            writeUnreportedBlock());
    namespace.blocks.isAwaitingReports = true;
    assertThatThrownBy(() -> namespace.callMethod(ALICE, method, request, true))
        .isInstanceOf(NotReadyException.class);

    namespace.blocks.isAwaitingReports = false;
    byte[] reply = namespace.callMethod(ALICE, method, request, true);

    assertThat(GetAdditionalDatanodeResponseProto.parseFrom(reply).getBlock().getLocsList())
        .extracting(node -> node.getId().getDatanodeUuid())
        .containsExactly("node" + NodeKeys.computeKey("a"), "node-7");
  }

  @ExpectedFailure("error of the former writer")
  void writerOfRecoveredAndRenamedFileLosesItsLease() throws Exception {
    long fileId = namespace.createFile(ALICE, "/old").getFileId();
    namespace.callMethod(BOB, "recoverLease", "src: '/old' clientName: 'bob'");
    namespace.callMethod(ALICE, "rename", "src: '/old' dst: '/new'");

    RemoteError error =
        catchThrowableOfType(
            RemoteError.class,
            () ->
                namespace.callMethod(
                    ALICE, "fsync", "src: '/old' client: 'alice' fileId: " + fileId));

    assertThat(error.getClassName())
        .as("error of the former writer")
        .isEqualTo(ErrorType.LEASE_EXPIRED.getClassName());
  }

  @Test
  void writerFollowsRenameAndFailsAfterDelete() throws Exception {
    long fileId = namespace.createFile(ALICE, "/old/file").getFileId();
    String request = "src: '/old/file' clientName: 'alice' fileId: %d";
    namespace.callMethod(ALICE, "rename", "src: '/old' dst: '/new'");
    namespace.createFile(ALICE, "/old/file");

    namespace.callMethod(ALICE, "addBlock", request, fileId);

    assertThat(namespace.getLocations("/new/file", 0, 1).hasLastBlock()).isTrue();
    assertThat(namespace.getLocations("/old/file", 0, 1).hasLastBlock()).isFalse();
    namespace.callMethod(ALICE, "delete", "src: '/new' recursive: true");
    namespace.assertError(ErrorType.FILE_NOT_FOUND, ALICE, "addBlock", request, fileId);
  }

  @Test
  void appendRecoversLeaseAfterSoftLimit() throws Exception {
    long fileId = namespace.createFile(ALICE, "/file").getFileId();
    ExtendedBlockProto block = namespace.addBlock(ALICE, "/file", null, 10);
    namespace.advanceSeconds(55);
    namespace.callMethod(ALICE, "renewLease", "clientName: 'alice'");
    namespace.advanceSeconds(55);
    namespace.assertError(ErrorType.ALREADY_BEING_CREATED, BOB, "append", APPEND_BY_BOB);

    namespace.advanceSeconds(10);

    namespace.assertError(ErrorType.RECOVERY_IN_PROGRESS, BOB, "append", APPEND_BY_BOB);
    namespace.assertError(
        ErrorType.LEASE_EXPIRED,
        ALICE,
        "complete",
        "src: '/file' clientName: 'alice' last {%s}",
        block);
    long recoveryId = getRecoveryId(fileId);
    decideRecovery(Action.CLOSE, block, recoveryId, 7);
    ExtendedBlockProto reopened =
        AppendResponseProto.parseFrom(namespace.callMethod(BOB, "append", APPEND_BY_BOB))
            .getBlock()
            .getB();
    assertThat(reopened)
        .isEqualTo(block.toBuilder().setGenerationStamp(recoveryId).setNumBytes(7).build());
  }

  @Test
  void hardLimitClosesFileAndTakeoverRestartsTimer() throws Exception {
    namespace.createFile(ALICE, "/file");
    namespace.advanceSeconds(1100);
    namespace.methods.becomeActive(namespace.getView());
    namespace.advanceSeconds(1100);
    assertThat(namespace.isClosed("/file")).isFalse();
    namespace.advanceSeconds(120);
    assertThat(namespace.isClosed("/file")).isTrue();
  }

  @Test
  void truncationIgnoresDecisionOfEarlierAttempt() throws Exception {
    namespace.writeFile(ALICE, "/file", 100, 100, 100);
    long fileId = namespace.getFileInfo("/file").getFs().getFileId();
    assertThat(
            namespace.callMethod(
                ALICE, "truncate", "src: '/file' newLength: 130 clientName: 'alice'"))
        .isEqualTo(Outcomes.FALSE);
    ExtendedBlockProto block = namespace.getLocations("/file", 0, 0).getLastBlock().getB();
    long firstId = getRecoveryId(fileId);
    namespace.advanceSeconds(20);
    namespace.callMethod(BOB, "recoverLease", "src: '/file' clientName: 'bob'");
    assertThat(getRecoveryId(fileId)).isEqualTo(firstId);

    decideRecovery(Action.RETRY, block, firstId, 30);
    long secondId = getRecoveryId(fileId);
    assertThat(secondId).isGreaterThan(firstId);

    decideRecovery(Action.CLOSE, block, firstId, 30);
    assertThat(namespace.getFileInfo("/file").getFs().getLength()).isEqualTo(200);
    decideRecovery(Action.CLOSE, block, secondId, 30);
    assertThat(namespace.isClosed("/file")).isTrue();
    assertThat(namespace.getFileInfo("/file").getFs().getLength()).isEqualTo(130);
  }

  @Test
  void concatKeepsBlockOrder() throws Exception {
    for (int index = 1; index <= 7; index++) {
      namespace.writeFile(ALICE, "/" + index, index);
    }
    namespace.callMethod(ALICE, "concat", "trg: '/1' srcs: ['/7', '/2', '/6', '/3', '/5', '/4']");

    assertThat(namespace.getLocations("/1", 0, 100).getBlocksList())
        .extracting(block -> block.getB().getNumBytes())
        .containsExactly(1L, 7L, 2L, 6L, 3L, 5L, 4L);
    assertThat(namespace.getFileInfo("/").getFs().getChildrenNum()).isEqualTo(1);
  }

  @Test
  void spaceQuotaReservesFullBlock() throws Exception {
    namespace.createFile(ALICE, "/project/run/file");
    namespace.callMethod(
        ROOT, "setQuota", "path: '/project' namespaceQuota: 10 storagespaceQuota: 300");
    ExtendedBlockProto first = namespace.addBlock(ALICE, "/project/run/file", null, 51);

    NamespaceFixture.assertError(
        ErrorType.SPACE_QUOTA_EXCEEDED,
        () -> namespace.addBlock(ALICE, "/project/run/file", first, 1));
    assertThat(namespace.getFileInfo("/project/run/file").getFs().getLength()).isEqualTo(51);
    namespace.callMethod(
        ROOT, "setQuota", "path: '/project' namespaceQuota: 10 storagespaceQuota: 302");
    namespace.addBlock(ALICE, "/project/run/file", first, 1);
  }

  @Test
  void reportedBadBlockAppearsInCorruptFileListing() throws Exception {
    namespace.writeFile(ALICE, "/a/intact", 10);
    namespace.writeFile(ALICE, "/a/b/corrupt", 10);
    var block = namespace.getLocations("/a/b/corrupt", 0, 1).getLastBlock();
    namespace.callMethod(ALICE, "reportBadBlocks", "blocks {%s}", block);
    assertThat(namespace.blocks.suspects).hasSize(1);
    assertThat(listCorruptFiles("").getFilesList()).isEmpty();

    namespace.callMethod(ROOT, "reportBadBlocks", "blocks {%s}", block);
    namespace.blocks.isAwaitingReports = true;
    NamespaceFixture.assertError(ErrorType.RETRIABLE, () -> listCorruptFiles(""));
    namespace.blocks.isAwaitingReports = false;

    CorruptFileBlocksProto page = listCorruptFiles("");

    assertThat(page.getFilesList()).containsExactly("/a/b/corrupt");
    assertThat(listCorruptFiles(page.getCookie()).getFilesList()).isEmpty();
  }

  @Test
  void corruptFileListingYieldsAndResumesInLargeSubtree() throws Exception {
    namespace.blocks.areCountsKnown = false;
    for (int index = 0; index < 60; index++) {
      namespace.makeDirectory(ALICE, "/large/" + index + "/d".repeat(99), 0755);
    }
    List<String> expected = List.of("/large/7/d/d/file", "/large/7/file", "/last");
    for (String path : expected) {
      namespace.blocks.badBlockIds.add(namespace.writeFile(ALICE, path, 10).getBlockId());
    }
    byte[] request = NamespaceFixture.encodeRequest("listCorruptFileBlocks", "path: '/'");
    assertThatThrownBy(() -> namespace.callMethod(ROOT, "listCorruptFileBlocks", request, true))
        .isInstanceOf(NotReadyException.class);

    List<String> paths = new ArrayList<>();
    for (var page = listCorruptFiles("");
        page.getFilesCount() > 0;
        page = listCorruptFiles(page.getCookie())) {
      paths.addAll(page.getFilesList());
    }

    assertThat(paths).isEqualTo(expected);
  }

  private ExtendedBlockProto writeUnreportedBlock() throws Exception {
    namespace.createFile(ALICE, "/file");
    ExtendedBlockProto block = namespace.addBlock(ALICE, "/file", null, 10);
    namespace.blocks.unreportedBlockIds.add(block.getBlockId());
    return block;
  }

  private static byte[] encodeComplete(ExtendedBlockProto lastBlock) {
    return NamespaceFixture.encodeRequest(
        "complete", "src: '/file' clientName: 'alice' last {%s}", lastBlock);
  }

  private CorruptFileBlocksProto listCorruptFiles(String cookie) throws Exception {
    return ListCorruptFileBlocksResponseProto.parseFrom(
            namespace.callMethod(ROOT, "listCorruptFileBlocks", "path: '/' cookie: '%s'", cookie))
        .getCorrupt();
  }

  private long getRecoveryId(long fileId) {
    Inode file = new Inode();
    assertThat(namespace.getView().readOpenFile(fileId, file)).isTrue();
    return file.getConstruction().recoveryId();
  }

  private void decideRecovery(Action action, ExtendedBlockProto block, long recoveryId, long length)
      throws Exception {
    namespace.blocks.recoveries.decisions.add(
        new RecoveryDecision(block.getBlockId(), recoveryId, action, length, new long[] {1}));
    namespace.advanceSeconds(1);
  }
}
