package io.qjfs.bench.generator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.store.BlockListener;
import io.qjfs.store.Inode;
import io.qjfs.store.NamespaceLoader;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.NamespaceView;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class NamespaceGeneratorTest {
  private final SiteModel model = new SiteModel(0.0005, 3);

  @Test
  void writesChunksThatLoadAsTheModel() throws IOException {
    try (NamespaceLoader loader = NamespaceStore.newLoader(1L << 30, BlockListener.NONE)) {
      long digest = NamespaceGenerator.writeChunks(model, loader);
      try (NamespaceStore store = loader.finishLoad(0, 2)) {
        assertThat(store.getPublishedDigest()).isEqualTo(digest);
        NamespaceView view = store.getLatestView();
        assertThat(view.getLastBlockId())
            .isEqualTo(SiteModel.FIRST_BLOCK_ID + model.getBlockCount() - 1);
        var root = new Inode();
        view.readDirectory(NamespaceView.ROOT_DIRECTORY, root);
        assertSubtree(view, root, model.newInode());
      }
    }
  }

  private void assertSubtree(NamespaceView view, Inode actual, SiteInode expected) {
    assertThat(actual.getId()).isEqualTo(expected.getInodeId());
    assertThat(actual.getAttributes().getOwner()).isEqualTo(expected.getOwner());
    assertThat(actual.getAttributes().getGroup()).isEqualTo(expected.getGroup());
    assertThat(actual.getAttributes().getPermission()).isEqualTo(expected.getPermission());
    assertThat(actual.getModificationTime()).isEqualTo(expected.getModificationTime());
    assertThat(actual.getAccessTime()).isEqualTo(expected.getAccessTime());
    assertThat(actual.getLength()).isEqualTo(expected.getLength());
    for (int index = 0; index < expected.getBlockCount(); index++) {
      assertThat(actual.getBlockId(index)).isEqualTo(expected.getBlockId(index));
    }
    if (expected.isDirectory()) {
      assertThat(view.getChildCount(actual.getDirectory())).isEqualTo(expected.getChildCount());
    }
    var actualChild = new Inode();
    for (int position = 0; position < expected.getChildCount(); position++) {
      SiteInode expectedChild = model.newInode().selectChild(expected.getIndex(), position);
      byte[] name = expectedChild.getName().getBytes(US_ASCII);
      assertThat(view.lookup(actual.getDirectory(), name, 0, name.length, actualChild)).isTrue();
      assertSubtree(view, actualChild, expectedChild);
    }
  }
}
