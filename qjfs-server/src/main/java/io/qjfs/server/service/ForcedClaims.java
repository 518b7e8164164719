package io.qjfs.server.service;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.admin.AdminException;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.checkpoint.CheckpointLoader;
import io.qjfs.server.checkpoint.Checkpointer;
import io.qjfs.server.checkpoint.CopyRound;
import io.qjfs.server.checkpoint.CopyTargets;
import io.qjfs.server.checkpoint.RebuildRequests;
import io.qjfs.server.status.AdminApi.OverrideReply;
import io.qjfs.server.status.ForcedClaimPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** Executes the operator's override of the claim quorum. */
public record ForcedClaims(
    CheckpointLoader loader,
    Checkpointer checkpointer,
    CopyTargets targets,
    RebuildRequests rebuildRequests) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Returns which overrides were needed and are now enabled. Blocks. */
  public OverrideReply forceClaim(NamespaceService service, Set<String> excludedIds)
      throws IOException {
    JournalStatus journal = service.callJournal(JournalClient::getStatus);
    if (journal.claimObstacle() == null) {
      return new OverrideReply(service.ignoreDigestMismatch(), false);
    }
    var plan = ForcedClaimPlan.createPlan(targets.getLocalId(), journal, Map.of(), excludedIds);
    if (!plan.refusalReasons().isEmpty()) {
      throw new AdminException(AdminException.CONFLICT, String.join(" ", plan.refusalReasons()));
    }
    LogPosition newest = loader.findNewestCheckpoint(excludedIds).orElse(LogPosition.ORIGIN);
    if (newest.isAheadOf(plan.position())) {
      long incarnation = plan.position().getIncarnation();
      if (incarnation > 0 && newest.getIncarnation() > incarnation) {
        throw new AdminException(
            AdminException.CONFLICT,
            "A checkpoint at epoch %d and txid %d is from another forced claim than the data of %s, and either may be current. Find it with qjfs inspect. Exclude its servers, or start the others with empty directories."
                .formatted(newest.epoch(), newest.txid(), plan.sourceId()));
      }
      rebuildRequests.requestCheckpoint(newest);
      throw new AdminException(
          AdminException.UNAVAILABLE,
          "A checkpoint at txid %d is more recent than every log, so %s is loading it. Repeat the command afterwards."
              .formatted(newest.txid(), targets.getLocalId()));
    }
    // A checkpoint needs an accepted digest, but a refused request must leave the mismatch.
    boolean hadDigestMismatch = service.ignoreDigestMismatch();
    long checkpointTxid = saveState(service);
    return new OverrideReply(
        hadDigestMismatch,
        service.callJournal(client -> client.forceClaim(excludedIds, checkpointTxid)));
  }

  /**
   * Stores f + 1 copies of the state, because it may be in no log, and the claim may roll back
   * every other checkpoint.
   */
  private long saveState(NamespaceService service) throws IOException {
    CheckpointInfo checkpoint = checkpointer.writeCheckpoint(service.getSnapshots());
    CopyRound round = new CopyRound(targets, checkpoint);
    CopyRound.Result result = round.advanceRound(service.getJournalStatus());
    while (result == CopyRound.Result.PENDING) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      result = round.advanceRound(service.getJournalStatus());
    }
    if (result != CopyRound.Result.CONFIRMED) {
      throw new AdminException(
          AdminException.UNAVAILABLE,
          "Too few servers stored the checkpoint at txid=%d; the log of %s has their errors"
              .formatted(checkpoint.txid(), targets.getLocalId()));
    }
    return checkpoint.txid();
  }
}
