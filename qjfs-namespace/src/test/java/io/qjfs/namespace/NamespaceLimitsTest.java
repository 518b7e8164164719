package io.qjfs.namespace;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.memory.MemoryLimits;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.GetXAttrsResponseProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NamespaceLimitsTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @Test
  void fullStoreRefusesGrowthButAllowsCloseAndDelete() throws Exception {
    namespace.createFile(ALICE, "/file");
    namespace.blockIndexBytes = MemoryLimits.UNLIMITED.totalBytes();

    assertThatThrownBy(() -> namespace.createFile(ALICE, "/new"))
        .hasMessageContaining("memory limit");
    assertThatThrownBy(() -> namespace.makeDirectory(ALICE, "/new", 0755))
        .hasMessageContaining("memory limit");
    assertThatThrownBy(() -> namespace.addBlock(ALICE, "/file", null, 1))
        .hasMessageContaining("memory limit");
    assertThat(namespace.callMethod(ALICE, "complete", "src: '/file' clientName: 'alice'"))
        .isEqualTo(Outcomes.TRUE);
    assertThat(namespace.callMethod(ALICE, "delete", "src: '/file' recursive: false"))
        .isEqualTo(Outcomes.TRUE);
  }

  @Test
  void failedMkdirsCreatesNoParent() throws Exception {
    namespace.makeDirectory(ALICE, "/project", 0755);
    namespace.callMethod(
        ROOT, "setQuota", "path: '/project' namespaceQuota: 3 storagespaceQuota: 0");

    assertThatThrownBy(() -> namespace.makeDirectory(ALICE, "/project/a/b/c", 0755))
        .hasMessageContaining("name quota of /project");

    assertThat(namespace.getFileInfo("/project/a").hasFs()).isFalse();
    namespace.makeDirectory(ALICE, "/project/a/b", 0755);
  }

  @Test
  void inodeHoldsMaximumExtendedAttributes() throws Exception {
    namespace.writeFile(ALICE, "/file");
    String request = "src: '/file' xAttr { namespace: USER name: '%02d' value: '%s' } flag: 1";
    String value = "v".repeat(16_382);
    for (int index = 0; index < 32; index++) {
      namespace.callMethod(ALICE, "setXAttr", request, index, value);
    }
    namespace.assertError(ErrorType.IO, ALICE, "setXAttr", request, 32, value);
    assertThat(
            GetXAttrsResponseProto.parseFrom(
                    namespace.callMethod(ALICE, "getXAttrs", "src: '/file'"))
                .getXAttrsList())
        .hasSize(32)
        .allMatch(xattr -> xattr.getValue().toStringUtf8().equals(value));
  }

  @Test
  void removingLastOptionalAttributeRemovesExtension() throws Exception {
    namespace.callMethod(ROOT, "setXAttr", "src: '/' xAttr { namespace: USER name: 'a' } flag: 1");
    namespace.callMethod(
        ROOT,
        "modifyAclEntries",
        "src: '/' aclSpec { type: USER scope: ACCESS name: 'bob' permissions: NONE }");
    namespace.assertError(ErrorType.ACCESS_CONTROL, BOB, "getFileInfo", "src: '/file'");

    namespace.callMethod(ROOT, "removeXAttr", "src: '/' xAttr { namespace: USER name: 'a' }");
    namespace.callMethod(ROOT, "removeAcl", "src: '/'");

    Inode root = new Inode();
    namespace.getView().readDirectory(NamespaceView.ROOT_DIRECTORY, root);
    assertThat(root.hasExtension()).isFalse();
  }

  @Test
  void onlyTheSafeModeQueryIsARead() {
    for (String action : List.of("GET", "ENTER", "LEAVE")) {
      byte[] request = NamespaceFixture.encodeRequest("setSafeMode", "action: SAFEMODE_%s", action);
      assertThat(namespace.methods.findForRequest(Protocols.CLIENT, "setSafeMode", request))
          .isInstanceOf(action.equals("GET") ? ReadMethod.class : ChangeMethod.class);
    }
  }
}
