package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.recovery.ModelDataNode.Status;
import io.qjfs.namespace.recovery.ModelReplica.State;
import io.qjfs.protocol.wire.RemoteError;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AbandonBlockResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.FsyncResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.IsFileClosedResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RecoverLeaseResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetReplicationResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.TruncateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdateBlockForPipelineResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdatePipelineRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdatePipelineResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto.BlockStatus;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;
import org.apache.hadoop.thirdparty.protobuf.Parser;

/** A file, and the calls with which a client writes and reads its last block. */
final class ModelFile {
  static final long READ_FAILURE = -1;
  static final long BLOCK_SIZE = 1 << 20;

  final String path;
  String clientName = "writer";
  long blockId;
  List<ModelDataNode> pipeline;
  long syncedLength;
  long journaledLength;
  private final ModelCluster cluster;
  private ExtendedBlockProto.Builder block;

  /** Creates the file and allocates its block. */
  ModelFile(ModelCluster cluster, String path, int replication) throws Exception {
    this.cluster = cluster;
    this.path = path;
    callAsWriter(
        CreateResponseProto.parser(),
        "create",
        "masked {perm: 0666} createFlag: 1 createParent: true blockSize: %d replication: %d"
            .formatted(BLOCK_SIZE, replication));
    addBlock();
  }

  /** Allocates a block, to which the other methods then refer. */
  void addBlock() throws Exception {
    String previous = block == null ? "" : "previous {" + block + "}";
    LocatedBlockProto located =
        callAsWriter(AddBlockResponseProto.parser(), "addBlock", previous).getBlock();
    block = located.getB().toBuilder();
    blockId = block.getBlockId();
    pipeline = getNodes(located);
  }

  private <T> T callAsWriter(Parser<T> parser, String method, String fields) throws Exception {
    return cluster
        .getActive()
        .callMethod(parser, method, "src: '%s' clientName: '%s' %s", path, clientName, fields);
  }

  List<ModelDataNode> getNodes(LocatedBlockProto located) {
    return located.getLocsList().stream().map(cluster::getNode).toList();
  }

  ModelReplica getReplica(int pipelineIndex) {
    return pipeline.get(pipelineIndex).replicas.get(blockId);
  }

  void createReplicas() {
    for (ModelDataNode node : pipeline) {
      node.replicas.put(
          blockId, new ModelReplica(State.BEING_WRITTEN, block.getGenerationStamp(), 0));
      node.reportChange(blockId, BlockStatus.RECEIVING);
    }
  }

  void syncBytes(long length) {
    syncedLength = length;
    block.setNumBytes(length);
    for (int index = 0; index < pipeline.size(); index++) {
      getReplica(index).length = length;
      getReplica(index).survivingLength = length;
    }
  }

  /** Raises the writer's block length to {@code length} without sending a byte. */
  void bufferBytes(long length) {
    block.setNumBytes(length);
  }

  /** Calls {@code fsync}, as a stock client does at the first sync of each pipeline. */
  void journalLength(long length) throws Exception {
    cluster
        .getActive()
        .callMethod(
            FsyncResponseProto.parser(),
            "fsync",
            "src: '%s' client: '%s' lastBlockLength: %d",
            path,
            clientName,
            length);
    journaledLength = length;
  }

  long requestStamp() throws Exception {
    return cluster
        .getActive()
        .callMethod(
            UpdateBlockForPipelineResponseProto.parser(),
            "updateBlockForPipeline",
            "clientName: '%s' block {%s}",
            clientName,
            block)
        .getBlock()
        .getB()
        .getGenerationStamp();
  }

  /**
   * Gives a new stamp to {@code newPipeline}. The journal lacks it until {@link #updatePipeline}.
   */
  void setUpPipeline(List<ModelDataNode> newPipeline) throws Exception {
    pipeline = newPipeline;
    long stamp = requestStamp();
    for (int index = 0; index < pipeline.size(); index++) {
      ModelReplica replica = getReplica(index);
      replica.generationStamp = stamp;
      if (replica.state == State.FINALIZED) {
        replica.state = State.BEING_WRITTEN;
        pipeline.get(index).reportChange(blockId, BlockStatus.RECEIVING);
      }
    }
  }

  /** Opens the replicas for an append without a new stamp, as the Go client does. */
  void reopenReplicas() {
    for (ModelDataNode node : pipeline) {
      node.replicas.get(blockId).state = State.BEING_WRITTEN;
      node.reportChange(blockId, BlockStatus.RECEIVING);
    }
  }

  void updatePipeline() throws Exception {
    var request =
        UpdatePipelineRequestProto.newBuilder().setClientName(clientName).setOldBlock(block);
    request.setNewBlock(block.setGenerationStamp(getReplica(0).generationStamp));
    pipeline.forEach(node -> request.addNewNodes(node.getId()));
    cluster
        .getActive()
        .callMethod(UpdatePipelineResponseProto.parser(), "updatePipeline", "%s", request);
    journaledLength = syncedLength;
    excludeOutdatedReplicas();
  }

  /** No recovery can use a replica whose stamp is older than the journaled one. */
  void excludeOutdatedReplicas() {
    long stamp = cluster.getActive().getLastBlockStamp(path);
    for (ModelDataNode node : cluster.nodes) {
      ModelReplica replica = node.replicas.get(blockId);
      if (replica != null && replica.generationStamp < stamp) {
        replica.survivingLength = 0;
      }
    }
  }

  void finalizeReplica(int pipelineIndex) {
    getReplica(pipelineIndex).state = State.FINALIZED;
    pipeline.get(pipelineIndex).reportChange(blockId, BlockStatus.RECEIVED);
  }

  void closeFile() throws Exception {
    IntStream.range(0, pipeline.size()).forEach(this::finalizeReplica);
    cluster.runStep();
    assertThat(tryComplete(true)).isTrue();
    journaledLength = syncedLength;
  }

  boolean tryComplete(boolean namesBlock) throws Exception {
    String last = namesBlock ? "last {" + block + "}" : "";
    return callAsWriter(CompleteResponseProto.parser(), "complete", last).getResult();
  }

  void reopenFile() throws Exception {
    LocatedBlockProto located = callAsWriter(AppendResponseProto.parser(), "append", "").getBlock();
    block = located.getB().toBuilder();
    pipeline = getNodes(located);
  }

  /** Extends the block to {@code length} and closes the file, as the Java client does. */
  void appendWithStamp(long length) throws Exception {
    clientName = "DFSClient_NONMAPREDUCE_1_1";
    reopenFile();
    setUpPipeline(pipeline);
    updatePipeline();
    syncBytes(length);
    closeFile();
  }

  /** Extends the block to {@code length} and closes the file, as the Go client does. */
  void appendWithoutStamp(long length) throws Exception {
    clientName = "go-hdfs-1";
    cluster.runDeferrableCall(this::reopenFile);
    reopenReplicas();
    syncBytes(length);
    closeFile();
  }

  /** Moves the replicas of {@code sources} to nodes outside the pipeline, and returns those. */
  List<ModelDataNode> moveReplicas(List<ModelDataNode> sources) {
    List<ModelDataNode> targets = new ArrayList<>();
    for (ModelDataNode source : sources) {
      ModelDataNode target =
          cluster.nodes.stream()
              .filter(node -> !pipeline.contains(node) && !node.replicas.containsKey(blockId))
              .findFirst()
              .orElseThrow();
      target.receiveCopy(blockId, source.replicas.get(blockId));
      source.reportChange(blockId, BlockStatus.DELETED);
      source.replicas.remove(blockId);
      targets.add(target);
    }
    cluster.runStep();
    return targets;
  }

  void abandonBlock() throws Exception {
    cluster
        .getActive()
        .callMethod(
            AbandonBlockResponseProto.parser(),
            "abandonBlock",
            "src: '%s' holder: '%s' b {%s}",
            path,
            clientName,
            block);
  }

  void setReplication(int replication) throws Exception {
    cluster
        .getActive()
        .callMethod(
            SetReplicationResponseProto.parser(),
            "setReplication",
            "src: '%s' replication: %d",
            path,
            replication);
  }

  void recoverLease() throws Exception {
    callAsWriter(RecoverLeaseResponseProto.parser(), "recoverLease", "");
  }

  void truncateFile(long length) throws Exception {
    callAsWriter(TruncateResponseProto.parser(), "truncate", "newLength: " + length);
    syncedLength = length;
    journaledLength = length;
  }

  boolean isClosed() throws Exception {
    return cluster
        .getActive()
        .callMethod(IsFileClosedResponseProto.parser(), "isFileClosed", "src: '%s'", path)
        .getResult();
  }

  long getLength() throws Exception {
    return cluster
        .getActive()
        .callMethod(GetFileInfoResponseProto.parser(), "getFileInfo", "src: '%s'", path)
        .getFs()
        .getLength();
  }

  LocatedBlocksProto getLocations() throws Exception {
    return getLocations(0, 1);
  }

  LocatedBlocksProto getLocations(long offset, long length) throws Exception {
    return cluster
        .getActive()
        .callMethod(
            GetBlockLocationsResponseProto.parser(),
            "getBlockLocations",
            "src: '%s' offset: %d length: %d",
            path,
            offset,
            length)
        .getLocations();
  }

  /** Returns the number of bytes that a stock client would read, or {@link #READ_FAILURE}. */
  long readLength() throws Exception {
    LocatedBlocksProto locations;
    try {
      locations = getLocations();
    } catch (RemoteError _) {
      return READ_FAILURE;
    }
    if (locations.getIsLastBlockComplete() || !locations.hasLastBlock()) {
      return locations.getFileLength();
    }
    List<ModelDataNode> nodes = getNodes(locations.getLastBlock());
    // libhdfs3 also takes a block without locations as empty, whatever its length.
    boolean isUnwritten = true;
    for (ModelDataNode node : nodes) {
      ModelReplica replica = node.replicas.get(blockId);
      boolean isServing = node.status == Status.RUNNING && !node.isStarting;
      isUnwritten &= isServing && replica == null;
      if (isServing && hasIntactReplica(node)) {
        return replica.state == State.FINALIZED
            ? replica.length
            : Math.min(replica.length, syncedLength);
      }
    }
    return isUnwritten ? 0 : READ_FAILURE;
  }

  boolean hasIntactReplica(ModelDataNode node) {
    ModelReplica replica = node.replicas.get(blockId);
    return replica != null
        && replica.state != State.AWAITING_RECOVERY
        && replica.generationStamp >= block.getGenerationStamp();
  }

  /** Returns the synced bytes that faults have left on the best holder. */
  long getSurvivingLength() {
    return cluster.nodes.stream()
        .map(node -> node.replicas.get(blockId))
        .mapToLong(replica -> replica == null ? 0 : Math.min(syncedLength, replica.survivingLength))
        .max()
        .orElseThrow();
  }
}
