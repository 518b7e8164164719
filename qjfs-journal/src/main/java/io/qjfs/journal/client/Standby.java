package io.qjfs.journal.client;

import io.qjfs.journal.JournalEvent;

/** Tails, and becomes a candidate when the journal servers report that the lease is free. */
final class Standby implements ClientRole {
  private static final long LEASE_NOT_FREE = -1;

  private final ClientContext context;
  private boolean mustReleaseLease;
  private long minProbeId;
  private long freeSinceNanos = LEASE_NOT_FREE;

  Standby(ClientContext context) {
    this.context = context;
  }

  /** Returns the role after a failed claim or epoch: it closes all connections and backs off. */
  static Standby createAfterFailure(ClientContext context, JournalEvent cause) {
    context.countEvent(cause);
    context.claimPolicy().backOff();
    Standby standby = new Standby(context);
    standby.mustReleaseLease = true;
    return standby;
  }

  /** Returns the role after a handover: it ignores the statuses from before the release. */
  static Standby createAfterHandover(ClientContext context) {
    Standby standby = new Standby(context);
    standby.minProbeId = context.links().sendProbes();
    return standby;
  }

  @Override
  public ClientRole advance() {
    if (mustReleaseLease) {
      mustReleaseLease = false;
      context.links().reconnectAll();
    }
    ClaimPolicy policy = context.claimPolicy();
    if (!policy.isEligible() || !policy.wouldClaimSucceed(minProbeId)) {
      freeSinceNanos = LEASE_NOT_FREE;
      return this;
    }
    if (freeSinceNanos == LEASE_NOT_FREE) {
      freeSinceNanos = context.clock().getNanos();
    }
    long deferralNanos = context.getOptions().leaseTimeout().toNanos() / 2;
    if (context.peers().isPeerPreferred()
        && !context.clock().hasElapsed(freeSinceNanos, deferralNanos)) {
      return this;
    }
    return policy.isClaimDue(freeSinceNanos) ? new Candidate(context, false) : this;
  }

  @Override
  public Standby abandon() {
    return this;
  }

  @Override
  public boolean isTakeoverExpected() {
    return freeSinceNanos != LEASE_NOT_FREE;
  }
}
