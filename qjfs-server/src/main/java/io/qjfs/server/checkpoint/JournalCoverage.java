package io.qjfs.server.checkpoint;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.Epochs;
import io.qjfs.common.JournalId;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.JournalServerStatus;
import java.util.List;
import java.util.stream.Stream;

/** What a checkpoint needs to replace the edits through {@code purgedTxid} of one journal. */
public record JournalCoverage(JournalId journalId, long incarnation, long purgedTxid) {
  /** Uses the highest purge point that a namespace server sees in its own incarnation. */
  public static JournalCoverage fromStatus(JournalStatus journal) {
    return new JournalCoverage(
        journal.journalId(),
        journal.getAppliedPosition().getIncarnation(),
        listCurrentLogs(journal).stream()
            .mapToLong(JournalServerStatus::purgedTxid)
            .max()
            .orElse(0));
  }

  /** Returns the connected journal servers whose log is in the namespace server's incarnation. */
  public static List<JournalServerStatus> listCurrentLogs(JournalStatus journal) {
    long incarnation = journal.getAppliedPosition().getIncarnation();
    return journal.servers().stream()
        .flatMap(server -> Stream.ofNullable(server.status()))
        .filter(log -> log.lastLogEpoch() > 0 && log.getLogEnd().getIncarnation() == incarnation)
        .toList();
  }

  /** Returns whether most journal servers have a log in the namespace server's incarnation. */
  public static boolean hasCurrentMajority(JournalStatus journal) {
    return listCurrentLogs(journal).size() >= journal.getMembership().getMajority();
  }

  /** A checkpoint of an earlier incarnation may hold edits that were rolled back. */
  public boolean isMetBy(CheckpointInfo checkpoint) {
    return checkpoint.identity().journalId().isCompatibleWith(journalId)
        && Epochs.getIncarnation(checkpoint.epoch()) == incarnation
        && checkpoint.txid() >= purgedTxid;
  }
}
