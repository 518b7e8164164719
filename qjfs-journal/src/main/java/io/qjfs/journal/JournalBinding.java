package io.qjfs.journal;

import io.qjfs.common.JournalId;
import java.util.function.Consumer;

/**
 * Names the journal that a namespace server's state belongs to.
 *
 * @param journalId the ID in the loaded checkpoint; if it is unassigned, the client adopts that of
 *     the journal servers, or draws one as their first writer
 * @param onFinalId receives that ID once it cannot change, on the client's executor and before the
 *     first edit is delivered; not called if {@code journalId} is assigned
 */
public record JournalBinding(
    String clusterId, JournalId journalId, Consumer<JournalId> onFinalId) {}
