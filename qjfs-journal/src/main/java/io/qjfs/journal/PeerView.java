package io.qjfs.journal;

import io.qjfs.journal.protocol.PeerReport;
import java.util.List;

/**
 * What a journal client has learned from the answers to {@link JournalClient#publishReport}.
 *
 * @param roundTripNanos time in which a majority of journal servers answers, or {@link #UNKNOWN}
 * @param lagNanos time since the client last learned a commit txid that it has now applied, or
 *     {@link #UNKNOWN}; 0 if it has applied every commit
 * @param reports the current report of each other namespace server, ordered by ID
 */
public record PeerView(long roundTripNanos, long lagNanos, List<PeerReport> reports) {
  /** Exceeds every known duration. */
  public static final long UNKNOWN = Long.MAX_VALUE;
}
