package io.qjfs.store.chunk;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Hashing;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.ValueCodec;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.Tables;
import io.qjfs.store.tree.NamespacePrefetcher;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Parses one chunk that {@link NamespaceChunkWriter} writes. Not thread-safe. */
public final class ChunkDecoder {
  private static final int NO_RUN = -1;

  private final RecordVisitor builder;

  private final Tables tables;
  private final ByteWriter chunkCopy = new ByteWriter();
  private final ByteReader input = new ByteReader();
  private final ByteReader lookahead = new ByteReader();
  private final NamespacePrefetcher prefetcher;
  private final ChunkNameReader names;
  private final ValueCodec.Dictionaries dictionaries =
      new ValueCodec.Dictionaries(this::getAttributes, this::getExtension);
  private final List<byte[]> definedExtensions = new ArrayList<>();
  private final Inode inode = new Inode();
  private final Name previousName = new Name();
  private int version;
  private ValueCodec codec = new ValueCodec();
  private int currentDirectory = NO_RUN;

  // By attributes index in the chunk, which starts at 1.
  private InodeAttributes[] definedAttributes = new InodeAttributes[1];
  private int[] dictionaryIndexes = new int[1];
  private int definitionCount;

  public ChunkDecoder(Tables tables, TableBuilder builder) {
    this(tables, (RecordVisitor) builder);
  }

  ChunkDecoder(Tables tables, RecordVisitor builder) {
    this.tables = tables;
    names = new ChunkNameReader(tables.nameTemplates);
    prefetcher = new NamespacePrefetcher(tables);
    this.builder = builder;
  }

  public ChunkFormat.Header decodeHeader(ByteBuffer chunk) {
    beginChunk(chunk);
    return ChunkFormat.Header.readFrom(input);
  }

  public void decodeRecords(ByteBuffer chunk) {
    beginChunk(chunk);
    while (input.getRemainingBytes() > 0) {
      int tag = input.readByte();
      switch (tag) {
        case ChunkFormat.BEGIN_DIRECTORY -> decodeDirectory();
        case ChunkFormat.CONTINUE_DIRECTORY -> {
          beginRun();
          builder.continueDirectory(currentDirectory);
        }
        case ChunkFormat.DEFINE_ATTRIBUTES -> decodeDefinitions();
        case ChunkFormat.DEFINE_TEMPLATE -> names.readDefinition(input);
        case ChunkFormat.DEFINE_EXTENSION -> decodeExtension();
        case ChunkFormat.OPEN_FILE -> decodeOpenFile();
        default -> decodeEntry(tag);
      }
    }
    endRun();
    builder.endChunk();
  }

  private void beginChunk(ByteBuffer chunk) {
    if (chunk.hasArray()) {
      input.wrapArray(
          chunk.array(),
          chunk.arrayOffset() + chunk.position(),
          chunk.arrayOffset() + chunk.limit());
    } else {
      chunkCopy.writeBytes(chunk, chunk.position(), chunk.remaining());
      input.wrapArray(chunkCopy.getArray(), 0, chunkCopy.getSize());
    }
    version = ChunkFormat.readVersion(input);
    codec = ChunkFormat.newCodec(version);
    names.setFormatVersion(version);
    tables.admissionFilter.setEnabled(version < ChunkFormat.DICTIONARIES_VERSION);
  }

  /** Decodes a sequence of definitions, whose dictionary lookups overlap their cache misses. */
  private void decodeDefinitions() {
    lookahead.wrapArray(
        input.getArray(), input.getPosition(), input.getPosition() + input.getRemainingBytes());
    do {
      int length = lookahead.readLength();
      prefetcher.addAttributesHash(
          Hashing.mixBytes(0, input.getArray(), lookahead.skipBytes(length), length));
    } while (lookahead.skipByteIfEqual(ChunkFormat.DEFINE_ATTRIBUTES));
    prefetcher.prefetchAll();
    do {
      tables.readAttributes(input, inode);
      if (++definitionCount == dictionaryIndexes.length) {
        definedAttributes = Arrays.copyOf(definedAttributes, 2 * definitionCount);
        dictionaryIndexes = Arrays.copyOf(dictionaryIndexes, 2 * definitionCount);
      }
      definedAttributes[definitionCount] = inode.attributes;
      dictionaryIndexes[definitionCount] = inode.attributesIndex;
    } while (input.skipByteIfEqual(ChunkFormat.DEFINE_ATTRIBUTES));
  }

  private void decodeExtension() {
    if (version < ChunkFormat.DICTIONARIES_VERSION) {
      throw new StoreFormatException("Unexpected extension definition: version=" + version);
    }
    definedExtensions.add(input.readByteString());
    tables.extensions.internExtension(definedExtensions.getLast());
  }

  private void beginRun() {
    endRun();
    currentDirectory = readDirectoryNumber();
    previousName.setLength(0);
  }

  private void endRun() {
    if (currentDirectory != NO_RUN) {
      builder.endRun();
      currentDirectory = NO_RUN;
    }
  }

  private void decodeDirectory() {
    beginRun();
    inode.childCount = input.readBoundedInt("childCount", Integer.MAX_VALUE);
    readFileValue();
    inode.directory = currentDirectory;
    builder.beginDirectory(inode);
  }

  private void decodeEntry(int flags) {
    boolean isRecord = (flags & EntryType.MASK) == EntryType.RECORD;
    if (flags >= ChunkFormat.BEGIN_DIRECTORY
        || currentDirectory == NO_RUN
        || isRecord != (currentDirectory == DirectoryRow.RECORDS_DIRECTORY)) {
      throw new StoreFormatException(
          "Unexpected record: tag=%d, directory=%d".formatted(flags, currentDirectory));
    }
    readValue(flags);
    readEntryName(inode.name);
    inode.parent = currentDirectory;
    builder.addEntry(inode);
  }

  private void decodeOpenFile() {
    endRun();
    inode.parent = readDirectoryNumber();
    inode.name.readFrom(input);
    readFileValue();
    ValueCodec.readLease(input, inode);
    builder.addOpenFile(inode);
  }

  private void readFileValue() {
    int flags = input.readByte();
    if ((flags & EntryType.MASK) != EntryType.FILE) {
      throw new StoreFormatException("Expected a file value: flags=" + flags);
    }
    readValue(flags);
  }

  private void readValue(int flags) {
    codec.readValue(flags, input, dictionaries, inode);
    if (inode.type == EntryType.FILE) {
      codec.advanceBase(inode, inode.attributesIndex);
      inode.attributesIndex = dictionaryIndexes[inode.attributesIndex];
    }
  }

  private void readEntryName(Name name) {
    names.readName(input, previousName, name);
    if (name.compareWith(previousName) <= 0) {
      throw new StoreFormatException(
          "Names are not in ascending order: directory=" + currentDirectory);
    }
    previousName.copyFrom(name);
  }

  private int readDirectoryNumber() {
    return input.readBoundedInt("directory", tables.directories.getMaxDirectory());
  }

  private InodeAttributes getAttributes(int index) {
    if (index < 1 || index > definitionCount) {
      throw new StoreFormatException("Attributes are not defined: index=" + index);
    }
    return definedAttributes[index];
  }

  private byte[] getExtension(int index) {
    if (index < 1 || index > definedExtensions.size()) {
      throw new StoreFormatException("Extension is not defined: index=" + index);
    }
    return definedExtensions.get(index - 1);
  }
}
