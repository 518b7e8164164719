package io.qjfs.server;

import io.qjfs.common.JournalId;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Supersessions;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Builds a namespace server's view of the journal. */
public final class JournalStatuses {
  private JournalStatuses() {}

  /** The logs of jn1, jn2 and so on end at {@code logEnds}; null means unreachable. */
  public static JournalStatus createStatus(
      LogPosition applied, List<String> standbyIds, LogPosition... logEnds) {
    return createStatus(0, applied, standbyIds, logEnds);
  }

  private static JournalStatus createStatus(
      long purgedTxid, LogPosition applied, List<String> standbyIds, LogPosition... logEnds) {
    List<JournalStatus.Server> servers =
        IntStream.range(0, logEnds.length)
            .mapToObj(index -> createServer("jn" + (index + 1), logEnds[index], purgedTxid))
            .toList();
    List<JournalServerStatus.Standby> standbys =
        standbyIds.stream().map(id -> new JournalServerStatus.Standby(id, 0, false)).toList();
    return new JournalStatus(
        JournalId.LEGACY,
        JournalStatus.Role.STANDBY,
        applied.epoch(),
        applied.txid(),
        applied.txid(),
        applied.epoch(),
        null,
        null,
        servers,
        standbys,
        null,
        Map.of(),
        List.of());
  }

  public static JournalStatus createPurgedStatus(long purgedTxid) {
    var end = new LogPosition(1, purgedTxid);
    return createStatus(purgedTxid, end, List.of(), end);
  }

  private static JournalStatus.Server createServer(String id, LogPosition end, long purgedTxid) {
    return new JournalStatus.Server(
        id,
        end == null
            ? null
            : new JournalServerStatus(
                true,
                false,
                end.epoch(),
                end.epoch(),
                end.txid(),
                0,
                purgedTxid,
                2,
                0,
                0,
                null,
                List.of(),
                Supersessions.NONE),
        null);
  }
}
