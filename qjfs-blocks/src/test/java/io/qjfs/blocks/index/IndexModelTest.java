package io.qjfs.blocks.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.memory.RecordAllocator;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.table.SparseKeys;
import io.qjfs.blocks.table.SparseSegments;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.store.inode.BlockConstruction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the index with a map, and its readers with the versions that writers have stored. */
class IndexModelTest {
  private static final int NODE_COUNT = 600;

  private record ReplicaValue(int nodeIndex, ReplicaState state, long stamp, long length) {}

  private record BlockValue(
      long stamp,
      long length,
      int replication,
      BlockConstruction.@Nullable State state,
      long recoveryId,
      List<ReplicaValue> replicas) {}

  @AutoClose private final TestServer server = new TestServer();
  private final BlockIndex index = server.index;
  private final NodeRegistry registry = server.registry;

  @BeforeEach
  void registerNodes() {
    TestNode.createNodes(NODE_COUNT, 2).forEach(server::registerNode);
  }

  private static long drawAnySize(SplittableRandom random) {
    return random.nextLong() >>> random.nextInt(1, Long.SIZE);
  }

  /** Returns an ID of one of two segments, so that few blocks fill them. */
  private static long drawCollidingId(SplittableRandom random) {
    long key = SparseKeys.getKey(random.nextLong());
    return SparseKeys.restoreBlockId(
        random.nextInt(2), random.nextBoolean() ? key : key & ~SparseSegments.HIGH_ID_MASK);
  }

  private static long drawBlockId(SplittableRandom random) {
    return switch (random.nextInt(8)) {
      case 0, 1 -> BlockIds.composeId(1 + random.nextInt(100_000), random.nextInt(3000));
      case 2 -> Math.max(1, drawAnySize(random));
      case 3 -> Long.MAX_VALUE - random.nextInt(100);
      case 4 -> (1L << 30) + random.nextInt(1 << 24);
      default -> drawCollidingId(random);
    };
  }

  private static BlockValue drawBlock(long blockId, SplittableRandom random) {
    long stamp =
        switch (random.nextInt(4)) {
          case 0 -> drawAnySize(random);
          case 1 -> (blockId + random.nextInt(1 << 23)) & Long.MAX_VALUE;
          default -> 1001;
        };
    long length =
        switch (random.nextInt(6)) {
          case 0 -> drawAnySize(random);
          case 1 -> (65_530L + random.nextInt(10)) << 20;
          case 2 -> (1 << 28) - (random.nextInt(2) << 16) + random.nextLong(-2, 3);
          default -> random.nextInt(1 << 27);
        };
    int replication =
        1 + random.nextInt(random.nextInt(50) == 0 ? 512 : random.nextBoolean() ? 3 : 11);
    var states = BlockConstruction.State.values();
    var state = random.nextInt(5) == 0 ? states[random.nextInt(states.length)] : null;
    List<ReplicaValue> replicas = new ArrayList<>();
    int firstNode = random.nextInt(NODE_COUNT);
    for (int i = random.nextInt(replication + 2); i > 0; i--) {
      ReplicaState replicaState =
          random.nextInt(8) > 0
              ? ReplicaState.FINALIZED
              : ReplicaState.values()[random.nextInt(ReplicaState.values().length)];
      long replicaLength = random.nextInt(20) == 0 ? random.nextLong() : length;
      replicas.add(
          new ReplicaValue(
              1 + (firstNode + i) % NODE_COUNT,
              replicaState,
              random.nextInt(20) == 0 ? random.nextLong() : stamp,
              replicaState == ReplicaState.EXPECTED ? 0 : replicaLength));
    }
    long recoveryId = state == null || random.nextBoolean() ? 0 : drawAnySize(random);
    boolean hasLength = state != BlockConstruction.State.UNDER_CONSTRUCTION;
    return new BlockValue(stamp, hasLength ? length : 0, replication, state, recoveryId, replicas);
  }

  /** Omits the lengths that are unspecified: those of open blocks and of targets. */
  private static BlockValue convertBlock(BlockRecord block) {
    return new BlockValue(
        block.generationStamp,
        block.constructionState == BlockConstruction.State.UNDER_CONSTRUCTION ? 0 : block.length,
        block.replication,
        block.constructionState,
        block.recoveryId,
        block.getReplicas().stream()
            .map(
                replica ->
                    new ReplicaValue(
                        replica.node.getIndex(),
                        replica.state,
                        replica.generationStamp,
                        replica.state == ReplicaState.EXPECTED ? 0 : replica.length))
            .toList());
  }

  private void putBlock(long blockId, BlockValue value) {
    BlockRecord block = new BlockRecord();
    try {
      if (!index.lockBlock(blockId, block)) {
        index.lockNewRow(blockId, index.admitToSlot(blockId, value.stamp()), block.row);
        block.resetBlock(blockId);
      }
      block.generationStamp = value.stamp();
      block.length = value.length();
      block.replication = value.replication();
      block.constructionState = value.state();
      block.recoveryId = value.recoveryId();
      block.removeReplicas(_ -> true);
      for (ReplicaValue replica : value.replicas()) {
        block
            .putReplica(registry.getNode(replica.nodeIndex()))
            .setContent(replica.state(), replica.stamp(), replica.length());
      }
      index.storeAndUnlock(block);
    } finally {
      index.unlockBlock(block);
    }
  }

  private void removeBlock(long blockId) {
    BlockRecord block = new BlockRecord();
    assertThat(index.lockBlock(blockId, block)).isTrue();
    index.freeAndUnlock(block);
  }

  private @Nullable BlockValue readBlock(long blockId) {
    BlockRecord block = new BlockRecord();
    return index.readBlock(blockId, block) ? convertBlock(block) : null;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void behavesLikeMap(long seed) {
    var random = new SplittableRandom(seed);
    Map<Long, BlockValue> model = new HashMap<>();
    List<Long> blockIds = new ArrayList<>();
    for (int targetSize : new int[] {1500, 2500, 100, 2000, 0, 300, 0}) {
      while (model.size() != targetSize) {
        int choice = random.nextInt(100) + (model.size() < targetSize ? -4 : 4);
        long blockId = drawBlockId(random);
        assertThat(readBlock(blockId)).isEqualTo(model.get(blockId));
        if (choice >= 35 && !model.isEmpty()) {
          Collections.swap(blockIds, random.nextInt(blockIds.size()), blockIds.size() - 1);
          blockId = blockIds.getLast();
          assertThat(readBlock(blockId)).isEqualTo(model.get(blockId));
        }
        if (choice >= 65 && !model.isEmpty()) {
          removeBlock(blockId);
          model.remove(blockIds.removeLast());
        } else {
          BlockValue value = drawBlock(blockId, random);
          putBlock(blockId, value);
          if (model.put(blockId, value) == null) {
            blockIds.add(blockId);
          }
        }
        assertThat(readBlock(blockId)).isEqualTo(model.get(blockId));
        if (index.getLastBlockId() != 0 && random.nextInt(20) == 0) {
          index.runShrinkStep();
        }
      }
      if (index.getLastBlockId() == 0) {
        index.finishLoad(Long.MAX_VALUE);
      }
      assertEqualContent(model);
    }
    assertThat(index.getExcessBytes()).isZero();
    assertThat(index.getRecords().getUsedBytes()).isLessThan(17L * RecordAllocator.PAGE_BYTES);
    for (StorageNode node : registry.getNodes()) {
      assertThat(node.getEntryCount()).isZero();
      assertThat(LongStream.range(0, ReplicaChecksums.RANGE_COUNT))
          .allMatch(
              range -> index.getChecksums().getChecksum(node.getIndex(), range.intValue()) == 0);
    }
  }

  private void assertEqualContent(Map<Long, BlockValue> model) {
    assertThat(index.getBlockCount()).isEqualTo(model.size());
    model.forEach((blockId, value) -> assertThat(readBlock(blockId)).isEqualTo(value));
    List<Long> scannedIds = new ArrayList<>();
    LongArrayList selectedIds = new LongArrayList();
    var cursor = new IndexCursor(index);
    IndexChunks chunks = IndexChunks.divideIndex(index);
    for (long chunkIndex = 0; chunkIndex < chunks.getChunkCount(); chunkIndex++) {
      cursor.selectChunk(
          chunks,
          chunkIndex,
          IndexCursor.WordFilter.fromPredicate(_ -> true),
          _ -> true,
          selectedIds);
      scannedIds.addAll(selectedIds);
    }
    Collections.sort(scannedIds);
    assertThat(scannedIds).isEqualTo(model.keySet().stream().sorted().toList());
  }

  @Test
  void showsReadersOnlyStoredVersionsWhileRowsMoveAndRecordsAreReused() throws Exception {
    index.finishLoad(Long.MAX_VALUE);
    var random = new SplittableRandom(1);
    long[] blockIds =
        LongStream.range(0, 12)
            .map(i -> i < 4 ? BlockIds.FIRST_ID + i : drawCollidingId(random))
            .toArray();
    Map<Long, List<BlockValue>> versionsById = new HashMap<>();
    for (long blockId : blockIds) {
      List<BlockValue> versions = createVersions(blockId, random);
      versionsById.put(blockId, versions);
      putBlock(blockId, versions.getFirst());
    }
    List<Map.Entry<Long, List<BlockValue>>> entries = List.copyOf(versionsById.entrySet());
    Consumer<SplittableRandom> read =
        source -> {
          var entry = entries.get(source.nextInt(entries.size()));
          BlockValue value = readBlock(entry.getKey());
          if (!entry.getValue().contains(value)) {
            throw new AssertionError(
                "Never stored: blockId=" + entry.getKey() + ", value=" + value);
          }
        };
    Consumer<SplittableRandom> write =
        source -> {
          var entry = entries.get(source.nextInt(entries.size()));
          putBlock(entry.getKey(), entry.getValue().get(source.nextInt(entry.getValue().size())));
        };
    Consumer<SplittableRandom> addAndRemove =
        source -> {
          long[] addedIds =
              LongStream.generate(() -> drawCollidingId(source))
                  .limit(source.nextInt(200))
                  .toArray();
          LongStream.of(addedIds).forEach(blockId -> putBlock(blockId, drawBlock(blockId, source)));
          LongStream.of(addedIds).forEach(this::removeBlock);
        };
    repeatConcurrently(
        List.of(
            new Task(read, 1_000_000),
            new Task(read, 1_000_000),
            new Task(write, 500_000),
            new Task(write, 500_000),
            new Task(addAndRemove, 1000),
            new Task(_ -> index.runShrinkStep(), 300)));
  }

  /** The versions have one length, because a reader without the lock may mix two. */
  private static List<BlockValue> createVersions(long blockId, SplittableRandom random) {
    long length = random.nextInt(1 << 27);
    List<BlockValue> versions = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      long stamp = i % 2 == 0 ? 1001 : (blockId >>> 24) + i;
      int replication = i % 3 == 0 ? 3 : 6;
      ReplicaState state = i == 11 ? ReplicaState.CORRUPT : ReplicaState.FINALIZED;
      List<ReplicaValue> replicas =
          random
              .ints(1, NODE_COUNT)
              .distinct()
              .limit(replication)
              .mapToObj(nodeIndex -> new ReplicaValue(nodeIndex, state, stamp, length))
              .toList();
      versions.add(new BlockValue(stamp, length, replication, null, 0, replicas));
    }
    return versions;
  }

  private record Task(Consumer<SplittableRandom> step, int minStepCount) {}

  /** Runs each task on its own thread until all have reached their step count, or one fails. */
  private static void repeatConcurrently(List<Task> tasks) throws Exception {
    AtomicInteger unfinishedCount = new AtomicInteger(tasks.size());
    List<Callable<Object>> loops = new ArrayList<>();
    for (Task task : tasks) {
      var random = new SplittableRandom(100 + loops.size());
      Runnable loop =
          () -> {
            try {
              for (long stepCount = 1; unfinishedCount.get() > 0; stepCount++) {
                task.step().accept(random);
                if (stepCount == task.minStepCount()) {
                  unfinishedCount.decrementAndGet();
                }
              }
            } finally {
              unfinishedCount.set(0);
            }
          };
      loops.add(Executors.callable(loop));
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Object> result : threads.invokeAll(loops)) {
        result.get();
      }
    }
  }
}
