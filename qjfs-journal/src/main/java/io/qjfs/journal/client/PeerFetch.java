package io.qjfs.journal.client;

import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.Message;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches batches for one server from the others, moving to the next one after a failure. Servers
 * that catch up together share each read.
 */
final class PeerFetch {
  private static final long IDLE = -1;

  private final ClientContext context;
  private final long epoch;
  private final ServerLink target;
  private final List<ServerStream> streams;
  private final Deque<Message.Fetched> retainedReplies = new ArrayDeque<>();
  private long retainedBytes;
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

  /** Keeps one window of replies for a server that is slightly further behind. */
  void retainReply(Message.Fetched reply) {
    retainedReplies.add(reply);
    retainedBytes += getSizeBytes(reply);
    while (retainedBytes > context.getOptions().windowBytes()) {
      retainedBytes -= getSizeBytes(retainedReplies.removeFirst());
    }
  }

  private static long getSizeBytes(Message.Fetched reply) {
    return reply.batches().stream().mapToLong(Batch::getSizeBytes).sum();
  }

  void discardReplies() {
    retainedReplies.clear();
    retainedBytes = 0;
  }

  /** Returns the batches after {@code txid} if a stream has just fetched them. */
  List<Batch> findSharedBatches(long txid) {
    return streams.stream()
        .flatMap(stream -> stream.catchUpFetch.retainedReplies.stream())
        .filter(reply -> reply.afterTxid() == txid)
        .findFirst()
        .map(Message.Fetched::batches)
        .orElse(List.of());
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
    for (ServerStream stream : streams) {
      if (joinRequest(stream.catchUpFetch, txid, nowNanos)) {
        return;
      }
    }
    for (int attempt = 0; attempt < streams.size(); attempt++) {
      sourceIndex %= streams.size();
      source = streams.get(sourceIndex);
      if (!source.link.equals(target) && source.getSentTxid() > txid) {
        afterTxid = txid;
        retryNanos = nowNanos + context.getOptions().getResponseTimeoutNanos() / 2;
        source.link.connection.send(new Message.Fetch(epoch, txid));
        return;
      }
      sourceIndex++;
    }
  }

  /** Waits for the reply to {@code other}'s request if that is for the same batches. */
  private boolean joinRequest(PeerFetch other, long txid, long nowNanos) {
    if (other.afterTxid != txid || nowNanos >= other.retryNanos) {
      return false;
    }
    afterTxid = txid;
    retryNanos = other.retryNanos;
    sourceIndex = other.sourceIndex;
    source = other.source;
    return true;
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
