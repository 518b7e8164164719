package io.qjfs.namespace.fsck;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.namespace.subtree.VisitedDirectory;
import io.qjfs.store.inode.Inode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one slice, in reusable arrays. Objects for each entry would make a check of
 * healthy files allocate a gigabyte per second. Not thread-safe.
 */
final class EntryBatch {
  private static final class Header {
    @Nullable VisitedDirectory parent;
    int nameStart;
    int nameLength;
    int blockStart;
    int blockEnd;
    boolean isDirectory;
    boolean isOpen;
    long length;
    int replication;
  }

  private final String rootPath;
  private final List<Header> headers = new ArrayList<>();
  private final ExpandableArrayBuffer names = new ExpandableArrayBuffer();
  private final LongArrayList blockIds = new LongArrayList();
  private final LongArrayList generationStamps = new LongArrayList();
  private final LongArrayList blockLengths = new LongArrayList();
  private int entryCount;
  private int nameBytes;

  EntryBatch(String rootPath) {
    this.rootPath = rootPath;
  }

  /** {@code parent} is null for the inode at {@code rootPath}. */
  void addEntry(@Nullable VisitedDirectory parent, Inode inode) {
    if (entryCount == headers.size()) {
      headers.add(new Header());
    }
    Header header = headers.get(entryCount++);
    header.parent = parent;
    header.nameStart = nameBytes;
    header.nameLength = inode.getNameLength();
    names.putBytes(nameBytes, inode.getNameBuffer(), 0, header.nameLength);
    nameBytes += header.nameLength;
    header.isDirectory = inode.isDirectory();
    header.isOpen = !header.isDirectory && inode.isOpen();
    header.length = header.isDirectory ? 0 : inode.getLength();
    header.replication = inode.getAttributes().getReplication();
    header.blockStart = blockIds.size();
    for (int index = 0; !header.isDirectory && index < inode.getBlockCount(); index++) {
      blockIds.addLong(inode.getBlockId(index));
      generationStamps.addLong(inode.getBlockGenerationStamp(index));
      blockLengths.addLong(inode.getBlockLength(index));
    }
    header.blockEnd = blockIds.size();
  }

  long[] getBlockIds() {
    return blockIds.toLongArray();
  }

  /**
   * Counts the entries that need no line in {@code report}, passes on the others, and empties this
   * batch.
   *
   * @param healthyBlocks indexes of {@link #getBlockIds}
   */
  void drainEntries(BitSet healthyBlocks, FsckReport report, Consumer<FsckEntry> consumer) {
    for (Header header : headers.subList(0, entryCount)) {
      if (report.isOrdered() || header.isOpen || !isHealthy(header, healthyBlocks)) {
        consumer.accept(copyEntry(header, healthyBlocks));
      } else if (header.isDirectory) {
        report.countDirectory();
      } else {
        report.countHealthyFile(header.length, header.blockEnd - header.blockStart);
      }
    }
    entryCount = 0;
    nameBytes = 0;
    blockIds.clear();
    generationStamps.clear();
    blockLengths.clear();
  }

  private static boolean isHealthy(Header header, BitSet healthyBlocks) {
    for (int index = header.blockStart; index < header.blockEnd; index++) {
      if (!healthyBlocks.get(index)) {
        return false;
      }
    }
    return true;
  }

  private FsckEntry copyEntry(Header header, BitSet healthyBlocks) {
    List<FsckEntry.Block> blocks = new ArrayList<>(header.blockEnd - header.blockStart);
    for (int index = header.blockStart; index < header.blockEnd; index++) {
      blocks.add(
          new FsckEntry.Block(
              blockIds.getLong(index),
              generationStamps.getLong(index),
              blockLengths.getLong(index),
              healthyBlocks.get(index)));
    }
    VisitedDirectory parent = header.parent;
    String name = new String(names.byteArray(), header.nameStart, header.nameLength, UTF_8);
    return new FsckEntry(
        () -> parent == null ? rootPath : parent.formatPath(name),
        header.isDirectory,
        header.isOpen,
        header.length,
        header.replication,
        blocks);
  }
}
