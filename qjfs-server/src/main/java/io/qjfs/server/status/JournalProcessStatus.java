package io.qjfs.server.status;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalServerStatus;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reply of a journal server's {@code /status}.
 *
 * @param journal null while the log is being recovered
 * @param diskError the error that keeps the log closed, or null
 */
public record JournalProcessStatus(
    String id,
    @Nullable JournalServerStatus journal,
    @Nullable String diskError,
    Map<JournalEvent, Long> eventCounts,
    ProcessStatus process) {}
