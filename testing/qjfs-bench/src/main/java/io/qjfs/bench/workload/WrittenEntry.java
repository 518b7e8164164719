package io.qjfs.bench.workload;

import java.util.ArrayList;
import java.util.List;

/** A file or a directory of files that the driver wrote, and renames or deletes as a whole. */
final class WrittenEntry {
  private final boolean directory;
  private final List<WrittenFile> completeFiles = new ArrayList<>(1);
  private byte[] path;

  WrittenEntry(byte[] path, boolean directory) {
    this.path = path;
    this.directory = directory;
  }

  boolean isDirectory() {
    return directory;
  }

  byte[] getPath() {
    return path;
  }

  void setPath(byte[] path) {
    this.path = path;
  }

  List<WrittenFile> getCompleteFiles() {
    return completeFiles;
  }
}
