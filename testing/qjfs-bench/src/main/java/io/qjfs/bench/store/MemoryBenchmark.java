package io.qjfs.bench.store;

import static io.qjfs.store.edit.EditBuilder.NO_EXTENSION;
import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.qjfs.bench.generator.NamespaceGenerator;
import io.qjfs.bench.generator.SiteAttributes;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.storagesim.site.SiteParameters;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Measures the store's memory for the aged site: loaded from a checkpoint, and after each round of
 * replacing as many random files as it has. The arguments are the scale and the number of rounds,
 * or {@code built} to build the namespace through edits instead, and optionally another site.
 */
public final class MemoryBenchmark {
  private static final long MEMORY_LIMIT_BYTES = 64L << 30;
  private static final int EDITS_PER_VERSION = 32;
  private static final int CREATES_PER_SECOND = 4500;
  private static final long START_TIME_MILLIS = 1_800_000_000_000L;

  /** Gives the ID deltas of a small namespace the length that they have at full size. */
  private static final long FIRST_REPLACEMENT_ID = 400_000_000;

  private static final byte[] EMPTY = new byte[0];

  private final SplittableRandom random = new SplittableRandom(1);
  private final EditBuilder edit = new EditBuilder();
  private final Inode inode = new Inode();
  private final NamespaceStore store;
  private final NamespaceView view;
  private long txid;
  private long replacementCount;

  /** Advances as a real allocator would. IDs may repeat, which only a block index would notice. */
  private long nextBlockId;

  private MemoryBenchmark(NamespaceStore store) {
    this.store = store;
    view = store.getLatestView();
    edit.reset(view);
    nextBlockId = view.getLastBlockId() + 1;
  }

  public static void main(String[] arguments) throws IOException {
    SiteAge site =
        arguments.length > 2
            ? SiteAge.valueOf(arguments[2].toUpperCase(Locale.ROOT))
            : SiteAge.AGED;
    SiteModel model = new SiteModel(new SiteParameters(Double.parseDouble(arguments[0]), 1, site));
    if (arguments[1].equals("built")) {
      measureBuiltStore(model);
      return;
    }
    int roundCount = Integer.parseInt(arguments[1]);
    try (var loader = NamespaceStore.newLoader(MEMORY_LIMIT_BYTES, BlockListener.NONE)) {
      NamespaceGenerator.writeChunks(model, loader);
      try (var loaded = loader.finishLoad(0, Runtime.getRuntime().availableProcessors())) {
        StoreBenchmark.printMemory("loaded", loaded);
        var benchmark = new MemoryBenchmark(loaded);
        for (int round = 1; round <= roundCount; round++) {
          benchmark.replaceFiles();
          StoreBenchmark.printMemory("round" + round, loaded);
        }
      }
    }
  }

  private static void measureBuiltStore(SiteModel model) {
    var attributes = new SiteAttributes();
    SiteInode source = model.newInode();
    try (NamespaceStore store =
        NamespaceStore.createEmpty(
            MEMORY_LIMIT_BYTES, BlockListener.NONE, attributes.getAttributes(source))) {
      var benchmark = new MemoryBenchmark(store);
      for (long index = 1; index < model.getDirectoryCount(); index++) {
        benchmark.writeDirectory(source.selectInode(index), attributes);
      }
      StoreBenchmark.printMemory("built", store);
    }
  }

  /** Adds a directory, whose parent exists, and its files in random order. */
  private void writeDirectory(SiteInode source, SiteAttributes attributes) {
    long index = source.getIndex();
    int parent = Math.toIntExact(ROOT_DIRECTORY + source.getParentIndex());
    int directory =
        edit.addDirectory(
            parent,
            source.getName().getBytes(US_ASCII),
            source.getInodeId(),
            attributes.getAttributes(source),
            source.getModificationTime(),
            NO_EXTENSION);
    applyEdit();
    List<Integer> positions =
        new ArrayList<>(IntStream.range(0, source.getChildCount()).boxed().toList());
    Collections.shuffle(positions, random);
    for (int position : positions) {
      if (!source.selectChild(index, position).isDirectory()) {
        long id = source.getInodeId();
        edit.addFile(
            directory,
            source.getName().getBytes(US_ASCII),
            id,
            attributes.getAttributes(source),
            source.getAccessTime(),
            NO_EXTENSION,
            EMPTY,
            EMPTY);
        finishFile(
            id,
            source.getBlockCount(),
            source::getBlockId,
            source::getBlockLength,
            source.getModificationTime());
      }
    }
  }

  /**
   * Uses several passes, so that the files of one directory end up with unrelated IDs and times.
   */
  private void replaceFiles() {
    int passCount = 4;
    long directoryCount = view.getSummary(ROOT_DIRECTORY).directoryCount();
    for (long step = 0; step < passCount * directoryCount; step++) {
      int directory = (int) (ROOT_DIRECTORY + step % directoryCount);
      for (byte[] name : listNames(view, directory)) {
        if (random.nextInt(passCount) == 0
            && view.lookup(directory, name, inode)
            && !inode.isDirectory()) {
          long time = START_TIME_MILLIS + replacementCount++ * 1000 / CREATES_PER_SECOND;
          long blockIdOffset = inode.getBlockCount() == 0 ? 0 : nextBlockId - inode.getBlockId(0);
          nextBlockId += inode.getBlockCount();
          edit.remove(inode, time);
          writeFile(
              directory,
              Math.max(view.getLastInodeId() + 1, FIRST_REPLACEMENT_ID),
              time,
              blockIdOffset);
        }
      }
    }
  }

  /**
   * Writes a copy of {@code inode}, keeping the gaps between its block IDs and between its times.
   */
  private void writeFile(int directory, long id, long time, long blockIdOffset) {
    byte[] name = inode.getName();
    long accessTime = time + inode.getAccessTime() - inode.getModificationTime();
    edit.addFile(
        directory, name, id, inode.getAttributes(), accessTime, NO_EXTENSION, EMPTY, EMPTY);
    finishFile(
        id,
        inode.getBlockCount(),
        i -> inode.getBlockId(i) + blockIdOffset,
        inode::getBlockLength,
        time);
  }

  private void finishFile(
      long id, int blockCount, IntToLongFunction blockIds, IntToLongFunction lengths, long time) {
    for (int i = 0; i < blockCount; i++) {
      edit.appendBlock(
          id, blockIds.applyAsLong(i), INITIAL_GENERATION_STAMP, lengths.applyAsLong(i), null);
    }
    edit.closeFile(id, time);
    applyEdit();
  }

  private List<byte[]> listNames(NamespaceView source, int directory) {
    List<byte[]> names = new ArrayList<>();
    source.list(directory, EMPTY, inode, child -> names.add(child.getName()));
    return names;
  }

  private void applyEdit() {
    store.apply(edit.getPrimitives());
    edit.reset(view);
    if (++txid % EDITS_PER_VERSION == 0) {
      store.sealVersion(txid);
      store.publishVersion(txid);
    }
  }
}
