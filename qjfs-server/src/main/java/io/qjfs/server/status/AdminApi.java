package io.qjfs.server.status;

import io.qjfs.namespace.lease.BlockedRecovery;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Paths and messages of the administration endpoints. Journal servers serve the first two. */
public final class AdminApi {
  /** Replies with {@link NamespaceServerStatus} or {@link JournalProcessStatus}. */
  public static final String STATUS_PATH = "/status";

  /** Reads the configuration and the certificates again. Replies with {@code LiveConfig.Reload}. */
  public static final String RELOAD_PATH = "/reload";

  /** On the active: takes a {@link FailoverRequest}, and replies once the successor is active. */
  public static final String FAILOVER_PATH = "/failover";

  /** Tells a standby that another one is about to take over. Replies with its status. */
  public static final String HANDOVER_NOTICE_PATH = "/handover-notice";

  /** Writes a checkpoint and replies with its {@code CheckpointInfo}. */
  public static final String CHECKPOINT_PATH = "/checkpoint";

  /** Stores the server's image and replies with its {@code CheckpointInfo}. */
  public static final String IMAGE_PATH = "/image";

  /** On the active: replies with a {@link FinalizeReply}. */
  public static final String FINALIZE_IMPORT_PATH = "/finalize-import";

  /** Takes a {@link TopRequest} and replies with a {@link TopReply}. */
  public static final String TOP_PATH = "/top";

  /** From feature level 1 on: takes the entries of another namespace server's AccessQueue. */
  public static final String ACCESS_TIMES_PATH = "/access-times";

  /** Recomputes the digest and replies with a {@link VerifyReply}. */
  public static final String VERIFY_PATH = "/verify";

  /**
   * Overrides a digest mismatch and a missing claim quorum. Takes an {@link OverrideRequest}, and
   * replies with an {@link OverrideReply}.
   */
  public static final String FORCE_CLAIM_PATH = "/force-claim";

  /** On the active: takes a {@link RecoveryRequest} and replies with a {@link RecoveryReply}. */
  public static final String FORCE_RECOVERY_PATH = "/force-recovery";

  /** On the active: takes a {@code MemberChange} and replies with a {@link MemberReply}. */
  public static final String MEMBERS_PATH = "/members";

  /** The change is committed once {@code waitReason} is null. */
  public record MemberReply(@Nullable String waitReason, List<String> memberIds) {}

  /** Selects the overdue block recoveries at or below {@code path}. */
  public record RecoveryRequest(String path, boolean acceptsDataLoss) {}

  /** Unless {@code isComplete}, further files may match. */
  public record RecoveryReply(List<BlockedRecovery> files, boolean isComplete) {}

  /** A null target selects the most caught-up standby. */
  public record FailoverRequest(@Nullable String target) {}

  /** Names the new active. */
  public record FailoverReply(String activeId) {}

  /** The server's state is intact if both digests are equal. */
  public record VerifyReply(long txid, long journaledDigest, long recomputedDigest) {}

  /** Names the servers whose data the operator gives up. */
  public record OverrideRequest(Set<String> excludedIds) {
    public OverrideRequest {
      excludedIds = Objects.requireNonNullElse(excludedIds, Set.of());
    }
  }

  /** Lists the conditions that existed and were overridden. */
  public record OverrideReply(boolean ignoredDigestMismatch, boolean forcedClaimQuorum) {}

  private AdminApi() {}

  /** The reply of {@link #FINALIZE_IMPORT_PATH}. */
  public record FinalizeReply(boolean wasPending) {}

  /** The request of {@link #TOP_PATH}. */
  public record TopRequest(int seconds) {}

  /** The calls that ended during a sample: all by user and method, and some by user and job. */
  public record TopReply(List<CallLoad> loads, List<CallLoad> jobLoads) {}

  /** A group of calls. {@code job} stems from their caller context. */
  public record CallLoad(
      String user,
      String method,
      String job,
      long callCount,
      long errorCount,
      long totalLatencyMicros) {
    /** The value of a field by which the calls are not grouped. */
    public static final String ALL = "*";
  }
}
