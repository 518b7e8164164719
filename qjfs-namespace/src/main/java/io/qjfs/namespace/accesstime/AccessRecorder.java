package io.qjfs.namespace.accesstime;

import io.qjfs.store.inode.Inode;
import org.jspecify.annotations.Nullable;

/** Passes the read files whose access time is outdated to a queue. Thread-safe. */
public final class AccessRecorder {
  private record Rule(AccessQueue queue, long cutoffMillis) {}

  private volatile @Nullable Rule rule;

  /** From now on, records the files whose access time is below {@code cutoffMillis}. */
  public void startRecording(AccessQueue queue, long cutoffMillis) {
    rule = new Rule(queue, cutoffMillis);
  }

  public void stopRecording() {
    rule = null;
  }

  /** {@code file} was loaded with its name. */
  public void recordRead(Inode file) {
    Rule current = rule;
    if (current != null && file.getAccessTime() < current.cutoffMillis()) {
      current.queue().addFile(file, current.cutoffMillis());
    }
  }
}
