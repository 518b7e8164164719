package io.qjfs.store.table;

import io.qjfs.common.memory.HeapShare;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.store.encoding.AdmissionFilter;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.Dictionary;
import io.qjfs.store.encoding.Hashing;
import io.qjfs.store.encoding.IdRangeBases;
import io.qjfs.store.encoding.NameTemplates;
import io.qjfs.store.encoding.SharedExtensions;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.ValueCodec;

/** The data structures that the sequencer, readers, snapshots and the loader share. */
public final class Tables implements AutoCloseable {
  public static final int ATTRIBUTES_INDEX_BITS = 19;
  public static final int MAX_ATTRIBUTES_INDEX = (1 << ATTRIBUTES_INDEX_BITS) - 1;

  /** An entry and its share of the other dictionaries take about 512 bytes. */
  public static final int MAX_DICTIONARY_SIZE =
      HeapShare.DICTIONARIES.getEntryLimit(512, MAX_ATTRIBUTES_INDEX);

  private static final long MIN_HEADROOM_BYTES = 1L << 30;

  public final RegionSource regions;
  public final NodeHeap heap;
  public final DirectoryTable directories;
  public final DirectoryHeights heights;
  public final NameTemplates nameTemplates;
  public final SharedExtensions extensions;
  public final AdmissionFilter admissionFilter = new AdmissionFilter();
  public final Dictionary<InodeAttributes> attributes;
  public final IdRangeBases rangeBases = new IdRangeBases();
  public final OpenFileTable openFiles = new OpenFileTable();
  final long memoryLimitBytes;

  /** The retired nodes that wait for the release of a restart point. Sequencer only. */
  public long restartPointBytes;

  public Tables(long memoryLimitBytes, int maxAttributesCount) {
    this(memoryLimitBytes, maxAttributesCount, RegionSource.PRIVATE);
  }

  /** {@code regions} holds the nodes and the rows. Everything else is private memory. */
  public Tables(long memoryLimitBytes, int maxAttributesCount, RegionSource regions) {
    this.regions = regions;
    this.memoryLimitBytes = memoryLimitBytes;
    // Replay and deletion continue past the limit, so the address space is larger than it.
    long capacityBytes = 2 * memoryLimitBytes + MIN_HEADROOM_BYTES;
    heap = new NodeHeap(capacityBytes, regions);
    directories = new DirectoryTable(capacityBytes, regions);
    heights = new DirectoryHeights(directories);
    nameTemplates = new NameTemplates(Math.ceilDiv(maxAttributesCount, 4));
    extensions = new SharedExtensions(Math.ceilDiv(maxAttributesCount, 4));
    attributes =
        new Dictionary<>(
            maxAttributesCount, key -> InodeAttributes.decodeAttributes(key, 0, key.length));
  }

  public ValueCodec.Dictionaries newDictionaryReaders() {
    return new ValueCodec.Dictionaries(attributes.newReader(), extensions.newReader());
  }

  /** Reads encoded attributes into {@code target}, adding them to the dictionary if possible. */
  public void readAttributes(ByteReader input, Inode target) {
    int length = input.readLength();
    int offset = input.skipBytes(length);
    byte[] bytes = input.getArray();
    long hash = Hashing.mixBytes(0, bytes, offset, length);
    target.attributesIndex = attributes.internKey(hash, bytes, offset, length);
    target.attributes =
        target.attributesIndex == Dictionary.ABSENT
            ? InodeAttributes.decodeAttributes(bytes, offset, length)
            : attributes.getValue(target.attributesIndex);
  }

  @Override
  public void close() {
    heap.close();
    rangeBases.close();
    heights.close();
    directories.close();
  }
}
