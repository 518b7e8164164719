package io.qjfs.blocks.copy;

import io.qjfs.blocks.event.BlockEventApplier;
import io.qjfs.blocks.event.IndexUpdateQueue;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.health.FailedAppends;
import io.qjfs.blocks.health.LocationCoverage;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.table.BlockTable;
import io.qjfs.common.ChunkSink;
import io.qjfs.protocol.wire.RemoteError;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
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

  private final Predicate<InetAddress> allowedHosts;
  private final NodeRegistry registry;
  private final BlockIndex index;
  private final BlockEventApplier applier;
  private final IndexUpdateQueue updates;
  private final LocationCoverage coverage;
  private final BlockTable table;
  private final long expectedIdDigest;
  private boolean hasMostLocations;
  private final int[] wrapValues;
  private final List<CopiedNodes.Registration> registrations;
  private final List<StorageNode> omittedNodes = new ArrayList<>();
  private final BlockUndoLog undoLog;
  private final Queue<RowImporter> idleImporters = new ConcurrentLinkedQueue<>();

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
      registrations = CopiedNodes.readFrom(input, registry, omittedNodes::add);
    } catch (RemoteError e) {
      throw new IOException("Invalid copied storage node: " + e.getMessage(), e);
    }
    CopiedNodes.readOpenReplicas(input, registry, failedAppends);
    undoLog = new BlockUndoLog(BlockUndoLog.MAX_SIZE_BYTES);
  }

  /** Returns whether an {@link IndexExport} writes chunks of this type. */
  public static boolean isIndexChunk(int chunkType) {
    return chunkType >= CopyFormat.PAGE_CHUNK && chunkType <= CopyFormat.UNDO_CHUNK;
  }

  @Override
  public void acceptChunk(int chunkType, ByteBuffer chunk) throws IOException {
    ByteBuffer input = chunk.slice().order(ByteOrder.LITTLE_ENDIAN);
    RowImporter importer =
        Objects.requireNonNullElseGet(idleImporters.poll(), () -> createImporter(true));
    switch (chunkType) {
      case CopyFormat.PAGE_CHUNK -> {
        while (input.hasRemaining()) {
          importer.readPage(input);
        }
      }
      case CopyFormat.SPARSE_CHUNK -> {
        while (input.hasRemaining()) {
          importer.readEntries(input, false);
        }
      }
      case CopyFormat.UNDO_CHUNK -> undoLog.putBytes(input.getLong(), input);
      default -> throw new IOException("Unknown chunkType=" + chunkType);
    }
    idleImporters.add(importer);
  }

  /**
   * Verifies the index and adopts the registrations. {@code BlockManager.finishLoad} must follow.
   *
   * @param expectedBlockCount the number of blocks in the namespace of the pinned version
   */
  public void finishImport(long expectedBlockCount) throws IOException {
    idleImporters.add(applyUndoLog());
    idleImporters.forEach(importer -> importer.publishTotals(applier));
    verifyBlocks(
        index.getBlockCount(),
        expectedBlockCount,
        idleImporters.stream().mapToLong(RowImporter::getIdDigest).sum());
    adoptHeader();
  }

  /** Returns the importer that has summed the differences. */
  RowImporter applyUndoLog() {
    RowImporter undoImporter = createImporter(false);
    var nodes = selectNodes();
    undoLog.forEachBlock(
        index,
        block -> {
          nodes.filterReplicas(block);
          undoImporter.restoreBlock(block);
        });
    return undoImporter;
  }

  void verifyBlocks(long blockCount, long expectedBlockCount, long idDigest) throws IOException {
    // Every replica of a block that the index lacks would be deleted as an orphan.
    if (idDigest != expectedIdDigest || blockCount != expectedBlockCount) {
      throw new IOException(
          "The copied index differs from the namespace: blockCount=%d, expected %d; idDigest=%x, expected %x"
              .formatted(blockCount, expectedBlockCount, idDigest, expectedIdDigest));
    }
  }

  /** Adopts the digest and the registrations. */
  void adoptHeader() {
    updates.addToIdDigest(expectedIdDigest);
    if (coverage.usesStoredLocations()) {
      return;
    }
    registrations.forEach(this::adoptRegistration);
    omittedNodes.forEach(coverage.getOmittedNodes()::addNode);
    if (hasMostLocations) {
      coverage.assumeMostLocations();
    }
  }

  RowImporter createImporter(boolean isSequential) {
    return new RowImporter(registry, index, wrapValues, isSequential);
  }

  BlockUndoLog getUndoLog() {
    return undoLog;
  }

  /** Drops the registrations and the locations of the nodes with these indexes. */
  void omitNodes(BitSet nodeIndexes) {
    registrations.removeIf(registration -> nodeIndexes.get(registration.node().getIndex()));
    nodeIndexes.stream().mapToObj(registry::getNode).forEach(omittedNodes::add);
  }

  /** Returns the nodes that keep their registration and their locations. */
  List<CopiedNodes.Registration> getRegistrations() {
    return registrations;
  }

  CopiedNodes selectNodes() {
    return new CopiedNodes(registry.getNodes(), registrations);
  }

  boolean hasMostLocations() {
    return hasMostLocations;
  }

  /** Makes the server wait for reports, because too many registrations were removed. */
  void expectReports() {
    hasMostLocations = false;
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
}
