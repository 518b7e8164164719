package io.qjfs.namespace;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.fsck.FileSystemCheck;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ListCorruptFileBlocksResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ListOpenFilesResponseProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A path of 150,000 characters, which only renames can create. */
class DeepNestingTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @BeforeEach
  void nestDirectories() throws Exception {
    namespace.createFile(ALICE, "/0");
    for (int index = 1; index <= 20; index++) {
      String path = "/" + index + ("/" + "n".repeat(250)).repeat(30);
      namespace.makeDirectory(ALICE, path, 0777);
      namespace.callMethod(ALICE, "rename", "src: '/%d' dst: '%s'", index - 1, path);
    }
  }

  @Test
  void openFileIsListedWithTheEndOfItsPath() throws Exception {
    byte[] reply = namespace.callMethod(NamespaceFixture.ROOT, "listOpenFiles", "id: 0");
    assertThat(ListOpenFilesResponseProto.parseFrom(reply).getEntries(0).getPath())
        .startsWith(".../")
        .endsWith("n/0")
        .hasSizeLessThan(17_000);
  }

  /** Nests 16,000 levels, with damaged files on both sides of the path. Returns their names. */
  private List<String> nestDamagedFiles() throws Exception {
    List<String> names = new ArrayList<>();
    namespace.makeDirectory(ALICE, "/deep0", 0777);
    for (int index = 1; index <= 40; index++) {
      String path = "/deep" + index + "/d".repeat(399);
      for (String name : List.of("a" + index, "z" + index)) {
        writeDamagedFile(path + "/" + name);
        names.add(name);
      }
      namespace.callMethod(ALICE, "rename", "src: '/deep%d' dst: '%s'", index - 1, path);
    }
    writeDamagedFile("/last");
    names.add("last");
    return names;
  }

  private void writeDamagedFile(String path) throws Exception {
    namespace.blocks.badBlockIds.add(namespace.writeFile(ALICE, path, 10).getBlockId());
  }

  private List<String> listCorruptNames(String firstCookie) throws Exception {
    List<String> names = new ArrayList<>();
    for (String cookie = firstCookie; ; ) {
      byte[] reply =
          namespace.callMethod(
              NamespaceFixture.ROOT, "listCorruptFileBlocks", "path: '/' cookie: '%s'", cookie);
      var page = ListCorruptFileBlocksResponseProto.parseFrom(reply).getCorrupt();
      if (page.getFilesCount() == 0) {
        return names;
      }
      for (String path : page.getFilesList()) {
        assertThat(path.length() + cookie.length()).isLessThan(34_000);
        names.add(path.substring(path.lastIndexOf('/') + 1));
      }
      cookie = page.getCookie();
    }
  }

  @Test
  void corruptFileListingFindsEveryFileOnce() throws Exception {
    List<String> expected = nestDamagedFiles();

    assertThat(listCorruptNames("")).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void deepSubtreeIsScannedAgainIfTheCurrentDirectoryHasLeftIt() throws Exception {
    List<String> expected = nestDamagedFiles();
    var other = new Inode();
    namespace.getView().lookup(NamespaceView.ROOT_DIRECTORY, new byte[] {'2', '0'}, other);

    for (String anchor :
        List.of(other.getDirectory() + ":" + other.getId(), "50000:1", "10000:1")) {
      assertThat(listCorruptNames("deep40/:" + anchor + ":"))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void fsckCountsEveryInodeOnce() throws Exception {
    nestDamagedFiles();
    var check = new FileSystemCheck(NamespaceFixture.ROOT, "/", Set.of(), 1);
    var output = new StringBuilder();
    while (!check.isFinished()) {
      output.append(namespace.runCheckSlice(check));
    }

    assertThat(output.substring(output.length() - 600))
        .contains("/last: MISSING", "Total dirs:\t16622\n", "Corrupt files:\t81\n");

    var splitCheck = new FileSystemCheck(NamespaceFixture.ROOT, "/", Set.of(), 4);
    var splitOutput = new StringBuilder();
    while (!splitCheck.isFinished()) {
      splitOutput.append(namespace.runCheckSlice(splitCheck));
    }
    assertThat(splitOutput.substring(splitOutput.indexOf("Status:")))
        .isEqualTo(output.substring(output.indexOf("Status:")));
  }

  @Test
  void openFilesAreFilteredByAnAncestorAtAnyDistance() throws Exception {
    namespace.createFile(ALICE, "/other/file");

    for (String path : List.of("/20", "/other")) {
      byte[] reply =
          namespace.callMethod(NamespaceFixture.ROOT, "listOpenFiles", "id: 0 path: '%s'", path);
      assertThat(ListOpenFilesResponseProto.parseFrom(reply).getEntriesCount()).isEqualTo(1);
    }
  }

  @Test
  void permissionWalkReachesAnyDepth() throws Exception {
    String request = "src: '/20' recursive: true";
    assertThat(namespace.callMethod(BOB, "delete", request)).isEqualTo(Outcomes.TRUE);
  }
}
