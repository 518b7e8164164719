package io.qjfs.namespace.status;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.protocol.wire.ErrorType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ListOpenFilesResponseProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OpenFileListingTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  private List<String> listPaths(String arguments) throws Exception {
    List<String> paths = new ArrayList<>();
    for (long lastId = 0; ; ) {
      var page =
          ListOpenFilesResponseProto.parseFrom(
              namespace.callMethod(ROOT, "listOpenFiles", "id: %d %s", lastId, arguments));
      assertThat(page.getEntriesCount()).isLessThanOrEqualTo(1000);
      page.getEntriesList().forEach(entry -> paths.add(entry.getPath()));
      if (!page.getHasMore()) {
        return paths;
      }
      lastId = page.getEntriesList().getLast().getId();
    }
  }

  @Test
  void listsEachFileOnceInPages() throws Exception {
    List<String> expectedPaths = IntStream.range(0, 2001).mapToObj(index -> "/f" + index).toList();
    for (String path : expectedPaths) {
      namespace.createFile(ALICE, path);
    }
    assertThat(listPaths("")).isEqualTo(expectedPaths);
    namespace.assertError(ErrorType.ACCESS_CONTROL, ALICE, "listOpenFiles", "id: 0");
  }

  @Test
  void filtersByPathAndByDecommissioning() throws Exception {
    namespace.writeFile(ALICE, "/a/closed", 1);
    namespace.createFile(ALICE, "/a/b/f");
    namespace.addBlock(ALICE, "/a/b/f", null, 1);
    namespace.createFile(ALICE, "/ab");
    namespace.blocks.drainingBlockIds.add(namespace.addBlock(ALICE, "/ab", null, 1).getBlockId());
    assertThat(listPaths("path: '/a/'")).containsExactly("/a/b/f");
    assertThat(listPaths("path: '/ab'")).containsExactly("/ab");
    assertThat(listPaths("path: '/absent'")).isEmpty();
    assertThat(listPaths("types: BLOCKING_DECOMMISSION")).containsExactly("/ab");
  }
}
