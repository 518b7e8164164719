package io.qjfs.simulation.invariant;

import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.JournalConnection;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.environment.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * P2: one writer wins each epoch, a running journal server never returns to an older epoch, and an
 * edit created after a higher epoch was won is never reported as committed.
 */
final class Fencing implements ClusterObserver {
  private final Map<Long, Object> historiesByEpoch = new HashMap<>();
  private final Map<SimulatedProcess, Long> acceptedEpochs = new HashMap<>();
  private final Map<Long, Long> firstFencedTxids = new HashMap<>();
  private long highestWonEpoch;

  @Override
  public void onMessage(JournalConnection connection, Message message) {
    if (message instanceof Message.OpenStream open) {
      checkUniqueWinner(connection.getSender(), open);
    } else if (message instanceof Message.Promise || message instanceof Message.Synced) {
      long epoch = ((Message.WriterReply) message).epoch();
      SimulatedProcess server = Objects.requireNonNull(connection.getSender().getProcess());
      if (connection.getSender() instanceof JournalNode node
          && epoch < acceptedEpochs.getOrDefault(server, 0L)
          && !node.isVoter()
          && node.hasLostData()) {
        // A recovery after a disk failure is a restart within the process, and has lost the
        // promise.
        acceptedEpochs.remove(server);
      }
      if (acceptedEpochs.merge(server, epoch, Math::max) > epoch) {
        throw new AssertionError(
            "P2: %s sent %s after a higher promise".formatted(connection.getSender(), message));
      }
    }
  }

  private void checkUniqueWinner(Node writer, Message.OpenStream open) {
    Object claim = List.of(Objects.requireNonNull(writer.getProcess()), open.history());
    if (!historiesByEpoch.computeIfAbsent(open.epoch(), _ -> claim).equals(claim)) {
      throw new AssertionError(
          "P2: %s is the second winner of epoch=%d".formatted(writer, open.epoch()));
    }
    highestWonEpoch = Math.max(highestWonEpoch, open.epoch());
  }

  @Override
  public void onAppend(long epoch, long firstTxid, long lastTxid, ByteBuffer payload) {
    if (epoch < highestWonEpoch) {
      firstFencedTxids.putIfAbsent(epoch, firstTxid);
    }
  }

  @Override
  public void onCommit(NamespaceNode writer, LogPosition position) {
    if (position.txid() >= firstFencedTxids.getOrDefault(position.epoch(), Long.MAX_VALUE)) {
      throw new AssertionError("P2: the deposed %s committed %s".formatted(writer, position));
    }
  }

  @Override
  public void onIncarnationsForgotten() {
    highestWonEpoch = 0;
  }
}
