package io.qjfs.store;

import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.memory.KillLoop;
import io.qjfs.common.memory.KillLoop.Event;
import io.qjfs.common.memory.NativeMemory;
import io.qjfs.common.memory.RecordLog;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.common.memory.RetainedMemory;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import io.qjfs.store.snapshot.StoreRestartPoint;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.LatestVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Kills a process that changes a store without a pause, and continues in the next one. */
class KilledStoreTest {
  @Test
  void everyProcessRepeatsTheDigestsOfItsPredecessor() throws Exception {
    assertThat(KillLoop.runChildren(Child.class))
        .containsEntry(Event.CREATED, 1)
        .containsKeys(Event.ADOPTED, Event.VERIFIED);
  }

  /** The edits of a version depend only on its txid and on the namespace. */
  static final class Child {
    private static final long GROUP_ID = Long.MAX_VALUE;
    private static final int TXID_RECORD = 255;
    private static final int DIGEST_COUNT = 1 << 20;
    private static final long LOG_BYTES = 1 << 26;

    private final RetainedMemory memory;
    private final Random random = new Random();

    /** Stands for the journal: the last txid, and a ring of the digests. */
    private final long journalAddress;

    private final NamespaceStore store;
    private final boolean isAdopted;
    private Runnable pointRelease = () -> {};

    Child(RetainedMemory memory) throws IOException {
      this.memory = memory;
      RegionSource regions = memory.openGroup(GROUP_ID);
      journalAddress = regions.openRegion("journal", (DIGEST_COUNT + 1L) * Long.BYTES).getAddress();
      isAdopted = memory.getRoot() != 0;
      store =
          isAdopted
              ? adoptStore(memory, regions)
              : StoreLoader.loadEmptyNamespace(
                  NamespaceStore.newLoader(
                      StoreFixtures.MEMORY_LIMIT_BYTES, regions, BlockListener.NONE),
                  StoreFixtures.DIRECTORY_ATTRIBUTES);
    }

    public static void main(String[] arguments) throws Exception {
      new Child(KillLoop.openMemory(arguments)).runUntilKilled();
    }

    private static NamespaceStore adoptStore(RetainedMemory memory, RegionSource regions)
        throws IOException {
      RegionSource point = memory.openGroup(memory.getRoot());
      try (var state = new RecordLog(point, "state", LOG_BYTES);
          var rows = new RecordLog(point, "rows", LOG_BYTES)) {
        memory.freeUnusedRegions(Set.of(GROUP_ID));
        List<StoreFixtures.Chunk> chunks = new ArrayList<>();
        state.readRecords(
            (type, chunk) ->
                chunks.add(new StoreFixtures.Chunk(type, StoreFixtures.copyBytes(chunk))));
        long txid = toBuffer(chunks.removeLast().bytes()).getLong();
        return StoreFixtures.loadChunks(
            NamespaceStore.newRetainedLoader(
                StoreFixtures.MEMORY_LIMIT_BYTES, regions, rows, BlockListener.NONE),
            chunks,
            txid);
      }
    }

    private static ByteBuffer toBuffer(byte[] bytes) {
      return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    private void runUntilKilled() throws Exception {
      long journaledTxid = NativeMemory.getLong(journalAddress);
      renewPoint();
      KillLoop.reportEvent(isAdopted ? Event.ADOPTED : Event.CREATED);
      runVersions(random.nextInt(100));
      var rebuild =
          new FutureTask<>(
              () -> {
                if (isAdopted) {
                  store.rebuildFreeLists(2);
                }
                return true;
              });
      Thread.ofPlatform().start(rebuild);
      while (!rebuild.isDone()
          || store.getPublishedTxid() < journaledTxid
          || ((LatestVersion) store.getLatestView()).tables.heap.hasRetainedGaps()) {
        runVersions(1);
        if (rebuild.isDone()) {
          rebuild.get();
        }
      }
      verifyStore();
      KillLoop.reportEvent(Event.VERIFIED);
      runVersions(Integer.MAX_VALUE);
    }

    private void runVersions(int count) throws IOException {
      for (int i = 0; i < count; i++) {
        long txid = store.getPublishedTxid() + 1;
        if (random.nextInt(10) == 0) {
          applyEdits(random);
          store.rollback();
        }
        applyEdits(new SplittableRandom(txid));
        if (random.nextInt(100) == 0) {
          renewPoint();
        }
        long digest = store.sealVersion(txid);
        long digestAddress = journalAddress + (1 + txid % DIGEST_COUNT) * Long.BYTES;
        if (txid > NativeMemory.getLong(journalAddress)) {
          NativeMemory.putLong(digestAddress, digest);
          NativeMemory.addToLong(journalAddress, 1);
        } else if (digest != NativeMemory.getLong(digestAddress)) {
          throw new AssertionError("The digest differs from the journaled one: txid=" + txid);
        }
        store.publishVersion(txid);
      }
    }

    private void applyEdits(RandomGenerator choices) {
      for (int count = choices.nextInt(1, 10); count > 0; count--) {
        var inode = new Inode();
        int parent = ROOT_DIRECTORY;
        String name = selectName(choices);
        boolean isFound;
        while ((isFound = store.getLatestView().lookup(parent, StoreFixtures.toBytes(name), inode))
            && name.startsWith("d")
            && choices.nextInt(400) != 0) {
          parent = inode.getDirectory();
          name = selectName(choices);
        }
        applyEdit(choices, parent, name, isFound);
      }
      StoreFixtures.applyEdit(store, edit -> edit.freeDetached(50));
    }

    private static String selectName(RandomGenerator choices) {
      return choices.nextInt(3) == 0 ? "f" + choices.nextInt(200) : "d" + choices.nextInt(3);
    }

    private void applyEdit(RandomGenerator choices, int parent, String name, boolean isFound) {
      if (isFound && choices.nextBoolean()) {
        StoreFixtures.removeInode(store, parent, name);
      } else if (isFound) {
        Inode inode = StoreFixtures.findInode(store, parent, name);
        long timeMillis = choices.nextLong(1L << 40);
        StoreFixtures.applyEdit(store, edit -> edit.setTimes(inode, timeMillis, timeMillis));
      } else if (name.startsWith("d")) {
        int _ = StoreFixtures.addDirectory(store, parent, name);
      } else {
        StoreFixtures.addClosedFile(
            store, parent, name, choices.nextInt(choices.nextInt(50) == 0 ? 1000 : 3));
      }
    }

    private void renewPoint() throws IOException {
      RegionSource regions = memory.createGroup();
      var state = new RecordLog(regions, "state", LOG_BYTES);
      var rows = new RecordLog(regions, "rows", LOG_BYTES);
      StoreRestartPoint point = store.pinRestartPoint(rows);
      point.writeChunks(state);
      state.acceptChunk(
          TXID_RECORD, toBuffer(new byte[Long.BYTES]).putLong(0, store.getPublishedTxid()));
      memory.setRoot(regions.getGroupId());
      pointRelease.run();
      pointRelease =
          () -> {
            point.close();
            rows.close();
            state.close();
          };
    }

    /** Recomputes the digest, and compares the allocated memory with the reachable nodes. */
    private void verifyStore() throws IOException {
      for (int i = 0; i < 100; i++) {
        store.freeRetainedMemory();
      }
      try (NamespaceSnapshot snapshot = store.pinSnapshot();
          NamespaceStore copy =
              StoreFixtures.loadChunks(
                  StoreFixtures.createImageLoader(Tables.MAX_ATTRIBUTES_INDEX, BlockListener.NONE),
                  StoreFixtures.saveImage(snapshot, 1, 1 << 16),
                  snapshot.getTxid())) {
        StoreFixtures.saveChunks(snapshot, 1 << 16);
        assertThat(store.getUsedBytes()).isEqualTo(copy.getUsedBytes());
      }
    }
  }
}
