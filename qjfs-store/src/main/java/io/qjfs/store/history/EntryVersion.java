package io.qjfs.store.history;

import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.Summary;

/**
 * What a name in a directory was before its first change in a {@link DirectoryVersion}.
 *
 * @param inodeId 0 if the name was unused
 * @param directory the number of a subdirectory, otherwise {@link NamespaceView#NO_DIRECTORY}
 * @param fileImage the encoded {@link FileImage} of a file, otherwise empty
 * @param charge what the entry adds to the {@link SnapshotUsage#removed} of its directory
 */
public record EntryVersion(
    long inodeId, int directory, byte[] fileImage, Removal removal, Summary charge) {
  public static final EntryVersion ABSENT =
      new EntryVersion(0, NO_DIRECTORY, Bytes.EMPTY, Removal.NONE, Summary.ZERO);

  /** How the inode has lost this name. The ordinals are stored. */
  public enum Removal {
    NONE,
    MOVED,
    DELETED
  }

  public boolean isAbsent() {
    return inodeId == 0;
  }

  public boolean isFile() {
    return fileImage.length > 0;
  }

  public DirectoryId getDirectoryId() {
    return new DirectoryId(inodeId, directory);
  }

  public EntryVersion withRemoval(Removal newRemoval, Summary newCharge) {
    return new EntryVersion(inodeId, directory, fileImage, newRemoval, newCharge);
  }

  public static EntryVersion fromBytes(byte[] value) {
    if (value.length == 0) {
      return ABSENT;
    }
    ByteReader input = HistoryKeys.openValue(value);
    return new EntryVersion(
        input.readVarint(),
        input.readBoundedInt("directory", Integer.MAX_VALUE),
        input.readByteString(),
        Removal.values()[input.readBoundedInt("removal", Removal.DELETED.ordinal())],
        Summary.readFrom(input));
  }

  public byte[] toBytes() {
    if (isAbsent()) {
      return Bytes.EMPTY;
    }
    var output = new ByteWriter();
    output.writeVarint(inodeId);
    output.writeVarint(directory);
    output.writeByteString(fileImage);
    output.writeVarint(removal.ordinal());
    charge.writeTo(output);
    return output.toArray();
  }
}
