package io.qjfs.namespace.request;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.ListXAttrsResponseProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RawPathTest {
  private static final String RAW_XATTR = "xAttr {namespace: RAW name: 'key'} flag: 1";

  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @Test
  void addressesTheSameInodes() throws Exception {
    namespace.writeFile(ROOT, "/.reserved/raw/data/file", 100, 10);

    assertThat(namespace.getFileInfo("/data/file").getFs().getLength()).isEqualTo(110);
    for (String path : List.of("", "/", "/data", "/data/file")) {
      assertThat(namespace.getFileInfo("/.reserved/raw" + path))
          .isEqualTo(namespace.getFileInfo(path.isEmpty() ? "/" : path));
    }
  }

  @Test
  void readsNeedTheUsualPermissionsAndChangesASuperuser() throws Exception {
    namespace.makeDirectory(ALICE, "/home", 0700);
    namespace.writeFile(ALICE, "/home/a", 10);
    namespace.writeFile(ALICE, "/home/b", 10);
    String path = "/.reserved/raw/home/a";

    assertThat(namespace.callMethod(ALICE, "getFileInfo", "src: '%s'", path)).isNotEmpty();
    assertDenied(BOB, "getFileInfo", "src: '%s'", path);
    assertDenied(ALICE, "delete", "src: '%s' recursive: false", path);
    assertDenied(ALICE, "rename", "src: '/home/b' dst: '%s2'", path);
    namespace.assertError(ErrorType.IO, ALICE, "concat", "trg: '/home/b' srcs: '%s'", path);
    assertDenied(ALICE, "setXAttr", "src: '%s' " + RAW_XATTR, path);
  }

  @Test
  void rawAttributesNeedARawPath() throws Exception {
    namespace.writeFile(ALICE, "/file");
    assertDenied(ROOT, "setXAttr", "src: '%s' " + RAW_XATTR, "/file");

    namespace.callMethod(ROOT, "setXAttr", "src: '/.reserved/raw/file' " + RAW_XATTR);

    assertThat(countXattrs("/.reserved/raw/file")).isOne();
    assertThat(countXattrs("/file")).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/.reserved",
        "/.reserved/rawer",
        "/.reserved/.inodes/16385",
        "/.reserved/raw/.reserved",
        "/.reserved/raw/.reserved/raw/a"
      })
  void refusesOtherReservedPaths(String path) {
    NamespaceFixture.assertError(ErrorType.INVALID_PATH, () -> namespace.createFile(ROOT, path));
  }

  private int countXattrs(String path) throws Exception {
    return ListXAttrsResponseProto.parseFrom(
            namespace.callMethod(ALICE, "listXAttrs", "src: '%s'", path))
        .getXAttrsCount();
  }

  private void assertDenied(Caller caller, String method, String format, String path) {
    namespace.assertError(ErrorType.ACCESS_CONTROL, caller, method, format, path);
  }
}
