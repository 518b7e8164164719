package io.qjfs.bench.store;

import io.qjfs.bench.generator.NamespaceGenerator;
import io.qjfs.namespace.accesstime.AccessQueue;
import io.qjfs.namespace.accesstime.AccessRecorder;
import io.qjfs.namespace.accesstime.AccessTimeChange;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.storagesim.site.SiteParameters;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.replay.CompactedEdits;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Updates the access time of every file of an aged namespace once, in random order, and replays the
 * edits on a second store. Prints the cost per file. The argument is the scale.
 */
public final class AccessTimeBenchmark {
  private static final long MEMORY_LIMIT_BYTES = 30L << 30;
  private static final int FILES_PER_EDIT = 64;
  private static final int EDITS_PER_GROUP = 2048;

  private record Location(int directory, byte[] name) {}

  private final NamespaceStore active;
  private final NamespaceStore standby;
  private final AccessQueue queue = new AccessQueue(1 << 20);
  private final AccessRecorder recorder = new AccessRecorder();
  private final CallContext context = new CallContext(NamespaceOptions.createDefault("root"));
  private final EditBuilder edit = new EditBuilder();
  private final Inode inode = new Inode();
  private final ByteBuffer group = ByteBuffer.allocate(EDITS_PER_GROUP * FILES_PER_EDIT * 300);
  private long txid;
  private long recordNanos;
  private long applyNanos;
  private long compactNanos;
  private long replayNanos;
  private long editBytes;

  private AccessTimeBenchmark(NamespaceStore active, NamespaceStore standby) {
    this.active = active;
    this.standby = standby;
    recorder.startRecording(queue, Long.MAX_VALUE);
  }

  public static void main(String[] arguments) throws IOException {
    var model =
        new SiteModel(new SiteParameters(Double.parseDouble(arguments[0]), 1, SiteAge.AGED));
    try (NamespaceStore active = loadStore(model);
        NamespaceStore standby = loadStore(model)) {
      new AccessTimeBenchmark(active, standby).measureUpdates();
    }
  }

  private static NamespaceStore loadStore(SiteModel model) throws IOException {
    try (var loader = NamespaceStore.newLoader(MEMORY_LIMIT_BYTES, BlockListener.NONE)) {
      NamespaceGenerator.writeChunks(model, loader);
      return loader.finishLoad(0, Runtime.getRuntime().availableProcessors());
    }
  }

  private void measureUpdates() {
    List<Location> files = listFiles();
    Collections.shuffle(files, new Random(1));
    StoreBenchmark.printMemory("loaded", active);
    // The share of the site's files that is read during a checkpoint of 40 s.
    int pinnedCount = files.size() / 400;
    long usedBytes = active.getUsedBytes();
    try (NamespaceSnapshot _ = active.pinSnapshot()) {
      updateFiles(files.subList(0, pinnedCount));
      System.out.printf("pinnedBytes=%d%n", (active.getUsedBytes() - usedBytes) / pinnedCount);
    }
    updateFiles(files.subList(pinnedCount, files.size()));
    StoreBenchmark.printMemory("updated", active);
    int count = files.size();
    System.out.printf(
        "recordNanos=%d planAndApplyNanos=%d editBytes=%d compactNanos=%d replayNanos=%d%n",
        recordNanos / count,
        applyNanos / count,
        editBytes / count,
        compactNanos / count,
        replayNanos / count);
  }

  private List<Location> listFiles() {
    List<Location> files = new ArrayList<>();
    var directories = new ArrayDeque<>(List.of(NamespaceView.ROOT_DIRECTORY));
    while (!directories.isEmpty()) {
      active
          .getLatestView()
          .list(
              directories.remove(),
              new byte[0],
              inode,
              child ->
                  child.isDirectory()
                      ? directories.add(child.getDirectory())
                      : files.add(new Location(child.getParent(), child.getName())));
    }
    return files;
  }

  private void updateFiles(List<Location> files) {
    for (int start = 0; start < files.size(); start += FILES_PER_EDIT) {
      for (Location file : files.subList(start, Math.min(files.size(), start + FILES_PER_EDIT))) {
        active.getLatestView().lookup(file.directory(), file.name(), inode);
        long startNanos = System.nanoTime();
        recorder.recordRead(inode);
        recordNanos += System.nanoTime() - startNanos;
      }
      // A delay of many edits evicts the leaves from the cache, as on a real sequencer.
      while (queue.getUsedBytes() > queue.getCapacityBytes() / 8 * 7) {
        applyEdit();
      }
    }
    while (queue.getUsedBytes() > 0) {
      applyEdit();
    }
    replayGroup();
  }

  private void applyEdit() {
    var change = new AccessTimeChange(queue.removeEntries(FILES_PER_EDIT));
    long startNanos = System.nanoTime();
    change.addPrefetchHints(active.getPrefetcher());
    active.getPrefetcher().prefetchAll();
    NamespaceView view = active.getLatestView();
    change.plan(context.reset(view, false), System.currentTimeMillis(), edit.reset(view));
    active.apply(edit.getPrimitives());
    active.sealVersion(++txid);
    active.publishVersion(txid);
    applyNanos += System.nanoTime() - startNanos;
    editBytes += edit.getSizeBytes();
    group.put(edit.getPrimitives());
    if (txid % EDITS_PER_GROUP == 0) {
      replayGroup();
    }
  }

  private void replayGroup() {
    long startNanos = System.nanoTime();
    CompactedEdits edits = standby.compactEdits(group.flip());
    long compactedNanos = System.nanoTime();
    standby.replayEdits(edits);
    long digest = standby.sealVersion(txid);
    standby.publishVersion(txid);
    replayNanos += System.nanoTime() - compactedNanos;
    compactNanos += compactedNanos - startNanos;
    group.clear();
    if (digest != active.getPublishedDigest()) {
      throw new IllegalStateException("The digests differ: txid=" + txid);
    }
  }
}
