package io.qjfs.journal;

import io.qjfs.journal.protocol.LogPosition;
import java.util.Set;

/** A checkpoint, and the servers that have just confirmed it or a newer one. */
public record StoredCheckpoint(LogPosition position, Set<String> holderIds) {
  public static final StoredCheckpoint NONE = new StoredCheckpoint(LogPosition.ORIGIN, Set.of());
}
