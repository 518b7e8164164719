package io.qjfs.server.status;

import io.qjfs.journal.EventCountsSerializer;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.LeaseEnd;
import io.qjfs.journal.LeaseSilences;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.JournalServerStatus;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * Reply of a journal server's {@code /status}.
 *
 * @param journal null while the log is being recovered
 * @param identity null while the log is being recovered
 * @param diskError the error that keeps the log closed, or a write that hangs, or null
 * @param obstacle why the server is not ready even if it votes, such as a lag, or null
 * @param leaseSilences since the start; null from a server of release 0.3.0
 */
public record JournalProcessStatus(
    String id,
    @Nullable JournalServerStatus journal,
    @Nullable JournalIdentity identity,
    @Nullable String diskError,
    @Nullable String obstacle,
    @JsonSerialize(using = EventCountsSerializer.class) Map<JournalEvent, Long> eventCounts,
    @Nullable LeaseSilences leaseSilences,
    @Nullable LeaseEnd lastLeaseEnd,
    ProcessStatus process) {}
