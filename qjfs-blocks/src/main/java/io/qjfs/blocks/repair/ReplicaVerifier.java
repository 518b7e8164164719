package io.qjfs.blocks.repair;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.node.NodeLocation;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.transfer.ReplicaReader;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads suspected replicas, because a client's report proves neither damage nor access to the
 * block. One thread at a time.
 *
 * @param blockReader works like {@code BlockIndex.snapshotBlock}
 * @param corruptionHandler receives each replica whose bytes fail their checksums
 */
public record ReplicaVerifier(
    SuspectedReplicas suspects,
    NodeRegistry registry,
    BiPredicate<Long, BlockRecord> blockReader,
    ReplicaReader replicaReader,
    Consumer<ReplicaExclusion> corruptionHandler) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaVerifier.class);

  /** Blocks while it reads the next suspected replica that clients are still directed to. */
  public void verifyNextReplica() {
    BlockRecord block = new BlockRecord();
    for (ReplicaExclusion suspect = suspects.pollReplica();
        suspect != null;
        suspect = suspects.pollReplica()) {
      StorageNode node = registry.findNode(suspect.nodeKey());
      if (node != null
          && blockReader.test(suspect.blockId(), block)
          && block.generationStamp == suspect.generationStamp()
          && block.isComplete()
          && !block.isGroup()
          && block.selectNodes(block::isReadable).contains(node)) {
        verifyReplica(suspect, node, block.length);
        return;
      }
    }
  }

  private void verifyReplica(ReplicaExclusion suspect, StorageNode node, long length) {
    NodeLocation location = node.getLocation();
    var address =
        new InetSocketAddress(location.address(), location.info().getId().getXferPort() & 0xFFFF);
    try {
      if (replicaReader.hasChecksumMismatch(
          address, suspect.blockId(), suspect.generationStamp(), length)) {
        LOG.warn("Replica fails its checksum: blockId={}, node={}", suspect.blockId(), node);
        corruptionHandler.accept(suspect);
      }
    } catch (IOException | RemoteError e) {
      LOG.warn(
          "Cannot verify a reported replica: blockId={}, node={}, error={}",
          suspect.blockId(),
          node,
          e.toString());
    }
  }
}
