package io.qjfs.server.status;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.LeaseEnd;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.Membership;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reply of a journal server's {@code /status}.
 *
 * @param journal null while the log is being recovered
 * @param identity null while the log is being recovered
 * @param diskError the error that keeps the log closed, or a write that hangs, or null
 * @param obstacle why the server is not ready even if it votes, such as a lag, or null
 * @param maxLeaseSilenceMicros the longest silence of a lease holder that did not end its lease
 * @param maxMachineSilenceMicros the same for its machine
 */
public record JournalProcessStatus(
    String id,
    @Nullable JournalServerStatus journal,
    @Nullable JournalIdentity identity,
    @Nullable String diskError,
    @Nullable String obstacle,
    Map<JournalEvent, Long> eventCounts,
    long maxLeaseSilenceMicros,
    long maxMachineSilenceMicros,
    @Nullable LeaseEnd lastLeaseEnd,
    ProcessStatus process) {
  /** Returns the member list that the server has stored, or {@link Membership#NONE}. */
  @JsonIgnore
  public Membership getMembership() {
    return journal == null ? Membership.NONE : journal.supersessions().membership();
  }
}
