package io.qjfs.server.status;

import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.Lineage;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a forced claim would adopt, and what prevents it.
 *
 * @param copies the log or state of every server, starting with the journal servers
 * @param sourceId the server from whose log or state the journal would continue
 * @param position the end of that log or state
 * @param refusalReasons why the claim must not be forced; empty if it may
 */
public record ForcedClaimPlan(
    List<Copy> copies, String sourceId, LogPosition position, List<String> refusalReasons) {
  /** One server's data; {@code position} is null if the server does not report one. */
  public record Copy(String id, @Nullable LogPosition position, boolean dataLost) {}

  /**
   * Plans a claim by {@code claimantId}, whose view of the journal is {@code claimant}.
   *
   * @param peers the other namespace servers by ID, with their views if they have loaded a state
   * @param excludedIds the servers whose data the operator gives up
   */
  public static ForcedClaimPlan createPlan(
      String claimantId,
      JournalStatus claimant,
      Map<String, Optional<JournalStatus>> peers,
      Set<String> excludedIds) {
    List<Copy> copies = new ArrayList<>();
    String sourceId = claimantId;
    LogPosition best = null;
    for (JournalStatus.Server server : claimant.servers()) {
      JournalServerStatus status = server.status();
      LogPosition end = status == null ? null : status.getLogEnd();
      copies.add(new Copy(server.id(), end, status != null && status.dataLost()));
      if (end != null && (best == null || end.compareTo(best) > 0)) {
        sourceId = server.id();
        best = end;
      }
    }
    LogPosition state = claimant.getAppliedPosition();
    if (best == null || state.isAheadOf(best)) {
      sourceId = claimantId;
      best = state;
    }
    List<String> refusalReasons = new ArrayList<>();
    if (2 * copies.stream().filter(copy -> copy.position() != null).count() <= copies.size()) {
      refusalReasons.add(
          claimantId
              + " reaches no majority of the journal servers. Start them, if need be with empty"
              + " disks.");
    }
    List<JournalServerStatus> reachable =
        claimant.servers().stream()
            .map(JournalStatus.Server::status)
            .filter(Objects::nonNull)
            .toList();
    List<Lineage> lineages = Lineage.findLineages(reachable);
    copies.add(new Copy(claimantId, state, false));
    peers.forEach(
        (id, peer) ->
            copies.add(
                new Copy(id, peer.map(JournalStatus::getAppliedPosition).orElse(null), false)));
    Collection<List<String>> sides =
        findSides(copies, lineages, id -> peers.containsKey(id) && excludedIds.contains(id));
    if (sides.size() > 1) {
      refusalReasons.add(
          ("These groups hold the results of different forced claims, and their data does not show"
               + " which is current: %s. Use --id with a server of the current group, exclude the"
               + " other namespace servers, and start the other journal servers with empty"
               + " directories.")
              .formatted(sides));
      return new ForcedClaimPlan(copies, sourceId, best, refusalReasons);
    }
    long adoptedIncarnation = best.getIncarnation();
    if (reachable.stream()
        .anyMatch(
            server ->
                server.purgedTxid() > state.txid()
                    && server.getLogEnd().getIncarnation() == adoptedIncarnation)) {
      // Its checkpoint may be the only one that the adopted log continues.
      refusalReasons.add(
          claimantId + " is behind a log's purge point. Wait until it has caught up.");
    }
    for (Copy copy : copies) {
      if (!excludedIds.contains(copy.id())) {
        findRefusalReason(copy, peers.containsKey(copy.id()), best).ifPresent(refusalReasons::add);
      }
    }
    return new ForcedClaimPlan(copies, sourceId, best, refusalReasons);
  }

  /** Groups the IDs by incarnation, without the copies that a reachable log supersedes. */
  private static Collection<List<String>> findSides(
      List<Copy> copies, List<Lineage> lineages, Predicate<String> isExcluded) {
    Map<Long, List<String>> idsByIncarnation = new LinkedHashMap<>();
    for (Copy copy : copies) {
      long incarnation = copy.position() == null ? 0 : copy.position().getIncarnation();
      boolean isSuperseded =
          lineages.stream()
              .anyMatch(
                  lineage ->
                      lineage.incarnation() > incarnation
                          && lineage.includesIncarnation(incarnation));
      if (incarnation > 0 && !isSuperseded && !isExcluded.test(copy.id())) {
        idsByIncarnation.computeIfAbsent(incarnation, _ -> new ArrayList<>()).add(copy.id());
      }
    }
    return idsByIncarnation.values();
  }

  private static Optional<String> findRefusalReason(
      Copy copy, boolean isPeer, LogPosition adopted) {
    if (copy.position() == null) {
      return Optional.of(
          "%1$s reports no position and may hold more. Start it or wait for it, or give up its data with --exclude %1$s."
              .formatted(copy.id()));
    }
    return isPeer && copy.position().isAheadOf(adopted)
        ? Optional.of(
            "%1$s has applied more. Use --id %1$s, or give up its data with --exclude %1$s."
                .formatted(copy.id()))
        : Optional.empty();
  }
}
