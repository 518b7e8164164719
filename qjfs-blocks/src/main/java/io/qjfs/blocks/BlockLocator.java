package io.qjfs.blocks;

import io.netty.buffer.ByteBuf;
import java.net.InetAddress;
import java.util.Collections;
import java.util.List;

/** Finds the locations that a client reads a block from. Thread-safe. */
final class BlockLocator {
  private final BlockContext context;
  private final BlockMaintenance maintenance;

  BlockLocator(BlockContext context, BlockMaintenance maintenance) {
    this.context = context;
    this.maintenance = maintenance;
  }

  /** Implements the {@link BlockService} method with the same parameters. */
  boolean writeLocatedBlock(
      ByteBuf output,
      int fieldNumber,
      long blockId,
      long generationStamp,
      long length,
      long offset,
      InetAddress clientAddress) {
    ThreadBuffers buffers = ThreadBuffers.getBuffers();
    LocatedBlockEncoder encoder = buffers.encoder();
    boolean isCurrent =
        tryLocateHealthyBlock(
            blockId, generationStamp, buffers.block().row, clientAddress, encoder.resetLocations());
    boolean isCorrupt = false;
    if (!isCurrent) {
      // The caller's view may include changes that are still queued.
      context.edits.applyChanges();
      BlockRecord block = buffers.block();
      List<byte[]> locations = encoder.resetLocations();
      if (findLocations(blockId, block, clientAddress, locations)) {
        isCurrent =
            block.generationStamp == generationStamp
                && (locations.size() >= block.replication || maintenance.isWarmForCurrentBlocks());
        if (locations.isEmpty()) {
          // As in HDFS, a client that disables checksum verification can still read these.
          block
              .selectNodes(
                  replica ->
                      replica.isPresent()
                          && replica.generationStamp >= generationStamp
                          && !block.mayHaveLostBytes(replica))
              .forEach(node -> locations.add(node.getLocation().encodedInfo()));
          isCorrupt = !locations.isEmpty();
          isCurrent &= isCorrupt || !maintenance.isAwaitingReports();
          isCurrent &= !block.hasLostAppend();
        }
      }
    }
    encoder.encodeBlock(
        context.encodedBlockPoolId, blockId, generationStamp, length, offset, isCorrupt);
    encoder.writeField(output, fieldNumber);
    return isCurrent;
  }

  private boolean tryLocateHealthyBlock(
      long blockId,
      long generationStamp,
      Row row,
      InetAddress clientAddress,
      List<byte[]> locations) {
    return context.index.readRow(blockId, row)
        && row.isPlain()
        && row.getBlockStamp() == generationStamp
        && context
            .registry
            .getLocationTable()
            .tryAddLocations(row, clientAddress, context.randomSource.get(), locations);
  }

  /** Returns false if the block is not in the index. */
  private boolean findLocations(
      long blockId, BlockRecord block, InetAddress clientAddress, List<byte[]> locations) {
    if (!context.index.readBlock(blockId, block)) {
      return false;
    }
    addReadableLocations(block, clientAddress, locations);
    // A replica looks omitted if its node's full report ended after the row was read.
    if (locations.size() < block.getReplicaCount() && context.index.lockBlock(blockId, block)) {
      try {
        locations.clear();
        addReadableLocations(block, clientAddress, locations);
      } finally {
        context.index.unlockBlock(block);
      }
    }
    return true;
  }

  /** Orders the client's host first, stale nodes last, and the others randomly. */
  private void addReadableLocations(
      BlockRecord block, InetAddress clientAddress, List<byte[]> locations) {
    int replicaCount = block.getReplicaCount();
    int position = replicaCount > 1 ? context.randomSource.get().nextInt(replicaCount) : 0;
    int responsiveCount = 0;
    for (int i = 0; i < replicaCount; i++) {
      position = position + 1 == replicaCount ? 0 : position + 1;
      Replica replica = block.getReplica(position);
      if (block.isReadable(replica)) {
        NodeLocation location = replica.node.getLocation();
        locations.add(location.encodedInfo());
        if (replica.node.isResponsive()) {
          Collections.swap(locations, responsiveCount, locations.size() - 1);
          if (location.hasAddress(clientAddress)) {
            Collections.swap(locations, 0, responsiveCount);
          }
          responsiveCount++;
        }
      }
    }
  }
}
