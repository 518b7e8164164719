package io.qjfs.journal.client;

import io.qjfs.common.Epochs;
import io.qjfs.journal.Lineage;
import io.qjfs.journal.protocol.JournalServerStatus;
import java.util.List;

/** Decides from the logs of which incarnation a standby reads. Only a majority changes it. */
final class IncarnationSelector {
  private final ServerLinks links;
  private final Quorums quorums;
  private long stateIncarnation;

  /** Answers to later probes describe the servers after the state's incarnation had a majority. */
  private long stateProbeId;

  IncarnationSelector(ServerLinks links, Quorums quorums) {
    this.links = links;
    this.quorums = quorums;
  }

  void setStateEpoch(long epoch) {
    if (Epochs.getIncarnation(epoch) != stateIncarnation) {
      stateIncarnation = Epochs.getIncarnation(epoch);
      stateProbeId = links.getLastProbeId();
    }
  }

  /** Returns a lower incarnation than the state's only if the journal has forgotten that one. */
  long selectIncarnation() {
    for (ServerLink link : links.getOpenLinks()) {
      if (link.getIncarnation() != stateIncarnation) {
        List<JournalServerStatus> servers =
            links.getOpenLinks().stream().map(ServerLink::getStatus).toList();
        long current =
            quorums.findCurrentLineage(servers).map(Lineage::incarnation).orElse(stateIncarnation);
        return current > stateIncarnation || replacesState(current) ? current : stateIncarnation;
      }
    }
    return stateIncarnation;
  }

  /**
   * Returns whether {@code incarnation} has a majority of voters, or a claim quorum that sets aside
   * a log of the state's incarnation. Otherwise the servers may merely have old disks.
   */
  private boolean replacesState(long incarnation) {
    List<JournalServerStatus> servers =
        Quorums.revokeReplacedVotes(links.getLinkStatuses(stateProbeId + 1));
    List<JournalServerStatus> promisers =
        servers.stream()
            .filter(server -> Epochs.getIncarnation(server.promisedEpoch()) == incarnation)
            .toList();
    boolean isStateOutvoted =
        servers.stream().anyMatch(server -> server.getLogEnd().getIncarnation() == stateIncarnation)
            && quorums
                .findClaimLineage(servers)
                .filter(lineage -> lineage.incarnation() == incarnation)
                .isPresent();
    return incarnation > 0 && (isStateOutvoted || quorums.hasVoterMajority(promisers));
  }
}
