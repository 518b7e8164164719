package io.qjfs.simulation.invariant;

import io.qjfs.common.Epochs;
import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskFile;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.EpochHistory;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.runtime.SegmentInspector;
import io.qjfs.journal.storage.RollbackCopies;
import io.qjfs.journal.storage.SegmentScanner;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.JournalConnection;
import io.qjfs.simulation.cluster.JournalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** A journal server keeps a durable copy of every batch that a later incarnation replaces. */
final class RetainedCopies implements ClusterObserver {
  private record Replaced(long incarnation, int replacedDiskCount, Set<LogPosition> batchEnds) {}

  private final Map<JournalNode, Replaced> replacedByServer = new HashMap<>();

  @Override
  public void onMessage(JournalConnection connection, Message message) {
    try {
      if (message instanceof Message.OpenStream open
          && connection.getReceiver() instanceof JournalNode server) {
        recordReplacedBatches(server, open);
      } else if (message instanceof Message.Status status
          && connection.getSender() instanceof JournalNode server) {
        checkCopies(server, status.server());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void recordReplacedBatches(JournalNode server, Message.OpenStream open)
      throws IOException {
    JournalServerStatus status = server.getStatus();
    long incarnation = Epochs.getIncarnation(open.epoch());
    if (status == null
        || status.getLogEnd().getIncarnation() >= incarnation
        || replacedByServer.containsKey(server)
        || server.hasLostData()) {
      return;
    }
    EpochHistory history = open.history();
    // An earlier writer that is not yet fenced may still truncate uncommitted batches.
    long limitTxid =
        status.promisedEpoch() >= open.epoch() ? status.syncedTxid() : status.commitTxid();
    Set<LogPosition> batchEnds = new HashSet<>();
    SegmentInspector.inspect(server.getDisk().viewDurable(), batch -> batchEnds.add(getEnd(batch)));
    batchEnds.removeIf(
        end ->
            end.txid() > Math.min(limitTxid, status.syncedTxid())
                || end.txid() < history.getFirstTxid()
                || history.getPositionAt(end.txid()).equals(end));
    replacedByServer.put(
        server, new Replaced(incarnation, server.getReplacedDiskCount(), batchEnds));
  }

  private void checkCopies(JournalNode server, JournalServerStatus status) throws IOException {
    Replaced replaced = replacedByServer.get(server);
    if (replaced == null
        || server.hasLostData()
        || replaced.replacedDiskCount() != server.getReplacedDiskCount()) {
      replacedByServer.remove(server);
    } else if (status.getLogEnd().getIncarnation() < replaced.incarnation()) {
      replaced.batchEnds().removeIf(end -> end.txid() <= status.purgedTxid());
    } else {
      replacedByServer.remove(server);
      // A fault can flip a bit in a copy while the server catches up.
      replaced.batchEnds().removeAll(readCopies(server.getDisk().viewWritten()));
      if (!replaced.batchEnds().isEmpty()) {
        throw new AssertionError("P1: %s kept no copy of %s".formatted(server, replaced));
      }
    }
  }

  private static Set<LogPosition> readCopies(Disk disk) throws IOException {
    Set<LogPosition> batchEnds = new HashSet<>();
    for (String name : disk.listFiles()) {
      if (name.startsWith(RollbackCopies.NAME_PREFIX)) {
        try (DiskFile file = disk.openForReading(name)) {
          SegmentScanner scanner = new SegmentScanner(file, 0);
          for (Batch batch = scanner.readBatch(); batch != null; batch = scanner.readBatch()) {
            batchEnds.add(getEnd(batch));
          }
        }
      }
    }
    return batchEnds;
  }

  private static LogPosition getEnd(Batch batch) {
    return new LogPosition(batch.getEpoch(), batch.getLastTxid());
  }
}
