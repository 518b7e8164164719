package io.qjfs.journal.io;

import java.io.IOException;
import java.util.List;

/**
 * One directory with POSIX semantics. Creation, renaming and deletion are durable only after {@link
 * #syncDirectory}. Methods block; different files may be used from different threads.
 */
public interface Disk {
  /** Returns the names of all files, in any order. */
  List<String> listFiles() throws IOException;

  /** Opens an existing file for reading. */
  DiskFile openForReading(String name) throws IOException;

  /** Opens a file for reading and writing, and creates it if it is missing. */
  DiskFile openForWriting(String name) throws IOException;

  /** Renames atomically, replacing {@code targetName}. */
  void renameFile(String sourceName, String targetName) throws IOException;

  /** Adds the hard link {@code linkName}, which must not exist. */
  void linkFile(String name, String linkName) throws IOException;

  /** Deletes a file if it exists. */
  void deleteFile(String name) throws IOException;

  /** Makes the directory entries durable. */
  void syncDirectory() throws IOException;
}
