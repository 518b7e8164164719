package io.qjfs.hdfsimport;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.IntArrayList;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeSection.INode;

/**
 * A temporary file that groups inodes by ranges of directory numbers, each of which fits in memory.
 * An image has its inodes in hash order. Any thread may read once all entries are added.
 */
final class PartitionFile implements Closeable {
  /**
   * An inode, either as a child of {@code directory} or as that directory itself.
   *
   * @param ownNumber the inode's directory number, or {@link NamespaceView#NO_DIRECTORY}
   */
  record Entry(int directory, int ownNumber, INode inode) {
    boolean isChild() {
      return directory != ownNumber;
    }
  }

  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int BUFFER_BYTES = 64 << 10;

  private record Extent(long offset, int lengthBytes) {}

  private static final class Partition {
    final List<Extent> extents = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    long entryCount;
  }

  private final FileChannel file;
  private final AtomicLong sizeBytes = new AtomicLong();
  private final int entriesPerPartition;
  private final List<Partition> partitions = new ArrayList<>(List.of(new Partition()));
  private final IntArrayList partitionsByDirectory = new IntArrayList();

  PartitionFile(Path temporaryDirectory, int entriesPerPartition) throws IOException {
    this.entriesPerPartition = entriesPerPartition;
    // Unlinked at once, so that a killed process leaves nothing.
    file =
        FileChannel.open(
            Files.createTempFile(temporaryDirectory, "qjfs-import-", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Assigns a directory to a partition unless it has one. Call it in the order of the numbers. */
  void addDirectory(int directory, int childCount) {
    while (partitionsByDirectory.size() <= directory) {
      if (partitions.getLast().entryCount >= entriesPerPartition) {
        partitions.add(new Partition());
      }
      partitions.getLast().entryCount += 1L + childCount;
      partitionsByDirectory.addInt(partitions.size() - 1);
    }
  }

  /** Thread-safe while no directory is added. */
  void addEntry(int directory, int ownNumber, byte[] inode) {
    Partition partition = partitions.get(partitionsByDirectory.getInt(directory));
    int lengthBytes = HEADER_BYTES + inode.length;
    synchronized (partition) {
      if (partition.buffer.remaining() < lengthBytes) {
        ByteBuffer buffer = partition.buffer.flip();
        partition.extents.add(writeExtent(buffer));
        int capacity = Math.max(BUFFER_BYTES, lengthBytes);
        partition.buffer =
            buffer.capacity() == capacity ? buffer.clear() : ByteBuffer.allocate(capacity);
      }
      partition.buffer.putInt(directory).putInt(ownNumber).putInt(inode.length).put(inode);
    }
  }

  private Extent writeExtent(ByteBuffer buffer) {
    var extent = new Extent(sizeBytes.getAndAdd(buffer.remaining()), buffer.remaining());
    try {
      while (buffer.hasRemaining()) {
        file.write(buffer, extent.offset() + buffer.position());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "Cannot write to the temporary directory: " + e.getMessage(), e);
    }
    return extent;
  }

  int getPartitionCount() {
    return partitions.size();
  }

  List<Entry> readPartition(int index) throws IOException {
    Partition partition = partitions.get(index);
    List<Entry> entries = new ArrayList<>();
    for (Extent extent : partition.extents) {
      ByteBuffer buffer = ByteBuffer.allocate(extent.lengthBytes());
      while (buffer.hasRemaining()) {
        if (file.read(buffer, extent.offset() + buffer.position()) < 0) {
          throw new EOFException("The temporary file ends within " + extent);
        }
      }
      parseEntries(buffer.flip(), entries);
    }
    parseEntries(partition.buffer.duplicate().flip(), entries);
    return entries;
  }

  private static void parseEntries(ByteBuffer buffer, List<Entry> entries) throws IOException {
    while (buffer.hasRemaining()) {
      int directory = buffer.getInt();
      int ownNumber = buffer.getInt();
      int lengthBytes = buffer.getInt();
      INode inode = INode.parseFrom(buffer.slice(buffer.position(), lengthBytes));
      buffer.position(buffer.position() + lengthBytes);
      entries.add(new Entry(directory, ownNumber, inode));
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
