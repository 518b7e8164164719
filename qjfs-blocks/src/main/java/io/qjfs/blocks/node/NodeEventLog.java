package io.qjfs.blocks.node;

import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.blocks.wire.ReplicaState;
import io.qjfs.common.memory.RecordLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Records, for each restart point, what storage nodes have told this process since. A node never
 * repeats an acknowledged report, so the next process needs them. Thread-safe.
 */
public final class NodeEventLog {
  // Every record starts with the node's index, in 2 bytes.
  private static final int ADDITION = 1;
  private static final int INVALIDATION = 2;
  private static final int REPLICAS = 3;

  private static final int REPLICA_BYTES = 3 * Long.BYTES + 1;
  private static final ReplicaState[] STATES = ReplicaState.values();
  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(
          () ->
              ByteBuffer.allocate(Character.BYTES + ReplicaBatch.CAPACITY * REPLICA_BYTES)
                  .order(ByteOrder.LITTLE_ENDIAN));

  private final List<RecordLog> logs = new CopyOnWriteArrayList<>();

  private final AtomicLong invalidationCount = new AtomicLong();

  /** Receives the events of a log. */
  public interface Listener {
    default void onNodeAdded(int nodeIndex, long nodeKey) throws IOException {}

    default void onLocationsInvalidated(int nodeIndex) {}

    default void onReplicasReported(int nodeIndex, ReplicaBatch batch) {}
  }

  public void addLog(RecordLog log) {
    logs.add(log);
  }

  public void removeLog(RecordLog log) {
    logs.remove(log);
  }

  /** Precedes the first use of the node's index in a row. */
  void logAddition(int nodeIndex, long nodeKey) {
    appendRecord(ADDITION, beginRecord(nodeIndex).putLong(nodeKey));
  }

  /** States that the node's rows and logged reports may no longer add up to its replicas. */
  public void logInvalidation(int nodeIndex) {
    invalidationCount.incrementAndGet();
    appendRecord(INVALIDATION, beginRecord(nodeIndex));
  }

  /** Counts a node several times for one report. */
  public long getInvalidationCount() {
    return invalidationCount.get();
  }

  /** Follows the application of an incremental report's batch, and precedes its reply. */
  public void logReplicas(int nodeIndex, ReplicaBatch batch) {
    if (logs.isEmpty()) {
      return;
    }
    ByteBuffer record = beginRecord(nodeIndex);
    for (int i = 0; i < batch.count; i++) {
      record.putLong(batch.blockIds[i]).putLong(batch.generationStamps[i]);
      record.putLong(batch.lengths[i]).put(batch.states[i]);
    }
    appendRecord(REPLICAS, record);
  }

  private static ByteBuffer beginRecord(int nodeIndex) {
    return BUFFERS.get().clear().putChar((char) nodeIndex);
  }

  private void appendRecord(int recordType, ByteBuffer record) {
    record.flip();
    for (RecordLog log : logs) {
      log.acceptChunk(recordType, record);
    }
  }

  public static void readEvents(RecordLog log, Listener listener) throws IOException {
    var batch = new ReplicaBatch();
    log.readRecords(
        (recordType, record) -> {
          int nodeIndex = record.getChar();
          switch (recordType) {
            case ADDITION -> listener.onNodeAdded(nodeIndex, record.getLong());
            case INVALIDATION -> listener.onLocationsInvalidated(nodeIndex);
            case REPLICAS ->
                readReplicas(record, batch, full -> listener.onReplicasReported(nodeIndex, full));
            default -> throw new IOException("Unknown node event: recordType=" + recordType);
          }
        });
  }

  private static void readReplicas(
      ByteBuffer record, ReplicaBatch batch, Consumer<ReplicaBatch> sink) {
    while (record.hasRemaining()) {
      batch.addReplica(
          record.getLong(), record.getLong(), record.getLong(), STATES[record.get()], sink);
    }
    batch.flushTo(sink);
  }
}
