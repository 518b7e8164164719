package io.qjfs.server.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.call.ServerAction;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.protocol.FakeCall;
import io.qjfs.store.inode.NamespaceView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenewLeaseRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetTimesRequestProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackgroundChangesTest {
  @AutoClose private final PipelineFixture active = new PipelineFixture();

  @Test
  void periodsThatWaitForACommitCountAsElapsedTime() {
    active.becomeActive(1);
    List<Long> elapsedTimes = new ArrayList<>();
    active.methods.addBackgroundTask(
        (_, elapsedMillis) -> {
          elapsedTimes.add(elapsedMillis);
          return List.of(new IdFloors(0));
        });
    startBackgroundChanges();
    for (int runCount = 0; runCount < 10; runCount++) {
      active.runTimers();
    }
    active.commitAppendedBatches();
    active.runTimers();

    assertThat(elapsedTimes).containsExactly(100L, 50L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void leaseLastsForItsSoftLimitAfterARenewal(int stalledRunCount) {
    active.becomeActive(1);
    createFile();
    assertThat(appendFile(2).error).hasMessageContaining("holds the lease");
    var needsCommit = new AtomicBoolean(stalledRunCount > 0);
    active.methods.addBackgroundTask(
        (_, _) -> needsCommit.getAndSet(false) ? List.of(new IdFloors(0)) : List.of());
    startBackgroundChanges();
    runTimers(stalledRunCount);

    var renewal = RenewLeaseRequestProto.newBuilder().setClientName("writer");
    active.sendCall(new FakeCall("renewLease", 3, renewal.build().toByteArray()));
    active.pipeline.onConfirm(1, active.lastSequence);
    active.commitAppendedBatches();
    // The first period ends right after the renewal, and 600 more take one minute.
    runTimers(601);
    assertThat(appendFile(4).error).hasMessageContaining("holds the lease");
    runTimers(1);
    assertThat(appendFile(5).error).isNull();
  }

  @Test
  void leaseExpiryIsObserved() {
    active.becomeActive(1);
    active.blocks.becomeActive(1, () -> active.pipeline.confirmEpoch(1));
    createFile();
    startBackgroundChanges();
    runTimers(12_100);
    active.commitAppendedBatches();

    assertThat(active.observedActions)
        .containsExactly(
            new ServerAction(
                "recoverLease",
                new ChangeDescription("inode 16386", null, "name=file, holder=root@127.0.0.1")));
  }

  @Test
  void trashDeletionIsObserved() {
    active.becomeActive(1);
    String path = "/user/alice/.Trash/200101000000";
    var mkdirs =
        MkdirsRequestProto.newBuilder()
            .setSrc(path)
            .setCreateParent(true)
            .setMasked(FsPermissionProto.newBuilder().setPerm(0700));
    active.sendCall(new FakeCall("mkdirs", 1, mkdirs.build().toByteArray()));
    active.commitAppendedBatches();
    var setTimes = SetTimesRequestProto.newBuilder().setSrc(path).setMtime(1).setAtime(1);
    active.sendCall(new FakeCall("setTimes", 2, setTimes.build().toByteArray()));
    active.commitAppendedBatches();
    long directoryCount = getDirectoryCount();

    startBackgroundChanges();
    // The first deletion follows the first scan by one trash interval, which is 10 idle periods.
    for (int runCount = 0; getDirectoryCount() == directoryCount; runCount++) {
      assertThat(runCount).as("runs before the deletion").isLessThan(25);
      active.commitAppendedBatches();
      active.runTimers();
    }
    assertThat(active.observedActions).as("actions before the commit").isEmpty();
    active.commitAppendedBatches();

    assertThat(getDirectoryCount()).isEqualTo(directoryCount - 1);
    assertThat(active.observedActions)
        .containsExactly(new ServerAction("delete", new ChangeDescription(path, null, "trash")));
  }

  @Test
  void idleServerFreesWhatASnapshotHasRetainedOfADeletedTree() {
    active.becomeActive(1);
    long emptyBytes = active.state.getStore().getUsedBytes();
    for (int index = 0; index < 4; index++) {
      var mkdirs =
          MkdirsRequestProto.newBuilder()
              .setSrc("/tree/" + index + "/d".repeat(900))
              .setCreateParent(true)
              .setMasked(FsPermissionProto.newBuilder().setPerm(0700));
      active.sendCall(new FakeCall("mkdirs", index, mkdirs.build().toByteArray()));
      active.commitAppendedBatches();
    }
    long treeBytes = active.state.getStore().getUsedBytes() - emptyBytes;
    startBackgroundChanges();
    try (var _ = active.state.pinSnapshot()) {
      var delete = DeleteRequestProto.newBuilder().setSrc("/tree").setRecursive(true);
      active.sendCall(new FakeCall("delete", 4, delete.build().toByteArray()));
      do {
        active.commitAppendedBatches();
        active.runTimers();
      } while (active.state.getStore().getLatestView().hasDetachedDirectories());
      active.commitAppendedBatches();
      assertThat(active.state.getStore().getUsedBytes()).isGreaterThan(treeBytes / 10);
    }

    runTimers(10);
    assertThat(active.state.getStore().getUsedBytes() - emptyBytes).isLessThan(treeBytes / 100);
  }

  private void createFile() {
    var create =
        CreateRequestProto.newBuilder()
            .setSrc("/file")
            .setMasked(FsPermissionProto.newBuilder().setPerm(0666))
            .setClientName("writer")
            .setCreateFlag(1)
            .setCreateParent(false)
            .setReplication(1)
            .setBlockSize(1 << 20);
    active.sendCall(new FakeCall("create", 1, create.build().toByteArray()));
    active.commitAppendedBatches();
  }

  private FakeCall appendFile(int callId) {
    var append = AppendRequestProto.newBuilder().setSrc("/file").setClientName("other");
    FakeCall call = active.sendCall(new FakeCall("append", callId, append.build().toByteArray()));
    active.commitAppendedBatches();
    return call;
  }

  private void runTimers(int runCount) {
    for (int index = 0; index < runCount; index++) {
      active.runTimers();
    }
  }

  private long getDirectoryCount() {
    return active
        .state
        .getStore()
        .getLatestView()
        .getSummary(NamespaceView.ROOT_DIRECTORY)
        .directoryCount();
  }

  private void startBackgroundChanges() {
    new BackgroundChanges(
            active, active.pipeline, active.methods, active.state.getStore().newReader())
        .start();
  }
}
