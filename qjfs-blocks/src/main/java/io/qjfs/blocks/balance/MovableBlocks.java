package io.qjfs.blocks.balance;

import io.qjfs.blocks.format.BlockRecord;
import io.qjfs.blocks.format.GroupIndexes;
import io.qjfs.blocks.format.Replica;
import io.qjfs.blocks.format.Row;
import io.qjfs.blocks.format.RowFormat;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.index.IndexChunks;
import io.qjfs.blocks.index.IndexCursor;
import io.qjfs.blocks.index.IndexLifecycle;
import io.qjfs.blocks.node.NodeKeys;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.StorageNode;
import io.qjfs.blocks.policy.DeletionPolicy;
import io.qjfs.blocks.policy.ReplicaPlacement;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.BlockWithLocationsProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.BlocksWithLocationsProto;
import org.apache.hadoop.hdfs.protocol.proto.NamenodeProtocolProtos.GetBlocksRequestProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/**
 * Answers the balancer's {@code getBlocks} with blocks whose move is most likely to free the
 * source. See journal/balancer.md. Thread-safe.
 *
 * <p>There is no list of a node's replicas, so each call continues one circular scan of the index.
 * Its cost depends on the number of nodes and the requested size, not on the number of blocks.
 */
public final class MovableBlocks {
  /** A call chooses among this many times the requested bytes. */
  private static final int OVERSAMPLING_FACTOR = 8;

  /** In rows, which is about 50 ms. */
  private static final int MAX_SCAN_COST = 1 << 24;

  private static final int DECODED_BLOCK_COST = 64;
  private static final int MAX_CANDIDATE_COUNT = 1 << 13;
  private static final int MAX_TRACKED_OFFERS = 1 << 16;

  /** {@code sizeBytes} is that of the source's replica. */
  private record Candidate(
      BlockWithLocationsProto.Builder message, long sizeBytes, long rank, double score) {}

  private final BlockIndex index;
  private final IndexLifecycle lifecycle;
  private final NodeRegistry registry;
  private final DeletionPolicy deletionPolicy;
  private final ReplicaPlacement placement;
  private final IndexCursor cursor;
  private final LongArrayList selectedBlockIds = new LongArrayList();
  private final BlockRecord block = new BlockRecord();

  /**
   * How often each replica was offered, by its rank. The balancer ignores for 90 minutes the blocks
   * that it has moved, also in vain, and those would otherwise fill every reply.
   */
  private final Long2LongHashMap offerCounts = new Long2LongHashMap(0);

  private long chunkIndex;

  public MovableBlocks(
      BlockIndex index,
      IndexLifecycle lifecycle,
      NodeRegistry registry,
      DeletionPolicy deletionPolicy,
      ReplicaPlacement placement) {
    this.placement = placement;
    this.index = index;
    this.lifecycle = lifecycle;
    this.registry = registry;
    this.deletionPolicy = deletionPolicy;
    cursor = new IndexCursor(index);
  }

  /** Returns the best blocks first. Takes milliseconds, so no event loop may call it. */
  public synchronized BlocksWithLocationsProto selectBlocks(GetBlocksRequestProto request)
      throws RemoteError {
    String uuid = request.getDatanode().getDatanodeUuid();
    StorageNode source = registry.findNode(NodeKeys.computeKey(uuid));
    if (source == null || !source.isLive()) {
      throw new RemoteError(ErrorType.IO, "The storage node is not live: datanodeUuid=" + uuid);
    }
    if (request.getSize() <= 0) {
      throw new RemoteError(
          ErrorType.ILLEGAL_ARGUMENT, "size must be positive: size=" + request.getSize());
    }
    List<Candidate> candidates = new ArrayList<>();
    if (!request.hasStorageType()
        || request.getStorageType() == source.getUsage().getMainStorageType()) {
      lifecycle.runGuarded(() -> collectCandidates(source, request, candidates));
    }
    if (offerCounts.size() > MAX_TRACKED_OFFERS) {
      offerCounts.clear();
    }
    var reply = BlocksWithLocationsProto.newBuilder();
    candidates.sort(
        Comparator.comparingDouble(Candidate::score).reversed().thenComparingLong(Candidate::rank));
    long remainingBytes = request.getSize();
    for (int i = 0; i < candidates.size() && remainingBytes > 0; i++) {
      Candidate candidate = candidates.get(i);
      reply.addBlocks(candidate.message());
      offerCounts.put(candidate.rank(), offerCounts.get(candidate.rank()) + 1);
      remainingBytes -= candidate.sizeBytes();
    }
    return reply.build();
  }

  private void collectCandidates(
      StorageNode source, GetBlocksRequestProto request, List<Candidate> candidates) {
    var targets =
        new LikelyTargets(
            source,
            registry.getNodes().stream()
                .filter(node -> node.isLive() && node.isInService())
                .toList());
    int nodeIndex = source.getIndex();
    long candidateBytes = 0;
    int budget = MAX_SCAN_COST;
    IndexChunks chunks = IndexChunks.divideIndex(index);
    for (long remainingCount = chunks.getChunkCount();
        remainingCount > 0
            && budget > 0
            && candidates.size() < MAX_CANDIDATE_COUNT
            && candidateBytes / OVERSAMPLING_FACTOR < request.getSize();
        remainingCount--) {
      chunkIndex = (chunkIndex + 1) % chunks.getChunkCount();
      budget -=
          cursor.selectChunk(
              chunks,
              chunkIndex,
              IndexCursor.WordFilter.fromPredicate(word -> containsNode(word, nodeIndex)),
              row -> containsNode(row, nodeIndex),
              selectedBlockIds);
      budget -= DECODED_BLOCK_COST * selectedBlockIds.size();
      for (int i = 0; i < selectedBlockIds.size(); i++) {
        long blockId = selectedBlockIds.getLong(i);
        if (trySelectReplica(blockId, source)
            && block.length >= Math.max(1, request.getMinBlockSize())
            && deletionPolicy.isNextExcessReplica(block, source)
            && tryAddCandidate(source, targets, candidates)) {
          candidateBytes += block.length;
        }
      }
    }
  }

  /** Loads a block or, of a healthy group, the internal block on {@code source}. */
  private boolean trySelectReplica(long blockId, StorageNode source) {
    if (!index.snapshotBlock(blockId, block)) {
      return false;
    }
    if (!block.isGroup()) {
      return true;
    }
    Replica replica = block.findReplica(source);
    if (replica == null || !block.isComplete() || block.needsRepair()) {
      return false;
    }
    block.selectInternalBlock(replica.index);
    return true;
  }

  private static boolean containsNode(long word, int nodeIndex) {
    return RowFormat.findPosition(word, nodeIndex) < BlockRecord.INLINE_REPLICA_COUNT;
  }

  private static boolean containsNode(Row row, int nodeIndex) {
    for (int position = row.countPositions() - 1; position >= 0; position--) {
      if (RowFormat.getNodeIndex(row.getCode(position)) == nodeIndex) {
        return true;
      }
    }
    return false;
  }

  private boolean tryAddCandidate(
      StorageNode source, LikelyTargets targets, List<Candidate> candidates) {

    List<Replica> replicas =
        new ArrayList<>(
            block.queryWholeBlock(() -> block.selectReplicas(each -> !each.node.equals(source))));
    List<StorageNode> others = replicas.stream().map(replica -> replica.node).toList();
    double success =
        block.isInternalBlock()
            ? targets.estimateSuccess(block, others, placement.getGroupSpread())
            : targets.estimateSuccess(block.blockId, others);
    if (success == 0) {
      return false;
    }
    // The balancer copies from the first holder, unless one shares the target's rack.
    replicas.addFirst(Objects.requireNonNull(block.findReplica(source)));
    long rank = DeletionPolicy.computeRank(block.blockId, source.getKey());
    candidates.add(
        new Candidate(
            block.queryWholeBlock(() -> encodeBlock(replicas)),
            block.length,
            rank,
            success / (1 + offerCounts.get(rank))));
    return true;
  }

  /** The storage IDs are empty, because the index does not record a replica's disk. */
  private BlockWithLocationsProto.Builder encodeBlock(List<Replica> replicas) {
    var message = BlockWithLocationsProto.newBuilder();
    message
        .getBlockBuilder()
        .setBlockId(
            block.isGroup() ? InternalIds.composeInternalId(block.blockId, 0) : block.blockId)
        .setGenStamp(block.generationStamp)
        .setNumBytes(block.length);
    for (Replica replica : replicas) {
      message
          .addDatanodeUuids(replica.node.getLocation().info().getId().getDatanodeUuid())
          .addStorageUuids("")
          .addStorageTypes(replica.node.getUsage().getMainStorageType());
    }
    if (block.isGroup()) {
      message
          .setIndices(ByteString.copyFrom(GroupIndexes.encodeIndexes(replicas)))
          .setDataBlockNum(block.getLayout().dataUnits())
          .setCellSize(block.getLayout().cellSize());
    }
    return message;
  }
}
