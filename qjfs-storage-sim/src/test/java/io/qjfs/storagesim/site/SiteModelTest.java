package io.qjfs.storagesim.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SiteModelTest {
  private static final int SAMPLE_COUNT = 100_000;
  private static final SiteModel SITE = new SiteModel(1, 1);

  @ParameterizedTest
  @CsvSource({"0.01, 1", "0.01, 2", "0.1, 3", "1, 1", "1, 4", "2.5, 5"})
  void matchesWorkloadTotalsAndMeans(double scale, long seed) {
    var model = new SiteModel(scale, seed);
    assertThat(model.getInodeCount() / scale).isCloseTo(400e6, withinPercentage(0.01));
    assertThat(model.getDirectoryCount() / scale).isCloseTo(32e6, withinPercentage(0.1));
    assertThat(model.getBlockCount() / scale).isCloseTo(1.1e9, withinPercentage(0.5));
    assertThat(computeMean(model, inode -> inode.getName().length())).isCloseTo(24, within(0.3));
    assertThat(computeMean(model, inode -> inode.getPath().chars().filter(c -> c == '/').count()))
        .isCloseTo(8, within(0.3));
    SiteInode.Summary subtree = model.newInode().selectInode(model.getLargeSubtree()).getSummary();
    assertThat((subtree.fileCount() + subtree.directoryCount()) / scale)
        .isCloseTo(10e6, withinPercentage(1));
  }

  @Test
  void hasHeavyTailedDirectoriesAndFiles() {
    SiteInode inode = SITE.newInode();
    assertThat(inode.selectInode(SITE.getLargestDirectory()).getChildCount()).isEqualTo(1_000_000);
    int[] sizes =
        new SplittableRandom(1)
            .longs(SAMPLE_COUNT, 0, SITE.getDirectoryCount())
            .mapToInt(index -> inode.selectInode(index).getChildCount())
            .sorted()
            .toArray();
    assertThat(sizes[SAMPLE_COUNT / 2]).isBetween(2, 8);
    assertThat(sizes[SAMPLE_COUNT - SAMPLE_COUNT / 1000]).isGreaterThan(500);
    long[] blockCounts = sampleInodes(SITE, SiteInode::getBlockCount).sorted().toArray();
    assertThat(blockCounts[SAMPLE_COUNT / 2]).isEqualTo(1);
    assertThat(blockCounts[SAMPLE_COUNT - 1]).isBetween(1000L, 10_000L);
  }

  @Test
  void variesOwnersLengthsAndTimes() {
    assertThat(sampleInodes(SITE, SiteInode::getOwnerIndex).distinct().count()).isEqualTo(5500);
    assertThat(sampleInodes(SITE, SiteInode::getLength).distinct().count()).isGreaterThan(50_000);
    assertThat(sampleInodes(SITE, SiteInode::getModificationTime).distinct().count())
        .isGreaterThan(99_000);
  }

  @Test
  void interleavesBlockAllocations() {
    long[] gaps =
        sampleInodes(
                SITE,
                inode -> inode.getBlockCount() < 2 ? 0 : inode.getBlockId(1) - inode.getBlockId(0))
            .filter(gap -> gap != 0)
            .sorted()
            .toArray();
    assertThat(gaps[0]).isPositive();
    assertThat(gaps[gaps.length / 10]).isGreaterThan(100);
    assertThat(LongStream.of(gaps).distinct().count()).isGreaterThan(10_000);
  }

  @Test
  void usesManyNodeCombinations() {
    long combinationCount =
        new SplittableRandom(1)
            .longs(SAMPLE_COUNT, 0, SITE.getBlockCount())
            .mapToObj(slot -> getNodes(SITE, SiteModel.FIRST_BLOCK_ID + slot))
            .distinct()
            .count();
    assertThat(combinationCount).isGreaterThan(99_000);
  }

  @ParameterizedTest
  @CsvSource({"0.00001, false", "0.0008, false", "0.0001, true"})
  void agreesWithFullTraversal(double scale, boolean emptyFiles) {
    var model = new SiteModel(new SiteParameters(scale, 7, 8, emptyFiles));
    var inodeIds = new BitSet();
    var slots = new BitSet();
    traverseSubtree(model, SiteModel.ROOT_INDEX, inodeIds, slots);
    assertThat(inodeIds.nextClearBit(0))
        .isEqualTo(model.getInodeCount())
        .isEqualTo(inodeIds.length());
    assertThat(slots.nextClearBit(0)).isEqualTo(model.getBlockCount()).isEqualTo(slots.length());
    assertThat(slots.isEmpty()).isEqualTo(emptyFiles);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 9, 40, 101, 4000})
  void listsEachNodesReplicasInIdOrder(int nodeCount) {
    var model = new SiteModel(new SiteParameters(0.00002, nodeCount, nodeCount, false));
    List<List<Long>> expectedIds = new ArrayList<>();
    IntStream.range(0, nodeCount).forEach(_ -> expectedIds.add(new ArrayList<>()));
    for (long id = SiteModel.FIRST_BLOCK_ID; model.containsBlock(id); id++) {
      Set<Integer> nodes = getNodes(model, id);
      assertThat(nodes).hasSize(3);
      assertThat(nodes.stream().map(model.getTopology()::getRackIndex).distinct().count())
          .isGreaterThan(1);
      assertThat(model.findReplicaPosition(0, id))
          .isEqualTo(nodes.contains(0) ? expectedIds.getFirst().size() : -1);
      for (int node : nodes) {
        expectedIds.get(node).add(id);
      }
    }
    long[] ids = new long[10];
    int[] lengths = new int[10];
    for (int node = 0; node < nodeCount; node++) {
      List<Long> actualIds = new ArrayList<>();
      ReplicaCursor cursor = model.newReplicaCursor(node);
      for (int count; (count = cursor.readReplicas(ids, lengths)) > 0; ) {
        for (int index = 0; index < count; index++) {
          actualIds.add(ids[index]);
          assertThat(lengths[index]).isEqualTo(model.getBlockLength(ids[index]));
        }
      }
      assertThat(actualIds).isEqualTo(expectedIds.get(node));
      assertThat(model.getReplicaCount(node)).isEqualTo(actualIds.size());
    }
  }

  @Test
  void dependsOnSeedButNotOnEmptyFilesOrNodeCount() {
    Set<String> paths = new HashSet<>();
    for (var parameters :
        List.of(new SiteParameters(0.0001, 1), new SiteParameters(0.0001, 1, 0, true))) {
      paths.add(new SiteModel(parameters).newInode().selectInode(30_000).getPath());
    }
    assertThat(paths)
        .hasSize(1)
        .doesNotContain(new SiteModel(0.0001, 2).newInode().selectInode(30_000).getPath());
  }

  @Test
  void rejectsInvalidParameters() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new SiteParameters(Double.NaN, 1))
        .withMessageContaining("scale=NaN");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new SiteParameters(1, 1, 2, false))
        .withMessageContaining("nodeCount=2");
  }

  private static SiteInode.Summary traverseSubtree(
      SiteModel model, long index, BitSet inodeIds, BitSet slots) {
    SiteInode inode = model.newInode().selectInode(index);
    setUnsetBit(inodeIds, inode.getInodeId() - SiteModel.ROOT_INODE_ID);
    long fileCount = inode.isDirectory() ? 0 : 1;
    long directoryCount = 1 - fileCount;
    long length = 0;
    for (int block = 0; block < inode.getBlockCount(); block++) {
      setUnsetBit(slots, inode.getBlockId(block) - SiteModel.FIRST_BLOCK_ID);
      assertThat(inode.getBlockLength(block))
          .isEqualTo(model.getBlockLength(inode.getBlockId(block)));
      length += inode.getBlockLength(block);
    }
    String previousName = "";
    for (int position = 0; position < inode.getChildCount(); position++) {
      SiteInode child = model.newInode().selectChild(index, position);
      assertThat(child.getName()).isGreaterThan(previousName);
      previousName = child.getName();
      assertThat(child.selectInode(child.getIndex()).getPath())
          .isEqualTo((index == 0 ? "" : inode.getPath()) + "/" + previousName);
      SiteInode.Summary summary = traverseSubtree(model, child.getIndex(), inodeIds, slots);
      fileCount += summary.fileCount();
      directoryCount += summary.directoryCount();
      length += summary.length();
    }
    var summary = new SiteInode.Summary(fileCount, directoryCount, length, 3 * length);
    assertThat(inode.getSummary()).isEqualTo(summary);
    return summary;
  }

  private static void setUnsetBit(BitSet bits, long index) {
    assertThat(bits.get((int) index)).isFalse();
    bits.set((int) index);
  }

  private static Set<Integer> getNodes(SiteModel model, long blockId) {
    return IntStream.range(0, 3)
        .mapToObj(replica -> model.getReplicaNode(blockId, replica))
        .collect(Collectors.toSet());
  }

  private static LongStream sampleInodes(SiteModel model, ToLongFunction<SiteInode> attribute) {
    SiteInode inode = model.newInode();
    return new SplittableRandom(1)
        .longs(SAMPLE_COUNT, 0, model.getInodeCount())
        .map(index -> attribute.applyAsLong(inode.selectInode(index)));
  }

  private static double computeMean(SiteModel model, ToLongFunction<SiteInode> attribute) {
    return sampleInodes(model, attribute).average().orElseThrow();
  }
}
