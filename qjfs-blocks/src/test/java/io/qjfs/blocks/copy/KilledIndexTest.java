package io.qjfs.blocks.copy;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.copy.ExpectedIndex.Block;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.common.memory.KillLoop;
import io.qjfs.common.memory.KillLoop.Event;
import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.RecordLog;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.common.memory.RetainedMemory;
import io.qjfs.store.inode.BlockConstruction;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Kills a process that changes a block index without a pause, and continues in the next one. */
class KilledIndexTest {
  @Test
  void everyProcessKeepsTheBlocksAndTheAcknowledgedReports() throws Exception {
    assertThat(KillLoop.runChildren(Child.class)).containsKeys(Event.ADOPTED, Event.VERIFIED);
  }

  /**
   * Step s concerns the block of position {@code s % POSITION_COUNT}, and depends only on that
   * block's earlier steps. So a process computes the expected state of any step in bounded time.
   */
  static final class Child {
    private static final int POSITION_COUNT = 16_000;

    /** The last positions have slots that only a sparse table can hold. */
    private static final int FIRST_SPARSE_POSITION = 15_500;

    /** The steps of a block, from its addition through its removal. */
    private static final int BLOCK_STEP_COUNT = 12;

    /** Most positions have a step only in every nth cycle, so that their rows stay untouched. */
    private static final int MAX_PERIOD = 64;

    /** Keeps the wrap numbers within one byte. */
    private static final long MAX_STEP = 10_000L * POSITION_COUNT;

    private static final long LOG_BYTES = 1 << 28;

    private enum Delivery {
      NOTHING,
      EDITS,
      EDITS_AND_REPORTS
    }

    private final RetainedMemory memory;
    private final long groupId;
    private final TestServer server;
    private final Random random = new Random();
    private final List<TestNode> nodes = TestNode.createNodes(6, 2);
    private final @Nullable Block[] blocks = new Block[POSITION_COUNT];

    /** Stands for the journal and the nodes: every step before this one is acknowledged. */
    private final long progressAddress;

    private long nextStep;
    private Runnable pointRelease = () -> {};

    Child(RetainedMemory memory, long groupId) {
      this.memory = memory;
      this.groupId = groupId;
      server = new TestServer(UnaryOperator.identity(), memory.openGroup(groupId));
      progressAddress = memory.openGroup(groupId).openRegion("progress", Long.BYTES).getAddress();
    }

    public static void main(String[] arguments) throws Exception {
      RetainedMemory memory = KillLoop.openMemory(arguments);
      if (memory.getRoot() != 0) {
        runAdoptedIndex(memory);
      }
      memory.freeUnusedRegions(Set.of());
      var child = new Child(memory, memory.createGroup().getGroupId());
      child.server.finishEmptyLoad().joinNodes(child.nodes);
      child.runSteps((long) MAX_PERIOD * POSITION_COUNT);
      child.renewPoint();
      KillLoop.reportEvent(Event.CREATED);
      child.runUntilKilled(new FutureTask<>(() -> true));
    }

    /** Returns only if the memory must be discarded. */
    private static void runAdoptedIndex(RetainedMemory memory) throws Exception {
      List<RecordLog> logs = openLogs(memory.openGroup(memory.getRoot()));
      memory.setRoot(0);
      List<ByteBuffer> records = new ArrayList<>();
      logs.getFirst()
          .readRecords((_, each) -> records.add(ByteBuffer.allocate(each.remaining()).put(each)));
      ByteBuffer header = records.getFirst().flip();
      long groupId = header.getLong();
      long pointStep = header.getLong();
      long lastBlockId = header.getLong();
      if (pointStep > MAX_STEP) {
        return;
      }
      memory.freeUnusedRegions(Set.of(groupId));
      var child = new Child(memory, groupId);
      child.computeState(pointStep);
      long blockCount = child.listBlocks().size();
      IndexRecount recount;
      try (IndexAdoption adoption =
          child
              .server
              .manager
              .getCopies()
              .beginAdoption(records.getLast().flip(), logs.get(1), logs.get(2))) {
        boolean _ = adoption.readNodeEvents();
        recount = adoption.restoreBlocks();
        child.server.manager.finishLoad(lastBlockId);
        adoption.replayReports();
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("is torn");
        child.server.close();
        return;
      } finally {
        logs.forEach(RecordLog::close);
      }
      child.catchUp();
      child.renewPoint();
      KillLoop.reportEvent(Event.ADOPTED);
      child.runUntilKilled(
          new FutureTask<>(
              () -> {
                recount.adoptRows();
                recount.finishRecount(blockCount);
                return true;
              }));
    }

    private static List<RecordLog> openLogs(RegionSource regions) {
      return Stream.of("state", "blocks", "events")
          .map(name -> new RecordLog(regions, name, LOG_BYTES))
          .toList();
    }

    private void computeState(long step) {
      for (int position = 0; position < POSITION_COUNT; position++) {
        long stride = (long) getPeriod(position) * POSITION_COUNT;
        long lifetime = stride * BLOCK_STEP_COUNT;
        long firstStep = Math.max(0, step - position - 1) / lifetime * lifetime + position;
        for (long each = firstStep; each < step; each += stride) {
          runStep(each, Delivery.NOTHING);
        }
      }
      nextStep = step;
    }

    private void catchUp() {
      for (; nextStep < NativeMemory.getLong(progressAddress); nextStep++) {
        runStep(nextStep, Delivery.EDITS);
      }
      runStep(nextStep++, Delivery.EDITS_AND_REPORTS);
      server.manager.runMaintenance();
      for (TestNode node : nodes) {
        if (server.manager.isNodeLive(node.key) && random.nextInt(20) != 0) {
          server.sendHeartbeat(node, false);
        } else {
          server.joinNodes(List.of(node));
        }
      }
    }

    private void runUntilKilled(FutureTask<Boolean> recount) throws Exception {
      Thread.ofPlatform()
          .start(
              () -> {
                while (true) {
                  server.listener.applyChangesAndRemovals();
                  LockSupport.parkNanos(100_000);
                }
              });
      runSteps(random.nextInt(4 * POSITION_COUNT));
      Thread.ofPlatform().start(recount);
      while (!recount.isDone()) {
        runSteps(100);
      }
      recount.get();
      verifyIndex();
      KillLoop.reportEvent(Event.VERIFIED);
      runSteps(Long.MAX_VALUE);
    }

    private void runSteps(long count) throws IOException {
      for (long i = 0; i < count; i++, nextStep++) {
        VarHandle.releaseFence();
        NativeMemory.putLong(progressAddress, nextStep);
        VarHandle.releaseFence();
        // The first wrap number needs a new byte, which no point survives.
        if (nextStep > (long) MAX_PERIOD * POSITION_COUNT && random.nextInt(20_000) == 0) {
          renewPoint();
        }
        runStep(nextStep, Delivery.EDITS_AND_REPORTS);
      }
    }

    private static int getPeriod(int position) {
      return position % 16 == 0 ? 1 : position % 16 == 1 ? 4 : MAX_PERIOD;
    }

    private static long composeId(long step) {
      int position = (int) (step % POSITION_COUNT);
      return BlockIds.composeId(
          64 + step / POSITION_COUNT,
          position + (position < FIRST_SPARSE_POSITION ? 0 : BlockIds.SLOT_COUNT / 2));
    }

    private void runStep(long step, Delivery delivery) {
      int position = (int) (step % POSITION_COUNT);
      long cycle = step / POSITION_COUNT;
      if (cycle % getPeriod(position) != 0) {
        return;
      }
      long blockStep = cycle / getPeriod(position) % BLOCK_STEP_COUNT;
      var choices = new SplittableRandom(step);
      if (blockStep == 0) {
        addBlock(position, composeId(step), choices, delivery);
        return;
      }
      Block block = Objects.requireNonNull(blocks[position]);
      if (blockStep == BLOCK_STEP_COUNT - 1) {
        blocks[position] = null;
        nodes.forEach(node -> node.replicas.remove(block.id()));
        if (delivery != Delivery.NOTHING) {
          server.listener.onBlockRemoved(block.id(), block.stamp());
        }
      } else if (choices.nextInt(3) == 0) {
        Block changed = block.changeRandomly(choices);
        blocks[position] = changed;
        if (delivery != Delivery.NOTHING) {
          changed.sendChange(server.listener);
        }
      } else {
        TestNode node = nodes.get(choices.nextInt(nodes.size()));
        StoredReplica replica = block.updateReplica(node, choices.nextInt(4) != 0);
        if (delivery == Delivery.EDITS_AND_REPORTS) {
          assertThat(server.sendIncrementalReport(node, replica).error)
              .matches(error -> error == null || !server.manager.isNodeLive(node.key));
        }
      }
    }

    private void addBlock(int position, long blockId, SplittableRandom choices, Delivery delivery) {
      long stamp = INITIAL_GENERATION_STAMP + (position < FIRST_SPARSE_POSITION ? 0 : 1);
      long length = choices.nextLong(1, 1L << choices.nextInt(1, 31));
      var block = new Block(blockId, stamp, length, choices.nextInt(1, 5), false);
      blocks[position] = block;
      if (delivery != Delivery.NOTHING) {
        long[] targetKeys = TestServer.getKeys(nodes.subList(0, block.replication()));
        server.listener.onBlockAdded(
            blockId, stamp, 0, block.replication(), BlockConstruction.ofTargets(targetKeys));
      }
    }

    private void renewPoint() throws IOException {
      RegionSource regions = memory.createGroup();
      List<RecordLog> logs = openLogs(regions);
      IndexRestartPoint point =
          server.manager.getCopies().newRestartPoint(logs.get(1), logs.get(2));
      point.beginLogging();
      point.pinVersion();
      ByteBuffer indexHeader = point.encodeHeader();
      ByteBuffer header = ByteBuffer.allocate(3 * Long.BYTES).putLong(groupId).putLong(nextStep);
      logs.getFirst().acceptChunk(0, header.putLong(server.index.getLastBlockId()).flip());
      logs.getFirst().acceptChunk(0, indexHeader);
      memory.setRoot(regions.getGroupId());
      pointRelease.run();
      pointRelease =
          () -> {
            point.close();
            logs.forEach(RecordLog::close);
          };
    }

    private List<Block> listBlocks() {
      return Arrays.stream(blocks).filter(Objects::nonNull).toList();
    }

    private void verifyIndex() {
      server.listener.applyChangesAndRemovals();
      var expected = new ExpectedIndex(nodes, listBlocks());
      expected.waitForScan(server);
      expected.assertCounters(server, listBlocks().stream().mapToLong(Block::replication).sum());
      expected.assertReplicas(server);
    }
  }
}
