package io.qjfs.blocks.copy;

import io.qjfs.blocks.node.StorageNode;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The counters of an index near a restart point. The next process uses them as estimates, until it
 * has counted every row.
 *
 * @param entryCounts by node index minus 1
 */
@SuppressWarnings("ArrayRecordComponent")
record IndexTotals(long requiredReplicaCount, long recordBytes, long[] entryCounts) {
  static IndexTotals collectTotals(IndexCopies copies) {
    List<StorageNode> nodes = copies.source().registry().getNodes();
    return new IndexTotals(
        copies.eventApplier().getRequiredReplicaCount(),
        copies.source().index().getRecords().getUsedBytes(),
        nodes.stream().mapToLong(StorageNode::getEntryCount).toArray());
  }

  static IndexTotals readFrom(ByteBuffer input) {
    var totals = new IndexTotals(input.getLong(), input.getLong(), new long[input.getInt()]);
    for (int i = 0; i < totals.entryCounts.length; i++) {
      totals.entryCounts[i] = input.getLong();
    }
    return totals;
  }

  long getEntryCount(StorageNode node) {
    return node.getIndex() <= entryCounts.length ? entryCounts[node.getIndex() - 1] : 0;
  }

  int getSizeBytes() {
    return Integer.BYTES + (2 + entryCounts.length) * Long.BYTES;
  }

  ByteBuffer writeTo(ByteBuffer output) {
    output.putLong(requiredReplicaCount).putLong(recordBytes).putInt(entryCounts.length);
    for (long count : entryCounts) {
      output.putLong(count);
    }
    return output;
  }
}
