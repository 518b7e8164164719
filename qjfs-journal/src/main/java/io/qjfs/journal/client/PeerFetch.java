package io.qjfs.journal.client;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.protocol.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fetches batches for one server from the others, moving to the next one after a failure. */
final class PeerFetch {
  private static final long IDLE = -1;

  private final ClientContext context;
  private final long epoch;
  private final ServerLink target;
  private final List<ServerStream> streams;
  private long afterTxid = IDLE;
  private long retryNanos;
  private int sourceIndex;
  private @Nullable ServerStream source;

  PeerFetch(ClientContext context, long epoch, ServerLink target, List<ServerStream> streams) {
    this.context = context;
    this.epoch = epoch;
    this.target = target;
    this.streams = streams;
  }

  /** Requests the batches after {@code txid}, unless that request is already in flight. */
  void requestBatches(long txid) {
    long nowNanos = context.clock().getNanos();
    if (txid == afterTxid) {
      if (nowNanos < retryNanos) {
        return;
      }
      context.countEvent(JournalEvent.FETCH_RETRIED);
      sourceIndex++;
    }
    afterTxid = IDLE;
    for (int attempt = 0; attempt < streams.size(); attempt++) {
      sourceIndex %= streams.size();
      source = streams.get(sourceIndex);
      if (!source.link.equals(target) && source.getSentTxid() > txid) {
        afterTxid = txid;
        retryNanos = nowNanos + context.getOptions().leaseTimeout().toNanos() / 2;
        source.link.connection.send(new Message.Fetch(epoch, txid));
        return;
      }
      sourceIndex++;
    }
  }

  /** Returns whether {@code reply} carries the requested batches, which completes the request. */
  boolean acceptReply(ServerStream sender, Message.Fetched reply) {
    if (reply.afterTxid() != afterTxid) {
      return false;
    }
    if (reply.batches().isEmpty()) {
      if (sender.equals(source)) {
        retryNanos = context.clock().getNanos() + 1;
      }
      return false;
    }
    afterTxid = IDLE;
    return true;
  }
}
