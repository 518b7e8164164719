package io.qjfs.blocks.copy;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;

import io.qjfs.blocks.event.BlockEventApplier;
import io.qjfs.blocks.event.IndexUpdateQueue;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.RecordFormat;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.health.FailedAppends;
import io.qjfs.blocks.health.LocationCoverage;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.InlineRows;
import io.qjfs.blocks.index.ReplicaChecksums;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.ChunkSink;
import io.qjfs.common.memory.NativeMemory;
import io.qjfs.protocol.wire.RemoteError;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills an empty block index from the chunks of an {@link IndexExport}, on many threads and in any
 * order. After a failure, the {@code BlockManager} must be closed.
 */
public final class IndexImport implements ChunkSink, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IndexImport.class);
  private static final int FINALIZED = ReplicaState.FINALIZED.ordinal();

  /** Divides both a page and a checksum range. */
  private static final int RUN_SLOTS = 512;

  private final Predicate<InetAddress> allowedHosts;
  private final NodeRegistry registry;
  private final BlockIndex index;
  private final BlockEventApplier applier;
  private final IndexUpdateQueue updates;
  private final LocationCoverage coverage;
  private final BlockTable table;
  private final long expectedIdDigest;
  private final boolean hasMostLocations;
  private final int[] wrapValues;
  private final List<CopiedNodes.Registration> registrations;
  private final BlockUndoLog undoLog;
  private final Queue<Reader> idleReaders = new ConcurrentLinkedQueue<>();

  public IndexImport(
      Predicate<InetAddress> allowedHosts,
      NodeRegistry registry,
      BlockIndex index,
      BlockEventApplier applier,
      IndexUpdateQueue updates,
      LocationCoverage coverage,
      FailedAppends failedAppends,
      ByteBuffer header)
      throws IOException {
    this.allowedHosts = allowedHosts;
    this.registry = registry;
    this.index = index;
    this.applier = applier;
    this.updates = updates;
    this.coverage = coverage;
    table = index.getTable();
    var input =
        new DataInputStream(
            new ByteArrayInputStream(
                header.array(), header.arrayOffset() + header.position(), header.remaining()));
    int version = input.readInt();
    if (version != CopyFormat.VERSION) {
      throw new IOException(
          "Unsupported block index layout: version=%d, expected %d"
              .formatted(version, CopyFormat.VERSION));
    }
    index.beginImport();
    expectedIdDigest = input.readLong();
    long pageCount =
        Objects.checkIndex(input.readLong(), BlockIds.SLOT_COUNT / BlockTable.PAGE_SLOTS + 2);
    table.includeSlot(pageCount * BlockTable.PAGE_SLOTS - 1);
    hasMostLocations = input.readBoolean();
    int wrapValueLimit = (int) (BlockIds.MAX_WRAP_COUNT >>> RowFormat.WRAP_COUNT_BITS) + 1;
    wrapValues = new int[Objects.checkIndex(input.readInt(), wrapValueLimit)];
    for (int i = 0; i < wrapValues.length; i++) {
      wrapValues[i] = Objects.checkIndex(input.readInt(), wrapValueLimit);
      table.getHighWrapCounts().addValue(wrapValues[i]);
    }
    try {
      registrations = CopiedNodes.readFrom(input, registry);
    } catch (RemoteError e) {
      throw new IOException("Invalid copied storage node: " + e.getMessage(), e);
    }
    CopiedNodes.readOpenReplicas(input, registry, failedAppends);
    undoLog = new BlockUndoLog(BlockUndoLog.MAX_SIZE_BYTES);
  }

  @Override
  public void acceptChunk(int chunkType, ByteBuffer chunk) throws IOException {
    ByteBuffer input = chunk.slice().order(ByteOrder.LITTLE_ENDIAN);
    Reader reader = Objects.requireNonNullElseGet(idleReaders.poll(), Reader::new);
    switch (chunkType) {
      case CopyFormat.PAGE_CHUNK -> {
        while (input.hasRemaining()) {
          reader.readPage(input);
        }
      }
      case CopyFormat.SPARSE_CHUNK -> {
        while (input.hasRemaining()) {
          reader.readEntries(input, false);
        }
      }
      case CopyFormat.UNDO_CHUNK -> undoLog.putBytes(input.getLong(), input);
      default -> throw new IOException("Unknown chunkType=" + chunkType);
    }
    idleReaders.add(reader);
  }

  /**
   * Verifies the index and adopts the registrations. {@code BlockManager.finishLoad} must follow.
   *
   * @param expectedBlockCount the number of blocks in the namespace of the pinned version
   */
  public void finishImport(long expectedBlockCount) throws IOException {
    var undoReader = new Reader();
    undoLog.forEachBlock(index, undoReader::restoreBlock);
    idleReaders.add(undoReader);
    idleReaders.forEach(Reader::publishTotals);
    // Every replica of a block that the index lacks would be deleted as an orphan.
    long idDigest = idleReaders.stream().mapToLong(reader -> reader.idDigest).sum();
    if (idDigest != expectedIdDigest || index.getBlockCount() != expectedBlockCount) {
      throw new IOException(
          "The copied index differs from the namespace: blockCount=%d, expected %d; idDigest=%x, expected %x"
              .formatted(index.getBlockCount(), expectedBlockCount, idDigest, expectedIdDigest));
    }
    updates.addToIdDigest(idDigest);
    registrations.forEach(this::adoptRegistration);
    if (hasMostLocations) {
      coverage.assumeMostLocations();
    }
  }

  private void adoptRegistration(CopiedNodes.Registration registration) {
    if (!allowedHosts.test(registration.caller().remoteAddress())) {
      return;
    }
    try {
      registry.registerNode(
          registration.id(), registration.caller(), registration.process().clientId());
      registration.node().setUsage(registration.usage());
      registration.node().getHeartbeats().clearArrivals();
      registration.node().getReports().recordCopy(registration.process());
    } catch (RemoteError e) {
      LOG.warn("Ignoring a copied registration: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    undoLog.close();
  }

  /** Sums what one thread at a time stores, because the shared counters would be contended. */
  private final class Reader {
    private final PageImage image = new PageImage(table, wrapValues);
    private final BlockRecord block = new BlockRecord();
    private final long[] entryCounts = new long[registry.getNodes().size() + 1];
    private final long[] checksums = new long[entryCounts.length];
    private int rangeIndex;
    private long idDigest;
    private long requiredReplicaCount;

    void readPage(ByteBuffer input) {
      long firstSlot = input.getLong();
      Objects.checkFromIndexSize(firstSlot, BlockTable.PAGE_SLOTS, table.getSlotLimit());
      image.writePage(firstSlot, input);
      int rowCount = 0;

      for (int startIndex = 0; startIndex < BlockTable.PAGE_SLOTS; startIndex += RUN_SLOTS) {
        selectRange(firstSlot + startIndex);
        rowCount += countRows(firstSlot, startIndex);
      }
      table.addUsedSlots(firstSlot, rowCount);
      readEntries(input, true);
    }

    /** Returns the number of used slots in one run. */
    private int countRows(long firstSlot, int startIndex) {
      long[] counts = entryCounts;
      long[] sums = checksums;
      long pageAddress = table.getRowAddress(firstSlot);
      int rowCount = 0;
      int replicationSum = 0;
      long digestSum = 0;
      for (int i = startIndex; i < startIndex + RUN_SLOTS; i++) {
        long rowAddress = pageAddress + BlockTable.getWordOffset(i);
        long word = NativeMemory.getLong(rowAddress);
        if (word == 0) {
          continue;
        }
        long blockId = image.getBlockId(firstSlot, i, word);
        rowCount++;
        replicationSum += RowFormat.getReplication(word);
        digestSum += IndexUpdateQueue.hashBlockId(blockId);
        long length = RowFormat.getLength(word, BlockTable.getExtension(rowAddress));
        long hash =
            ReplicaChecksums.hashReplica(blockId, INITIAL_GENERATION_STAMP, length, FINALIZED);
        countCode(RowFormat.getCode(word, 0), hash, counts, sums);
        countCode(RowFormat.getCode(word, 1), hash, counts, sums);
        countCode(RowFormat.getCode(word, 2), hash, counts, sums);
      }
      idDigest += digestSum;
      requiredReplicaCount += replicationSum;
      return rowCount;
    }

    /** An unused position counts toward the index 0, which no node has. */
    private static void countCode(int code, long hash, long[] counts, long[] sums) {
      counts[RowFormat.getNodeIndex(code)]++;
      sums[RowFormat.getNodeIndex(code)] += hash & -(long) (code & RowFormat.FINALIZED_FLAG);
    }

    private void countBlock(long blockId, int replication) {
      idDigest += IndexUpdateQueue.hashBlockId(blockId);
      requiredReplicaCount += replication;
      selectRange(blockId);
    }

    private void selectRange(long blockId) {
      if (ReplicaChecksums.getRangeIndex(blockId) != rangeIndex) {
        publishChecksums();
        rangeIndex = ReplicaChecksums.getRangeIndex(blockId);
      }
    }

    void readEntries(ByteBuffer input, boolean areInSlots) {
      while (CopyFormat.readEntry(input, block.row)) {
        if (areInSlots) {
          storeInSlot(block);
        } else {
          index.decodeBlock(block.row, block);
          storeBlock(block, false);
        }
      }
    }

    private void storeInSlot(BlockRecord entry) {
      Row row = entry.row;
      Objects.checkIndex(BlockIds.getSlot(row.blockId), table.getSlotLimit());
      if (row.isPlain()
          && (RecordFormat.hasLength(row.word)
              || !InlineRows.isInlineBlock(row.getBlockStamp(), row.getReplication(), null))) {
        storePlainRecord(row);
        return;
      }
      index.decodeBlock(entry.row, entry);
      storeBlock(entry, true);
    }

    private void storePlainRecord(Row row) {
      countBlock(row.blockId, row.getReplication());
      long hash =
          ReplicaChecksums.hashReplica(
              row.blockId, row.getBlockStamp(), row.getLength(), FINALIZED);
      for (int position = 0, code; (code = RecordFormat.getCode(row, position)) != 0; position++) {
        countCode(code, hash, entryCounts, checksums);
      }
      index.storeCopiedRecord(row);
    }

    /** For blocks in no particular order, which therefore update the shared checksums. */
    private void storeBlock(BlockRecord entry, boolean isSlotAdmitted) {
      idDigest += IndexUpdateQueue.hashBlockId(entry.blockId);
      requiredReplicaCount += entry.replication;
      for (int i = 0; i < entry.getReplicaCount(); i++) {
        entryCounts[entry.getReplica(i).node.getIndex()]++;
      }
      try {
        index.lockNewRow(entry.blockId, isSlotAdmitted, entry.row);
        index.storeAndUnlock(entry);
      } finally {
        index.unlockBlock(entry);
      }
    }

    void restoreBlock(BlockRecord entry) {
      boolean isSlotAdmitted =
          entry.blockId >= BlockIds.FIRST_ID
              && BlockIds.getSlot(entry.blockId) < table.getSlotLimit()
              && table.isKnownWrapCount(BlockIds.getWrapCount(entry.blockId));
      if (index.lockBlock(entry.blockId, block)) {
        isSlotAdmitted = !block.row.isSparse;
        index.freeAndUnlock(block);
        idDigest -= IndexUpdateQueue.hashBlockId(block.blockId);
        requiredReplicaCount -= block.replication;
      }
      storeBlock(entry, isSlotAdmitted);
    }

    private void publishChecksums() {
      for (int nodeIndex = 1; nodeIndex < checksums.length; nodeIndex++) {
        index.getChecksums().addToChecksum(nodeIndex, rangeIndex, checksums[nodeIndex]);
      }
      Arrays.fill(checksums, 0);
    }

    void publishTotals() {
      publishChecksums();
      registry.getNodes().forEach(node -> node.addReplicas(0, entryCounts[node.getIndex()]));
      applier.addRequiredReplicas(requiredReplicaCount);
    }
  }
}
