package io.qjfs.journal.protocol;

import java.util.List;

/**
 * What a namespace server tells the others through the journal servers. No field affects safety.
 *
 * @param isPreferred whether the server is a standby that should claim before those that are not
 * @param servesReads whether the server has recently been asked for reads as a standby
 * @param roundTripNanos see {@code PeerView.roundTripNanos}
 * @param values opaque to the journal
 */
public record PeerReport(
    String id, boolean isPreferred, boolean servesReads, long roundTripNanos, List<Long> values) {
  /** Returns the report without the fields that {@code protocolVersion} cannot encode. */
  public PeerReport restrictTo(int protocolVersion) {
    return protocolVersion > MessageCodec.MIN_VERSION
        ? this
        : new PeerReport(id, isPreferred, false, roundTripNanos, values);
  }
}
