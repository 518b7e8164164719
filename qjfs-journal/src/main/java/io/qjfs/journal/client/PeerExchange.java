package io.qjfs.journal.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.qjfs.journal.PeerView;
import io.qjfs.journal.io.Scheduler;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.PeerReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges {@link PeerReport}s through the journal servers, and measures the round trip and the
 * lag from their answers. Unlike timeouts, these measurements include this process's own pauses.
 */
final class PeerExchange {
  /** An answer to a report that is older than this describes neither the journal nor the peers. */
  private static final long MAX_AGE_NANOS = SECONDS.toNanos(1);

  private static final long READ_DEMAND_NANOS = SECONDS.toNanos(10);

  private record Answer(Message.Published message, long roundTripNanos) {}

  private record CommitSample(long commitTxid, long timeNanos) {}

  private final String clientId;
  private final ServerLinks links;
  private final Quorums quorums;
  private final Scheduler scheduler;
  private final Map<ServerLink, Answer> answers = new HashMap<>();
  private boolean isPreferred;
  private long lastReadNanos;
  private boolean hasReadingPeer;
  private @Nullable CommitSample unappliedSample;
  private @Nullable CommitSample appliedSample;

  PeerExchange(String clientId, ServerLinks links, Quorums quorums, Scheduler scheduler) {
    this.clientId = clientId;
    this.links = links;
    this.quorums = quorums;
    this.scheduler = scheduler;
    lastReadNanos = scheduler.getTimeNanos() - READ_DEMAND_NANOS;
  }

  void publishReport(boolean newIsPreferred, List<Long> values) {
    isPreferred = newIsPreferred;
    hasReadingPeer = getReports().stream().anyMatch(PeerReport::servesReads);
    boolean servesReads = scheduler.getTimeNanos() - lastReadNanos < READ_DEMAND_NANOS;
    var report = new PeerReport(clientId, isPreferred, servesReads, getRoundTripNanos(), values);
    long sentNanos = scheduler.getTimeNanos();
    for (ServerLink link : links.getOpenLinks()) {
      link.connection.send(new Message.Publish(sentNanos, report.restrictTo(link.protocolVersion)));
    }
  }

  void recordStandbyRead() {
    lastReadNanos = scheduler.getTimeNanos();
  }

  /** Returns whether reads on a standby may be waiting for the next commit txid. */
  boolean hasReadingPeer() {
    return hasReadingPeer;
  }

  void handleAnswer(ServerLink link, Message.Published message) {
    link.advanceCommit(message.commitTxid());
    Answer previous = answers.get(link);
    long roundTripNanos =
        previous != null && previous.message().sentNanos() == message.sentNanos()
            ? previous.roundTripNanos()
            : scheduler.getTimeNanos() - message.sentNanos();
    answers.put(link, new Answer(message, roundTripNanos));
  }

  void handleLinkClosed(ServerLink link) {
    answers.remove(link);
  }

  /** Returns whether another standby should claim first. */
  boolean isPeerPreferred() {
    return !isPreferred && getReports().stream().anyMatch(PeerReport::isPreferred);
  }

  /** Returns false for a server without a current report. */
  boolean isReportedUnready(String serverId) {
    return getReports().stream()
        .anyMatch(report -> report.id().equals(serverId) && !report.isPreferred());
  }

  /** The lag is as precise as the interval between calls. */
  PeerView sampleView(long commitTxid, long appliedTxid) {
    long roundTripNanos = getRoundTripNanos();
    return new PeerView(
        roundTripNanos,
        roundTripNanos == PeerView.UNKNOWN ? PeerView.UNKNOWN : sampleLag(commitTxid, appliedTxid),
        getReports());
  }

  private long sampleLag(long commitTxid, long appliedTxid) {
    var current = new CommitSample(commitTxid, scheduler.getTimeNanos());
    if (appliedTxid >= commitTxid) {
      appliedSample = current;
      unappliedSample = null;
    } else if (unappliedSample == null) {
      unappliedSample = current;
    } else if (appliedTxid >= unappliedSample.commitTxid()) {
      appliedSample = unappliedSample;
      unappliedSample = current;
    }
    return appliedSample == null
        ? PeerView.UNKNOWN
        : current.timeNanos() - appliedSample.timeNanos();
  }

  private long getRoundTripNanos() {
    return getCurrentAnswers().stream()
        .mapToLong(Answer::roundTripNanos)
        .sorted()
        .skip(quorums.getMajority() - 1)
        .findFirst()
        .orElse(PeerView.UNKNOWN);
  }

  private List<PeerReport> getReports() {
    Map<String, PeerReport> reports = new TreeMap<>();
    for (Answer answer : getCurrentAnswers()) {
      answer.message().reports().forEach(report -> reports.put(report.id(), report));
    }
    reports.remove(clientId);
    return List.copyOf(reports.values());
  }

  private List<Answer> getCurrentAnswers() {
    long nowNanos = scheduler.getTimeNanos();
    return links.getOpenLinks().stream()
        .map(answers::get)
        .filter(Objects::nonNull)
        .filter(answer -> nowNanos - answer.message().sentNanos() <= MAX_AGE_NANOS)
        .toList();
  }
}
