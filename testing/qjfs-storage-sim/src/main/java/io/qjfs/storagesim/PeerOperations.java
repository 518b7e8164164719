package io.qjfs.storagesim;

import io.netty.channel.EventLoop;
import io.qjfs.common.ThreadScheduling;
import io.qjfs.storagesim.site.NodeTopology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.RecoveringBlockProto;

/**
 * Operations between storage nodes. They use the control protocol of every simulator process, this
 * one included, so the nodes involved may be hosted anywhere. Thread-safe.
 */
final class PeerOperations implements AutoCloseable {
  /** Further recoveries are dropped; the active issues them again after a timeout. */
  private static final int MAXIMUM_QUEUED_RECOVERIES = 100_000;

  private final EventLoop eventLoop;
  private final StorageLayout layout;
  private final ReplicaWriter writer;
  private final SimulatorControl control;
  private final ExecutorService recoveryExecutor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAXIMUM_QUEUED_RECOVERIES),
          ThreadScheduling.newAuxiliaryFactory("block-recovery"),
          new ThreadPoolExecutor.DiscardPolicy());

  PeerOperations(
      EventLoop eventLoop, List<InetSocketAddress> controlAddresses, StorageLayout layout) {
    this.layout = layout;
    this.eventLoop = eventLoop;
    writer = new ReplicaWriter(eventLoop, controlAddresses);
    control = new SimulatorControl(controlAddresses);
  }

  /** The copy reaches the targets that precede the first one that refuses blocks. */
  void transferReplica(Replica replica, int[] targets) {
    eventLoop.execute(
        () ->
            writer.storeReplicas(
                replica.blockId(),
                replica.generationStamp(),
                replica.length(),
                replica.state(),
                targets,
                (int) Arrays.stream(targets).takeWhile(writer::acceptsBlocks).count()));
  }

  /** Finalizes a block's replicas at a common length and returns the result for the active. */
  CompletableFuture<CommitBlockSynchronizationRequestProto> recoverBlock(
      RecoveringBlockProto command) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return synchronizeReplicas(command);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        recoveryExecutor);
  }

  @Override
  public void close() {
    recoveryExecutor.shutdownNow();
    control.close();
  }

  private CommitBlockSynchronizationRequestProto synchronizeReplicas(RecoveringBlockProto command)
      throws IOException {
    ExtendedBlockProto block = command.getBlock().getB();
    Map<Integer, DatanodeIDProto> locations = new HashMap<>();
    for (DatanodeInfoProto location : command.getBlock().getLocsList()) {
      locations.put(
          NodeTopology.parseNodeIndex(location.getId().getDatanodeUuid()), location.getId());
    }
    // A finalized replica determines the length; without one, the shortest replica does.
    List<StoredReplica> candidates =
        control.findReplicas(block.getBlockId()).stream()
            .filter(stored -> stored.nodeRunning() && locations.containsKey(stored.nodeIndex()))
            .filter(stored -> stored.replica().generationStamp() >= block.getGenerationStamp())
            .filter(stored -> stored.replica().length() > 0)
            .sorted(
                Comparator.comparing(
                    StoredReplica::replica,
                    Comparator.comparing(Replica::state).thenComparingLong(Replica::length)))
            .toList();
    long recoveryId = command.getNewGenStamp();
    if (candidates.stream().anyMatch(stored -> stored.replica().generationStamp() >= recoveryId)) {
      throw new IOException(
          "Obsolete recovery: blockId=%d, recoveryId=%d".formatted(block.getBlockId(), recoveryId));
    }
    var result =
        CommitBlockSynchronizationRequestProto.newBuilder()
            .setBlock(block)
            .setNewGenStamp(recoveryId)
            .setCloseFile(true)
            .setDeleteBlock(candidates.isEmpty());
    if (candidates.isEmpty()) {
      return result.setNewLength(0).build();
    }

    Replica best = candidates.getFirst().replica();
    int[] participants =
        candidates.stream()
            .filter(
                stored ->
                    best.state() != ReplicaState.FINALIZED
                        || stored.replica().length() == best.length())
            .mapToInt(StoredReplica::nodeIndex)
            .toArray();
    boolean truncate = command.hasTruncateBlock();
    long blockId = truncate ? command.getTruncateBlock().getBlockId() : block.getBlockId();
    long length = truncate ? command.getTruncateBlock().getNumBytes() : best.length();
    control.storeReplicas(blockId, recoveryId, length, ReplicaState.FINALIZED, participants);
    for (int nodeIndex : participants) {
      result.addNewTaragets(locations.get(nodeIndex));
      result.addNewTargetStorages(
          NodeTopology.getStorageId(nodeIndex, layout.getStorageIndex(blockId)));
    }
    return result.setNewLength(length).build();
  }
}
