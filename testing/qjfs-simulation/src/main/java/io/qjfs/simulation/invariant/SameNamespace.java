package io.qjfs.simulation.invariant;

import io.qjfs.common.Epochs;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.JournalConnection;
import io.qjfs.simulation.cluster.NamespaceNode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * P6: at equal txid in one incarnation, every namespace server has the same state. Each applies the
 * same batches, whether it wrote or tailed them, and only batches that some writer sent.
 */
public final class SameNamespace implements ClusterObserver {
  private record Entry(long firstTxid, long lastTxid, ByteBuffer payload) {}

  /** The epochs, from first to last, in which a txid denotes one edit. */
  private record Scope(long firstEpoch, long lastEpoch) {}

  private long highestWonEpoch;
  private final Map<Scope, NavigableMap<Long, Entry>> appliedByScope = new HashMap<>();
  private final Map<Long, Deque<Entry>> uncommittedByEpoch = new HashMap<>();
  private final Map<Entry, Integer> sendCounts = new HashMap<>();
  private final Map<Scope, Map<Long, Long>> digestsByScope = new HashMap<>();

  @Override
  public void onMessage(JournalConnection connection, Message message) {
    if (message instanceof Message.OpenStream open) {
      highestWonEpoch = Math.max(highestWonEpoch, open.epoch());
    }
  }

  /** A later incarnation may commit a suffix of {@code epoch} that a lost epoch had replaced. */
  private List<Scope> getScopes(long epoch) {
    long incarnation = Epochs.getIncarnation(epoch);
    var whole =
        new Scope(Epochs.getFirstEpoch(incarnation), Epochs.getFirstEpoch(incarnation + 1) - 1);
    var single = new Scope(epoch, epoch);
    return highestWonEpoch > whole.lastEpoch() ? List.of(single) : List.of(single, whole);
  }

  @Override
  public void onAppend(long epoch, long firstTxid, long lastTxid, ByteBuffer payload) {
    Entry entry =
        new Entry(
            firstTxid, lastTxid, ByteBuffer.allocate(payload.remaining()).put(payload).flip());
    getUncommitted(epoch).add(entry);
    sendCounts.merge(entry, 1, Integer::sum);
  }

  @Override
  public void onStepDown(long epoch, long lastSentTxid) {
    for (Entry entry : getUncommitted(epoch)) {
      if (entry.lastTxid() > lastSentTxid) {
        sendCounts.merge(entry, -1, Integer::sum);
      }
    }
  }

  @Override
  public void onCommit(NamespaceNode writer, LogPosition position) {
    Deque<Entry> uncommitted = getUncommitted(position.epoch());
    while (!uncommitted.isEmpty() && uncommitted.element().lastTxid() <= position.txid()) {
      checkEntry(writer, position.epoch(), uncommitted.remove());
    }
  }

  @Override
  public void onEdits(NamespaceNode reader, Batch batch) {
    Entry entry = new Entry(batch.getFirstTxid(), batch.getLastTxid(), batch.getPayload());
    if (entry.payload().hasRemaining() && sendCounts.getOrDefault(entry, 0) == 0) {
      throw new AssertionError("P6: %s received %s, which no writer sent".formatted(reader, entry));
    }
    checkEntry(reader, batch.getEpoch(), entry);
  }

  private void checkEntry(NamespaceNode server, long epoch, Entry entry) {
    getScopes(epoch).forEach(scope -> checkEntry(server, scope, entry));
  }

  private void checkEntry(NamespaceNode server, Scope scope, Entry entry) {
    NavigableMap<Long, Entry> appliedByLastTxid =
        appliedByScope.computeIfAbsent(scope, _ -> new TreeMap<>());
    Map.Entry<Long, Entry> applied = appliedByLastTxid.ceilingEntry(entry.firstTxid());
    if (applied == null) {
      appliedByLastTxid.put(entry.lastTxid(), entry);
    } else if (!applied.getValue().equals(entry)) {
      throw new AssertionError(
          "P6: %s applies %s, but another batch was applied there: %s"
              .formatted(server, entry, applied.getValue()));
    }
  }

  /** Compares the digest of a server's committed state with all other servers'. */
  public void checkDigest(NamespaceNode server, LogPosition position, long digest) {
    getScopes(position.epoch())
        .forEach(scope -> checkDigest(server, scope, position.txid(), digest));
  }

  private void checkDigest(NamespaceNode server, Scope scope, long txid, long digest) {
    long expected =
        digestsByScope
            .computeIfAbsent(scope, _ -> new HashMap<>())
            .computeIfAbsent(txid, _ -> digest);
    if (digest != expected) {
      throw new AssertionError(
          "P6: %s has digest=%x at txid=%d, expected=%x".formatted(server, digest, txid, expected));
    }
  }

  private Deque<Entry> getUncommitted(long epoch) {
    return uncommittedByEpoch.computeIfAbsent(epoch, _ -> new ArrayDeque<>());
  }
}
