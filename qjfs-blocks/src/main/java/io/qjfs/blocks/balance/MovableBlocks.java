package io.qjfs.blocks.balance;

import io.qjfs.blocks.format.BlockRecord;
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
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.BlockWithLocationsProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.BlocksWithLocationsProto;
import org.apache.hadoop.hdfs.protocol.proto.NamenodeProtocolProtos.GetBlocksRequestProto;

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

  private record Candidate(BlockProto block, List<StorageNode> holders, long rank, double score) {}

  private final BlockIndex index;
  private final IndexLifecycle lifecycle;
  private final NodeRegistry registry;
  private final DeletionPolicy deletionPolicy;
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
      DeletionPolicy deletionPolicy) {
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
      reply.addBlocks(encodeCandidate(candidate));
      offerCounts.put(candidate.rank(), offerCounts.get(candidate.rank()) + 1);
      remainingBytes -= candidate.block().getNumBytes();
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
        if (index.snapshotBlock(blockId, block)
            && block.length >= Math.max(1, request.getMinBlockSize())
            && deletionPolicy.isNextExcessReplica(block, source)
            && tryAddCandidate(source, targets, candidates)) {
          candidateBytes += block.length;
        }
      }
    }
  }

  private static boolean containsNode(long word, int nodeIndex) {
    return RowFormat.findPosition(word, nodeIndex) < BlockRecord.INLINE_REPLICA_COUNT;
  }

  private static boolean containsNode(Row row, int nodeIndex) {
    for (int position = 0, code; (code = row.getCode(position)) != 0; position++) {
      if (RowFormat.getNodeIndex(code) == nodeIndex) {
        return true;
      }
    }
    return false;
  }

  private boolean tryAddCandidate(
      StorageNode source, LikelyTargets targets, List<Candidate> candidates) {
    List<StorageNode> holders = block.selectNodes(replica -> !replica.node.equals(source));
    double success = targets.estimateSuccess(block.blockId, holders);
    if (success == 0) {
      return false;
    }
    // The balancer copies from the first holder, unless one shares the target's rack.
    holders.addFirst(source);
    long rank = DeletionPolicy.computeRank(block.blockId, source.getKey());
    BlockProto message =
        BlockProto.newBuilder()
            .setBlockId(block.blockId)
            .setGenStamp(block.generationStamp)
            .setNumBytes(block.length)
            .build();
    candidates.add(new Candidate(message, holders, rank, success / (1 + offerCounts.get(rank))));
    return true;
  }

  /** The storage IDs are empty, because the index does not record a replica's disk. */
  private static BlockWithLocationsProto encodeCandidate(Candidate candidate) {
    var message = BlockWithLocationsProto.newBuilder().setBlock(candidate.block());
    for (StorageNode node : candidate.holders()) {
      message
          .addDatanodeUuids(node.getLocation().info().getId().getDatanodeUuid())
          .addStorageUuids("")
          .addStorageTypes(node.getUsage().getMainStorageType());
    }
    return message.build();
  }
}
