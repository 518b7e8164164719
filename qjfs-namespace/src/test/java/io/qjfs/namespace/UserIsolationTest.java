package io.qjfs.namespace;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static io.qjfs.protocol.wire.ErrorType.ACCESS_CONTROL;
import static io.qjfs.protocol.wire.ErrorType.FILE_NOT_FOUND;
import static io.qjfs.protocol.wire.ErrorType.IO;
import static io.qjfs.protocol.wire.ErrorType.LEASE_EXPIRED;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.protocol.auth.Caller;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The permission checks that HDFS omits, so that a comparison with it cannot cover them. */
class UserIsolationTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "rename2 | src: '/bob/file' dst: '/tmp/file' overwriteDest: true",
        "rename2 | src: '/bob' dst: '/tmp/directory' overwriteDest: true",
        "rename2 | src: '/tmp/file' dst: '/bob/moved' overwriteDest: false",
        "rename | src: '/tmp/file' dst: '/bob'",
        "delete | src: '/tmp/file' recursive: false",
        "concat | trg: '/tmp/target' srcs: '/tmp/file'",
        "create | src: '/tmp/file' masked { perm: 0600 } clientName: 'bob' createFlag: 3"
            + " createParent: false replication: 1 blockSize: 100"
      })
  void stickyBitProtectsEntryFromRemovalAndReplacement(String method, String request)
      throws Exception {
    namespace.makeDirectory(ROOT, "/tmp", 01777);
    namespace.writeFile(ALICE, "/tmp/file", 10);
    namespace.makeDirectory(ALICE, "/tmp/directory", 0777);
    namespace.writeFile(BOB, "/tmp/target", 10);
    namespace.writeFile(BOB, "/bob/file", 10);

    namespace.assertError(ACCESS_CONTROL, BOB, method, request);

    namespace.callMethod(ROOT, "setPermission", "src: '/tmp' permission { perm: 0777 }");
    namespace.callMethod(BOB, method, request);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "rename | src: '/shared' dst: '/user/bob/.Trash'",
        "rename | src: '/shared/.Trash' dst: '/user/bob'",
        "rename2 | src: '/shared' dst: '/user/bob/.Trash' overwriteDest: false"
      })
  void renameIntoTrashNeedsPermissionToDeleteSubtree(String method, String request)
      throws Exception {
    namespace.makeDirectory(BOB, "/user/bob", 0700);
    namespace.makeDirectory(BOB, "/shared/.Trash", 0777);
    namespace.makeDirectory(ALICE, "/shared/.Trash/Current", 0700);
    namespace.writeFile(ALICE, "/shared/.Trash/Current/file", 10);

    namespace.assertError(ACCESS_CONTROL, BOB, method, request);

    namespace.callMethod(ALICE, "delete", "src: '/shared/.Trash/Current' recursive: true");
    namespace.callMethod(BOB, method, request);
    assertThat(namespace.getFileInfo("/user/bob/.Trash").hasFs()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "rename | src: '/shared' dst: '/user'",
        "rename | src: '/shared/bob' dst: '/user'",
        "rename | src: '/shared/bob' dst: '/user/bob'",
        "rename2 | src: '/shared/bob' dst: '/user/bob' overwriteDest: false"
      })
  void renameThatCreatesATrashDirectoryNeedsPermissionToDelete(String method, String request)
      throws Exception {
    if (request.contains("/shared/bob")) {
      namespace.makeDirectory(ROOT, "/user", 01777);
    }
    namespace.makeDirectory(BOB, "/shared/bob/.Trash", 0777);
    namespace.makeDirectory(ALICE, "/shared/bob/.Trash/Current", 0700);
    namespace.writeFile(ALICE, "/shared/bob/.Trash/Current/file", 10);

    namespace.assertError(ACCESS_CONTROL, BOB, method, request);

    namespace.callMethod(ALICE, "delete", "src: '/shared/bob/.Trash/Current' recursive: true");
    namespace.callMethod(BOB, method, request);
    assertThat(namespace.getFileInfo("/user/bob/.Trash").hasFs()).isTrue();
  }

  @Test
  void deniedTraversalHidesWhetherPathExists() throws Exception {
    namespace.makeDirectory(ALICE, "/private/directory", 0700);
    namespace.writeFile(ALICE, "/private/file");
    long fileId = namespace.getFileInfo("/private/file").getFs().getFileId();

    for (String name : List.of("file", "directory", "absent", "file/child", "absent/child")) {
      namespace.assertError(
          ACCESS_CONTROL, BOB, "getBlockLocations", "src: '/private/%s' offset: 0 length: 1", name);
      namespace.assertError(
          FILE_NOT_FOUND,
          BOB,
          "complete",
          "src: '/private/%s' clientName: 'bob' fileId: %d",
          name,
          fileId);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "abandonBlock | src: '' fileId: %1$d holder: 'alice' b {%2$s}",
        "addBlock | src: '' fileId: %1$d clientName: 'alice' previous {%2$s}",
        "complete | src: '' fileId: %1$d clientName: 'alice' last {%2$s}",
        "fsync | src: '' fileId: %1$d client: 'alice' lastBlockLength: 5",
        "getAdditionalDatanode | src: '' fileId: %1$d clientName: 'alice' blk {%2$s}"
            + " numAdditionalNodes: 1",
        "updateBlockForPipeline | clientName: 'alice' block {%2$s}"
      })
  void leaseIsValidOnlyForTheUserWhoAcquiredIt(String method, String request) throws Exception {
    long fileId = namespace.createFile(ALICE, "/file").getFileId();
    ExtendedBlockProto block = namespace.addBlock(ALICE, "/file", null, 10);
    namespace.callMethod(ROOT, "setOwner", "src: '/file' username: 'carol'");
    namespace.callMethod(ROOT, "setPermission", "src: '/file' permission { perm: 0600 }");

    namespace.assertError(LEASE_EXPIRED, BOB, method, request, fileId, block);

    namespace.callMethod(ALICE, method, request, fileId, block);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "setPermission | permission { perm: 0745 }",
        "modifyAclEntries | aclSpec { type: GROUP scope: ACCESS name: 'staff' permissions: READ }"
      })
  void groupDenialAppliesUnlessMembershipIsExcluded(String method, String denial) throws Exception {
    namespace.makeDirectory(ROOT, "/data", 0755);
    namespace.callMethod(ROOT, "setOwner", "src: '/data' groupname: 'staff'");
    namespace.callMethod(ROOT, method, "src: '/data' %s", denial);

    for (String group : List.of(Caller.UNKNOWN_GROUPS, ":staff")) {
      Caller caller = Caller.createLocal("bob", group);
      namespace.assertError(ACCESS_CONTROL, caller, "checkAccess", "path: '/data' mode: EXECUTE");
      namespace.callMethod(caller, "checkAccess", "path: '/data' mode: READ");
    }
    namespace.callMethod(
        Caller.createLocal("bob", "guests"), "checkAccess", "path: '/data' mode: EXECUTE");
  }

  @Test
  void additionalDatanodeIsGrantedOnlyForTheLeasedBlock() throws Exception {
    ExtendedBlockProto block = namespace.writeFile(ALICE, "/private", 10);
    namespace.createFile(BOB, "/file");
    namespace.addBlock(BOB, "/file", null, 10);

    namespace.assertError(
        IO,
        BOB,
        "getAdditionalDatanode",
        "src: '/file' clientName: 'bob' blk {%s} numAdditionalNodes: 1",
        block);
  }
}
