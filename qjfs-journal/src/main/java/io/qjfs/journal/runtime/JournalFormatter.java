package io.qjfs.journal.runtime;

import io.qjfs.journal.storage.PersistentState;
import io.qjfs.journal.storage.StateFile;
import java.io.IOException;
import java.nio.file.Path;

/** Creates the journal of a new cluster. */
public final class JournalFormatter {
  private JournalFormatter() {}

  /** Creates an empty log that starts after txid 0. Refuses to overwrite a journal. */
  public static void format(Path directory, String clusterId) throws IOException {
    format(directory, clusterId, PersistentState.createEmpty(0, false));
  }

  /** Creates an empty log with the given state. */
  public static void format(Path directory, String clusterId, PersistentState state)
      throws IOException {
    StateFile.formatDisk(DirectoryDisk.create(directory), clusterId, state);
  }
}
