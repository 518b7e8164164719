package io.qjfs.store.inode;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;

/**
 * Totals of a subtree.
 *
 * @param fileCount files in the subtree
 * @param directoryCount directories in the subtree, including its root
 * @param length sum of the file lengths
 * @param spaceConsumed sum of {@link Inode#getSpaceConsumed}
 */
public record Summary(long fileCount, long directoryCount, long length, long spaceConsumed) {
  public static final Summary ZERO = new Summary(0, 0, 0, 0);
  public static final Summary ONE_DIRECTORY = new Summary(0, 1, 0, 0);

  public Summary add(Summary other) {
    return new Summary(
        fileCount + other.fileCount,
        directoryCount + other.directoryCount,
        length + other.length,
        spaceConsumed + other.spaceConsumed);
  }

  public Summary negate() {
    return new Summary(-fileCount, -directoryCount, -length, -spaceConsumed);
  }

  public static Summary readFrom(ByteReader input) {
    return new Summary(
        input.readVarint(), input.readVarint(), input.readVarint(), input.readVarint());
  }

  public void writeTo(ByteWriter output) {
    output.writeVarint(fileCount);
    output.writeVarint(directoryCount);
    output.writeVarint(length);
    output.writeVarint(spaceConsumed);
  }
}
