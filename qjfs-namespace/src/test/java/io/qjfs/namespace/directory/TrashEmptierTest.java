package io.qjfs.namespace.directory;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.store.inode.NamespaceView;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class TrashEmptierTest {
  @Test
  void keepsTrashForOneIntervalAndDeletesNothingElse() throws Exception {
    try (NamespaceFixture namespace = new NamespaceFixture()) {
      for (int user = 0; user < 100; user++) {
        namespace.writeFile(ALICE, "/user/" + user + "/.Trash/Current/file");
      }
      namespace.writeFile(ALICE, "/user/0/.Trash/notes/file");
      namespace.writeFile(ALICE, "/user/0/200101000000/file");
      namespace.writeFile(ALICE, "/user/file");
      String firstScanName =
          TrashEmptier.NAME_FORMAT.format(
              Instant.ofEpochMilli(NamespaceFixture.TIME_MILLIS).plusSeconds(360));

      namespace.advanceSeconds(360 + 3600);

      assertThat(namespace.getFileInfo("/user/0/.Trash/" + firstScanName + "/file").hasFs())
          .isTrue();
      assertThat(namespace.getView().getSummary(NamespaceView.ROOT_DIRECTORY).fileCount())
          .isEqualTo(103);
      namespace.writeFile(ALICE, "/user/0/.Trash/Current/recent");
      namespace.advanceSeconds(370);
      assertThat(namespace.getView().getSummary(NamespaceView.ROOT_DIRECTORY).fileCount())
          .isEqualTo(4);
    }
  }
}
