package io.qjfs.namespace;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Recursive deletes of a subtree that is too large for one slice of the permission check. */
class RemovalCheckTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();
  private Change deleteByBob;

  @BeforeEach
  void createTree() throws Exception {
    for (int index = 0; index < RemovalCheck.ENTRIES_PER_SLICE / 100 + 10; index++) {
      namespace.makeDirectory(ALICE, "/tree/large/" + index + "/d".repeat(99), 0777);
    }
    deleteByBob = namespace.parseChange(BOB, "delete", "src: '/tree' recursive: true");
  }

  @Test
  void ownerNeedsNoTraversal() throws Exception {
    Change delete = namespace.parseChange(ALICE, "delete", "src: '/tree' recursive: true");
    namespace.prepareChange(delete, true);

    assertThat(namespace.commitChange("delete", delete)).isEqualTo(Outcomes.TRUE);

    assertThat(namespace.getView().hasDetachedDirectories()).isTrue();
    namespace.advanceSeconds(100);
    assertThat(namespace.getView().hasDetachedDirectories()).isFalse();
  }

  @Test
  void otherUserIsCheckedInSlices() throws Exception {
    prepareFirstSlice();
    namespace.prepareChange(deleteByBob, true);
    assertThat(namespace.commitChange("delete", deleteByBob)).isEqualTo(Outcomes.TRUE);
  }

  @Test
  void protectedDirectoryInLastSliceDeniesDelete() throws Exception {
    namespace.makeDirectory(ALICE, "/tree/protected/child", 0755);
    prepareFirstSlice();
    namespace.prepareChange(deleteByBob, true);
    assertThatThrownBy(() -> namespace.commitChange("delete", deleteByBob))
        .hasMessageContaining("access=ALL, inode=\"/tree/protected\"");
  }

  @Test
  void directoryAddedAfterCheckFailsDelete() throws Exception {
    prepareFirstSlice();
    namespace.prepareChange(deleteByBob, true);
    namespace.makeDirectory(ALICE, "/tree/protected/child", 0755);
    assertThatThrownBy(() -> namespace.commitChange("delete", deleteByBob))
        .hasMessageContaining("did not finish");
  }

  @Test
  void unfinishedCheckFailsDelete() {
    prepareFirstSlice();
    assertThatThrownBy(() -> namespace.commitChange("delete", deleteByBob))
        .hasMessageContaining("did not finish");
  }

  /** Uses another change, since the request pipeline parses each attempt of a call again. */
  private void prepareFirstSlice() {
    assertThatThrownBy(
            () ->
                namespace.prepareChange(
                    namespace.parseChange(BOB, "delete", "src: '/tree' recursive: true"), true))
        .isInstanceOf(NotReadyException.class);
  }
}
