package io.qjfs.bench.generator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.attribute.Quota;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.store.NamespaceLoader;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.io.IOException;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NamespaceGeneratorTest {
  private SiteModel model;

  @ParameterizedTest
  @EnumSource
  void writesChunksThatLoadAsTheModel(SiteAge age) throws IOException {
    model = new SiteModel(0.0005, 3, age);
    try (NamespaceLoader loader = NamespaceStore.newLoader(1L << 30, BlockListener.NONE)) {
      long digest = NamespaceGenerator.writeChunks(model, loader);
      try (NamespaceStore store = loader.finishLoad(0, 2)) {
        assertThat(store.getPublishedDigest()).isEqualTo(digest);
        NamespaceView view = store.getLatestView();
        assertThat(view.getLastBlockId()).isEqualTo(findMaximum(model.getBlocks()::getBlockId));
        assertThat(view.getLastGenerationStamp())
            .isEqualTo(findMaximum(model.getBlocks()::getGenerationStamp));
        var root = new Inode();
        view.readDirectory(NamespaceView.ROOT_DIRECTORY, root);
        assertSubtree(view, root, model.newInode());
      }
    }
  }

  private long findMaximum(LongUnaryOperator valueByRank) {
    return LongStream.range(0, model.getBlockCount()).map(valueByRank).max().orElseThrow();
  }

  private void assertSubtree(NamespaceView view, Inode actual, SiteInode expected) {
    assertThat(actual.getId()).isEqualTo(expected.getInodeId());
    assertThat(actual.getAttributes().getOwner()).isEqualTo(expected.getOwner());
    assertThat(actual.getAttributes().getGroup()).isEqualTo(expected.getGroup());
    assertThat(actual.getAttributes().getPermission()).isEqualTo(expected.getPermission());
    assertThat(actual.getModificationTime()).isEqualTo(expected.getModificationTime());
    assertThat(actual.getAccessTime()).isEqualTo(expected.getAccessTime());
    assertThat(actual.getLength()).isEqualTo(expected.getLength());
    assertThat(actual.getAttributes().getReplication()).isEqualTo(expected.getReplication());
    InodeExtension extension = InodeExtension.fromBytes(actual.getExtension());
    assertThat(extension.quota())
        .isEqualTo(new Quota(expected.getNameQuota(), expected.getSpaceQuota()));
    int aclEntryCount = expected.isDirectory() ? 13 : 5;
    assertThat(extension.aclEntries()).hasSize(expected.hasAcl() ? aclEntryCount : 0);
    for (int index = 0; index < expected.getBlockCount(); index++) {
      assertThat(actual.getBlockId(index)).isEqualTo(expected.getBlockId(index));
      assertThat(actual.getBlockGenerationStamp(index))
          .isEqualTo(expected.getGenerationStamp(index));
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
