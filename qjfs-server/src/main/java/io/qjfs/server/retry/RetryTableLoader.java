package io.qjfs.server.retry;

import io.qjfs.common.ChunkSink;
import io.qjfs.common.memory.RegionSource;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;

/** Rebuilds a retry table from checkpoint chunks, which arrive on many threads in any order. */
public final class RetryTableLoader implements ChunkSink {
  private static final int MAX_CLIENT_INDEX = RetryLimits.DEFAULT.maxClientCount();

  private final ClientTable clients = new ClientTable();
  private final Map<Long, OutcomeLog> logsByFirstOrdinal = new ConcurrentSkipListMap<>();
  private final PageSource pages;
  private final OutcomeLog log;
  private long startPosition;
  private long firstOrdinal;
  private long serviceMillis;

  /** {@code regions} holds the outcomes. */
  public RetryTableLoader(RegionSource regions) {
    pages = new PageSource(regions);
    log = new OutcomeLog(pages);
  }

  public static boolean isRetryChunk(int chunkType) {
    return chunkType >= RetrySnapshot.COUNTERS_CHUNK;
  }

  @Override
  public void acceptChunk(int chunkType, ByteBuffer chunk) throws IOException {
    try {
      switch (chunkType) {
        case RetrySnapshot.COUNTERS_CHUNK -> loadCounters(chunk.slice());
        case RetrySnapshot.CLIENTS_CHUNK -> loadClients(chunk.slice());
        case RetrySnapshot.OUTCOMES_CHUNK -> loadOutcomes(chunk.slice());
        case RetrySnapshot.PAGES_CHUNK -> adoptPages(chunk.slice());
        default -> throw new IOException("Unknown checkpoint chunk: chunkType=" + chunkType);
      }
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new IOException("Malformed retry table chunk: chunkType=" + chunkType, e);
    }
  }

  /** Returns the table, which is empty if the checkpoint had no retry table chunks. */
  public synchronized RetryTable buildTable(RetryLimits limits) throws IOException {
    logsByFirstOrdinal.values().forEach(log::appendLog);
    try {
      return new RetryTable(limits, clients, log, startPosition, firstOrdinal, serviceMillis);
    } catch (IndexOutOfBoundsException e) {
      throw new IOException("A retry table outcome refers to an unknown client", e);
    }
  }

  private synchronized void loadCounters(ByteBuffer chunk) {
    firstOrdinal = chunk.getLong();
    serviceMillis = chunk.getLong();
  }

  private synchronized void adoptPages(ByteBuffer chunk) {
    startPosition = log.adoptPages(chunk);
  }

  private synchronized void loadClients(ByteBuffer chunk) {
    while (chunk.hasRemaining()) {
      int index = Objects.checkIndex(chunk.getInt(), MAX_CLIENT_INDEX);
      ClientKey key = ClientKey.readFrom(chunk);
      clients.putRecord(
          index,
          new ClientRecord(
              key,
              key.computeDigest(),
              chunk.getInt(),
              chunk.getLong(),
              chunk.getLong(),
              chunk.getLong(),
              ClientRecord.NO_SEQUENCE));
    }
  }

  private void loadOutcomes(ByteBuffer chunk) {
    long ordinal = chunk.getLong();
    OutcomeLog part = new OutcomeLog(pages);
    do {
      int clientIndex = chunk.getInt();
      long sequence = chunk.getLong();
      int length = Objects.checkIndex(chunk.getChar(), RetryTable.MAX_OUTCOME_BYTES + 1);
      part.append(clientIndex, sequence, chunk, chunk.position(), length);
      chunk.position(chunk.position() + length);
    } while (chunk.hasRemaining());
    logsByFirstOrdinal.put(ordinal, part);
  }
}
