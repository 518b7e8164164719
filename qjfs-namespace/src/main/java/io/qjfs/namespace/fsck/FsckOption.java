package io.qjfs.namespace.fsck;

import java.util.Locale;

/** The supported options of {@code hdfs fsck}. */
public enum FsckOption {
  FILES,
  BLOCKS,
  LOCATIONS,
  RACKS,
  OPEN_FOR_WRITE,
  INCLUDE_SNAPSHOTS,
  LIST_CORRUPT_FILE_BLOCKS;

  /** Returns the name of the query parameter that Hadoop's client sends. */
  public String getParameterName() {
    return name().replace("_", "").toLowerCase(Locale.ROOT);
  }
}
