package io.qjfs.namespace.directory;

import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.ExpectedFailure;
import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.wire.ErrorType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NestingLimitTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @Test
  void renamesNestDirectoriesUpToTheLimit() throws Exception {
    createTreeOfMaxDepth();
    assertThat(namespace.getFileInfo("/tree" + "/a".repeat(16_383)).hasFs()).isTrue();

    namespace.makeDirectory(ROOT, "/parent", 0755);
    assertThatThrownBy(() -> renamePath("/tree", "/parent")).hasMessageContaining("depth=16385");
    namespace.assertError(
        ErrorType.IO, ROOT, "rename2", "src: '/tree' dst: '/parent/b' overwriteDest: false");
    renamePath("/tree/a", "/parent");
  }

  @Test
  void levelsThatASmallTreeNoLongerHasDoNotCount() throws Exception {
    namespace.makeDirectory(ROOT, "/tree", 0755);
    for (int count = 0; count < 40; count++) {
      namespace.makeDirectory(ROOT, "/a".repeat(512), 0755);
      renamePath("/tree", "/a".repeat(513));
      namespace.callMethod(ROOT, "delete", "src: '/a/a' recursive: true");
      renamePath("/a", "/tree");
    }
    assertThat(namespace.getFileInfo("/tree").hasFs()).isTrue();
  }

  @Test
  void levelsThatALargeTreeNoLongerHasDoNotCount() throws Exception {
    createTreeOfMaxDepth();
    for (int index = 0; index < 40; index++) {
      namespace.makeDirectory(ROOT, "/tree/" + index + "/a".repeat(512), 0755);
    }
    renamePath("/tree/a/a", "/tree/b");
    namespace.makeDirectory(ROOT, "/parent/child", 0755);

    namespace.assertError(ErrorType.IO, ROOT, "rename", "src: '/tree' dst: '/parent/child'");
    renamePath("/tree", "/parent");
    namespace.callMethod(ROOT, "delete", "src: '/parent/tree/b' recursive: true");
    renamePath("/parent/tree", "/parent/child");
  }

  @ExpectedFailure("depth=16385")
  void levelsThatWideDirectoriesNoLongerHaveDoNotCount() throws Exception {
    createTreeOfMaxDepth();
    for (int index = 0; index < NestingCheck.MAX_ENTRY_COUNT; index++) {
      namespace.makeDirectory(ROOT, "/tree" + "/a".repeat(index % 4) + "/" + index, 0755);
    }
    namespace.callMethod(ROOT, "delete", "src: '/tree/a/a/a/a' recursive: true");
    namespace.makeDirectory(ROOT, "/parent", 0755);

    assertThatCode(() -> renamePath("/tree", "/parent")).doesNotThrowAnyException();
  }

  @Test
  void quotasApplyAtAnyDepth() throws Exception {
    String parent = "/a".repeat(200);
    namespace.makeDirectory(ROOT, parent + "/limited/b", 0755);
    namespace.makeDirectory(ROOT, parent + "/limited/c", 0755);
    namespace.makeDirectory(ROOT, parent + "/other", 0755);
    namespace.callMethod(
        ROOT, "setQuota", "path: '%s/limited' namespaceQuota: 3 storagespaceQuota: 9", parent);

    renamePath(parent + "/limited/c", parent + "/limited/b");
    assertThatThrownBy(() -> renamePath(parent + "/other", parent + "/limited/b"))
        .hasMessageStartingWith("The name quota of " + parent + "/limited is exceeded");
  }

  @Test
  void preparedPathIsResolvedAgainAfterADeepAncestorHasMoved() throws Exception {
    String path = "/a".repeat(200);
    namespace.makeDirectory(ROOT, path, 0755);
    Change delete = namespace.parseChange(ROOT, "delete", "src: '%s' recursive: false", path);
    namespace.prepareChange(delete, false);
    renamePath("/a".repeat(100), "/b");
    assertThat(namespace.commitChange("delete", delete)).isEqualTo(Outcomes.FALSE);
  }

  private void createTreeOfMaxDepth() throws Exception {
    namespace.makeDirectory(ROOT, "/tree" + "/a".repeat(511), 0755);
    for (int depth = 512; depth < 16_384; depth += 512) {
      namespace.makeDirectory(ROOT, "/a".repeat(512), 0755);
      renamePath("/tree", "/a".repeat(513));
      renamePath("/a", "/tree");
    }
  }

  private void renamePath(String source, String destination) throws Exception {
    assertThat(namespace.callMethod(ROOT, "rename", "src: '%s' dst: '%s'", source, destination))
        .isEqualTo(Outcomes.TRUE);
  }
}
