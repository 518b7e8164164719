package io.qjfs.bench.generator;

import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.CheckpointWriter;
import io.qjfs.common.ChunkSink;
import io.qjfs.common.HeapBudget;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.storagesim.site.SiteParameters;
import io.qjfs.store.chunk.NamespaceChunkWriter;
import io.qjfs.store.inode.NamespaceView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Encodes a {@link SiteModel} as checkpoint chunks. Each thread has one instance. */
public final class NamespaceGenerator {
  private static final int DIRECTORIES_PER_TASK = 4096;

  private final NamespaceChunkWriter writer;
  private final SiteInode inode;
  private final byte[] name = new byte[SiteInode.MAXIMUM_NAME_LENGTH];
  private final SiteAttributes attributes;
  private long[] blockIds = new long[0];
  private long[] generationStamps = new long[0];

  private NamespaceGenerator(SiteModel model, SiteAttributes attributes, ChunkSink sink) {
    this.attributes = attributes;
    writer = new NamespaceChunkWriter(sink);
    inode = model.newInode();
  }

  /** Writes the namespace as the checkpoint at txid 0, using every core. */
  public static void writeCheckpoint(
      SiteParameters parameters, Path checkpointDirectory, String clusterId) throws IOException {
    CheckpointRepository repository = CheckpointRepository.open(checkpointDirectory, clusterId);
    try (CheckpointWriter checkpoint = repository.createWriter(0)) {
      checkpoint.commit(writeChunks(new SiteModel(parameters), checkpoint));
    }
  }

  /** Writes the namespace's chunks, using every core, and returns its digest. */
  public static long writeChunks(SiteModel model, ChunkSink sink) throws IOException {
    var attributes = new SiteAttributes();
    var nextDirectory = new AtomicLong();
    int threadCount =
        HeapBudget.limitThreadCount(
            Runtime.getRuntime().availableProcessors(), NamespaceChunkWriter.HEAP_BYTES);
    try {
      List<NamespaceChunkWriter.Totals> totals =
          IntStream.range(0, threadCount)
              .parallel()
              .mapToObj(_ -> new NamespaceGenerator(model, attributes, sink))
              .map(generator -> generator.runTasks(nextDirectory, model.getDirectoryCount()))
              .toList();
      return NamespaceChunkWriter.writeHeader(sink, totals);
    } catch (UncheckedIOException e) {
      throw new IOException("Cannot write the generated namespace: " + e.getMessage(), e);
    }
  }

  private NamespaceChunkWriter.Totals runTasks(AtomicLong nextDirectory, long directoryCount) {
    try {
      long first;
      while ((first = nextDirectory.getAndAdd(DIRECTORIES_PER_TASK)) < directoryCount) {
        long end = Math.min(first + DIRECTORIES_PER_TASK, directoryCount);
        for (long directoryIndex = first; directoryIndex < end; directoryIndex++) {
          writeDirectory(directoryIndex);
        }
      }
      return writer.finishChunks();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeDirectory(long directoryIndex) throws IOException {
    int childCount = inode.selectInode(directoryIndex).getChildCount();
    writer.setNextExtension(attributes.getExtension(inode));
    writer.beginDirectory(
        getDirectoryNumber(),
        inode.getInodeId(),
        attributes.getAttributes(inode),
        inode.getModificationTime(),
        childCount);
    for (int position = 0; position < childCount; position++) {
      int nameLength = inode.selectChild(directoryIndex, position).writeName(name, 0);
      if (inode.isDirectory()) {
        writer.addSubdirectory(name, nameLength, getDirectoryNumber());
      } else {
        writeFile(nameLength);
      }
    }
  }

  private void writeFile(int nameLength) throws IOException {
    int blockCount = inode.getBlockCount();
    if (blockIds.length < blockCount) {
      blockIds = new long[blockCount];
      generationStamps = new long[blockCount];
    }
    for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
      blockIds[blockIndex] = inode.getBlockId(blockIndex);
      generationStamps[blockIndex] = inode.getGenerationStamp(blockIndex);
    }
    writer.setNextExtension(attributes.getExtension(inode));
    writer.addFile(
        name,
        nameLength,
        inode.getInodeId(),
        attributes.getAttributes(inode),
        inode.getModificationTime(),
        inode.getAccessTime(),
        inode.getLength(),
        blockIds,
        generationStamps);
  }

  private int getDirectoryNumber() {
    return Math.toIntExact(NamespaceView.ROOT_DIRECTORY + inode.getIndex());
  }
}
