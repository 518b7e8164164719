package io.qjfs.server.accesstime;

import static io.qjfs.server.accesstime.AccessTimeUpdater.BUSY_PERIOD;
import static io.qjfs.server.accesstime.AccessTimeUpdater.FILES_PER_EDIT;
import static io.qjfs.server.accesstime.AccessTimeUpdater.FULL_RATE_EDITS_PER_PERIOD;
import static io.qjfs.server.accesstime.AccessTimeUpdater.LOW_RATE_EDIT_INTERVAL;
import static io.qjfs.server.accesstime.AccessTimeUpdater.SETTLING_TIME;
import static io.qjfs.store.edit.EditBuilder.NO_EXTENSION;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.qjfs.namespace.accesstime.AccessQueue;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.SafeMode;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.protocol.FakeCall;
import io.qjfs.server.pipeline.PipelineFixture;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetTimesRequestProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessTimeUpdaterTest {
  private static final int FILE_COUNT = 3000;
  private static final long OLD_MILLIS = 1000;
  private static final Duration PRECISION = Duration.ofDays(1);
  private static final InodeAttributes ATTRIBUTES =
      new InodeAttributes("root", "root", 0755, 1, 512);

  @AutoClose private final PipelineFixture active = new PipelineFixture();
  @AutoClose private final PipelineFixture standby = new PipelineFixture();

  // 2,048 entries of this test fill it.
  private final AccessQueue queue = new AccessQueue(64 << 10);

  private final AccessTimeUpdater updater =
      new AccessTimeUpdater(queue, PRECISION, InstantSource.system(), (_, _) -> {}, 0);
  private long nowNanos;
  private boolean permitsUpdates = true;
  private boolean lacksReadyStandby;
  private boolean isRelayFailing;
  private int directory;
  private long lastInodeId = 20_000;

  @BeforeEach
  void createFiles() {
    active.becomeActive(1);
    commitEdit(
        edit ->
            directory =
                edit.addDirectory(
                    ROOT_DIRECTORY,
                    "d".getBytes(UTF_8),
                    ++lastInodeId,
                    ATTRIBUTES,
                    0,
                    NO_EXTENSION));
    commitEdit(edit -> IntStream.range(0, FILE_COUNT).forEach(index -> addFile(edit, index)));
    runPeriod(SETTLING_TIME);
  }

  private static byte[] getName(int index) {
    return "f%04d".formatted(index).getBytes(UTF_8);
  }

  private void addFile(EditBuilder edit, int index) {
    byte[] name = getName(index);
    edit.addFile(directory, name, ++lastInodeId, ATTRIBUTES, OLD_MILLIS, NO_EXTENSION, name, name);
    edit.closeFile(lastInodeId, OLD_MILLIS);
  }

  private void commitEdit(Consumer<EditBuilder> writer) {
    active.pipeline.submitBackgroundChanges(
        List.of(
            new Change() {
              @Override
              public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
                writer.accept(edit);
                return new byte[0];
              }

              @Override
              public ChangeDescription getDescription() {
                return new ChangeDescription("test");
              }
            }));
    active.runTasks();
    active.commitAppendedBatches();
  }

  private AccessTimeUpdater.Target createTarget(PipelineFixture server) {
    return new AccessTimeUpdater.Target(
        server.methods.getAccessRecorder(),
        server.pipeline,
        server.state.getCommittedVersion().txid(),
        permitsUpdates,
        server == standby ? "active" : null,
        lacksReadyStandby);
  }

  private void submitUpdates(Duration elapsedTime) {
    nowNanos += elapsedTime.toNanos();
    updater.runPeriod(createTarget(active), nowNanos);
    active.runTasks();
  }

  private void runPeriod(Duration elapsedTime) {
    submitUpdates(elapsedTime);
    active.commitAppendedBatches();
  }

  private static FakeCall createRead(int index) {
    var request =
        GetBlockLocationsRequestProto.newBuilder()
            .setSrc("/d/" + new String(getName(index), UTF_8))
            .setOffset(0)
            .setLength(1);
    return new FakeCall("getBlockLocations", 1, request.build().toByteArray());
  }

  private void readFiles(int firstIndex, int fileCount) {
    for (int index = firstIndex; index < firstIndex + fileCount; index++) {
      FakeCall call = active.sendCall(createRead(index));
      active.pipeline.onConfirm(1, active.lastSequence);
      active.runTasks();
      assertThat(call.reply).as("the reply, without a commit").isNotNull();
    }
  }

  private Inode findFile(int index) {
    var file = new Inode();
    assertThat(active.state.getStore().getLatestView().lookup(directory, getName(index), file))
        .isTrue();
    return file;
  }

  private long countUpdatedFiles() {
    return IntStream.range(0, FILE_COUNT)
        .filter(index -> findFile(index).getAccessTime() != OLD_MILLIS)
        .count();
  }

  @Test
  void readsShareOneEditThatEveryServerReplays() {
    long txid = active.state.getCommittedVersion().txid();
    long startMillis = System.currentTimeMillis();
    readFiles(0, FILES_PER_EDIT);
    runPeriod(BUSY_PERIOD);

    assertThat(active.state.getCommittedVersion().txid()).isEqualTo(txid + 1);
    assertThat(countUpdatedFiles()).isEqualTo(FILES_PER_EDIT);
    assertThat(findFile(0).getAccessTime()).isBetween(startMillis, System.currentTimeMillis());
    assertThat(findFile(0).getModificationTime()).isEqualTo(OLD_MILLIS);
    assertThat(active.state.getRetryTable().getClientRecordBytes()).isZero();
    standby.replayBatches(active);
    assertThat(standby.state.getCommittedVersion()).isEqualTo(active.state.getCommittedVersion());
  }

  @Test
  void readsWithinThePrecisionAndRepeatedReadsAddNothing() {
    long recentMillis = System.currentTimeMillis() - PRECISION.toMillis() / 2;
    commitEdit(edit -> edit.setTimes(findFile(0), OLD_MILLIS, recentMillis));
    readFiles(0, 1);
    assertThat(queue.getUsedBytes()).isZero();

    readFiles(1, 1);
    int usedBytes = queue.getUsedBytes();
    readFiles(1, 1);
    assertThat(queue.getUsedBytes()).isPositive().isEqualTo(usedBytes);
  }

  @Test
  void updateSkipsAFileThatWasChangedAfterItsRead() {
    readFiles(0, 3);
    commitEdit(edit -> edit.setTimes(findFile(0), OLD_MILLIS, 7));
    commitEdit(edit -> edit.remove(findFile(1), 0));
    commitEdit(edit -> addFile(edit, 1));
    runPeriod(BUSY_PERIOD);

    assertThat(findFile(0).getAccessTime()).isEqualTo(7);
    assertThat(findFile(1).getAccessTime()).isEqualTo(OLD_MILLIS);
    assertThat(findFile(2).getAccessTime()).isGreaterThan(OLD_MILLIS);
  }

  @Test
  void updateNamesNoFileBelowADeletedDirectory() {
    readFiles(0, 1);
    NamespaceView view = active.state.getStore().getLatestView();
    var inode = new Inode();
    view.lookup(ROOT_DIRECTORY, "d".getBytes(UTF_8), inode);
    commitEdit(edit -> edit.remove(inode, 0));
    runPeriod(BUSY_PERIOD);

    assertThat(queue.getUsedBytes()).isZero();
    assertThat(findFile(0).getAccessTime()).isEqualTo(OLD_MILLIS);
  }

  @Test
  void safeModeThatBeginsAfterTheReadPreventsTheUpdate() {
    readFiles(0, 1);
    commitEdit(edit -> SafeMode.setEnabled(edit, true));
    runPeriod(BUSY_PERIOD);

    assertThat(countUpdatedFiles()).isZero();
  }

  @Test
  void recordsNothingWhileUpdatesAreNotPermitted() {
    permitsUpdates = false;
    runPeriod(BUSY_PERIOD);
    readFiles(0, 1);

    assertThat(queue.getUsedBytes()).isZero();
  }

  @Test
  void usesTheLowRateUntilAStandbyHasBeenReadyForAWhile() {
    readFiles(0, 1000);
    lacksReadyStandby = true;
    for (int period = 0; period < LOW_RATE_EDIT_INTERVAL.dividedBy(BUSY_PERIOD); period++) {
      runPeriod(BUSY_PERIOD);
    }
    assertThat(countUpdatedFiles()).isEqualTo(FILES_PER_EDIT);

    lacksReadyStandby = false;
    runPeriod(LOW_RATE_EDIT_INTERVAL);
    assertThat(countUpdatedFiles()).isEqualTo(2 * FILES_PER_EDIT);
    runPeriod(SETTLING_TIME);
    assertThat(countUpdatedFiles()).isEqualTo((2 + FULL_RATE_EDITS_PER_PERIOD) * FILES_PER_EDIT);
  }

  @Test
  void fullQueueCountsItsDropsAndEndsTheLowRate() {
    lacksReadyStandby = true;
    readFiles(0, FILE_COUNT);
    runPeriod(BUSY_PERIOD);
    assertThat(countUpdatedFiles()).isEqualTo(FULL_RATE_EDITS_PER_PERIOD * FILES_PER_EDIT);

    while (queue.getUsedBytes() > 0) {
      runPeriod(LOW_RATE_EDIT_INTERVAL);
    }
    assertThat(queue.getDroppedCount()).isPositive().isEqualTo(FILE_COUNT - countUpdatedFiles());
    readFiles(FILE_COUNT - 1, 1);
    runPeriod(LOW_RATE_EDIT_INTERVAL);
    assertThat(findFile(FILE_COUNT - 1).getAccessTime()).isGreaterThan(OLD_MILLIS);
  }

  @Test
  void submitsNothingMoreWhileNothingCommits() {
    readFiles(0, 1000);
    for (int period = 0; period < 3; period++) {
      submitUpdates(BUSY_PERIOD);
    }

    assertThat(countUpdatedFiles()).isEqualTo(FULL_RATE_EDITS_PER_PERIOD * FILES_PER_EDIT);
  }

  @Test
  void usesTheLowRateWhileClientsChangesWait() {
    readFiles(0, 1000);
    // Their commit is outstanding, so the fifth batch and the rest of the backlog wait.
    active.pauseSequencer();
    var request = SetTimesRequestProto.newBuilder().setSrc("/d").setMtime(1).setAtime(1);
    for (int callId = 0; callId < 4 * 128 + 1; callId++) {
      active.sendCall(new FakeCall("setTimes", callId, request.build().toByteArray()));
    }
    active.resumeSequencer();
    assertThat(active.pipeline.hasChangeBacklog()).isTrue();
    runPeriod(LOW_RATE_EDIT_INTERVAL);

    assertThat(countUpdatedFiles()).isEqualTo(FILES_PER_EDIT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readOnAStandbyOutlastsAFailedRelay(boolean takesOver) {
    var standbyQueue = new AccessQueue(64 << 10);
    AccessTimeUpdater.Relay relay =
        (_, entries) -> {
          if (isRelayFailing) {
            throw new IOException("The active is unreachable");
          }
          queue.addEntries(entries);
        };
    var standbyUpdater =
        new AccessTimeUpdater(standbyQueue, PRECISION, InstantSource.system(), relay, 0);
    standby.replayBatches(active);
    standby.pipeline.setReadyForStandbyReads(true);
    standbyUpdater.runPeriod(createTarget(standby), 0);
    FakeCall read = createRead(0);
    read.hasStateId = true;
    standby.sendCall(read);
    standby.pipeline.onStandbyConfirm(standby.lastSequence, true);
    standby.runTasks();
    assertThat(read.reply).isNotNull();

    isRelayFailing = true;
    standbyUpdater.runPeriod(createTarget(standby), 0);
    isRelayFailing = false;
    if (takesOver) {
      standby.becomeActive(2);
    }
    standbyUpdater.runPeriod(createTarget(standby), LOW_RATE_EDIT_INTERVAL.toNanos());
    standby.runTasks();
    runPeriod(BUSY_PERIOD);

    var file = new Inode();
    (takesOver ? standby : active)
        .state
        .getStore()
        .getLatestView()
        .lookup(directory, getName(0), file);
    assertThat(file.getAccessTime()).isGreaterThan(OLD_MILLIS);
  }

  @Test
  void arbitraryEntriesOfAPeerChangeNothing() {
    var random = new Random(1);
    long digest = active.state.getStore().getPublishedDigest();
    for (int index = 0; index < 1000; index++) {
      byte[] name = index % 3 == 0 ? new byte[random.nextInt(256)] : getName(index);
      int number = index % 2 == 0 ? random.nextInt() : random.nextInt(-2, 1 << random.nextInt(24));
      byte[] entry =
          ByteBuffer.allocate(13 + name.length)
              .putInt(number)
              .putLong(random.nextLong())
              .put((byte) name.length)
              .put(name)
              .array();
      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> queue.addEntries(Arrays.copyOf(entry, random.nextInt(1, entry.length))));
      queue.addEntries(entry);
      runPeriod(BUSY_PERIOD);
    }

    assertThat(queue.getUsedBytes()).isZero();
    assertThat(active.state.getStore().getPublishedDigest()).isEqualTo(digest);
  }
}
