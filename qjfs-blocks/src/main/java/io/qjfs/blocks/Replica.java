package io.qjfs.blocks;

/** Reusable entry of a {@link BlockRecord}: the copy on one node, as last reported. */
final class Replica {
  StorageNode node;
  ReplicaState state = ReplicaState.EXPECTED;

  /** The node's report mark when the entry was last written; see {@link StorageNode}. */
  int mark;

  long generationStamp;
  long length;

  Replica(StorageNode node) {
    this.node = node;
  }

  void setContent(ReplicaState state, long generationStamp, long length) {
    this.state = state;
    this.generationStamp = generationStamp;
    this.length = length;
  }

  /** Returns whether the node's last full report omitted this replica. */
  boolean isOmitted() {
    // A target may have received the block after it created the report.
    return node.isOmittedMark(mark)
        && (state != ReplicaState.EXPECTED || node.getReports().hasSentLaterChanges());
  }

  boolean isPresent() {
    return node.isLive() && !isOmitted();
  }
}
