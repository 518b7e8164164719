package io.qjfs.namespace.fsck;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileSystemCheckTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  private String runCheck(Caller caller, String path, FsckOption... options) throws RemoteError {
    return finishCheck(new FileSystemCheck(caller, path, Set.of(options), 4));
  }

  private String finishCheck(FileSystemCheck check) throws RemoteError {
    var output = new StringBuilder();
    while (!check.isFinished()) {
      String slice = namespace.runCheckSlice(check);
      assertThat(slice.length()).isLessThan(300_000);
      output.append(slice);
    }
    return output.toString();
  }

  @Test
  void listsFilesBlocksAndLocations() throws Exception {
    long blockId = namespace.writeFile(ALICE, "/a/closed", 100, 7).getBlockId();
    namespace.createFile(ALICE, "/a/open");
    assertThat(runCheck(ALICE, "/", FsckOption.FILES, FsckOption.BLOCKS, FsckOption.RACKS))
        .contains(
            "/a <dir>\n/a/closed 107 bytes, replicated: replication=2, 2 block(s): ",
            "1. BP-test:blk_" + blockId + "_1001 len=7 Live_repl=1  [/rack/10.0.0.1:9866]\n",
            "Under-replicated blocks:\t2\n")
        .doesNotContain("/a/open")
        .endsWith("'/' is HEALTHY\n");
    assertThat(runCheck(ALICE, "/a/open", FsckOption.OPEN_FOR_WRITE))
        .containsPattern("/a/open 0 bytes.*OPENFORWRITE:  OK");
  }

  @Test
  void findsALostBlockAmongHealthyOnesAndOpenFiles() throws Exception {
    namespace.blocks.healthyBlockIds.add(namespace.writeFile(ALICE, "/a", 7).getBlockId());
    namespace.createFile(ALICE, "/b");
    long blockId = namespace.writeFile(ALICE, "/c", 7).getBlockId();
    namespace.blocks.healthyBlockIds.add(namespace.writeFile(ALICE, "/d", 7).getBlockId());
    namespace.blocks.unreportedBlockIds.add(blockId);
    namespace.blocks.areCountsKnown = false;
    assertThat(runCheck(ROOT, "/"))
        .contains("/c: MISSING 1", "(validated):\t3\n", "Under-replicated blocks:\t0\n");
    assertThat(runCheck(ROOT, "/", FsckOption.LIST_CORRUPT_FILE_BLOCKS)).contains("\t/c\n");
  }

  @Test
  void listOfCorruptBlocksNeedsNoScanIfNoneIsMissing() throws Exception {
    for (int index = 0; index < 5000; index++) {
      namespace.makeDirectory(ROOT, "/a/" + index, 0755);
    }
    var check = new FileSystemCheck(ROOT, "/", Set.of(FsckOption.LIST_CORRUPT_FILE_BLOCKS), 4);
    assertThat(namespace.runCheckSlice(check)).endsWith("has no more CORRUPT files\n");
  }

  @Test
  void callsNoFileCorruptWhileReportsAreOutstanding() throws Exception {
    namespace.blocks.unreportedBlockIds.add(namespace.writeFile(ALICE, "/f", 7).getBlockId());
    namespace.blocks.isAwaitingReports = true;
    NamespaceFixture.assertError(ErrorType.RETRIABLE, () -> runCheck(ROOT, "/"));
    namespace.blocks.isAwaitingReports = false;
    assertThat(runCheck(ROOT, "/"))
        .contains("/f: MISSING 1 blocks of total size 7 B.")
        .endsWith("is CORRUPT\n");
  }

  @Test
  void fileNameCannotForgeOrEndTheListOfCorruptBlocks() throws Exception {
    long blockId = namespace.writeFile(ALICE, "/a\\nblk_1\\t/b does not exist", 7).getBlockId();
    namespace.blocks.badBlockIds.add(blockId);
    assertThat(runCheck(ROOT, "/", FsckOption.LIST_CORRUPT_FILE_BLOCKS).lines())
        .containsExactly(
            "blk_" + blockId + "\t/a\\x0ablk_1\\x09/b does not exist ",
            "",
            "The filesystem under path '/' has no more CORRUPT files");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "/a", "/a/b", "/a/b/f"})
  void requiresAccessToEveryEntry(String privatePath) throws Exception {
    namespace.writeFile(ROOT, "/a/b/f", 7);
    assertThat(runCheck(ALICE, "/a")).endsWith("is HEALTHY\n");
    namespace.callMethod(ROOT, "setPermission", "src: '%s' permission { perm: 0700 }", privatePath);
    NamespaceFixture.assertError(ErrorType.ACCESS_CONTROL, () -> runCheck(ALICE, "/a"));
  }

  @Test
  void resumesInSlicesAndRechecksTheCurrentDirectory() throws Exception {
    namespace.writeFile(ROOT, "/large", LongStream.generate(() -> 100).limit(4000).toArray());
    for (int index = 0; index < 10_000; index++) {
      namespace.makeDirectory(ROOT, "/a/" + index, 0755);
    }
    assertThat(runCheck(ALICE, "/", FsckOption.FILES, FsckOption.BLOCKS, FsckOption.LOCATIONS))
        .contains("Total dirs:\t10002\n", "Total blocks (validated):\t4000\n", "\n3999. ");
    var check = new FileSystemCheck(ALICE, "/", Set.of(), 1);
    namespace.runCheckSlice(check);
    namespace.callMethod(ROOT, "setPermission", "src: '/a' permission { perm: 0700 }");
    NamespaceFixture.assertError(ErrorType.ACCESS_CONTROL, () -> finishCheck(check));
  }

  /** Each of the directories /0/large to /2/large is large enough to become a part. */
  private void createLargeSubtrees() throws Exception {
    for (int subtree = 0; subtree < 3; subtree++) {
      for (int index = 0; index < 5000; index++) {
        namespace.makeDirectory(ROOT, "/%d/large/%d".formatted(subtree, index), 0755);
      }
      for (String name : new String[] {"large/77/f", "large/z", "z"}) {
        String path = "/%d/%s".formatted(subtree, name);
        namespace.blocks.badBlockIds.add(namespace.writeFile(ROOT, path, 5, 7).getBlockId());
      }
    }
  }

  @Test
  void partsPrintTheSameLinesAsASingleScan() throws Exception {
    createLargeSubtrees();
    String expected = finishCheck(new FileSystemCheck(ROOT, "/", Set.of(), 1));

    String actual = runCheck(ROOT, "/");

    assertThat(expected).contains("Total dirs:\t15007\n", "Corrupt files:\t9\n");
    assertThat(actual).isNotEqualTo(expected).endsWith("is CORRUPT\n");
    assertThat(actual.lines()).containsExactlyInAnyOrderElementsOf(expected.lines().toList());
  }

  @Test
  void partEndsWhenItsDirectoryIsDeletedOrReplaced() throws Exception {
    createLargeSubtrees();
    var check = new FileSystemCheck(ROOT, "/", Set.of(), 8);
    for (int slice = 0; slice < 5; slice++) {
      namespace.runCheckSlice(check);
    }
    for (String path : new String[] {"/0", "/1"}) {
      namespace.callMethod(ROOT, "delete", "src: '%s' recursive: true", path);
    }
    namespace.writeFile(ROOT, "/1", 7);

    assertThat(finishCheck(check)).contains("/2/large/z:").doesNotContain("/0/large/z:");
  }

  @Test
  void partFailsOnceItsDirectoryIsUnreadable() throws Exception {
    createLargeSubtrees();
    var check = new FileSystemCheck(ALICE, "/", Set.of(), 8);
    namespace.runCheckSlice(check);
    namespace.callMethod(ROOT, "setPermission", "src: '/2' permission { perm: 0700 }");
    NamespaceFixture.assertError(ErrorType.ACCESS_CONTROL, () -> finishCheck(check));
  }
}
