package io.qjfs.journal;

import java.util.List;

/**
 * What a namespace server tells the others through the journal servers. No field affects safety.
 *
 * @param isPreferred whether the server is a standby that should claim before those that are not
 * @param roundTripNanos see {@link PeerView#roundTripNanos}
 * @param values opaque to the journal
 */
public record PeerReport(String id, boolean isPreferred, long roundTripNanos, List<Long> values) {}
