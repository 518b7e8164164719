package io.qjfs.checkpoint;

import java.io.IOException;

/** A checkpoint is truncated or fails a checksum. */
public final class DamagedCheckpointException extends IOException {
  public DamagedCheckpointException(Object source, String problem) {
    super("Damaged checkpoint " + source + ": " + problem);
  }
}
