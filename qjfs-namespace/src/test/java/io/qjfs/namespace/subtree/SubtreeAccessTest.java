package io.qjfs.namespace.subtree;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.ExpectedFailure;
import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.namespace.call.AccessChangeLog;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.wire.ErrorType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Summaries and recursive deletes of a subtree whose permission check needs many slices. */
class SubtreeAccessTest {
  private static final String DELETE_TREE = "src: '/tree' recursive: true";

  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  /** The first slice checks everything whose name precedes "large". */
  @BeforeEach
  void createTree() throws Exception {
    for (int index = 0; index < 50; index++) {
      namespace.makeDirectory(ALICE, "/tree/large/" + index + "/d".repeat(99), 0777);
    }
    for (String path : List.of("/tree/a/b/c", "/tree/next/child", "/outside/private/child")) {
      namespace.makeDirectory(ALICE, path, 0777);
    }
    namespace.makeDirectory(ALICE, "/tree/empty", 0755);
    namespace.makeDirectory(ALICE, "/tree/a/sticky", 01777);
    namespace.makeDirectory(BOB, "/tree/bob/b/c", 0755);
    namespace.createFile(BOB, "/tree/a/sticky/file");
    namespace.createFile(ALICE, "/file");
    setMode("/outside/private", 0700);
  }

  @Test
  void ownerNeedsNoTraversal() throws Exception {
    byte[] request = NamespaceFixture.encodeRequest("delete", "src: '/tree/large' recursive: true");

    assertThat(namespace.callMethod(ALICE, "delete", request, true)).isEqualTo(Outcomes.TRUE);
    assertThat(namespace.getView().hasDetachedDirectories()).isTrue();
    namespace.advanceSeconds(100);
    assertThat(namespace.getView().hasDetachedDirectories()).isFalse();
  }

  @Test
  void worldReadableSubtreeNeedsNoTraversal() throws Exception {
    assertThat(summarizeTree("getContentSummary")).isNotEmpty();
  }

  @Test
  void groupReadableSubtreeNeedsNoTraversal() throws Exception {
    createGroupTree();
    assertThat(summarizeTree("getContentSummary")).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "setPermission src: '%s' permission { perm: 0770 }",
        "setOwner src: '%s' groupname: 'staff'"
      })
  void recursiveChangeLeavesASubtreeThatNeedsNoTraversal(String call) throws Exception {
    namespace.makeDirectory(ALICE, "/tree/group", 0750);
    runCall(
        "setOwner src: '/tree/group' groupname: '%s'"
            .formatted(call.startsWith("setOwner") ? "other" : "staff"));
    List<String> paths = new ArrayList<>(List.of("/tree/group"));
    for (int index = 0; index < 5000; index++) {
      paths.add("/tree/group/" + index / 50 + "/d".repeat(index % 50));
      namespace.makeDirectory(ALICE, paths.getLast(), 0750);
    }

    for (String path : paths) {
      runCall(call.replace("%s", path));
    }

    assertThat(summarizeTree("getContentSummary")).isNotEmpty();
  }

  @Test
  void inheritedAclNeedsNoTraversal() throws Exception {
    namespace.makeDirectory(ALICE, "/tree/acl", 0750);
    for (String scope : List.of("ACCESS", "DEFAULT")) {
      runCall(
          "modifyAclEntries src: '/tree/acl' aclSpec { type: USER scope: %s name: 'bob' permissions: READ_EXECUTE }"
              .formatted(scope));
    }
    addSubdirectories("/tree/acl");
    runCall("setOwner src: '/tree/acl/7' groupname: 'other'");
    assertThat(summarizeTree("getContentSummary")).isNotEmpty();
  }

  @Test
  void accessThroughTheOwningGroupOfAnAclDependsOnEachGroup() throws Exception {
    namespace.makeDirectory(ALICE, "/tree/acl", 0750);
    runCall("setOwner src: '/tree/acl' groupname: 'staff'");
    for (String scope : List.of("ACCESS", "DEFAULT")) {
      runCall(
          "modifyAclEntries src: '/tree/acl' aclSpec { type: USER scope: %s name: 'carol' permissions: READ }"
              .formatted(scope));
    }
    addSubdirectories("/tree/acl");
    namespace.makeDirectory(ALICE, "/tree/acl/7/child", 0750);
    Callable<byte[]> summary = () -> summarizeTree("getContentSummary");
    assertThat(summary.call()).isNotEmpty();

    runCall("setOwner src: '/tree/acl/7/child' groupname: 'other'");
    runCall("setTimes src: '/tree/acl' mtime: 1 atime: 2");

    NamespaceFixture.assertError(ErrorType.ACCESS_CONTROL, () -> repeatUntilReady(summary));
  }

  /** Each call gives the caller access to the top directory only. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "setOwner src: '/tree/closed' username: 'bob'",
        "setOwner src: '/tree/closed' groupname: 'staff'",
        "setPermission src: '/tree/closed' permission { perm: 0755 }",
        "modifyAclEntries src: '/tree/closed' aclSpec { type: USER scope: ACCESS name: 'bob'"
            + " permissions: READ_EXECUTE }"
      })
  void accessToAParentDoesNotProveAccessToItsSubdirectories(String call) throws Exception {
    for (String path : List.of("/tree/closed", "/tree/closed/child")) {
      namespace.makeDirectory(ALICE, path, 0750);
    }
    runCall(call);
    NamespaceFixture.assertError(
        ErrorType.ACCESS_CONTROL, () -> summarizeTree("getContentSummary"));
  }

  private void createGroupTree() throws Exception {
    namespace.makeDirectory(ALICE, "/tree/group", 0750);
    runCall("setOwner src: '/tree/group' groupname: 'staff'");
    addSubdirectories("/tree/group");
  }

  private void addSubdirectories(String path) throws Exception {
    for (int index = 0; index < SuspendedWalks.WORK_PER_SLICE; index++) {
      namespace.makeDirectory(ALICE, path + "/" + index, 0750);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"getContentSummary", "getQuotaUsage"})
  void summaryNeedsAccessToLastDirectory(String method) throws Exception {
    restrictLeavesToGroup();
    Callable<byte[]> summary = () -> summarizeTree(method);
    assertThat(repeatUntilReady(summary))
        .isEqualTo(namespace.callMethod(ROOT, method, "path: '/tree'"));

    setMode("/tree/next/child", 0700);

    assertThatThrownBy(() -> repeatUntilReady(summary))
        .hasMessageContaining("access=READ_EXECUTE, inode=\"/tree/next/child\"");
  }

  @Test
  void summaryNoticesMoveIntoCheckedDirectory() throws Exception {
    restrictLeavesToGroup();
    setMode("/tree/next/child", 0700);
    Callable<byte[]> summary = () -> summarizeTree("getContentSummary");
    assertThatThrownBy(summary::call).isInstanceOf(NotReadyException.class);

    namespace.callMethod(ALICE, "rename", "src: '/tree/next' dst: '/tree/a/next'");

    NamespaceFixture.assertError(ErrorType.ACCESS_CONTROL, () -> repeatUntilReady(summary));
  }

  @Test
  void deleteSucceedsWhileSubtreeChanges() throws Exception {
    Callable<?> createDirectory =
        () -> {
          namespace.makeDirectory(
              ALICE, "/tree/a/" + namespace.getView().getLastInodeId() + "/d", 0777);
          return true;
        };

    assertThat(deleteDuringChanges(createDirectory)).isEqualTo(Outcomes.TRUE);
  }

  @Test
  void checkFinishesInAChainThatIsDeeperThanOneSlice() throws Exception {
    String chain = "/d".repeat(900);
    namespace.makeDirectory(ALICE, "/tree/chain0" + chain, 0777);
    for (int index = 1; index < 6; index++) {
      namespace.makeDirectory(ALICE, "/tree/chain" + index + chain, 0777);
      runCall(
          "rename src: '/tree/chain%d' dst: '/tree/chain%d%s'".formatted(index - 1, index, chain));
    }
    assertThat(deleteDuringChanges(() -> true)).isEqualTo(Outcomes.TRUE);
  }

  @Test
  void changesOutsideTheSubtreeDoNotFailDelete() throws Exception {
    Change delete = repeatUntilReady(this::prepareDelete);
    for (int index = 0; index < 3000; index++) {
      namespace.makeDirectory(ALICE, "/outside/" + index + "/d".repeat(7), 0777);
    }
    assertThat(namespace.commitChange("delete", delete)).isEqualTo(Outcomes.TRUE);
  }

  @Test
  void retryReusesTheCheckThatAnAbandonedAttemptHasFinished() throws Exception {
    restrictLeavesToGroup();
    byte[] summary = repeatUntilReady(() -> summarizeTree("getContentSummary"));
    assertThat(summarizeTree("getContentSummary")).isEqualTo(summary);
    setMode("/tree/a/b", 0700);
    for (int attempt = 0; attempt < 2; attempt++) {
      NamespaceFixture.assertError(
          ErrorType.ACCESS_CONTROL, () -> summarizeTree("getContentSummary"));
    }
    setMode("/tree/a/b", 0777);
    assertThat(summarizeTree("getContentSummary")).isEqualTo(summary);
  }

  @Test
  void summarySucceedsAfterItsSubtreeHasGrownManyTimes() throws Exception {
    restrictLeavesToGroup();
    repeatUntilReady(() -> summarizeTree("getContentSummary"));
    String leaf = "/tree/large/0" + "/d".repeat(99);
    for (int index = 0; index < 300; index++) {
      namespace.makeDirectory(ALICE, leaf + "/" + index + "/d".repeat(799), 0750);
    }
    assertThat(namespace.callMethod(BOB, "getContentSummary", "path: '/tree'"))
        .isEqualTo(namespace.callMethod(ROOT, "getContentSummary", "path: '/tree'"));
  }

  static List<List<String>> listHarmlessCallSequences() {
    return List.of(
        List.of(
            "rename src: '/tree/large' dst: '/tree/a/large'",
            "rename src: '/tree/a/large' dst: '/tree/large'"),
        List.of("rename src: '/tree' dst: '/other'", "rename src: '/other' dst: '/tree'"),
        List.of("setPermission src: '/tree/a/sticky' permission { perm: 01777 }"),
        List.of("setOwner src: '/tree/a/sticky' username: 'alice'"),
        List.of(
            "rename src: '/file' dst: '/tree/a/sticky/z'",
            "rename src: '/tree/a/sticky/z' dst: '/file'"));
  }

  @ParameterizedTest
  @MethodSource("listHarmlessCallSequences")
  void deleteSucceedsDuringRepeatedRenamesAndPermissionChanges(List<String> calls)
      throws Exception {
    addStickyFiles(SuspendedWalks.WORK_PER_SLICE);
    Callable<?> change =
        () -> {
          for (String call : calls) {
            runCall(call);
          }
          return true;
        };
    assertThat(deleteDuringChanges(change)).isEqualTo(Outcomes.TRUE);
  }

  @Test
  void deleteSucceedsWhileCallerAddsFilesToLargeStickyDirectory() throws Exception {
    addStickyFiles(4 * SuspendedWalks.WORK_PER_SLICE);
    assertThat(deleteDuringChanges(this::addStickyFile)).isEqualTo(Outcomes.TRUE);
  }

  private HdfsFileStatusProto addStickyFile() throws Exception {
    return namespace.createFile(BOB, "/tree/a/sticky/" + namespace.getView().getLastInodeId());
  }

  private void addStickyFiles(int fileCount) throws Exception {
    for (int count = 0; count < fileCount; count++) {
      addStickyFile();
    }
  }

  @Test
  void changeWhileDirectoryIsOutsideTheSubtreeDeniesDelete() throws Exception {
    assertThatThrownBy(this::prepareDelete).isInstanceOf(NotReadyException.class);
    runCall("rename src: '/tree/a' dst: '/tree/b'");
    assertThatThrownBy(this::prepareDelete).isInstanceOf(NotReadyException.class);
    runCall("rename src: '/tree/b' dst: '/away'");
    setMode("/away/b", 0755);
    assertThatThrownBy(this::prepareDelete).isInstanceOf(NotReadyException.class);
    runCall("rename src: '/away' dst: '/tree/a'");

    Change delete = repeatUntilReady(this::prepareDelete);
    NamespaceFixture.assertError(
        ErrorType.ACCESS_CONTROL, () -> namespace.commitChange("delete", delete));
  }

  @Test
  void checkFailsIfChangesAddWorkWithoutEnd() {
    assertThatThrownBy(this::queryQuotaDuringEndlessChanges).hasMessageContaining("did not finish");
  }

  @ExpectedFailure("did not finish")
  void checkSucceedsIfChangesAddWorkWithoutEnd() {
    assertThatCode(this::queryQuotaDuringEndlessChanges).doesNotThrowAnyException();
  }

  private void queryQuotaDuringEndlessChanges() throws Exception {
    addStickyFiles(SuspendedWalks.WORK_PER_SLICE);
    Callable<byte[]> changeAndSummarize =
        () -> {
          setMode("/tree/a/sticky", 0777);
          setMode("/tree/a/sticky", 01777);
          byte[] request =
              NamespaceFixture.encodeRequest("getQuotaUsage", "path: '/tree/a/sticky'");
          return namespace.callMethod(BOB, "getQuotaUsage", request, true);
        };
    repeatUntilReady(changeAndSummarize);
  }

  /** {@code call} is a method name followed by its request. */
  private void runCall(String call) throws Exception {
    int separator = call.indexOf(' ');
    namespace.callMethod(ROOT, call.substring(0, separator), "%s", call.substring(separator));
  }

  /** Makes one change after each slice of the delete's permission check. */
  private byte[] deleteDuringChanges(Callable<?> change) throws Exception {
    Callable<Change> prepareAndChange =
        () -> {
          try {
            return prepareDelete();
          } finally {
            change.call();
          }
        };
    return namespace.commitChange("delete", repeatUntilReady(prepareAndChange));
  }

  @Test
  void protectedDirectoryInLastSliceDeniesDeleteUntilItIsOpened() throws Exception {
    setMode("/tree/next", 0755);
    Change first = repeatUntilReady(this::prepareDelete);
    Change second = repeatUntilReady(this::prepareDelete);

    assertThatThrownBy(() -> namespace.commitChange("delete", first))
        .hasMessageContaining("access=ALL, inode=\"/tree/next\"");
    setMode("/tree/next", 0777);
    assertThat(namespace.commitChange("delete", second)).isEqualTo(Outcomes.TRUE);
  }

  static List<String> listRevokingCalls() {
    String create =
        " masked { perm: 0644 } clientName: 'c' createFlag: 3 createParent: true replication: 1"
            + " blockSize: 100";
    return List.of(
        "setPermission src: '/tree/a/b' permission { perm: 0755 }",
        "setPermission src: '/tree/a/b' permission { perm: 01777 }",
        "setOwner src: '/tree/bob/b' username: 'alice'",
        "setOwner src: '/tree/a/sticky/file' username: 'alice'",
        "modifyAclEntries src: '/tree/a/b' aclSpec { type: USER scope: ACCESS name: 'bob'"
            + " permissions: READ }",
        "mkdirs src: '/tree/a/new/child' masked { perm: 0755 } createParent: true",
        "mkdirs src: '/tree/empty/child' masked { perm: 0777 } createParent: true",
        "create src: '/tree/empty/file'" + create,
        "create src: '/tree/a/sticky/file'" + create,
        "rename src: '/file' dst: '/tree/empty'",
        "rename src: '/file' dst: '/tree/a/sticky/other'",
        "rename src: '/outside' dst: '/tree/a/outside'");
  }

  @ParameterizedTest
  @MethodSource("listRevokingCalls")
  void changeDuringOrAfterCheckDeniesDelete(String call) throws Exception {
    Change checkedBefore = repeatUntilReady(this::prepareDelete);
    assertThatThrownBy(this::prepareDelete).isInstanceOf(NotReadyException.class);
    runCall(call);

    for (Change delete : List.of(checkedBefore, repeatUntilReady(this::prepareDelete))) {
      NamespaceFixture.assertError(
          ErrorType.ACCESS_CONTROL, () -> namespace.commitChange("delete", delete));
    }
  }

  @Test
  void checkFromEarlierEpochIsNotTrusted() throws Exception {
    Change delete = repeatUntilReady(this::prepareDelete);
    namespace.methods.becomeStandby();
    setMode("/file", 0600);
    namespace.methods.becomeActive(namespace.getView());

    assertThatThrownBy(() -> namespace.commitChange("delete", delete))
        .hasMessageContaining("did not finish");
  }

  @Test
  void overwrittenLogEntriesAreReported() {
    AccessChangeLog log = new AccessChangeLog();
    for (int index = 0; index <= AccessChangeLog.CAPACITY; index++) {
      log.recordDirectory(namespace.getView(), 1);
    }

    assertThat(
            log.collectEntries(namespace.getView().getVersion(), Long.MAX_VALUE, new ArrayList<>()))
        .isFalse();
  }

  /** Parses a new change, as the request pipeline does for each execution of a call. */
  private Change prepareDelete() throws Exception {
    Change delete = namespace.parseChange(BOB, "delete", DELETE_TREE);
    namespace.prepareChange(delete, true);
    return delete;
  }

  private static <T> T repeatUntilReady(Callable<T> call) throws Exception {
    for (int sliceCount = 1; ; sliceCount++) {
      try {
        return call.call();
      } catch (NotReadyException _) {
        assertThat(sliceCount).isLessThan(100);
      }
    }
  }

  private void restrictLeavesToGroup() throws Exception {
    for (int index = 0; index < 50; index++) {
      String path = "/tree/large/" + index + "/d".repeat(99);
      namespace.callMethod(ALICE, "setOwner", "src: '%s' groupname: 'staff'", path);
      setMode(path, 0750);
    }
  }

  private void setMode(String path, int mode) throws Exception {
    namespace.callMethod(ROOT, "setPermission", "src: '%s' permission { perm: %d }", path, mode);
  }

  private byte[] summarizeTree(String method) throws Exception {
    return namespace.callMethod(
        BOB, method, NamespaceFixture.encodeRequest(method, "path: '/tree'"), true);
  }
}
