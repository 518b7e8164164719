package io.qjfs.storagesim.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.LongHashSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SiteModelTest {
  private static final int SAMPLE_COUNT = 100_000;
  private static final SiteModel SITE = new SiteModel(1, 1, SiteAge.FRESH);
  private static final SiteModel AGED_SITE = new SiteModel(1, 1, SiteAge.AGED);
  private static final long SLOT_MASK = (1L << 34) - 1;

  @ParameterizedTest
  @CsvSource({"0.01, 1", "0.01, 2", "0.1, 3", "1, 1", "1, 4", "2.5, 5"})
  void matchesWorkloadTotalsAndMeans(double scale, long seed) {
    var model = new SiteModel(scale, seed, SiteAge.FRESH);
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
            .mapToObj(rank -> getNodes(SITE, rank))
            .distinct()
            .count();
    assertThat(combinationCount).isGreaterThan(99_000);
  }

  /** The expected value comes from the model of release 0.2.0. */
  @Test
  void keepsTheFreshSiteOfEarlierReleases() {
    SiteInode inode = SITE.newInode();
    long fingerprint = 0;
    for (long index = 0; index < SITE.getInodeCount(); index += 99_991) {
      inode.selectInode(index);
      List<Object> values =
          new ArrayList<>(
              List.of(
                  inode.getPath(),
                  inode.getInodeId(),
                  inode.getOwner(),
                  inode.getGroup(),
                  inode.getPermission(),
                  inode.getAccessTime(),
                  inode.getSummary().spaceConsumed()));
      if (inode.getBlockCount() > 0) {
        values.add(inode.getBlockId(inode.getBlockCount() - 1));
        values.add(getNodes(SITE, inode.getBlockRank(inode.getBlockCount() - 1)));
      }
      fingerprint = 31 * fingerprint + values.hashCode();
    }
    assertThat(fingerprint).isEqualTo(2270665250394498363L);
  }

  @Test
  void hasTheAgedSharesOfNamesAndRestrictions() {
    String sparkName =
        "part-\\d{5,}-\\p{XDigit}{8}-\\p{XDigit}{4}-4\\p{XDigit}{3}-[89ab]\\p{XDigit}{3}-\\p{XDigit}{12}"
            + "-c000.snappy.parquet";
    assertThat(computeShare(inode -> inode.getName().matches(sparkName)))
        .isCloseTo(0.2, within(0.01));
    assertThat(computeShare(inode -> inode.getName().matches(".*-[A-Z]{3}\\d{5}\\..*")))
        .isCloseTo(0.2, within(0.01));
    assertThat(computeShare(inode -> (inode.getPermission() & 7) == 0))
        .isCloseTo(0.5, within(0.01));
    assertThat(computeShare(SiteInode::hasAcl)).isCloseTo(0.25, within(0.01));
    assertThat(computeMean(AGED_SITE, SiteInode::getInodeId))
        .isCloseTo(4500 * 3 * 365 * 86_400.0, withinPercentage(2));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 1, 10})
  void hasTheAgedSharesOfBlocks(double scale) {
    var model = new SiteModel(scale, 2, SiteAge.AGED);
    SiteBlocks blocks = model.getBlocks();
    long[] ranks = new SplittableRandom(1).longs(SAMPLE_COUNT, 0, model.getBlockCount()).toArray();
    assertThat(LongStream.of(ranks).filter(rank -> blocks.getGenerationStamp(rank) > 1001).count())
        .isBetween(2700L, 3300L);
    assertThat(LongStream.of(ranks).filter(rank -> getNodes(model, rank).size() == 2).count())
        .isBetween(1800L, 2200L);
    assertThat(LongStream.of(ranks).filter(rank -> getNodes(model, rank).size() > 3).count())
        .isBetween(850L, 1150L);
    long[] ids = LongStream.of(ranks).map(blocks::getBlockId).toArray();
    assertThat(LongStream.of(ids).map(blocks::findRank).toArray()).isEqualTo(ranks);
    assertThat(LongStream.of(ids).map(id -> blocks.findRank(id + SLOT_MASK + 1))).containsOnly(-1L);
    assertThat(LongStream.of(ids).map(id -> id >>> 34).distinct().count()).isGreaterThan(15_000);
    assertThat(LongStream.of(ids).mapToDouble(id -> (double) (id & SLOT_MASK)).max().orElseThrow())
        .isCloseTo((double) model.getBlockCount() * 32 / 31, withinPercentage(0.1));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 1})
  void givesImportedBlocksSparseIdsAndOwnStamps(double scale) {
    var model = new SiteModel(scale, 2, SiteAge.IMPORTED);
    SiteBlocks blocks = model.getBlocks();
    long[] ranks =
        new SplittableRandom(1).longs(SAMPLE_COUNT, 0, model.getBlockCount()).distinct().toArray();
    long[] ids = LongStream.of(ranks).map(blocks::getBlockId).toArray();
    assertThat(LongStream.of(ids).map(blocks::findRank).toArray()).isEqualTo(ranks);
    assertThat(LongStream.of(ids).max().orElseThrow())
        .isCloseTo(13_450 * SiteHistory.DURATION_MILLIS / 1000, withinPercentage(1));
    assertThat(LongStream.of(ranks).map(blocks::getGenerationStamp).distinct().count())
        .isEqualTo(ranks.length);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 12, 30, 35, 101, 4000})
  void stripesAThirdOfTheDataSoThatGroupsSurviveTheLossOfARack(int nodeCount) {
    var model = new SiteModel(new SiteParameters(0.0003, 1, nodeCount, false, SiteAge.STRIPED));
    SiteInode inode = model.newInode();
    long stripedBytes = 0;
    long spaceConsumed = 0;
    for (long index = model.getDirectoryCount(); index < model.getInodeCount(); index++) {
      stripedBytes += inode.selectInode(index).isStriped() ? inode.getLength() : 0;
      for (int block = 0; block < inode.getBlockCount(); block++) {
        long rank = inode.getBlockRank(block);
        int[] countsByRack = new int[nodeCount];
        for (int node : getNodes(model, rank)) {
          spaceConsumed +=
              model.getBlocks().getReplicaLength(model.getBlocks().getReplicaId(node, rank));
          if (inode.isStriped()) {
            assertThat(++countsByRack[model.getTopology().getRackIndex(node)])
                .isLessThanOrEqualTo(3);
          }
        }
      }
    }
    SiteInode.Summary totals = model.newInode().getSummary();
    assertThat((double) stripedBytes / totals.length()).isCloseTo(1.0 / 3, within(0.05));
    assertThat(spaceConsumed).isEqualTo(totals.spaceConsumed());
  }

  @Test
  void givesATenthOfTheAgedNodesAMillionReplicas() {
    assertThat(
            IntStream.range(0, 4000)
                .filter(node -> AGED_SITE.getBlocks().getReplicaCount(node) >= 1_000_000))
        .hasSize(400);
  }

  @Test
  void listsAgedReplicasWithoutLocality() {
    long[] ids = new long[500];
    int count =
        AGED_SITE
            .getBlocks()
            .newReplicaCursor(5, 7, new BitSet())
            .readReplicas(ids, new int[ids.length], new long[ids.length]);
    long[] steps =
        IntStream.range(1, count)
            .mapToLong(index -> (ids[index] & SLOT_MASK) - (ids[index - 1] & SLOT_MASK))
            .toArray();
    assertThat(LongStream.of(steps).filter(step -> step > 100_000)).hasSizeGreaterThan(200);
    assertThat(LongStream.of(steps).filter(step -> step < -100_000)).hasSizeGreaterThan(200);
  }

  @ParameterizedTest
  @CsvSource({
    "0.00001, false, FRESH",
    "0.0008, false, FRESH",
    "0.0001, true, FRESH",
    "0.00001, false, AGED",
    "0.0008, false, AGED",
    "0.0001, true, AGED"
  })
  void agreesWithFullTraversal(double scale, boolean emptyFiles, SiteAge age) {
    var model = new SiteModel(new SiteParameters(scale, 7, 8, emptyFiles, age));
    var inodeIds = new LongHashSet();
    var slots = new BitSet();
    traverseSubtree(model, SiteModel.ROOT_INDEX, inodeIds, slots);
    assertThat((long) inodeIds.size()).isEqualTo(model.getInodeCount());
    assertThat((long) slots.cardinality()).isEqualTo(model.getBlockCount());
    assertThat(slots.isEmpty()).isEqualTo(emptyFiles);
    if (age == SiteAge.FRESH) {
      assertThat(Collections.max(inodeIds))
          .isEqualTo(SiteModel.ROOT_INODE_ID + inodeIds.size() - 1);
      assertThat(slots.length()).isEqualTo(slots.cardinality());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 9, 30, 35, 40, 101, 4000})
  void listsEachNodesReplicas(int nodeCount) {
    for (SiteAge age : SiteAge.values()) {
      if (age == SiteAge.STRIPED && nodeCount < SiteModel.STRIPE_LAYOUT.getTotalUnits()) {
        continue;
      }
      // The larger scale has two periods of files.
      double scale = nodeCount == 40 ? 0.0004 : 0.00002;
      var model = new SiteModel(new SiteParameters(scale, nodeCount, nodeCount, false, age));
      List<List<Long>> ranksByNode = new ArrayList<>();
      IntStream.range(0, nodeCount).forEach(_ -> ranksByNode.add(new ArrayList<>()));
      for (long rank = 0; rank < model.getBlockCount(); rank++) {
        Set<Integer> nodes = getNodes(model, rank);
        assertThat(nodes.stream().map(model.getTopology()::getRackIndex).distinct().count())
            .isGreaterThan(1);
        assertThat(nodes.stream().map(model.getTopology()::getZoneIndex).distinct().count() > 1)
            .isEqualTo(age == SiteAge.ZONED);
        assertThat(model.getBlocks().findReplicaPosition(nodeCount - 1, rank) >= 0)
            .isEqualTo(nodes.contains(nodeCount - 1));
        for (int node : nodes) {
          ranksByNode.get(node).add(rank);
        }
      }
      for (int node = 0; node < nodeCount; node++) {
        assertCursor(model, node, ranksByNode.get(node));
      }
    }
  }

  /** Removes every seventh block, and expects the cursors to list the others. */
  private static void assertCursor(SiteModel model, int node, List<Long> ranks) {
    SiteBlocks blocks = model.getBlocks();
    assertThat(blocks.getReplicaCount(node)).isEqualTo(ranks.size());
    var removed = new BitSet();
    ranks.stream()
        .filter(rank -> rank % 7 == 0)
        .forEach(rank -> removed.set(blocks.findReplicaPosition(node, rank)));
    long[] ids = new long[10];
    int[] lengths = new int[10];
    long[] stamps = new long[10];
    List<Long> actualRanks = new ArrayList<>();
    for (int storage = 0; storage < model.getParameters().age().getStorageCount(); storage++) {
      ReplicaCursor cursor = blocks.newReplicaCursor(node, storage, removed);
      for (int count; (count = cursor.readReplicas(ids, lengths, stamps)) > 0; ) {
        for (int index = 0; index < count; index++) {
          long rank = blocks.findRank(ids[index]);
          actualRanks.add(rank);
          assertThat(ids[index]).isEqualTo(blocks.getReplicaId(node, rank));
          assertThat(new long[] {lengths[index], stamps[index], storage})
              .isEqualTo(
                  new long[] {
                    blocks.getReplicaLength(ids[index]),
                    blocks.getGenerationStamp(rank),
                    blocks.getStorageIndex(rank)
                  });
        }
      }
    }
    if (model.getParameters().isAged()) {
      Collections.sort(actualRanks);
    }
    assertThat(actualRanks).isEqualTo(ranks.stream().filter(rank -> rank % 7 != 0).toList());
  }

  @Test
  void dependsOnSeedButNotOnEmptyFilesOrNodeCount() {
    Set<String> paths = new HashSet<>();
    for (var parameters :
        List.of(
            new SiteParameters(0.0001, 1, SiteAge.AGED),
            new SiteParameters(0.0001, 1, 0, true, SiteAge.AGED))) {
      paths.add(new SiteModel(parameters).newInode().selectInode(30_000).getPath());
    }
    assertThat(paths)
        .hasSize(1)
        .doesNotContain(
            new SiteModel(0.0001, 2, SiteAge.AGED).newInode().selectInode(30_000).getPath());
  }

  @Test
  void rejectsInvalidParameters() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new SiteParameters(Double.NaN, 1, SiteAge.AGED))
        .withMessageContaining("scale=NaN");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new SiteParameters(1, 1, 2, false, SiteAge.AGED))
        .withMessageContaining("nodeCount=2");
  }

  private static SiteInode.Summary traverseSubtree(
      SiteModel model, long index, LongHashSet inodeIds, BitSet slots) {
    SiteInode inode = model.newInode().selectInode(index);
    inodeIds.add(inode.getInodeId());
    long fileCount = inode.isDirectory() ? 0 : 1;
    long directoryCount = 1 - fileCount;
    long length = 0;
    long space = 0;
    for (int block = 0; block < inode.getBlockCount(); block++) {
      slots.set((int) (inode.getBlockId(block) & SLOT_MASK));
      long rank = inode.getBlockRank(block);
      assertThat(inode.getBlockLength(block)).isEqualTo(model.getBlocks().getLength(rank));
      length += inode.getBlockLength(block);
      space += inode.getBlockLength(block) * getNodes(model, rank).size();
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
      space += summary.spaceConsumed();
    }
    var summary = new SiteInode.Summary(fileCount, directoryCount, length, space);
    assertThat(inode.getSummary()).isEqualTo(summary);
    return summary;
  }

  private static Set<Integer> getNodes(SiteModel model, long rank) {
    int[] nodeIndexes = new int[SiteModel.MAXIMUM_REPLICATION];
    int count = model.getBlocks().getReplicaNodes(rank, nodeIndexes);
    // Set.of rejects duplicates.
    return Set.of(IntStream.of(nodeIndexes).limit(count).boxed().toArray(Integer[]::new));
  }

  private static double computeShare(Predicate<SiteInode> condition) {
    return computeMean(AGED_SITE, inode -> condition.test(inode) ? 1 : 0);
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
