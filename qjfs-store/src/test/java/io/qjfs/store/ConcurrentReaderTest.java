package io.qjfs.store;

import static io.qjfs.store.StoreFixtures.addClosedFile;
import static io.qjfs.store.StoreFixtures.addDirectory;
import static io.qjfs.store.StoreFixtures.applyEdit;
import static io.qjfs.store.StoreFixtures.createStore;
import static io.qjfs.store.StoreFixtures.findInode;
import static io.qjfs.store.StoreFixtures.toBytes;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import io.qjfs.store.version.NamespaceReader;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Checks on real threads that readers and snapshots see exactly one published version. */
class ConcurrentReaderTest {
  private static final int DIRECTORY_COUNT = 6;
  private static final int FILE_COUNT = 400;
  private static final int MIN_VERSION_COUNT = 40_000;
  private static final int MIN_READ_COUNT = 5000;

  @AutoClose private final NamespaceStore store = createStore();
  private final Random random = new Random(1);
  private final int[] fileParents = new int[FILE_COUNT];
  private final AtomicBoolean isFinished = new AtomicBoolean();
  private final AtomicLong readCount = new AtomicLong();

  @Test
  void readersNeverSeePartialOrRolledBackVersions() throws Exception {
    for (int i = 0; i < DIRECTORY_COUNT; i++) {
      addDirectory(store, ROOT_DIRECTORY, "directory" + (i + 2));
    }
    for (int i = 0; i < FILE_COUNT; i++) {
      fileParents[i] = ROOT_DIRECTORY;
      addClosedFile(store, ROOT_DIRECTORY, "file" + i, i % 100 == 0 ? 300 : 1);
    }
    sealMarkedVersion(1, 1);
    store.publishVersion(1);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> readers =
          List.of(executor.submit(this::runReader), executor.submit(this::runReader));
      try {
        runWriter(executor, readers);
      } finally {
        isFinished.set(true);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
  }

  private void runWriter(ExecutorService executor, List<Future<?>> readers) throws Exception {
    Future<?> checkpoint = CompletableFuture.completedFuture(null);
    for (long txid = 2;
        (txid < MIN_VERSION_COUNT || readCount.get() < MIN_READ_COUNT)
            && readers.stream().noneMatch(Future::isDone);
        txid++) {
      if (random.nextInt(5) == 0) {
        changeNamespace(fileParents.clone());
        sealMarkedVersion(txid, -1);
        store.publishVersion(txid - 1);
        store.rollback();
      }
      changeNamespace(fileParents);
      sealMarkedVersion(txid, txid);
      store.publishVersion(txid - random.nextInt(3));
      if (checkpoint.isDone()) {
        checkpoint.get();
        NamespaceSnapshot snapshot = store.pinSnapshot();
        checkpoint =
            executor.submit(
                () -> {
                  try (snapshot) {
                    return StoreFixtures.saveChunks(snapshot, 1000);
                  }
                });
      }
    }
    checkpoint.get();
  }

  /** Opens or closes a file, moves it, and moves a directory below one with a lower number. */
  private void changeNamespace(int[] parents) {
    int index = random.nextInt(FILE_COUNT);
    Inode file = findInode(store, parents[index], "file" + index);
    parents[index] = 1 + random.nextInt(DIRECTORY_COUNT);
    int number = 2 + random.nextInt(DIRECTORY_COUNT);
    Inode directory =
        findInode(store, store.getLatestView().getParent(number), "directory" + number);
    applyEdit(
        store,
        edit -> {
          if (file.isOpen()) {
            edit.closeFile(file.getId(), 0);
          } else {
            edit.openFile(file, toBytes("client"), Bytes.EMPTY);
          }
          edit.move(file, parents[index], file.getName(), 0);
          edit.move(directory, 1 + random.nextInt(number - 1), directory.getName(), 0);
        });
  }

  private void sealMarkedVersion(long txid, long rootModificationTime) {
    Inode root = new Inode();
    store.getLatestView().readDirectory(ROOT_DIRECTORY, root);
    applyEdit(store, edit -> edit.setTimes(root, rootModificationTime, 0));
    store.sealVersion(txid);
  }

  private void runReader() {
    Inode root = new Inode();
    try (NamespaceReader reader = store.newReader()) {
      while (!isFinished.get()) {
        long publishedTxid = store.getPublishedTxid();
        NamespaceView view = reader.beginRead();
        Set<Long> fileIds = new HashSet<>();
        checkSubtree(view, ROOT_DIRECTORY, fileIds);
        view.readDirectory(ROOT_DIRECTORY, root);
        assertEquals(FILE_COUNT, fileIds.size());
        assertEquals(reader.getTxid(), root.getModificationTime());
        assertTrue(reader.getTxid() >= publishedTxid);
        reader.end();
        readCount.incrementAndGet();
      }
    }
  }

  private static long checkSubtree(NamespaceView view, int directory, Set<Long> fileIds) {
    AtomicLong length = new AtomicLong();
    view.list(
        directory,
        Bytes.EMPTY,
        new Inode(),
        inode -> {
          assertEquals(directory, inode.getParent());
          if (inode.isDirectory()) {
            length.addAndGet(checkSubtree(view, inode.getDirectory(), fileIds));
          } else {
            assertTrue(fileIds.add(inode.getId()));
            length.addAndGet(inode.getLength());
          }
          return true;
        });
    assertEquals(length.get(), view.getSummary(directory).length());
    return length.get();
  }
}
