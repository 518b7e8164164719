package io.qjfs.namespace.memory;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.namespace.NamespaceFixture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;

class MemoryAdmissionTest {
  private static final MemoryLimits LIMITS = new MemoryLimits(4 << 20, 1 << 20);
  private static final String SET_XATTR =
      "src: '%s' xAttr { namespace: USER name: 'a' value: '" + "v".repeat(16_000) + "' } flag: 1";

  @AutoClose
  private final NamespaceFixture namespace = new NamespaceFixture(NamespaceFixture.OPTIONS, LIMITS);

  @Test
  void openFilesAreLimitedByTheirBytes() throws Exception {
    repeatUntilRefused(
        "open files of user=alice",
        path -> {
          namespace.createFile(ALICE, path);
          namespace.callMethod(ALICE, "setXAttr", SET_XATTR, path);
        });
    assertThat(namespace.getView().getOpenFileCount() * 16_000L * 3 / 2)
        .isBetween(LIMITS.openFileBytes() * 8 / 10, LIMITS.openFileBytes());
    namespace.createFile(BOB, "/bob");

    namespace.callMethod(ALICE, "complete", "src: '/0' clientName: 'alice'");
    namespace.createFile(ALICE, "/alice");
  }

  @Test
  void appendIsChargedWithTheWholeFile() {
    repeatUntilRefused(
        "open files of user=alice",
        path -> {
          namespace.writeFile(ALICE, path);
          namespace.callMethod(ALICE, "setXAttr", SET_XATTR, path);
          namespace.callMethod(ALICE, "append", "src: '%s' clientName: 'alice'", path);
        });
    assertThat(namespace.getMemoryStatistics().openFileBytes())
        .isLessThanOrEqualTo(LIMITS.openFileBytes() * 16 / 17);
  }

  @Test
  void oneUserMayFillMostButNotAllOfTheMemory() throws Exception {
    namespace.writeFile(ALICE, "/writable");
    fillTables();
    assertThat(namespace.getMemoryStatistics().usedBytes())
        .isBetween(LIMITS.totalBytes() * 90 / 100, LIMITS.totalBytes() * 95 / 100);
    namespace.writeFile(BOB, "/bob", 10);
    namespace.callMethod(BOB, "setXAttr", SET_XATTR, "/bob");
    assertThatThrownBy(() -> namespace.callMethod(BOB, "setXAttr", SET_XATTR, "/writable"))
        .hasMessageContaining("of user=alice");

    namespace.callMethod(ALICE, "rename", "src: '/0' dst: '/longer name'");
    for (int index = 1; index < 4; index++) {
      namespace.callMethod(ALICE, "delete", "src: '/%d' recursive: true", index);
    }
    namespace.callMethod(ALICE, "setXAttr", SET_XATTR, "/writable");
  }

  @Test
  void higherReplicationCountsBeforeTheBlockIndexGrows() throws Exception {
    fillBlockIndex();
    namespace.callMethod(ALICE, "setReplication", "src: '/0' replication: 1");
    namespace.writeFile(ALICE, "/alice");
  }

  @Test
  void blockIndexCannotUseWhatTheInodeTablesHaveFreed() throws Exception {
    fillTables();
    for (int index = 0; index < 1000; index++) {
      namespace.callMethod(ALICE, "delete", "src: '/%d' recursive: true", index);
    }
    fillBlockIndex();
    assertThat(namespace.getMemoryStatistics().usedBytes()).isLessThan(LIMITS.totalBytes() / 4);

    // A replay can leave more memory resident than the active ever admitted.
    namespace.blockIndexBytes = LIMITS.totalBytes() / 2;
    namespace.writeFile(BOB, "/bob", 10);
  }

  @Test
  void callsThatFreeMemoryAreServedAboveTheLimit() throws Exception {
    namespace.writeFile(ALICE, "/closed", 100, 100);
    namespace.callMethod(ALICE, "setXAttr", SET_XATTR, "/closed");
    namespace.createFile(ALICE, "/open");
    namespace.addBlock(ALICE, "/open", null, 1);
    namespace.blockIndexBytes = 2 * LIMITS.totalBytes();

    namespace.callMethod(ALICE, "recoverLease", "src: '/open' clientName: '%s'", "c".repeat(70));
    namespace.callMethod(
        ALICE, "removeXAttr", "src: '/closed' xAttr { namespace: USER name: 'a' }");
    namespace.callMethod(ALICE, "removeAcl", "src: '/closed'");
    namespace.callMethod(ALICE, "setPermission", "src: '/closed' permission { perm: 0600 }");
    namespace.callMethod(ALICE, "setReplication", "src: '/closed' replication: 1");
    namespace.callMethod(ALICE, "truncate", "src: '/closed' newLength: 100 clientName: 'alice'");
    namespace.callMethod(ALICE, "delete", "src: '/open' recursive: false");
    namespace.callMethod(ROOT, "setSafeMode", "action: SAFEMODE_ENTER");
    assertThat(namespace.getMemoryStatistics().openFileBytes()).isZero();
    assertThat(namespace.getMemoryStatistics().refusalCount()).isZero();
  }

  @Test
  void permissionChangeIsServedAboveTheLimitWhateverItsEncodedLength() throws Exception {
    namespace.writeFile(ALICE, "/file");
    namespace.callMethod(ALICE, "setPermission", "src: '/file' permission { perm: 0 }");
    namespace.blockIndexBytes = 2 * LIMITS.totalBytes();

    namespace.callMethod(ALICE, "setPermission", "src: '/file' permission { perm: 0600 }");
    assertThat(namespace.getFileInfo("/file").getFs().getPermission().getPerm()).isEqualTo(0600);
    assertThatThrownBy(
            () -> namespace.callMethod(ROOT, "setOwner", "src: '/file' username: 'longer-name'"))
        .hasMessageContaining("memory limit");
  }

  private void fillBlockIndex() {
    repeatUntilRefused(
        "inodes and blocks of user=alice",
        path -> {
          namespace.writeFile(ALICE, path, 100, 100, 100, 100);
          namespace.callMethod(ALICE, "setReplication", "src: '%s' replication: 512", path);
        });
  }

  private void fillTables() {
    repeatUntilRefused(
        "inodes and blocks of user=alice",
        path -> {
          namespace.makeDirectory(ALICE, path, 0755);
          namespace.callMethod(ALICE, "setXAttr", SET_XATTR, path);
        });
  }

  private static void repeatUntilRefused(String expectedText, ThrowingConsumer<String> step) {
    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 1000; index++) {
                step.accept("/" + index);
              }
            })
        .hasMessageContaining("memory limit for the " + expectedText);
  }
}
