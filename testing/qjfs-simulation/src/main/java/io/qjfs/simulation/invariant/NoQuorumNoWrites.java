package io.qjfs.simulation.invariant;

import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Membership;
import io.qjfs.journal.protocol.Message;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.JournalConnection;
import io.qjfs.simulation.cluster.MemberLists;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.Node;
import java.util.HashMap;
import java.util.Map;

/** P5: nothing is committed until a majority of voters has acknowledged it to that writer. */
final class NoQuorumNoWrites implements ClusterObserver {
  private final Map<Long, Map<Node, Long>> acknowledgedTxidsByEpoch = new HashMap<>();
  private final MemberLists lists;

  NoQuorumNoWrites(MemberLists lists) {
    this.lists = lists;
  }

  @Override
  public void onMessage(JournalConnection connection, Message message) {
    if (message instanceof Message.Synced synced && synced.voter()) {
      getAcknowledgedTxids(synced.epoch())
          .merge(connection.getSender(), synced.syncedTxid(), Math::max);
    }
  }

  @Override
  public void onCommit(NamespaceNode writer, LogPosition position) {
    Map<Node, Long> acknowledgedTxids = getAcknowledgedTxids(position.epoch());
    Membership list = lists.getWriterList(position.epoch());
    if (lists.countMembers(
            list, node -> acknowledgedTxids.getOrDefault(node, 0L) >= position.txid())
        < list.getMajority()) {
      throw new AssertionError(
          "P5: %s committed %s without a majority of voters".formatted(writer, position));
    }
  }

  private Map<Node, Long> getAcknowledgedTxids(long epoch) {
    return acknowledgedTxidsByEpoch.computeIfAbsent(epoch, _ -> new HashMap<>());
  }
}
