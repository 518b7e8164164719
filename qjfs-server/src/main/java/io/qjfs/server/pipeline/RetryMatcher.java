package io.qjfs.server.pipeline;

import static io.qjfs.server.retry.RetryLookup.Absent.NEW_CALL;
import static io.qjfs.server.retry.RetryLookup.Absent.NEW_CLIENT;
import static io.qjfs.server.retry.RetryLookup.Absent.POSSIBLY_EVICTED;
import static io.qjfs.server.retry.RetryLookup.Absent.POSSIBLY_REUSED;

import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.server.dispatch.OutcomeCodec;
import io.qjfs.server.dispatch.PendingChange;
import io.qjfs.server.retry.ClientKey;
import io.qjfs.server.retry.RequestFingerprint;
import io.qjfs.server.retry.RetryLookup;
import io.qjfs.server.retry.RetryTable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a call repeats a recorded one. Equal IDs do not prove that: client IDs collide,
 * forked processes share them, and call IDs wrap. A call whose IDs already have another request's
 * outcome is recorded under a {@link ClientKey#deriveKey derived key}. Runs on the sequencer.
 */
final class RetryMatcher {
  /** After this service time, an identical call without a retry count may be another client's. */
  private static final long UNCOUNTED_RETRY_MILLIS = TimeUnit.MINUTES.toMillis(2);

  /** No client uses all 2^31 call IDs in less time. */
  private static final long MIN_WRAP_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** What is known about a call, and the key under which its outcome belongs. */
  record Match(ClientKey key, RetryLookup lookup) {}

  private final RetryTable table;

  /** Every outcome without a fingerprint is older. */
  private final long promotionServiceMillis;

  RetryMatcher(RetryTable table) {
    this.table = table;
    promotionServiceMillis = table.getServiceMillis();
  }

  Match matchCall(PendingChange.FromClient request, long serviceMillis) {
    ClientKey key = request.clientKey();
    RetryLookup byId = table.findCall(key, request.callId(), request.isRetry());
    if (byId == POSSIBLY_EVICTED
        && request.retryCount() <= 0
        && serviceMillis - table.getEvictionServiceMillis(key) > MIN_WRAP_MILLIS) {
      // This late, only a declared retry is likelier than a reused client ID or call ID.
      byId = NEW_CALL;
    }
    boolean isIdUnused = byId == NEW_CALL || byId == NEW_CLIENT;
    if (isIdUnused && !request.isRetry()) {
      return new Match(key, byId);
    }
    // The derived key has the later outcome, and can outlive the client's own record.
    ClientKey derivedKey = key.deriveKey(request.callId(), request.requestHash());
    RetryLookup byRequest =
        verifyLookup(table.findCall(derivedKey, request.callId(), true), request, serviceMillis);
    if (byRequest != NEW_CLIENT) {
      return new Match(derivedKey, byRequest);
    }
    RetryLookup verified = verifyLookup(byId, request, serviceMillis);
    if (verified == NEW_CALL && mayRepeatPreviousCycle(request, serviceMillis)) {
      return new Match(key, POSSIBLY_REUSED);
    }
    return isIdUnused || verified != NEW_CALL
        ? new Match(key, verified)
        : new Match(derivedKey, NEW_CLIENT);
  }

  /** Detects a retry whose client has used more than 2^30 call IDs since the first attempt. */
  private boolean mayRepeatPreviousCycle(PendingChange.FromClient request, long serviceMillis) {
    if (request.retryCount() <= 0) {
      return false;
    }
    RetryLookup.Recorded previous =
        table.findCallOfPreviousCycle(request.clientKey(), request.callId());
    return previous != null
        && verifyOutcome(previous, request, serviceMillis) instanceof RetryLookup.Recorded;
  }

  /** Returns NEW_CALL if the recorded outcome does not answer the request. */
  private RetryLookup verifyLookup(
      RetryLookup lookup, PendingChange.FromClient request, long serviceMillis) {
    return lookup instanceof RetryLookup.Recorded recorded
        ? verifyOutcome(recorded, request, serviceMillis)
        : lookup;
  }

  private RetryLookup verifyOutcome(
      RetryLookup.Recorded recorded, PendingChange.FromClient request, long serviceMillis) {
    byte[] outcome = recorded.outcome();
    RequestFingerprint fingerprint = RequestFingerprint.readFrom(outcome);
    long ageMillis = getMinAgeMillis(fingerprint, serviceMillis);
    boolean isSameMethod = OutcomeCodec.isResultOf(request.methodName(), outcome);
    boolean isSameRequest =
        fingerprint == null
            ? isSameMethod || OutcomeCodec.isError(outcome)
            : fingerprint.requestHash() == request.requestHash();
    if (!isSameRequest) {
      // An application can modify an argument between two attempts.
      return request.retryCount() > 0 && isSameMethod && ageMillis < MIN_WRAP_MILLIS
          ? POSSIBLY_REUSED
          : NEW_CALL;
    }
    if (request.retryCount() < 0) {
      // Behind a relay, only this attempt shows that the client has not reported the refusal.
      if (OutcomeCodec.hasErrorType(outcome, ErrorType.RETRIABLE)
          && request.retryCount() == RpcCall.RELAYED_RETRY_COUNT) {
        return NEW_CALL;
      }
      return ageMillis < UNCOUNTED_RETRY_MILLIS ? recorded : POSSIBLY_REUSED;
    }
    if (request.retryCount() == 0) {
      // Either a delayed first attempt, whose reply no client awaits, or a wrapped call ID.
      return ageMillis >= MIN_WRAP_MILLIS
              || table.findIntermediateCallId(request.clientKey(), request.callId()).isPresent()
          ? POSSIBLY_REUSED
          : recorded;
    }
    // An earlier attempt stays refused, because the client may have reported the refusal.
    return OutcomeCodec.isTemporaryRefusal(outcome)
            && fingerprint != null
            && request.retryCount() > fingerprint.retryCount()
        ? NEW_CALL
        : recorded;
  }

  private long getMinAgeMillis(@Nullable RequestFingerprint fingerprint, long serviceMillis) {
    return fingerprint == null
        ? serviceMillis - promotionServiceMillis
        : fingerprint.getMinAgeMillis(serviceMillis);
  }
}
