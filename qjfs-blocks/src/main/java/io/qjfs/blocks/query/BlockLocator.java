package io.qjfs.blocks.query;

import io.netty.buffer.ByteBuf;
import io.qjfs.blocks.config.BlockPool;
import io.qjfs.blocks.event.CurrentIndex;
import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.GroupIndexes;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.format.ReplicaClass;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.health.BlockHealth;
import io.qjfs.blocks.health.FailedAppends;
import io.qjfs.blocks.health.LocationCoverage;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.BlockPrefetcher;
import io.qjfs.blocks.node.LocationTable;
import io.qjfs.blocks.node.NearestLocations;
import io.qjfs.blocks.node.NodeLocation;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.node.StoredAddresses;
import io.qjfs.blocks.policy.ExclusionTable;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.blocks.policy.ReplicaPlacement;
import io.qjfs.blocks.wire.LocatedBlockEncoder;
import io.qjfs.blocks.wire.ReplicaBatch;
import io.qjfs.blocks.wire.ReplicaState;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Finds the locations that a client reads a block from. Thread-safe. */
public final class BlockLocator {
  private record Buffers(
      BlockRecord block, LocatedBlockEncoder encoder, NearestLocations nearest) {}

  private static final ThreadLocal<Buffers> BUFFERS =
      ThreadLocal.withInitial(
          () -> new Buffers(new BlockRecord(), new LocatedBlockEncoder(), new NearestLocations()));

  private final Supplier<RandomGenerator> randomSource;
  private final BlockPool pool;
  private final NodeRegistry registry;
  private final CurrentIndex index;
  private final ReplicaPlacement placement;
  private final ExclusionTable exclusions;
  private final LocationCoverage coverage;
  private final FailedAppends failedAppends;
  private final BooleanSupplier isActive;

  public BlockLocator(
      Supplier<RandomGenerator> randomSource,
      BlockPool pool,
      NodeRegistry registry,
      CurrentIndex index,
      ReplicaPlacement placement,
      ExclusionTable exclusions,
      LocationCoverage coverage,
      FailedAppends failedAppends,
      BooleanSupplier isActive) {
    this.randomSource = randomSource;
    this.pool = pool;
    this.registry = registry;
    this.index = index;
    this.placement = placement;
    this.exclusions = exclusions;
    this.coverage = coverage;
    this.failedAppends = failedAppends;
    this.isActive = isActive;
  }

  /** Implements the {@code BlockService} method with the same parameters. */
  public boolean writeLocatedBlock(
      ByteBuf output,
      int fieldNumber,
      long blockId,
      long generationStamp,
      long length,
      long offset,
      InetAddress clientAddress) {
    Buffers buffers = BUFFERS.get();
    LocatedBlockEncoder encoder = buffers.encoder();
    long clientPosition = placement.locateClient(clientAddress);
    buffers.nearest().beginBlock(clientPosition, encoder.resetLocations());
    boolean isCurrent =
        tryLocateHealthyBlock(blockId, generationStamp, buffers.block().row, buffers.nearest());
    boolean isCorrupt = false;
    if (!isCurrent) {
      BlockRecord block = buffers.block();
      List<byte[]> locations = encoder.resetLocations();
      if (findLocations(blockId, block, clientPosition, locations)) {
        isCurrent =
            block.generationStamp == generationStamp
                && !hasUncommittedCorruptState(block)
                && (hasEnoughLocations(block, locations.size())
                    || coverage.hasReportsForCurrentBlocks());
        if (locations.isEmpty()) {
          // As in HDFS, a client that disables checksum verification can still read these.
          block
              .selectNodes(
                  replica ->
                      replica.isPresent()
                          && replica.generationStamp >= generationStamp
                          && !mayHaveLostBytes(block, replica))
              .forEach(node -> locations.add(node.getLocation().encodedInfo()));
          isCorrupt = !locations.isEmpty();
          // Only the active repairs blocks, knows the last rollback and has the latest reports.
          isCurrent &= isActive.getAsBoolean();
          isCurrent &= isCorrupt || !coverage.isAwaitingReports();
          isCurrent &= !block.hasLostAppend();
        }
      }
    }
    encoder.encodeBlock(pool.getEncodedId(), blockId, generationStamp, length, offset, isCorrupt);
    encoder.writeField(output, fieldNumber);
    return isCurrent;
  }

  /** Implements the {@code BlockService} method with the same parameters. */
  public boolean writeLocatedGroup(
      ByteBuf output,
      int fieldNumber,
      long groupId,
      long generationStamp,
      long length,
      long offset) {
    LocatedBlockEncoder encoder = BUFFERS.get().encoder();
    BlockRecord group = BUFFERS.get().block();
    encoder.resetLocations();
    boolean isFound = index.readBlock(groupId, group) && group.isGroup();
    int unitCount = isFound ? addInternalLocations(group, encoder) : 0;
    boolean isCurrent = isFound && group.generationStamp == generationStamp;
    boolean isCorrupt = false;
    // A replica looks omitted if its node's full report ended after the row was read.
    if (isFound && unitCount < group.replication && index.lockBlock(groupId, group)) {
      try {
        encoder.resetLocations();
        unitCount = addInternalLocations(group, encoder);
      } finally {
        index.unlockBlock(group);
      }
    }
    if (isFound) {
      int minCount = group.getMinUnitCount();
      isCurrent &= !hasUncommittedCorruptState(group);
      // A client survives one outdated location.
      isCurrent &=
          unitCount >= (coverage.usesStoredLocations() ? minCount + 1 : group.replication)
              || coverage.hasReportsForCurrentBlocks();
      if (unitCount < minCount) {
        isCorrupt = group.countReplicas(each -> each.isPresent() && !group.isValid(each)) > 0;
        isCurrent &= isActive.getAsBoolean() && !coverage.isAwaitingReports();
      }
    }
    encoder.encodeGroup(pool.getEncodedId(), groupId, generationStamp, length, offset, isCorrupt);
    encoder.writeField(output, fieldNumber);
    return isCurrent;
  }

  /** Adds one replica of each internal block, because a client uses no other. Counts them. */
  private static int addInternalLocations(BlockRecord group, LocatedBlockEncoder encoder) {
    int remainingMask = group.getIndexMask();
    for (int pass = 0; pass < 2 && remainingMask != 0; pass++) {
      for (int i = 0; i < group.getReplicaCount(); i++) {
        Replica replica = group.getReplica(i);
        if (GroupIndexes.contains(remainingMask, replica.index)
            && group.isReadable(replica)
            && (pass > 0 || group.isPreferred(replica))) {
          remainingMask ^= 1 << replica.index;
          encoder.addInternalLocation(replica.node.getLocation().encodedInfo(), replica.index);
        }
      }
    }
    return group.replication - Integer.bitCount(remainingMask);
  }

  /** Implements the {@code BlockService} method with the same parameters. */
  public boolean writeLocatedGroup(
      ByteBuf output,
      int fieldNumber,
      long groupId,
      long generationStamp,
      long length,
      long offset,
      long[] keysByIndex,
      StoredAddresses storedAddresses) {
    LocatedBlockEncoder encoder = BUFFERS.get().encoder();
    encoder.resetLocations();
    boolean hasAllAddresses = true;
    for (int i = 0; i < keysByIndex.length; i++) {
      if (keysByIndex[i] != GroupIndexes.NO_NODE_KEY) {
        byte[] address = findAddress(keysByIndex[i], storedAddresses);
        hasAllAddresses &= address != null;
        if (address != null) {
          encoder.addInternalLocation(address, i);
        }
      }
    }
    encoder.encodeGroup(pool.getEncodedId(), groupId, generationStamp, length, offset, false);
    encoder.writeField(output, fieldNumber);
    return hasAllAddresses || !coverage.isAwaitingRegistrations();
  }

  private byte @Nullable [] findAddress(long nodeKey, StoredAddresses storedAddresses) {
    StorageNode node = registry.findNode(nodeKey);
    return node != null && (node.isLive() || node.isDead())
        ? node.getLocation().encodedInfo()
        : storedAddresses.findAddress(nodeKey);
  }

  /** A client survives one outdated location, so a single stored one needs its node's report. */
  private boolean hasEnoughLocations(BlockRecord block, int locationCount) {
    if (!coverage.usesStoredLocations()) {
      return locationCount >= block.replication;
    }
    return locationCount > 1
        || (locationCount == block.replication
            && block.countReplicas(
                    each -> block.isReadable(each) && each.node.getReports().hasEverReported())
                > 0);
  }

  /** Implements the {@code BlockService} method with the same parameters. */
  public boolean writeLocatedBlock(
      ByteBuf output,
      int fieldNumber,
      long blockId,
      long generationStamp,
      long length,
      long offset,
      long[] nodeKeys,
      StoredAddresses storedAddresses) {
    LocatedBlockEncoder encoder = BUFFERS.get().encoder();
    List<byte[]> locations = encoder.resetLocations();
    for (long nodeKey : nodeKeys) {
      byte[] address = findAddress(nodeKey, storedAddresses);
      if (address != null) {
        locations.add(address);
      }
    }
    encoder.encodeBlock(pool.getEncodedId(), blockId, generationStamp, length, offset, false);
    encoder.writeField(output, fieldNumber);
    return locations.size() == nodeKeys.length || !coverage.isAwaitingRegistrations();
  }

  /** Implements {@code BlockService.hasFinalizedReplica}. */
  public boolean hasFinalizedReplica(long blockId, long generationStamp, long length) {
    BlockRecord block = BUFFERS.get().block();
    // No lock, which a report thread may hold. A row's length is stored before the word that marks
    // a replica as finalized.
    if (!index.getPossiblyStaleIndex().readBlock(blockId, block)) {
      return false;
    }
    // The block as the caller would complete it.
    block.length = length;
    block.constructionState = null;
    return block.countUnits(
            replica ->
                replica.state == ReplicaState.FINALIZED
                    && replica.generationStamp == generationStamp
                    && replica.length == block.length
                    && replica.isPresent())
        >= (block.isGroup() ? block.getLayout().countDataBlocks(length) : 1);
  }

  /** Implements {@code BlockService.hasReportedBytes}. */
  public boolean hasReportedBytes(long blockId) {
    BlockRecord block = BUFFERS.get().block();
    return index.getPossiblyStaleIndex().readBlock(blockId, block)
        && block.countReplicas(each -> each.state != ReplicaState.EXPECTED && each.length > 0) > 0;
  }

  /** Implements {@code BlockService.hasShorterReplica}. */
  public boolean hasShorterReplica(long blockId) {
    BlockRecord block = BUFFERS.get().block();
    return index.readBlock(blockId, block)
        && block
            .selectNodes(replica -> block.classifyReplica(replica) == ReplicaClass.SHORTER)
            .stream()
            .anyMatch(StorageNode::isResponsive);
  }

  /** Implements {@code BlockService.hasFailedAppend}. */
  public boolean hasFailedAppend(long blockId) {
    BlockRecord block = BUFFERS.get().block();
    return index.getPossiblyStaleIndex().readBlock(blockId, block)
        && failedAppends.canRepairBlock(block);
  }

  /** Implements {@code BlockService.hasLostAppend}. */
  public boolean hasLostAppend(long blockId) {
    BlockRecord block = BUFFERS.get().block();
    return isMissing(blockId) && index.snapshotBlock(blockId, block) && block.hasLostAppend();
  }

  /** Implements {@code BlockService.findMaxReplicaStamp}. */
  public long findMaxReplicaStamp(long blockId) {
    BlockRecord block = BUFFERS.get().block();
    return index.getPossiblyStaleIndex().readBlock(blockId, block)
        ? block.getReplicas().stream().mapToLong(replica -> replica.generationStamp).max().orElse(0)
        : 0;
  }

  /** Implements {@code BlockService.getReplicaNodeKeys}. */
  public long[] getReplicaNodeKeys(long blockId) {
    return selectNodeKeys(
        blockId,
        block ->
            block.isComplete()
                ? omitDrainedNodes(block.selectNodes(block::isReadable))
                : block.selectPossibleHolders());
  }

  /** Implements {@code BlockService.getSourceNodeKeys}. */
  public long[] getSourceNodeKeys(long blockId) {
    return selectNodeKeys(blockId, block -> omitDrainedNodes(block.selectTruncationTargets()));
  }

  private long[] selectNodeKeys(long blockId, Function<BlockRecord, List<StorageNode>> selector) {
    BlockRecord block = BUFFERS.get().block();
    if (!index.lockBlock(blockId, block)) {
      return new long[0];
    }
    try {
      return StorageNode.collectKeys(selector.apply(block));
    } finally {
      index.unlockBlock(block);
    }
  }

  /** Implements {@code BlockService.isMissing}. */
  public boolean isMissing(long blockId) {
    BlockRecord block = BUFFERS.get().block();
    return index.readBlock(blockId, block)
        && block.isComplete()
        && block.countUnits(block::isReadable) < block.getMinUnitCount();
  }

  /** Implements {@code BlockService.findHealthyBlocks}. */
  public BitSet findHealthyBlocks(long[] blockIds) {
    BlockIndex current = index.getIndex();
    BlockRecord block = BUFFERS.get().block();
    var prefetcher = new BlockPrefetcher();
    var indexes = new BitSet(blockIds.length);
    long[] batchIds = new long[ReplicaBatch.CAPACITY];
    List<StorageNode> holders = new ArrayList<>();
    for (int start = 0; start < blockIds.length; start += ReplicaBatch.CAPACITY) {
      int end = Math.min(blockIds.length, start + ReplicaBatch.CAPACITY);
      System.arraycopy(blockIds, start, batchIds, 0, end - start);
      prefetcher.prefetchBlocks(current, batchIds, end - start);
      for (int i = start; i < end; i++) {
        indexes.set(i, current.readBlock(blockIds[i], block) && isHealthy(block, holders));
      }
    }
    return indexes;
  }

  /** Overwrites {@code holders}, so that a check of all blocks allocates no list for each. */
  private boolean isHealthy(BlockRecord block, List<StorageNode> holders) {
    holders.clear();
    for (int i = 0; i < block.getReplicaCount(); i++) {
      if (block.getReplica(i).node.isInService()) {
        holders.add(block.getReplica(i).node);
      }
    }
    return block.isComplete()
        && !block.needsRepair()
        && holders.size() == block.replication
        && !(block.isGroup()
            ? placement.isMisplaced(block)
            : placement.needsSecondRack(block, holders));
  }

  /** Implements {@code BlockService.findBlockHealth}. */
  public @Nullable BlockHealth findBlockHealth(long blockId) {
    BlockRecord block = BUFFERS.get().block();
    // Without the lock, a replica looks omitted if its node's full report ends after the row is
    // read.
    if (!index.lockBlock(blockId, block)) {
      return null;
    }
    try {
      List<Replica> replicas =
          block.selectReplicas(
              each ->
                  block.isReadable(each)
                      && (!block.isGroup()
                          || GroupIndexes.contains(block.getIndexMask(), each.index)));
      return new BlockHealth(
          block.isComplete(),
          replicas.stream().map(replica -> replica.node.buildInfo().build()).toList(),
          block.countReplicas(replica -> replica.isPresent() && !block.isValid(replica)),
          placement.isMisplaced(block),
          block.isGroup() ? replicas.stream().map(replica -> replica.index).toList() : List.of());
    } finally {
      index.unlockBlock(block);
    }
  }

  /** Omits the holders that the operator may stop, unless the complete block has no other. */
  private static List<StorageNode> omitDrainedNodes(List<StorageNode> holders) {
    List<StorageNode> targets = holders.stream().filter(node -> !node.isDrained()).toList();
    return targets.isEmpty() ? holders : targets;
  }

  /** Returns whether a client that reads the replica to its end may get bytes of lost edits. */
  private static boolean mayHaveLostBytes(BlockRecord block, Replica replica) {
    return block.classifyReplica(replica).mayBeRewritten()
        || (replica.length > block.length
            && block.stamps.predatesRollback(block.blockId, block.generationStamp));
  }

  /** A failover would lose such a state, so no read may show it. */
  private boolean hasUncommittedCorruptState(BlockRecord block) {
    return isActive.getAsBoolean()
        && block.countReplicas(
                replica ->
                    replica.state == ReplicaState.CORRUPT
                        && exclusions.getState(
                                new ReplicaExclusion(
                                    ReplicaExclusion.Reason.CORRUPT,
                                    block.getReplicaId(replica),
                                    block.generationStamp,
                                    replica.node.getKey()))
                            == ExclusionTable.State.ADDING)
            > 0;
  }

  /**
   * Returns false unless the row has exactly its replication, on preferred nodes. Takes no lock.
   */
  private boolean tryLocateHealthyBlock(
      long blockId, long generationStamp, Row row, NearestLocations locations) {
    if (!index.getPossiblyStaleIndex().readRow(blockId, row)
        || !row.isPlain()
        || row.getBlockStamp() != generationStamp) {
      return false;
    }
    int replication = row.getReplication();
    if (row.getCode(replication) != 0 || (replication == 1 && coverage.usesStoredLocations())) {
      return false;
    }
    LocationTable table = registry.getLocationTable();
    int order = drawOrder(replication);
    for (int i = 0; i < replication; i++) {
      int code = row.getCode(permuteIndex(order, i, replication));
      if (!table.tryAddLocation(
          RowFormat.getNodeIndex(code), RowFormat.getReportParity(code), locations)) {
        return false;
      }
    }
    return true;
  }

  /** Returns false if the block is not in the index. */
  private boolean findLocations(
      long blockId, BlockRecord block, long clientPosition, List<byte[]> locations) {
    if (!index.readBlock(blockId, block)) {
      return false;
    }
    addReadableLocations(block, clientPosition, locations);
    // A replica looks omitted if its node's full report ended after the row was read.
    if (locations.size() < block.getReplicaCount() && index.lockBlock(blockId, block)) {
      try {
        locations.clear();
        addReadableLocations(block, clientPosition, locations);
      } finally {
        index.unlockBlock(block);
      }
    }
    return true;
  }

  /** Orders the preferred replicas by distance, and randomly at equal distance. */
  private void addReadableLocations(
      BlockRecord block, long clientPosition, List<byte[]> locations) {
    NearestLocations nearest = BUFFERS.get().nearest();
    nearest.beginBlock(clientPosition, locations);
    int replicaCount = block.getReplicaCount();
    int order = drawOrder(replicaCount);
    for (int i = 0; i < replicaCount; i++) {
      Replica replica = block.getReplica(permuteIndex(order, i, replicaCount));
      if (block.isReadable(replica)) {
        NodeLocation location = replica.node.getLocation();
        if (block.isPreferred(replica)) {
          nearest.addPreferredLocation(
              NearestLocations.encodePosition(location.addressHash(), replica.node.getDomain()),
              location.encodedInfo());
        } else {
          nearest.addFallbackLocation(location.encodedInfo());
        }
      }
    }
  }

  /** Draws a start and a direction, so that either of two replicas is equally often the earlier. */
  private int drawOrder(int count) {
    return count > 1 ? randomSource.get().nextInt(2 * count) : 0;
  }

  private static int permuteIndex(int order, int index, int count) {
    int position = (order >> 1) + ((order & 1) == 0 ? index : count - 1 - index);
    return position < count ? position : position - count;
  }
}
