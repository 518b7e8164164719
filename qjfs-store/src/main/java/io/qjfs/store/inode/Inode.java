package io.qjfs.store.inode;

import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.Name;
import org.jspecify.annotations.Nullable;

/**
 * Reusable flyweight that a {@link NamespaceView} loads. It holds a copy, so it stays valid until
 * it is loaded again, even after the read has ended. Not thread-safe.
 */
public final class Inode {
  private static final InodeAttributes NO_ATTRIBUTES = new InodeAttributes("", "", 0, 0, 0);

  public final Name name = new Name();
  public final BlockList blocks = new BlockList();
  final BlockListCodec blockCodec = new BlockListCodec(blocks);

  /** An {@link EntryType}. */
  public int type;

  public int parent;
  public int directory;
  public int childCount;
  public long id;
  public long modificationTime;
  public long accessTime;
  public InodeAttributes attributes = NO_ATTRIBUTES;

  /** Index of {@code attributes} in the dictionary in use, or 0 if they are not in it. */
  public int attributesIndex;

  /** The extension, or the value of a generic record. */
  public byte[] extension = Bytes.EMPTY;

  // Meaningful only while type is OPEN_FILE.
  public byte[] holder = Bytes.EMPTY;
  public byte[] clientMachine = Bytes.EMPTY;
  public @Nullable BlockConstruction construction;

  public long getId() {
    return id;
  }

  public boolean isDirectory() {
    return type == EntryType.DIRECTORY;
  }

  /** Returns this directory's number, or {@link NamespaceView#NO_DIRECTORY} for a file. */
  public int getDirectory() {
    return isDirectory() ? directory : NamespaceView.NO_DIRECTORY;
  }

  /** Returns the parent's directory number. */
  public int getParent() {
    return parent;
  }

  /** Returns a copy of the name. */
  public byte[] getName() {
    return name.toArray();
  }

  /** Returns the internal buffer whose first {@link #getNameLength} bytes are the name. */
  public byte[] getNameBuffer() {
    return name.bytes;
  }

  public int getNameLength() {
    return name.length;
  }

  /** Returns the number of children, or 0 for a file. */
  public int getChildCount() {
    return isDirectory() ? childCount : 0;
  }

  public InodeAttributes getAttributes() {
    return attributes;
  }

  public long getModificationTime() {
    return modificationTime;
  }

  public long getAccessTime() {
    return accessTime;
  }

  public boolean hasExtension() {
    return extension.length != 0;
  }

  /** Returns the extension, empty if absent. The caller may keep the array but not modify it. */
  public byte[] getExtension() {
    return extension;
  }

  /** Returns the sum of the recorded lengths of all blocks, or 0 for a directory. */
  public long getLength() {
    return blocks.getTotalLength();
  }

  /** Returns the bytes on all storage nodes, with an incomplete last block counted as full. */
  public long getSpaceConsumed() {
    int completeCount = blocks.getBlockCount();
    long completeLength = getLength();
    long space = 0;
    if (getConstruction() != null) {
      long lastLength = blocks.getLength(--completeCount);
      completeLength -= lastLength;
      space = attributes.computeBlockSpace(lastLength, false);
    }
    if (!attributes.isStriped()) {
      return space + completeLength * attributes.getReplication();
    }
    for (int index = 0; index < completeCount; index++) {
      space += attributes.computeBlockSpace(blocks.getLength(index), true);
    }
    return space;
  }

  public int getBlockCount() {
    return blocks.getBlockCount();
  }

  public long getBlockId(int index) {
    return blocks.getBlockId(index);
  }

  public long getBlockGenerationStamp(int index) {
    return blocks.getGenerationStamp(index);
  }

  public long getBlockLength(int index) {
    return blocks.getLength(index);
  }

  public boolean isOpen() {
    return type == EntryType.OPEN_FILE;
  }

  /** Returns the lease holder, empty unless open. The caller must not modify the array. */
  public byte[] getHolder() {
    return isOpen() ? holder : Bytes.EMPTY;
  }

  /** Returns the holder's host, empty unless open. The caller must not modify the array. */
  public byte[] getClientMachine() {
    return isOpen() ? clientMachine : Bytes.EMPTY;
  }

  /** Returns the state of the last block, or null if every block is complete. */
  public @Nullable BlockConstruction getConstruction() {
    return isOpen() ? construction : null;
  }

  public void copyFrom(Inode other) {
    name.copyFrom(other.name);
    type = other.type;
    parent = other.parent;
    directory = other.directory;
    childCount = other.childCount;
    id = other.id;
    modificationTime = other.modificationTime;
    accessTime = other.accessTime;
    attributes = other.attributes;
    attributesIndex = other.attributesIndex;
    extension = other.extension;
    holder = other.holder;
    clientMachine = other.clientMachine;
    construction = other.construction;
    blocks.clear();
    for (int index = 0; index < other.getBlockCount(); index++) {
      blocks.addBlock(
          other.getBlockId(index),
          other.getBlockGenerationStamp(index),
          other.getBlockLength(index));
    }
  }

  /** Returns whether this is a closed file, and not the metadata entry of a directory. */
  public boolean isClosedFileEntry() {
    return type == EntryType.FILE && name.length > 0;
  }

  /** Turns a directory into the {@code DirectoryRow metadata entry} that holds its fields. */
  public void convertToMetadataEntry() {
    type = EntryType.FILE;
    parent = directory;
    name.setLength(0);
    blocks.clear();
  }
}
