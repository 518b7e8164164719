package io.qjfs.store.history;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import java.util.Arrays;

/**
 * A file as a snapshot has it. An open file has its synced length. The encoding refers to the
 * {@link FileHistory}, which also has the generation stamps, because an append changes them.
 */
public record FileImage(
    InodeAttributes attributes,
    long modificationTime,
    long accessTime,
    byte[] extension,
    long[] blockIds,
    long[] blockLengths) {

  /** Omits an incomplete last block without a synced byte. */
  public static FileImage fromInode(Inode file) {
    int blockCount = file.getBlockCount();
    if (file.getConstruction() != null && file.getBlockLength(blockCount - 1) == 0) {
      blockCount--;
    }
    long[] blockIds = new long[blockCount];
    long[] blockLengths = new long[blockCount];
    Arrays.setAll(blockIds, file::getBlockId);
    Arrays.setAll(blockLengths, file::getBlockLength);
    return new FileImage(
        file.attributes,
        file.modificationTime,
        file.accessTime,
        file.extension,
        blockIds,
        blockLengths);
  }

  public static FileImage fromBytes(byte[] encoded, FileHistory history) {
    ByteReader input = HistoryKeys.openValue(encoded);
    byte[] attributes = input.readByteString();
    long modificationTime = input.readVarint();
    long accessTime = modificationTime + input.readSignedVarint();
    byte[] extension = input.readByteString();
    long[] blockIds = new long[input.readLength()];
    long[] blockLengths = new long[blockIds.length];
    long blockId = history.baseBlockId;
    for (int index = 0; index < blockIds.length; index++) {
      blockId += input.readSignedVarint();
      blockIds[index] = blockId;
      blockLengths[index] = history.attributes.getBlockCapacity() - input.readSignedVarint();
    }
    return new FileImage(
        attributes.length == 0
            ? history.attributes
            : InodeAttributes.decodeAttributes(attributes, 0, attributes.length),
        modificationTime,
        accessTime,
        extension,
        blockIds,
        blockLengths);
  }

  public byte[] toBytes(FileHistory history) {
    var output = new ByteWriter();
    output.writeByteString(
        attributes.equals(history.attributes) ? Bytes.EMPTY : attributes.encoding);
    output.writeVarint(modificationTime);
    output.writeSignedVarint(accessTime - modificationTime);
    output.writeByteString(extension);
    output.writeVarint(blockIds.length);
    for (int index = 0; index < blockIds.length; index++) {
      output.writeSignedVarint(
          blockIds[index] - (index == 0 ? history.baseBlockId : blockIds[index - 1]));
      output.writeSignedVarint(history.attributes.getBlockCapacity() - blockLengths[index]);
    }
    return output.toArray();
  }
}
