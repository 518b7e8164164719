package io.qjfs.server.retry;

import io.qjfs.common.ChunkSink;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Committed state of the retry table, written as the chunks that {@link RetryTableLoader} reads.
 */
public final class RetrySnapshot implements AutoCloseable {
  /** One per checkpoint: firstOrdinal, serviceMillis. */
  static final int COUNTERS_CHUNK = 100;

  /** Repeated: clientIndex, key, outcomeCount, highestSequence, evictedSequence, eviction time. */
  static final int CLIENTS_CHUNK = 101;

  /** The first entry's ordinal, then repeated: clientIndex, sequence, length, outcome. */
  static final int OUTCOMES_CHUNK = 102;

  /** In a restart point, instead of the outcomes: {@link OutcomeLog#encodePages}. */
  static final int PAGES_CHUNK = 103;

  private static final int CLIENT_BYTES = ClientKey.SIZE_BYTES + 2 * Integer.BYTES + 3 * Long.BYTES;
  private static final int MAX_CHUNK_BYTES = 4 << 20;

  private final RetryTable.Counters counters;
  private final ClientRows clients;
  private final OutcomeLog log;
  private final SnapshotPins.Pin pin;

  RetrySnapshot(
      RetryTable.Counters counters, ClientRows clients, OutcomeLog log, SnapshotPins.Pin pin) {
    this.counters = counters;
    this.clients = clients;
    this.log = log;
    this.pin = pin;
  }

  /**
   * Writes every chunk and returns the digest, recomputed from the records written. It then closes
   * the snapshot, so that the table reuses its pages while the namespace is written.
   */
  public long writeChunks(ChunkSink sink) throws IOException {
    ByteBuffer chunk = writeCounters(sink);
    long digestSum = writeClients(sink, chunk) + writeOutcomes(sink, chunk);
    close();
    return RetryTable.combineDigests(digestSum, counters.nextOrdinal(), counters.serviceMillis());
  }

  /**
   * Writes the chunks from which the next process takes over a table in retained memory. The
   * outcomes stay in their pages until {@link #close}.
   */
  public void writeRestartChunks(ChunkSink sink) throws IOException {
    long _ = writeClients(sink, writeCounters(sink));
    pin.releaseClients();
    sink.acceptChunk(
        PAGES_CHUNK, log.encodePages(counters.startPosition(), counters.endPosition()));
  }

  /** Returns the buffer for the other chunks. */
  private ByteBuffer writeCounters(ChunkSink sink) throws IOException {
    ByteBuffer chunk = ByteBuffer.allocate((int) Math.min(getMaxSizeBytes(), MAX_CHUNK_BYTES));
    chunk.putLong(counters.firstOrdinal()).putLong(counters.serviceMillis());
    flushChunk(sink, COUNTERS_CHUNK, chunk);
    return chunk;
  }

  /** Returns an upper bound of the chunks' size. */
  public long getMaxSizeBytes() {
    return (clients.getRowCount() + 1L) * CLIENT_BYTES
        + counters.endPosition()
        - counters.startPosition();
  }

  private long writeClients(ChunkSink sink, ByteBuffer chunk) throws IOException {
    long digestSum = 0;
    for (int index = clients.findUsedIndex(0);
        index >= 0;
        index = clients.findUsedIndex(index + 1)) {
      ClientRecord client = clients.getRecord(index);
      if (chunk.remaining() < CLIENT_BYTES) {
        flushChunk(sink, CLIENTS_CHUNK, chunk);
      }
      client.key().writeTo(chunk.putInt(index));
      chunk.putInt(client.outcomeCount()).putLong(client.highestSequence());
      chunk.putLong(client.evictedSequence()).putLong(client.evictionServiceMillis());
      digestSum += client.computeDigest();
    }
    flushChunk(sink, CLIENTS_CHUNK, chunk);
    return digestSum;
  }

  private long writeOutcomes(ChunkSink sink, ByteBuffer chunk) throws IOException {
    long digestSum = 0;
    long position = counters.startPosition();
    for (long ordinal = counters.firstOrdinal(); ordinal < counters.nextOrdinal(); ordinal++) {
      position = log.skipPadding(position);
      int length = log.getOutcomeLength(position);
      if (chunk.remaining() < OutcomeLog.HEADER_BYTES + length) {
        flushChunk(sink, OUTCOMES_CHUNK, chunk);
      }
      if (chunk.position() == 0) {
        chunk.putLong(ordinal);
      }
      int clientIndex = log.getClientIndex(position);
      chunk.putInt(clientIndex).putLong(log.getSequence(position)).putChar((char) length);
      log.copyOutcome(position, chunk);
      ClientRecord client = clients.getRecord(clientIndex);
      digestSum += RetryTable.computeEntryDigest(log, position, client, ordinal);
      position = log.getEntryEnd(position);
    }
    flushChunk(sink, OUTCOMES_CHUNK, chunk);
    return digestSum;
  }

  private static void flushChunk(ChunkSink sink, int chunkType, ByteBuffer chunk)
      throws IOException {
    if (chunk.position() > 0) {
      sink.acceptChunk(chunkType, chunk.flip());
      chunk.clear();
    }
  }

  @Override
  public void close() {
    pin.releaseAll();
  }
}
