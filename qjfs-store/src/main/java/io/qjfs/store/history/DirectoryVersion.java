package io.qjfs.store.history;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.inode.EntryType;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.inode.Summary;
import java.util.List;

/**
 * A directory before the first change in its subtree after a snapshot. It serves the snapshots up
 * to {@code label} that no earlier version serves.
 *
 * @param location the name is empty until the directory is moved or removed
 * @param entries the {@link EntryVersion} of each name that has changed before the next version
 * @param snapshots those that contain the directory, up to {@code label}
 * @param fields the result of {@link #encodeFields}
 */
public record DirectoryVersion(
    DirectoryId directory,
    long label,
    InodeLocation location,
    NameTable entries,
    List<SnapshotRange> snapshots,
    byte[] fields) {

  public static byte[] encodeFields(Inode directory, Summary summary) {
    var output = new ByteWriter();
    summary.writeTo(output);
    output.writeVarint(directory.childCount);
    output.writeByteString(directory.attributes.encoding);
    output.writeVarint(directory.modificationTime);
    output.writeVarint(directory.accessTime);
    output.writeByteString(directory.extension);
    return output.toArray();
  }

  public Summary getSummary() {
    return Summary.readFrom(HistoryKeys.openValue(fields));
  }

  /** Sets every field of {@code result} but its name and its parent. */
  void copyTo(Inode result) {
    ByteReader input = HistoryKeys.openValue(fields);
    Summary _ = Summary.readFrom(input);
    result.type = EntryType.DIRECTORY;
    result.id = directory.inodeId();
    result.directory = directory.number();
    result.childCount = input.readBoundedInt("childCount", Integer.MAX_VALUE);
    byte[] attributes = input.readByteString();
    result.attributes = InodeAttributes.decodeAttributes(attributes, 0, attributes.length);
    result.modificationTime = input.readVarint();
    result.accessTime = input.readVarint();
    result.extension = input.readByteString();
    result.blocks.clear();
  }

  public DirectoryVersion withName(byte[] name) {
    return new DirectoryVersion(
        directory, label, new InodeLocation(location.parent(), name), entries, snapshots, fields);
  }

  static DirectoryVersion fromRecord(byte[] key, byte[] value) {
    ByteReader input = HistoryKeys.openValue(value);
    return new DirectoryVersion(
        new DirectoryId(
            HistoryKeys.decodeNumber(key, 0), input.readBoundedInt("directory", Integer.MAX_VALUE)),
        HistoryKeys.decodeNumber(key, 1),
        InodeLocation.readFrom(input),
        new NameTable(input.readVarint()),
        SnapshotRange.readList(input),
        input.readByteString());
  }

  public byte[] getKey() {
    return HistoryKeys.encodeKey(directory.inodeId(), label);
  }

  public void writeTo(RecordWriter records) {
    var output = new ByteWriter();
    output.writeVarint(directory.number());
    location.writeTo(output);
    output.writeVarint(entries.id());
    SnapshotRange.writeList(snapshots, output);
    output.writeByteString(fields);
    records.putRecord(RecordType.DIRECTORY_VERSION, getKey(), output.toArray());
  }
}
