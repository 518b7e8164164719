package io.qjfs.store.snapshot;

import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;

import io.qjfs.store.chunk.ChunkDecoder;
import io.qjfs.store.chunk.ChunkFormat;
import io.qjfs.store.chunk.TableBuilder;
import io.qjfs.store.chunk.TableBuilder.PartialRun;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.ParallelRanges;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.heap.NodeAllocator;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.heap.SlabAllocator;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.MemoryAccounts;
import io.qjfs.store.inode.OpenFile;
import io.qjfs.store.table.DirectoryNumbers;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.DirectoryTable;
import io.qjfs.store.table.Tables;
import io.qjfs.store.tree.InteriorNode;
import io.qjfs.store.tree.RestrictionFlags;
import io.qjfs.store.tree.Subtree;
import io.qjfs.store.tree.TreeCursor;
import io.qjfs.store.version.LatestVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes chunks in parallel, then joins and verifies what the decoding threads built. */
public final class CheckpointBuilder implements VersionBuilder {
  private final Tables tables;
  private final DirectoryTable directories;
  private final BlockListener listener;
  private final MemoryAccounts accounts;
  private final ConcurrentLinkedDeque<SlabAllocator> idleAllocators = new ConcurrentLinkedDeque<>();
  private final ConcurrentLinkedDeque<TableBuilder.Result> chunkResults =
      new ConcurrentLinkedDeque<>();

  private volatile ChunkFormat.@Nullable Header header;

  public CheckpointBuilder(Tables tables, BlockListener listener) {
    this.tables = tables;
    this.listener = listener;
    accounts = new MemoryAccounts(listener);
    directories = tables.directories;
  }

  @Override
  public void addChunk(int chunkType, ByteBuffer chunk) {
    SlabAllocator allocator =
        Objects.requireNonNullElseGet(
            idleAllocators.pollFirst(), () -> new SlabAllocator(tables.heap));
    // Not reused: the garbage collector would move the objects of different threads into shared
    // cache lines.
    var builder = new TableBuilder(tables, allocator, listener);
    var decoder = new ChunkDecoder(tables, builder);
    switch (chunkType) {
      case ChunkFormat.HEADER_CHUNK -> header = decoder.decodeHeader(chunk);
      case ChunkFormat.RECORDS_CHUNK -> decoder.decodeRecords(chunk);
      default -> throw new StoreFormatException("Unknown chunk type: chunkType=" + chunkType);
    }
    mergeAccounts(builder.accounts);
    chunkResults.add(builder.getResult());
    idleAllocators.addFirst(allocator);
  }

  private synchronized void mergeAccounts(MemoryAccounts chunkAccounts) {
    accounts.addAccounts(chunkAccounts);
  }

  @Override
  public LatestVersion buildLatestVersion(int threadCount) throws IOException {
    ChunkFormat.Header expected = header;
    if (expected == null) {
      throw new StoreFormatException("The header chunk is missing");
    }
    List<TableBuilder.Result> results = List.copyOf(chunkResults);
    chunkResults.clear();
    Counters counters = sumCounters(results, expected);
    joinPartialRuns(results);
    int directoryLimit =
        results.stream().mapToInt(TableBuilder.Result::directoryLimit).max().orElseThrow();
    ParallelRanges.runWorkers(
        Stream.generate(this::newSummaryWorker).limit(threadCount).toList(), directoryLimit);
    DirectoryNumbers numbers = indexDirectories(directoryLimit);
    checkCondition(directories.isInUse(ROOT_DIRECTORY), "The root directory is missing");
    checkCondition(
        numbers.getUsedCount()
            == results.stream().mapToInt(TableBuilder.Result::directoryCount).sum(),
        "A directory is defined twice");
    checkCondition(
        numbers.getDetachedCount() == expected.detachedDirectoryCount(),
        "A directory has no entry in a parent");
    counters.detachedDirectoryCount = numbers.getDetachedCount();
    addOpenFiles(results, counters.openFileCount);
    tables.admissionFilter.setEnabled(true);
    return ChecksumScan.initializeChecksum(
        new LatestVersion(tables, counters, accounts, numbers, listener), threadCount);
  }

  private static Counters sumCounters(
      List<TableBuilder.Result> results, ChunkFormat.Header expected) {
    Counters sum = new Counters();
    sum.raiseLastValues(
        expected.lastInodeId(), expected.lastBlockId(), expected.lastGenerationStamp());
    for (TableBuilder.Result result : results) {
      sum.recordDigest += result.counters().recordDigest;
      sum.blockCount += result.counters().blockCount;
      sum.openFileCount += result.counters().openFileCount;
      sum.extendedDirectoryCount += result.counters().extendedDirectoryCount;
    }
    if (sum.computeDigest() != expected.digest()) {
      throw new StoreFormatException(
          "Digest mismatch: recomputedDigest=%016x, expectedDigest=%016x"
              .formatted(sum.computeDigest(), expected.digest()));
    }
    return sum;
  }

  private void joinPartialRuns(List<TableBuilder.Result> results) {
    Map<Integer, List<PartialRun>> runsByDirectory = new TreeMap<>();
    for (TableBuilder.Result result : results) {
      for (PartialRun run : result.partialRuns()) {
        runsByDirectory.computeIfAbsent(run.directory(), _ -> new ArrayList<>()).add(run);
      }
    }
    NodeAllocator allocator = idleAllocators.getFirst();
    runsByDirectory.forEach((directory, runs) -> joinDirectoryRuns(directory, runs, allocator));
    idleAllocators.forEach(SlabAllocator::releaseRemainder);
  }

  private void joinDirectoryRuns(int directory, List<PartialRun> runs, NodeAllocator allocator) {
    checkCondition(
        directories.getRoot(directory) == NodeHeap.NULL
            && (directories.isInUse(directory) || directory == DirectoryRow.RECORDS_DIRECTORY),
        "Entries belong to no declared child count: directory=" + directory);
    runs.sort(Comparator.comparing(run -> run.leaves().getFirst().separator(), Arrays::compare));
    TreeCursor cursor = new TreeCursor(tables);
    Name lastName = new Name();
    List<Subtree> leaves = new ArrayList<>();
    for (PartialRun run : runs) {
      byte[] firstName = run.leaves().getFirst().separator();
      checkCondition(
          leaves.isEmpty() || Arrays.compare(lastName.toArray(), firstName) < 0,
          "Ranges of names overlap: directory=" + directory);
      leaves.addAll(run.leaves());
      cursor.seekLast(leaves.getLast().node());
      cursor.readName(lastName);
    }
    directories.setRoot(directory, InteriorNode.buildRoot(leaves, tables.heap, allocator));
  }

  private ParallelRanges.Worker newSummaryWorker() {
    var restrictions = new RestrictionFlags(tables);
    return directory -> propagateSummary(directory, restrictions);
  }

  /** The thread that makes the last contribution to a summary adds it to the parent's. */
  private void propagateSummary(int start, RestrictionFlags restrictions) {
    int directory = start;
    while (directories.isInUse(directory)
        && directories.addToFieldAtomically(directory, TableBuilder.PENDING_COUNT, -1) == 1
        && directories.getParent(directory) != NO_DIRECTORY) {
      int parent = directories.getParent(directory);
      tables.heights.raiseParentHeight(directory);
      long flags = restrictions.findMissingParentFlags(directory);
      if (flags != 0) {
        directories.addDescendantFlags(parent, flags);
      }
      for (int field = DirectoryRow.COUNTS; field < DirectoryRow.FIELD_COUNT; field++) {
        directories.addToFieldAtomically(parent, field, directories.getField(directory, field));
      }
      directory = parent;
    }
  }

  private DirectoryNumbers indexDirectories(int directoryLimit) {
    DirectoryNumbers numbers = new DirectoryNumbers(directories);
    for (int directory = 0; directory < directoryLimit; directory++) {
      if (directories.getField(directory, TableBuilder.PENDING_COUNT) != 0) {
        throw new StoreFormatException(
            "A subdirectory is missing, linked twice or in a cycle: directory=" + directory);
      }
      numbers.refreshDirectory(directory);
    }
    return numbers;
  }

  private void addOpenFiles(List<TableBuilder.Result> results, int openEntryCount) {
    TreeCursor cursor = new TreeCursor(tables);
    Inode entry = new Inode();
    tables.openFiles.reserveCapacity(openEntryCount);
    for (TableBuilder.Result result : results) {
      for (OpenFile file : result.openFiles()) {
        long inodeId = file.inodeId;
        entry.name.setBytes(file.header.name());
        checkCondition(
            cursor.seekName(directories.getRoot(file.header.parent()), entry.name),
            "An open file has no directory entry");
        cursor.readValue(entry);
        checkCondition(entry.isOpen() && entry.id == inodeId, "An open file has the wrong entry");
        tables.openFiles.addFile(file);
      }
    }
    checkCondition(
        results.stream().mapToInt(result -> result.openFiles().size()).sum() == openEntryCount,
        "An open file is missing");
    tables.openFiles.reclaimRevisions(0);
  }

  private static void checkCondition(boolean condition, String message) {
    if (!condition) {
      throw new StoreFormatException(message);
    }
  }
}
