package io.qjfs.namespace.snapshot;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.FeatureLevel;
import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.namespace.fsck.FileSystemCheck;
import io.qjfs.namespace.fsck.FsckOption;
import io.qjfs.namespace.memory.MemoryLimits;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.history.FileHistory;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.MemoryUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetContentSummaryResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshotDiffReportListingRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshotDiffReportListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshottableDirListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ContentSummaryProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.SnapshotDiffReportListingProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotMethodsTest {
  @AutoClose private final NamespaceFixture fixture = new NamespaceFixture();

  @BeforeEach
  void createDirectory() throws Exception {
    fixture.setFeatureLevel(FeatureLevel.LATEST);
    fixture.makeDirectory(ALICE, "/top/d/sub", 0755);
    fixture.writeFile(ALICE, "/top/d/sub/file", 100, 50);
    fixture.callMethod(ROOT, "allowSnapshot", "snapshotRoot: '/top/d'");
  }

  @Test
  void allowSnapshotNeedsTheFeatureLevel() {
    try (var old = new NamespaceFixture()) {
      old.assertError(ErrorType.UNSUPPORTED_OPERATION, ROOT, "allowSnapshot", "snapshotRoot: '/'");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ACCESS_CONTROL | allowSnapshot | snapshotRoot: '/top/d'
          ACCESS_CONTROL | disallowSnapshot | snapshotRoot: '/top/d'
          ACCESS_CONTROL | createSnapshot | snapshotRoot: '/top/d' snapshotName: 't'
          ACCESS_CONTROL | deleteSnapshot | snapshotRoot: '/top/d' snapshotName: 's'
          ACCESS_CONTROL | renameSnapshot | snapshotRoot: '/top/d' snapshotOldName: 's' snapshotNewName: 't'
          """)
  void otherUserMayNotManageSnapshots(ErrorType expected, String method, String request)
      throws Exception {
    createSnapshot("s");
    fixture.assertError(expected, BOB, method, "%s", request);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SNAPSHOT | allowSnapshot | snapshotRoot: '/top'
          SNAPSHOT | allowSnapshot | snapshotRoot: '/top/d/sub'
          PATH_IS_NOT_DIRECTORY | allowSnapshot | snapshotRoot: '/top/d/sub/file'
          PARENT_NOT_DIRECTORY | allowSnapshot | snapshotRoot: '/top/d/sub/file/x'
          SNAPSHOT | disallowSnapshot | snapshotRoot: '/top/d'
          SNAPSHOT | createSnapshot | snapshotRoot: '/top'
          SNAPSHOT | createSnapshot | snapshotRoot: '/top/d' snapshotName: 's'
          INVALID_PATH | createSnapshot | snapshotRoot: '/top/d' snapshotName: 'a/b'
          INVALID_PATH | createSnapshot | snapshotRoot: '/top/d' snapshotName: '.snapshot'
          SNAPSHOT | deleteSnapshot | snapshotRoot: '/top/d' snapshotName: 't'
          SNAPSHOT | delete | src: '/top' recursive: true
          SNAPSHOT | rename | src: '/top' dst: '/other'
          SNAPSHOT | rename2 | src: '/top/d' dst: '/other' overwriteDest: false
          SNAPSHOT_ACCESS_CONTROL | delete | src: '/top/d/.snapshot/s/sub' recursive: true
          SNAPSHOT_ACCESS_CONTROL | rename | src: '/top/d/sub' dst: '/top/d/.snapshot/s/x'
          SNAPSHOT_ACCESS_CONTROL | append | src: '/top/d/.snapshot/s/sub/file' clientName: 'c'
          SNAPSHOT_ACCESS_CONTROL | recoverLease | src: '/top/d/.snapshot/s/sub/file' clientName: 'c'
          SNAPSHOT_ACCESS_CONTROL | setTimes | src: '/top/d/.snapshot' mtime: 1 atime: 1
          SNAPSHOT | getListing | src: '/top/.snapshot' startAfter: '' needLocation: false
          FILE_NOT_FOUND | getContentSummary | path: '/top/d/.snapshot'
          SNAPSHOT | getSnapshotDiffReport | snapshotRoot: '/top/d' fromSnapshot: 't' toSnapshot: ''
          SNAPSHOT | getSnapshotDiffReport | snapshotRoot: '/top' fromSnapshot: 's' toSnapshot: ''
          """)
  void invalidCallFails(ErrorType expected, String method, String request) throws Exception {
    createSnapshot("s");
    fixture.assertError(expected, ROOT, method, "%s", request);
  }

  @Test
  void renameCannotNestSnapshottableDirectories() throws Exception {
    fixture.makeDirectory(ROOT, "/other/e", 0755);
    fixture.callMethod(ROOT, "allowSnapshot", "snapshotRoot: '/other/e'");
    fixture.assertError(ErrorType.SNAPSHOT, ROOT, "rename", "src: '/other' dst: '/top/d/sub'");
    assertThat(listSnapshottablePaths(ROOT)).containsExactly("/other/e", "/top/d");
    assertThat(listSnapshottablePaths(ALICE)).containsExactly("/top/d");

    fixture.callMethod(ROOT, "delete", "src: '/other' recursive: true");
    fixture.makeDirectory(ROOT, "/reuses/numbers", 0755);
    assertThat(listSnapshottablePaths(ROOT)).containsExactly("/top/d");
  }

  @Test
  void trashKeepsDirectoryWithSnapshots() throws Exception {
    for (String path : List.of("/user/u/.Trash/Current", "/user/u/.Trash/200101000000")) {
      fixture.makeDirectory(ROOT, path, 0755);
      fixture.callMethod(ROOT, "allowSnapshot", "snapshotRoot: '%s'", path);
      fixture.callMethod(ROOT, "createSnapshot", "snapshotRoot: '%s' snapshotName: 's'", path);
    }
    fixture.advanceSeconds(4 * 3600);
    assertThat(listSnapshottablePaths(ROOT))
        .contains("/user/u/.Trash/Current", "/user/u/.Trash/200101000000");
  }

  @Test
  void quotasCountWhatSnapshotsKeep() throws Exception {
    fixture.callMethod(ROOT, "setQuota", "path: '/top' namespaceQuota: 4 storagespaceQuota: 10000");
    createSnapshot("s");
    fixture.assertError(
        ErrorType.NAME_QUOTA_EXCEEDED,
        ROOT,
        "create",
        "src: '/top/d/sub/file' masked { perm: 0 } clientName: 'c' createFlag: 3 createParent: true"
            + " replication: 1 blockSize: 100");
    fixture.callMethod(ALICE, "delete", "src: '/top/d/sub' recursive: true");

    ContentSummaryProto summary = getSummary(ROOT, "/top");
    assertThat(
            List.of(
                summary.getFileCount(), summary.getDirectoryCount(), summary.getSpaceConsumed()))
        .containsExactly(1L, 3L, 300L);
    assertThat(
            List.of(
                summary.getSnapshotFileCount(),
                summary.getSnapshotDirectoryCount(),
                summary.getSnapshotLength()))
        .containsExactly(1L, 1L, 150L);
    NamespaceFixture.assertError(
        ErrorType.NAME_QUOTA_EXCEEDED, () -> fixture.createFile(ALICE, "/top/new"));

    fixture.callMethod(ALICE, "deleteSnapshot", "snapshotRoot: '/top/d' snapshotName: 's'");
    fixture.createFile(ALICE, "/top/new");
  }

  @Test
  void largeDeleteAndItsSnapshotAreFreedInSteps() throws Exception {
    writeFiles(3000);
    createSnapshot("s");
    fixture.callMethod(ALICE, "delete", "src: '/top/d/sub' recursive: true");
    int stepCount = 0;
    for (; fixture.getView().hasDetachedDirectories(); stepCount++) {
      assertThat(getSummary(ROOT, "/top").getFileCount()).isEqualTo(3001);
      fixture.runBackgroundChanges(5, 2);
    }
    assertThat(stepCount).isGreaterThan(20);
    assertThat(TreeCopy.readSnapshot(fixture, "/top/d/.snapshot/s").nodes()).hasSize(3003);

    fixture.callMethod(ALICE, "deleteSnapshot", "snapshotRoot: '/top/d' snapshotName: 's'");
    while (fixture.getView().getBlockCount() > 0) {
      long blockCount = fixture.getView().getBlockCount();
      fixture.runBackgroundChanges(5, 2);
      assertThat(blockCount - fixture.getView().getBlockCount()).isBetween(1L, 100L);
    }
  }

  @Test
  void diffHasPagesOnlyForChanges() throws Exception {
    fixture.makeDirectory(ALICE, "/top/d/other", 0755);
    writeFiles(3000);
    createSnapshot("first");
    fixture.callMethod(ALICE, "delete", "src: '/top/d/sub/f7' recursive: false");
    createSnapshot("second");
    for (int index = 1000; index < 3000; index++) {
      fixture.callMethod(
          ALICE, "rename", "src: '/top/d/sub/f%d' dst: '/top/d/other/g%d'", index, index);
    }
    createSnapshot("third");

    assertThat(readPages(ALICE, "first", "second"))
        .singleElement()
        .matches(page -> page.getDeletedEntriesCount() == 1);
    List<SnapshotDiffReportListingProto> pages = readPages(ALICE, "third", "second");
    assertThat(pages)
        .hasSizeGreaterThan(3)
        .noneMatch(SnapshotDiffReportListingProto::getIsFromEarlier);
    assertThat(pages.stream().flatMap(page -> page.getModifiedEntriesList().stream())).hasSize(2);
    assertThat(
            pages.stream()
                .flatMap(page -> page.getDeletedEntriesList().stream())
                .map(entry -> entry.getTargetPath().toStringUtf8()))
        .containsExactlyElementsOf(
            IntStream.range(1000, 3000).mapToObj(index -> "other/g" + index).toList());
  }

  @Test
  void snapshotHasThePermissionsOfItsTime() throws Exception {
    fixture.callMethod(ALICE, "setPermission", "src: '/top/d/sub' permission { perm: 0700 }");
    createSnapshot("closed");
    fixture.callMethod(ALICE, "setPermission", "src: '/top/d/sub' permission { perm: 0755 }");
    createSnapshot("open");

    fixture.assertError(
        ErrorType.ACCESS_CONTROL, BOB, "getFileInfo", "src: '/top/d/.snapshot/closed/sub/file'");
    NamespaceFixture.assertError(
        ErrorType.ACCESS_CONTROL, () -> getSummary(BOB, "/top/d/.snapshot/closed"));
    NamespaceFixture.assertError(ErrorType.ACCESS_CONTROL, () -> readPages(BOB, "closed", "open"));
    assertThat(getSummary(BOB, "/top/d/.snapshot/open").getLength()).isEqualTo(150);
    // A cursor does not skip the check.
    fixture.assertError(
        ErrorType.ACCESS_CONTROL,
        BOB,
        "getSnapshotDiffReportListing",
        "snapshotRoot: '/top/d' fromSnapshot: 'closed' toSnapshot: 'open' cursor { startPath:"
            + " '\\0\\3sub\\0\\0' index: -1 }");
  }

  @Test
  void fsckIncludesSnapshotsOnRequest() throws Exception {
    createSnapshot("s");
    fixture.callMethod(ALICE, "delete", "src: '/top/d/sub' recursive: true");
    fixture.writeFile(ALICE, "/top/d/+before");
    fixture.writeFile(ALICE, "/top/d/after");

    assertThat(runFsck("/", FsckOption.FILES)).doesNotContain(".snapshot");
    assertThat(runFsck("/", FsckOption.FILES, FsckOption.INCLUDE_SNAPSHOTS))
        .containsSubsequence(
            "/top/d/+before 0 bytes",
            "/top/d/.snapshot/s/sub/file 150 bytes",
            "/top/d/after 0 bytes");
    assertThat(runFsck("/top/d/.snapshot/s", FsckOption.FILES))
        .contains("/top/d/.snapshot/s/sub/file 150 bytes");
  }

  @Test
  void ownerIsChargedWithTheMemoryOfDeletedFiles() throws Exception {
    var owner = new InodeAttributes("alice", "", 0, 0, 0);
    MemoryUsage usage = fixture.getStore().getMemoryUsage();
    createSnapshot("s");
    long ownerBytes = usage.getOwnerBytes(owner);
    long indexBytes = usage.getBlockIndexBytes();
    fixture.callMethod(ALICE, "delete", "src: '/top/d/sub/file' recursive: false");

    assertThat(usage.getOwnerBytes(owner)).isGreaterThan(ownerBytes);
    assertThat(usage.getBlockIndexBytes()).isEqualTo(indexBytes);
  }

  @Test
  void readSavesOneImageForSnapshotsThatKeepAccessTimes() throws Exception {
    fixture.callMethod(ALICE, "setTimes", "src: '/top/d/sub/file' mtime: 3 atime: 5");
    createSnapshot("s");
    readFileAt(fixture, 7);
    createSnapshotWithoutAccessTimes("t");
    Inode file = readFileAt(fixture, 9);

    assertThat(getAccessTime(fixture, "/top/d")).isEqualTo(9);
    assertThat(getAccessTime(fixture, "/top/d/.snapshot/s")).isEqualTo(5);
    assertThat(getAccessTime(fixture, "/top/d/.snapshot/t")).isEqualTo(3);
    assertThat(FileHistory.findHistory(fixture.getView(), file.getId()).imageCount).isEqualTo(1);
  }

  @Test
  void readAddsNoImageIfImagesOfAllFilesWouldTakeTooMuchMemory() throws Exception {
    long limitBytes = 64 << 20;
    try (var limited =
        new NamespaceFixture(NamespaceFixture.OPTIONS, new MemoryLimits(limitBytes, limitBytes))) {
      limited.setFeatureLevel(FeatureLevel.LATEST);
      limited.callMethod(ROOT, "allowSnapshot", "snapshotRoot: '/'");
      for (int index = 0; index < 100; index++) {
        limited.callMethod(ROOT, "createSnapshot", "snapshotRoot: '/' snapshotName: '%d'", index);
      }
      for (int index = 0; index < 300; index++) {
        limited.writeFile(ALICE, "/other/f" + index);
      }
      limited.writeFile(ALICE, "/top/d/sub/file");
      limited.callMethod(ALICE, "setTimes", "src: '/top/d/sub/file' mtime: 3 atime: 5");
      limited.callMethod(ROOT, "createSnapshot", "snapshotRoot: '/' snapshotName: 's'");
      assertThat(getAccessTime(limited, "/.snapshot/s/top/d")).isEqualTo(3);
      Inode file = readFileAt(limited, 7);

      assertThat(getAccessTime(limited, "/top/d")).isEqualTo(7);
      assertThat(getAccessTime(limited, "/.snapshot/s/top/d")).isEqualTo(3);
      assertThat(FileHistory.findHistory(limited.getView(), file.getId())).isNull();
    }
  }

  private void createSnapshotWithoutAccessTimes(String name) {
    Inode directory = TreeCopy.readInode(fixture.getView(), "/top/d");
    fixture.commitEdit(edit -> edit.createSnapshot(directory, name.getBytes(UTF_8), 1, false));
  }

  private static Inode readFileAt(NamespaceFixture fixture, long timeMillis) {
    Inode file = TreeCopy.readInode(fixture.getView(), "/top/d/sub/file");
    fixture.commitEdit(edit -> edit.recordAccess(file, timeMillis));
    return file;
  }

  private static long getAccessTime(NamespaceFixture fixture, String root) throws Exception {
    return fixture.getFileInfo(root + "/sub/file").getFs().getAccessTime();
  }

  @Test
  void memoryLimitStopsImagesButNotOtherDeletes() throws Exception {
    long limitBytes = 64 << 20;
    try (var limited =
        new NamespaceFixture(NamespaceFixture.OPTIONS, new MemoryLimits(limitBytes, limitBytes))) {
      limited.setFeatureLevel(FeatureLevel.LATEST);
      for (int index = 0; index < 200; index++) {
        limited.writeFile(ALICE, "/d/kept/f" + index, 1);
        limited.writeFile(ALICE, "/other/f" + index, 1);
      }
      limited.writeFile(ALICE, "/d/file");
      limited.callMethod(ROOT, "allowSnapshot", "snapshotRoot: '/d'");
      limited.callMethod(ALICE, "createSnapshot", "snapshotRoot: '/d' snapshotName: 's'");
      limited.callMethod(ALICE, "delete", "src: '/d/kept' recursive: true");
      limited.blockIndexBytes = limitBytes;
      limited.callMethod(ALICE, "delete", "src: '/other' recursive: true");
      limited.advanceSeconds(10);

      assertThat(limited.getView().getBlockCount()).isEqualTo(200);
      assertThat(limited.getView().hasDetachedDirectories()).isTrue();
      assertThat(TreeCopy.readSnapshot(limited, "/d/.snapshot/s/kept").nodes()).hasSize(201);
      limited.assertError(ErrorType.IO, ALICE, "delete", "src: '/d/file' recursive: false");
      limited.assertError(
          ErrorType.IO, ALICE, "setPermission", "src: '/d/file' permission { perm: 0 }");

      limited.callMethod(ALICE, "deleteSnapshot", "snapshotRoot: '/d' snapshotName: 's'");
      limited.advanceSeconds(10);
      assertThat(limited.getView().getBlockCount()).isZero();
    }
  }

  private String runFsck(String path, FsckOption... options) throws RemoteError {
    var check = new FileSystemCheck(ROOT, path, Set.of(options), 1);
    var output = new StringBuilder();
    while (!check.isFinished()) {
      output.append(fixture.runCheckSlice(check));
    }
    return output.toString();
  }

  private void writeFiles(int fileCount) throws Exception {
    for (int index = 0; index < fileCount; index++) {
      fixture.writeFile(ALICE, "/top/d/sub/f" + index, 1);
    }
  }

  private void createSnapshot(String name) throws Exception {
    fixture.callMethod(ALICE, "createSnapshot", "snapshotRoot: '/top/d' snapshotName: '%s'", name);
  }

  private ContentSummaryProto getSummary(Caller caller, String path) throws Exception {
    return GetContentSummaryResponseProto.parseFrom(
            fixture.callMethod(caller, "getContentSummary", "path: '%s'", path))
        .getSummary();
  }

  private List<SnapshotDiffReportListingProto> readPages(Caller caller, String from, String to)
      throws Exception {
    var request =
        GetSnapshotDiffReportListingRequestProto.newBuilder()
            .setSnapshotRoot("/top/d")
            .setFromSnapshot(from)
            .setToSnapshot(to);
    List<SnapshotDiffReportListingProto> pages = new ArrayList<>();
    do {
      pages.add(
          GetSnapshotDiffReportListingResponseProto.parseFrom(
                  fixture.callMethod(
                      caller, "getSnapshotDiffReportListing", request.build().toByteArray(), false))
              .getDiffReport());
      request.setCursor(pages.getLast().getCursor());
    } while (!request.getCursor().getStartPath().isEmpty());
    return pages;
  }

  private List<String> listSnapshottablePaths(Caller caller) throws Exception {
    return GetSnapshottableDirListingResponseProto.parseFrom(
            fixture.callMethod(caller, "getSnapshottableDirListing", ""))
        .getSnapshottableDirList()
        .getSnapshottableDirListingList()
        .stream()
        .map(
            status ->
                status.getParentFullpath().toStringUtf8()
                    + "/"
                    + status.getDirStatus().getPath().toStringUtf8())
        .toList();
  }
}
