package io.qjfs.hdfsimport;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.Failures;
import io.qjfs.common.FeatureLevel;
import io.qjfs.common.HeapBudget;
import io.qjfs.namespace.erasure.PolicyTable;
import io.qjfs.namespace.storage.HdfsImport;
import io.qjfs.store.chunk.NamespaceChunkWriter;
import io.qjfs.store.chunk.NamespaceChunkWriter.Totals;
import io.qjfs.store.chunk.StoredRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.hdfs.server.namenode.FSImageFormatProtobuf.SectionName;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeSection;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.NameSystemSection;
import org.apache.hadoop.util.functional.FutureIO;

/**
 * Converts a NameNode's latest image into checkpoint chunks, using every core. See
 * journal/hdfs-import.md.
 *
 * @param editsDirectory a storage directory with the edit log that follows the image
 * @param temporaryDirectory needs as much space as the uncompressed image
 */
public record ImageImporter(
    NameDirectory source, Path editsDirectory, Path temporaryDirectory, ImportProgress progress) {
  private static final int MAX_ENTRIES_PER_PARTITION = 1 << 16;
  private static final int MIN_PARTITION_COUNT = 64;

  // The memory that the tables need beyond the size of the checkpoint.
  private static final int INODE_BYTES = 2;
  private static final int DIRECTORY_BYTES = 72;
  private static final int BLOCK_BYTES = 19;
  private static final int GROUP_BYTES = 48;

  /** The chunks are valid only if this returns, because the image is verified meanwhile. */
  public ImportReport writeChunks(ChunkSink output) throws IOException {
    Path imagePath = source.findLatestImage();
    CompletableFuture<Void> verification =
        CompletableFuture.runAsync(
            () -> Uncheck.run(() -> FsImageFile.verifyChecksum(imagePath)),
            Thread.ofPlatform().daemon()::start);
    ImportReport report;
    try {
      report = convertImage(FsImageFile.openImage(imagePath), output);
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      // Damage can cause any of these, and is the better explanation.
      waitForVerification(verification);
      throw e;
    }
    waitForVerification(verification);
    return report;
  }

  private void waitForVerification(CompletableFuture<Void> verification) throws IOException {
    progress.reportProgress("Verifying the image's checksum", 0, 0);
    FutureIO.awaitFuture(verification);
  }

  private ImportReport convertImage(FsImageFile image, ChunkSink output) throws IOException {
    Refusals refusals = new Refusals();
    if (source.isInUse()) {
      refusals.addText("A running NameNode (stop it)", source.path().toString());
    }
    NameSystemSection nameSystem =
        image.readHeader(SectionName.NS_INFO, NameSystemSection.parser());
    INodeSection inodes = image.readHeader(SectionName.INODE, INodeSection.parser());
    LaterEdits.checkEdits(source.path(), editsDirectory, nameSystem.getTransactionId(), refusals);
    ImageFeatures.checkFeatures(image, nameSystem, refusals);
    List<StoredRecord> tokens = ImageTokens.readTokens(image, refusals);
    PolicyTable policies = ImageFeatures.readPolicies(image);
    long lastBlockId = nameSystem.getLastAllocatedBlockId();
    var converter =
        new InodeConverter(
            new AttributeConverter(image, policies, refusals), refusals, lastBlockId);
    LongAdder checkpointBytes = new LongAdder();
    ChunkSink sink =
        (chunkType, chunk) -> {
          checkpointBytes.add(chunk.remaining());
          output.acceptChunk(chunkType, chunk);
        };
    try (var links = new InodeLinks(inodes.getNumInodes());
        var partitions =
            new PartitionFile(
                temporaryDirectory,
                Math.clamp(
                    inodes.getNumInodes() / MIN_PARTITION_COUNT, 1, MAX_ENTRIES_PER_PARTITION))) {
      var scanner = new InodeScanner(image, inodes.getNumInodes(), links, progress);
      scanner.partitionInodes(partitions, refusals);
      List<Totals> totals = new ArrayList<>(writePartitions(partitions, converter, sink));
      totals.add(writeRecords(tokens, policies, lastBlockId, sink));
      totals.add(new Totals(0, inodes.getLastInodeId(), lastBlockId, nameSystem.getGenstampV2()));
      long digest = NamespaceChunkWriter.writeHeader(sink, totals);
      Map<Long, String> pathsById = scanner.resolvePaths(refusals.getExampleInodeIds());
      return new ImportReport(
          image.path(),
          converter.fileCount.sum(),
          converter.directoryCount.sum(),
          converter.blockCount.sum(),
          converter.openFileCount.sum(),
          tokens.size(),
          checkpointBytes.sum(),
          checkpointBytes.sum() + estimateOverheadBytes(converter),
          digest,
          refusals.listRefusals(inodeId -> Objects.requireNonNull(pathsById.get(inodeId))));
    }
  }

  private List<Totals> writePartitions(
      PartitionFile partitions, InodeConverter converter, ChunkSink sink) throws IOException {
    AtomicInteger nextIndex = new AtomicInteger();
    int partitionCount = partitions.getPartitionCount();
    Supplier<Totals> worker =
        () -> {
          var writer = new NamespaceChunkWriter(sink);
          try {
            for (int index; (index = nextIndex.getAndIncrement()) < partitionCount; ) {
              progress.reportProgress("Converting", index, partitionCount);
              converter.writeEntries(partitions.readPartition(index), writer);
            }
            return writer.finishChunks();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          } finally {
            // After a failure, this stops the other workers.
            nextIndex.set(partitionCount);
          }
        };
    int threadCount =
        HeapBudget.limitThreadCount(
            Runtime.getRuntime().availableProcessors(), NamespaceChunkWriter.HEAP_BYTES);
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      return Stream.generate(() -> CompletableFuture.supplyAsync(worker, threads))
          .limit(threadCount)
          .toList()
          .stream()
          .map(CompletableFuture::join)
          .toList();
    } catch (CompletionException e) {
      throw new IOException("Cannot convert the image: " + Failures.describeFailure(e), e);
    }
  }

  private static Totals writeRecords(
      List<StoredRecord> tokens, PolicyTable policies, long lastBlockId, ChunkSink sink)
      throws IOException {
    List<StoredRecord> records = new ArrayList<>(tokens);
    records.add(policies.toRecord());
    records.add(new HdfsImport(lastBlockId, true).toRecord());
    records.add(StoredRecord.forFeatureLevel(FeatureLevel.LATEST));
    var writer = new NamespaceChunkWriter(sink);
    writer.addRecords(records);
    return writer.finishChunks();
  }

  private static long estimateOverheadBytes(InodeConverter converter) {
    return INODE_BYTES * converter.fileCount.sum()
        + DIRECTORY_BYTES * converter.directoryCount.sum()
        + BLOCK_BYTES * converter.blockCount.sum()
        + GROUP_BYTES * converter.groupCount.sum();
  }
}
