package io.qjfs.blocks.policy;

import io.qjfs.blocks.node.StorageNode;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;
import org.jspecify.annotations.Nullable;

/**
 * The pools of one topology, by storage type, size class and worst suitability. A pool is built at
 * its first use, and may be as old as the last {@link #refreshPools}. Thread-safe.
 */
final class TargetPools {
  /** A size class is the binary logarithm of a size, rounded up. */
  private static final int MIN_SIZE_CLASS = 20;

  private static final int MAX_SIZE_CLASS = 62;
  private static final int POOLS_PER_TYPE = (MAX_SIZE_CLASS + 1) * Suitability.VALUES.size();

  /** As in HDFS, a node is busy above twice the average. The margin covers an idle cluster. */
  private static final int BUSY_FACTOR = 2;

  private static final int BUSY_MARGIN_STREAMS = 4;

  private static final class Entry {
    final TargetPool pool;
    final Supplier<TargetPool> builder;
    volatile boolean isUsed;

    Entry(Supplier<TargetPool> builder) {
      this.builder = builder;
      pool = builder.get();
    }
  }

  final Topology topology;
  private final AtomicReferenceArray<@Nullable Entry> entries =
      new AtomicReferenceArray<>(2 * POOLS_PER_TYPE);
  private volatile int maxStreamCount;

  TargetPools(Topology topology) {
    this.topology = topology;
    maxStreamCount = computeMaxStreamCount();
  }

  private int computeMaxStreamCount() {
    double average =
        topology.nodes.stream()
            .filter(StorageNode::isResponsive)
            .mapToInt(node -> node.getUsage().streamCount())
            .average()
            .orElse(0);
    return (int) Math.max(BUSY_FACTOR * average, average + BUSY_MARGIN_STREAMS);
  }

  /** Uses the node's current state. */
  Suitability classifyNode(StorageNode node, StorageTypeProto type, long sizeBytes) {
    return Suitability.classifyNode(node, type, sizeBytes, maxStreamCount);
  }

  /** Returns a cached pool, which may omit nodes that have less than twice {@code sizeBytes}. */
  TargetPool getPool(StorageTypeProto type, long sizeBytes, Suitability limit) {
    int sizeClass =
        Math.clamp(
            Long.SIZE - Long.numberOfLeadingZeros(Math.max(1, sizeBytes) - 1),
            MIN_SIZE_CLASS,
            MAX_SIZE_CLASS);
    int index =
        (type == StorageTypeProto.DISK ? 0 : POOLS_PER_TYPE)
            + sizeClass * Suitability.VALUES.size()
            + limit.ordinal();
    Entry entry = entries.get(index);
    if (entry == null) {
      entry = new Entry(() -> buildPool(type, 1L << sizeClass, limit));
      entries.set(index, entry);
    }
    if (!entry.isUsed) {
      entry.isUsed = true;
    }
    return entry.pool;
  }

  /** Examines every node. */
  TargetPool buildPool(StorageTypeProto type, long sizeBytes, Suitability limit) {
    return new TargetPool(
        topology.nodesByRack, node -> classifyNode(node, type, sizeBytes).isWithin(limit));
  }

  /** Rebuilds the pools that were used since the last call, and drops the others. */
  void refreshPools() {
    maxStreamCount = computeMaxStreamCount();
    for (int index = 0; index < entries.length(); index++) {
      Entry entry = entries.get(index);
      if (entry != null) {
        entries.set(index, entry.isUsed ? new Entry(entry.builder) : null);
      }
    }
  }
}
