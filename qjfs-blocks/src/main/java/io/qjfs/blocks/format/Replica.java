package io.qjfs.blocks.format;

import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.wire.ReplicaState;

/** Reusable entry of a {@link BlockRecord}: the copy on one node, as last reported. */
public final class Replica {
  public StorageNode node;
  public ReplicaState state = ReplicaState.EXPECTED;

  /** The node's report parity when the entry was last written; see {@link StorageNode}. */
  public int reportParity;

  public long generationStamp;
  public long length;

  /** The index of the internal block that this is a copy of; 0 unless the block is a group. */
  public int index;

  Replica(StorageNode node) {
    this.node = node;
  }

  public void setContent(ReplicaState state, long generationStamp, long length) {
    this.state = state;
    this.generationStamp = generationStamp;
    this.length = length;
  }

  /** Returns whether the node's last full report omitted this replica. */
  public boolean isOmitted() {
    // A target may have received the block after it created the report.
    return node.isOmittedParity(reportParity)
        && (state != ReplicaState.EXPECTED || node.getReports().hasSentLaterChanges());
  }

  public boolean isPresent() {
    return node.isLive() && !isOmitted();
  }
}
