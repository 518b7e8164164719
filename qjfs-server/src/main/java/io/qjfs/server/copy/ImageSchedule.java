package io.qjfs.server.copy;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.Epochs;
import java.util.Optional;

/** Decides when a server stores its image: once after each new checkpoint. Not thread-safe. */
public final class ImageSchedule {
  /** A smaller checkpoint loads within seconds, and its storage nodes report as quickly. */
  private static final long MIN_CHECKPOINT_BYTES = 256L << 20;

  /** The free space that must remain beside the image, in checkpoints. */
  private static final int RESERVED_CHECKPOINT_COUNT = 3;

  private long handledTxid;

  /**
   * Returns true at most once for each checkpoint, so that a failure is not repeated.
   *
   * @param usableBytes includes the space of the previous image
   */
  public boolean tryBeginImage(
      CheckpointInfo checkpoint,
      Optional<CheckpointInfo> image,
      long tableBytes,
      long usableBytes) {
    if (hasHandled(checkpoint)) {
      return false;
    }
    handledTxid = checkpoint.txid();
    return checkpoint.sizeBytes() >= MIN_CHECKPOINT_BYTES
        && image.filter(each -> isCurrent(each, checkpoint)).isEmpty()
        && usableBytes - tableBytes >= RESERVED_CHECKPOINT_COUNT * checkpoint.sizeBytes();
  }

  /** Also true for the first checkpoint of a cluster, which has no edits before it. */
  public boolean hasHandled(CheckpointInfo checkpoint) {
    return checkpoint.txid() == handledTxid;
  }

  /** The journal may be purged up to {@code checkpoint}, so an older image is useless. */
  public static boolean isCurrent(CheckpointInfo image, CheckpointInfo checkpoint) {
    return image.txid() >= checkpoint.txid()
        && Epochs.getIncarnation(image.epoch()) == Epochs.getIncarnation(checkpoint.epoch())
        && image.identity().journalId().isCompatibleWith(checkpoint.identity().journalId());
  }
}
