package io.qjfs.store.chunk;

import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.qjfs.common.memory.NativeRegion;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.table.Tables;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.LongArrayList;

/**
 * Visits the inodes of a checkpoint with their paths, without loading it. The first pass over the
 * chunks keeps only the name and the parent of each directory. Within a pass, many threads may call
 * it.
 */
public final class CheckpointScanner implements AutoCloseable {
  /** Sizes the address space for the most directories that a store can have. */
  private static final long MEMORY_LIMIT_BYTES = 128L << 30;

  // A link is the parent's number, the length of the name and the name.
  private static final int NAME_LENGTH_OFFSET = Integer.BYTES;
  private static final int NAME_OFFSET = NAME_LENGTH_OFFSET + 1;
  private static final long NO_LINK = 0;

  /** Receives a flyweight, and a buffer that starts with the path in UTF-8. */
  @FunctionalInterface
  public interface InodeSink {
    void acceptInode(byte[] path, int pathLength, Inode inode);
  }

  /** Only its dictionaries are filled. */
  private final Tables tables = new Tables(MEMORY_LIMIT_BYTES, Tables.MAX_DICTIONARY_SIZE);

  private final NativeRegion offsetRegion = NativeRegion.reserve((1L << 31) * Long.BYTES);
  private final NativeRegion linkRegion = NativeRegion.reserve(MEMORY_LIMIT_BYTES);
  private final MemorySegment linkOffsets = offsetRegion.getSegment();
  private final MemorySegment links = linkRegion.getSegment();
  private final AtomicLong nextLinkOffset = new AtomicLong(NO_LINK + 1);

  /** The first pass. */
  public void indexDirectories(int chunkType, ByteBuffer chunk) {
    decodeChunk(chunkType, chunk, new DirectoryIndexer());
  }

  /** The second pass. It omits deleted subtrees that were not yet freed. */
  public void visitInodes(int chunkType, ByteBuffer chunk, InodeSink sink) {
    decodeChunk(chunkType, chunk, new PathResolver(sink));
  }

  @Override
  public void close() {
    tables.close();
    offsetRegion.close();
    linkRegion.close();
  }

  private void decodeChunk(int chunkType, ByteBuffer chunk, RecordVisitor visitor) {
    if (chunkType == ChunkFormat.RECORDS_CHUNK) {
      new ChunkDecoder(tables, visitor).decodeRecords(chunk);
    }
  }

  private final class DirectoryIndexer implements RecordVisitor {
    @Override
    public void beginDirectory(Inode directory) {}

    @Override
    public void continueDirectory(int directory) {}

    @Override
    public void addEntry(Inode entry) {
      if (entry.isDirectory()) {
        long offset = nextLinkOffset.getAndAdd(NAME_OFFSET + entry.name.length);
        links.set(JAVA_INT_UNALIGNED, offset, entry.parent);
        links.set(JAVA_BYTE, offset + NAME_LENGTH_OFFSET, (byte) entry.name.length);
        MemorySegment.copy(
            entry.name.bytes, 0, links, JAVA_BYTE, offset + NAME_OFFSET, entry.name.length);
        linkOffsets.setAtIndex(JAVA_LONG, entry.directory, offset);
      }
    }

    @Override
    public void addOpenFile(Inode file) {}
  }

  private final class PathResolver implements RecordVisitor {
    private static final int UNREACHABLE = -1;

    private final InodeSink sink;
    private final LongArrayList ancestorLinks = new LongArrayList();
    private byte[] path = new byte[1024];

    /** The length of the current directory's path, which is 0 for the root. */
    private int directoryLength;

    PathResolver(InodeSink sink) {
      this.sink = sink;
    }

    @Override
    public void beginDirectory(Inode directory) {
      continueDirectory(directory.directory);
      if (directoryLength != UNREACHABLE) {
        path[0] = '/';
        directory.type = EntryType.DIRECTORY;
        sink.acceptInode(path, Math.max(1, directoryLength), directory);
      }
    }

    @Override
    public void continueDirectory(int directory) {
      directoryLength = UNREACHABLE;
      ancestorLinks.clear();
      long maxDepth = nextLinkOffset.get() / NAME_OFFSET;
      for (int ancestor = directory; ancestor != ROOT_DIRECTORY; ) {
        long offset = linkOffsets.getAtIndex(JAVA_LONG, ancestor);
        if (offset == NO_LINK) {
          return;
        }
        if (ancestorLinks.size() > maxDepth) {
          throw new StoreFormatException("The ancestors form a cycle: directory=" + directory);
        }
        ancestorLinks.addLong(offset);
        ancestor = links.get(JAVA_INT_UNALIGNED, offset);
      }
      directoryLength = 0;
      for (int index = ancestorLinks.size() - 1; index >= 0; index--) {
        long offset = ancestorLinks.getLong(index);
        int nameLength = Byte.toUnsignedInt(links.get(JAVA_BYTE, offset + NAME_LENGTH_OFFSET));
        MemorySegment.copy(
            links, JAVA_BYTE, offset + NAME_OFFSET, beginName(), directoryLength + 1, nameLength);
        directoryLength += 1 + nameLength;
      }
    }

    @Override
    public void addEntry(Inode entry) {
      if (entry.type == EntryType.FILE) {
        visitFile(entry);
      }
    }

    @Override
    public void addOpenFile(Inode file) {
      continueDirectory(file.parent);
      visitFile(file);
    }

    private void visitFile(Inode file) {
      if (directoryLength != UNREACHABLE) {
        System.arraycopy(file.name.bytes, 0, beginName(), directoryLength + 1, file.name.length);
        sink.acceptInode(path, directoryLength + 1 + file.name.length, file);
      }
    }

    /** Appends a separator to the directory's path, and returns a buffer with space for a name. */
    private byte[] beginName() {
      if (directoryLength + 1 + Name.MAX_LENGTH > path.length) {
        path = Arrays.copyOf(path, 2 * path.length);
      }
      path[directoryLength] = '/';
      return path;
    }
  }
}
