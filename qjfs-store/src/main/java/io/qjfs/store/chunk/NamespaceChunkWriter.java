package io.qjfs.store.chunk;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.FeatureLevel;
import io.qjfs.store.encoding.AdmissionFilter;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.Dictionary;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.NameTemplates;
import io.qjfs.store.encoding.SharedExtensions;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.Digests;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.ValueCodec;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.Tables;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Writes checkpoint chunks without a store. Not thread-safe: use one per thread, then pass all
 * their totals to {@link #writeHeader}.
 *
 * <p>Every directory is begun exactly once, by any writer and in any order, and is followed by its
 * children in signed-byte order. Directory numbers should be dense, starting with {@code
 * NamespaceView.ROOT_DIRECTORY}.
 */
public final class NamespaceChunkWriter {
  public static final int MAX_NAME_BYTES = Name.MAX_LENGTH;

  public static final int DEFAULT_CHUNK_BYTES = 4 << 20;

  /** Bounds the heap of one writer, whose buffer doubles when a chunk exceeds its target size. */
  public static final long HEAP_BYTES = 4L * DEFAULT_CHUNK_BYTES;

  /** The definitions for this many bytes of records precede them, so a loader can prefetch. */
  private static final int GROUP_BYTES = 16 << 10;

  private static final int MAX_LEARNED_COUNT = 1 << 17;

  /** What one writer contributes to the header chunk. */
  public record Totals(
      long recordDigest, long lastInodeId, long lastBlockId, long lastGenerationStamp) {}

  private final ChunkSink sink;
  private final int chunkBytes;
  private final ByteWriter chunk = new ByteWriter();

  /** The records that are not yet in {@code chunk}. */
  private final ByteWriter output = new ByteWriter();

  private final int version;
  private final ValueCodec codec;
  private final ChunkAttributes definedAttributes = new ChunkAttributes();
  private final ChunkNameWriter names;
  private final SharedExtensions extensions;
  private final ChunkIndexes extensionIndexes = new ChunkIndexes();
  private final AdmissionFilter filter = new AdmissionFilter();
  private final Name previousName = new Name();
  private final Inode scratch = new Inode();
  private final Counters counters = new Counters();
  private byte[] nextExtension = Bytes.EMPTY;
  private int currentDirectory;

  /** Writes the latest format, for a new cluster. */
  public NamespaceChunkWriter(ChunkSink sink) {
    this(sink, DEFAULT_CHUNK_BYTES);
  }

  NamespaceChunkWriter(ChunkSink sink, int chunkBytes) {
    this(
        sink,
        chunkBytes,
        FeatureLevel.LATEST,
        new NameTemplates(MAX_LEARNED_COUNT),
        new SharedExtensions(MAX_LEARNED_COUNT));
  }

  /**
   * Defines only the templates and extensions of {@code tables}, so that a server that loads the
   * chunks needs no more memory than their writer, whatever their order.
   */
  public NamespaceChunkWriter(ChunkSink sink, int chunkBytes, FeatureLevel level, Tables tables) {
    this(sink, chunkBytes, level, tables.nameTemplates, tables.extensions);
    filter.setEnabled(false);
  }

  private NamespaceChunkWriter(
      ChunkSink sink,
      int chunkBytes,
      FeatureLevel level,
      NameTemplates templates,
      SharedExtensions extensions) {
    version = ChunkFormat.selectVersion(level);
    codec = ChunkFormat.newCodec(version);
    names = new ChunkNameWriter(templates, filter, version);
    this.extensions = extensions;
    this.sink = sink;
    this.chunkBytes = chunkBytes;
    chunk.writeByte(version);
  }

  /** Sets the extension of the next inode of {@link #beginDirectory} or {@link #addFile}. */
  public void setNextExtension(byte[] extension) {
    nextExtension = extension;
  }

  /** Writes a directory that has {@code childCount} children in all, and makes it current. */
  public void beginDirectory(
      int directory,
      long inodeId,
      InodeAttributes attributes,
      long modificationTime,
      int childCount)
      throws IOException {
    scratch.directory = directory;
    scratch.childCount = childCount;
    setScratchFields(inodeId, attributes, modificationTime, 0);
    writeDirectory(scratch);
  }

  /**
   * Makes a directory current that is begun elsewhere, to split a large one among writers. The
   * ranges of names must not overlap, and the range after {@link #beginDirectory} is the lowest.
   */
  public void continueDirectory(int directory) throws IOException {
    flushIfFull();
    startRun(ChunkFormat.CONTINUE_DIRECTORY, directory);
  }

  /** Adds {@code directory} as the next child of the current directory. */
  public void addSubdirectory(byte[] name, int nameLength, int directory) throws IOException {
    scratch.type = EntryType.DIRECTORY;
    scratch.name.setBytes(name, 0, nameLength);
    scratch.directory = directory;
    writeEntry(scratch);
  }

  /**
   * Adds a closed file as the next child of the current directory. Its blocks are the first {@code
   * ceil(length / blockCapacity)} elements of {@code blockIds} and {@code generationStamps}.
   */
  public void addFile(
      byte[] name,
      int nameLength,
      long inodeId,
      InodeAttributes attributes,
      long modificationTime,
      long accessTime,
      long length,
      long[] blockIds,
      long[] generationStamps)
      throws IOException {
    scratch.type = EntryType.FILE;
    scratch.name.setBytes(name, 0, nameLength);
    setScratchFields(inodeId, attributes, modificationTime, accessTime);
    long blockSize = attributes.getBlockCapacity();
    for (int i = 0; i * blockSize < length; i++) {
      long blockLength = Math.min(blockSize, length - i * blockSize);
      scratch.blocks.addBlock(blockIds[i], generationStamps[i], blockLength);
      counters.raiseLastValues(0, blockIds[i], generationStamps[i]);
    }
    writeEntry(scratch);
  }

  /** Adds a closed file as the next child of the current directory. */
  public void addFile(StoredFile file) throws IOException {
    setScratchFile(file, EntryType.FILE);
    writeEntry(scratch);
  }

  /** Adds an open file. Its last block is under construction on unknown nodes. */
  public void addOpenFile(StoredFile file, byte[] holder, byte[] clientMachine) throws IOException {
    setScratchFile(file, EntryType.OPEN_FILE);
    scratch.holder = holder;
    scratch.clientMachine = clientMachine;
    scratch.construction = file.blocks().isEmpty() ? null : BlockConstruction.ofTargets();
    writeEntry(scratch);
    writeOpenFile(scratch);
    continueDirectory(currentDirectory);
  }

  /** Writes all generic records of the checkpoint. No directory is current afterwards. */
  public void addRecords(List<StoredRecord> records) throws IOException {
    continueDirectory(DirectoryRow.RECORDS_DIRECTORY);
    scratch.type = EntryType.RECORD;
    for (StoredRecord record :
        records.stream()
            .sorted(Comparator.comparing(StoredRecord::toName, Arrays::compare))
            .toList()) {
      scratch.name.setBytes(record.toName());
      scratch.extension = record.value();
      writeEntry(scratch);
    }
  }

  /** Writes the last chunk of this writer. */
  public Totals finishChunks() throws IOException {
    if (getChunkSize() > 1) {
      flushChunk();
    }
    return new Totals(
        counters.recordDigest,
        counters.lastInodeId,
        counters.lastBlockId,
        counters.lastGenerationStamp);
  }

  /** Writes the one header chunk of a checkpoint and returns the namespace digest. */
  public static long writeHeader(ChunkSink sink, Collection<Totals> writerTotals)
      throws IOException {
    Counters sum = new Counters();
    for (Totals totals : writerTotals) {
      sum.recordDigest += totals.recordDigest();
      sum.raiseLastValues(totals.lastInodeId(), totals.lastBlockId(), totals.lastGenerationStamp());
    }
    return writeHeader(sink, FeatureLevel.LATEST, sum);
  }

  public static long writeHeader(ChunkSink sink, FeatureLevel level, Counters counters)
      throws IOException {
    var header =
        new ChunkFormat.Header(
            counters.lastInodeId,
            counters.lastBlockId,
            counters.lastGenerationStamp,
            counters.detachedDirectoryCount,
            counters.computeDigest());
    ByteWriter chunk = new ByteWriter();
    chunk.writeByte(ChunkFormat.selectVersion(level));
    header.writeTo(chunk);
    sink.acceptChunk(ChunkFormat.HEADER_CHUNK, chunk.asByteBuffer());
    return header.digest();
  }

  public void writeDirectory(Inode directory) throws IOException {
    flushIfFull();
    int attributesIndex = defineAttributes(directory.attributes);
    startRun(ChunkFormat.BEGIN_DIRECTORY, directory.directory);
    output.writeVarint(directory.childCount);
    writeFileValue(directory, attributesIndex);
    counters.recordDigest += Digests.hashDirectory(directory);
  }

  /** Writes the next entry of the current directory, and sets the entry's parent to it. */
  public void writeEntry(Inode entry) throws IOException {
    if (entry.name.compareWith(previousName) <= 0) {
      throw new IllegalArgumentException(
          "Names are not in ascending order: directory=%d, previousName=%s, name=%s"
              .formatted(currentDirectory, previousName, entry.name));
    }
    if (getChunkSize() >= chunkBytes) {
      continueDirectory(currentDirectory);
    }
    if (entry.type == EntryType.FILE) {
      writeFileValue(entry, defineAttributes(entry.attributes));
    } else {
      codec.writeValue(entry, Dictionary.ABSENT, output);
    }
    names.writeName(entry.name, previousName, chunk, output);
    previousName.copyFrom(entry.name);
    entry.parent = currentDirectory;
    counters.recordDigest += Digests.hashEntry(entry);
  }

  /** Writes an open file. No entry may follow before a directory is made current again. */
  public void writeOpenFile(Inode file) throws IOException {
    flushIfFull();
    int attributesIndex = defineAttributes(file.attributes);
    output.writeByte(ChunkFormat.OPEN_FILE);
    output.writeVarint(file.parent);
    file.name.writeTo(output);
    writeFileValue(file, attributesIndex);
    ValueCodec.writeLease(file, output);
    counters.recordDigest +=
        Digests.hashOpenFile(
            Digests.hashOpenFileHeader(file), file.blocks.computeHash(), file.construction);
  }

  private void setScratchFile(StoredFile file, int entryType) {
    scratch.type = entryType;
    scratch.name.setBytes(file.name());
    setScratchFields(file.inodeId(), file.attributes(), file.modificationTime(), file.accessTime());
    for (StoredFile.Block block : file.blocks()) {
      scratch.blocks.addBlock(block.blockId(), block.generationStamp(), block.length());
      counters.raiseLastValues(0, block.blockId(), block.generationStamp());
    }
  }

  private void setScratchFields(
      long inodeId, InodeAttributes attributes, long modificationTime, long accessTime) {
    scratch.id = inodeId;
    scratch.attributes = attributes;
    scratch.modificationTime = modificationTime;
    scratch.accessTime = accessTime;
    scratch.extension = nextExtension;
    nextExtension = Bytes.EMPTY;
    scratch.blocks.clear();
    counters.raiseLastValues(inodeId, 0, 0);
  }

  private void startRun(int tag, int directory) {
    output.writeByte(tag);
    output.writeVarint(directory);
    currentDirectory = directory;
    previousName.setLength(0);
  }

  private void writeFileValue(Inode inode, int attributesIndex) {
    int extensionIndex =
        version >= ChunkFormat.DICTIONARIES_VERSION
            ? extensions.findOrAdmit(inode.extension, filter)
            : Dictionary.ABSENT;
    if (extensionIndexes.addIfAbsent(extensionIndex)) {
      chunk.writeByte(ChunkFormat.DEFINE_EXTENSION);
      chunk.writeByteString(inode.extension);
    }
    codec.writeFile(inode, attributesIndex, extensionIndexes.getChunkIndex(extensionIndex), output);
    codec.advanceBase(inode, attributesIndex);
  }

  /** Must precede the first byte of the record that uses the index. */
  private int defineAttributes(InodeAttributes attributes) {
    if (output.getSize() >= GROUP_BYTES) {
      flushGroup();
    }
    return definedAttributes.getOrAddIndex(attributes);
  }

  private void flushGroup() {
    definedAttributes.writeNewDefinitions(chunk);
    chunk.writeBytes(output.getArray(), 0, output.getSize());
    output.clear();
  }

  private int getChunkSize() {
    return chunk.getSize() + output.getSize();
  }

  private void flushIfFull() throws IOException {
    if (getChunkSize() >= chunkBytes) {
      flushChunk();
    }
  }

  private void flushChunk() throws IOException {
    flushGroup();
    sink.acceptChunk(ChunkFormat.RECORDS_CHUNK, chunk.asByteBuffer());
    chunk.clear();
    chunk.writeByte(version);
    definedAttributes.clear();
    names.clearDefinitions();
    extensionIndexes.clear();
    codec.clearBase();
  }
}
