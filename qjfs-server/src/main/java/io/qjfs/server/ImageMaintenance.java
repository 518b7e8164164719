package io.qjfs.server;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.Failures;
import io.qjfs.server.checkpoint.Checkpointer;
import io.qjfs.server.copy.ImageSchedule;
import io.qjfs.server.copy.StateCopySource;
import io.qjfs.server.copy.StoredImage;
import io.qjfs.server.failover.Readiness;
import io.qjfs.server.runtime.ServerSettings;
import io.qjfs.server.service.NamespaceService;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The periodic task that stores a server's image. */
record ImageMaintenance(StoredImage image, ImageSchedule schedule, Checkpointer checkpointer) {
  private static final Logger LOG = LoggerFactory.getLogger(ImageMaintenance.class);

  void maintainImage(NamespaceService current) {
    CheckpointInfo checkpoint = checkpointer.getLatestCheckpoint();
    if (checkpoint == null || checkpointer.isCopyUnverified() || current.hasDigestMismatch()) {
      return;
    }
    try {
      image.recordVerification();
      if (current.getReadiness() instanceof Readiness.Ready && !schedule.hasHandled(checkpoint)) {
        storeImageIfDue(current.getCopySource(), checkpoint);
      }
    } catch (IOException | RuntimeException e) {
      if (current.getSnapshots().isClosed()) {
        LOG.info("The image is not stored, because the namespace is closing");
      } else {
        LOG.warn(
            "Cannot store an image, so a cold start will be slower: {}",
            Failures.describeFailure(e));
      }
    }
  }

  private void storeImageIfDue(StateCopySource source, CheckpointInfo checkpoint)
      throws IOException {
    Optional<CheckpointInfo> previous = image.findImage();
    long usableBytes = image.getUsableBytes() + previous.map(CheckpointInfo::sizeBytes).orElse(0L);
    if (schedule.tryBeginImage(checkpoint, previous, source.getTableBytes(), usableBytes)) {
      CheckpointInfo _ = storeImage(source);
    } else if (previous.isPresent() && !ImageSchedule.isCurrent(previous.get(), checkpoint)) {
      image.deleteImage("The checkpoint is newer");
    }
  }

  CheckpointInfo storeImage(StateCopySource source) throws IOException {
    return image.writeImage(source, ServerSettings.CHECKPOINT_THREAD_COUNT);
  }
}
