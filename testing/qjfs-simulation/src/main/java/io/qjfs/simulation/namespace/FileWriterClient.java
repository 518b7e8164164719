package io.qjfs.simulation.namespace;

import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;

import io.qjfs.simulation.invariant.ExactlyOnce;
import java.util.function.Function;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetReplicationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/** Writes a file of one block, changes its replication repeatedly, deletes it, and starts again. */
final class FileWriterClient {
  static final int BLOCK_BYTES = 1 << 20;
  private static final int CREATE_FLAG = 1;
  private static final double DELETE_PROBABILITY = 0.1;

  private final NamespaceWorkload workload;
  private final String name;
  private final RetryingClient client;
  private int fileCount;
  private String path = "";
  private int replication;
  private ExtendedBlockProto block = ExtendedBlockProto.getDefaultInstance();
  private Step step = Step.CREATE;

  private enum Step {
    CREATE,
    ADD_BLOCK,
    COMPLETE,
    CLOSED
  }

  FileWriterClient(NamespaceWorkload workload, String name) {
    this.workload = workload;
    this.name = name;
    this.client = new RetryingClient(workload);
  }

  void sendNextChange(Runnable onDone) {
    switch (step) {
      case CREATE -> {
        path = "/" + name + "/" + fileCount++;
        replication = workload.environment.getRandom().nextInt(1, 4);
        sendChange(
            "create", buildCreateRequest(path, name, replication), _ -> Step.ADD_BLOCK, onDone);
      }
      case ADD_BLOCK ->
          sendChange(
              "addBlock",
              AddBlockRequestProto.newBuilder().setSrc(path).setClientName(name),
              this::writeBlock,
              onDone);
      case COMPLETE ->
          sendChange(
              "complete",
              CompleteRequestProto.newBuilder().setSrc(path).setClientName(name).setLast(block),
              reply ->
                  reply.parseResponse(CompleteResponseProto.parser()).getResult()
                      ? Step.CLOSED
                      : Step.COMPLETE,
              () -> checkLocations(onDone));
      case CLOSED -> changeClosedFile(onDone);
    }
  }

  static CreateRequestProto.Builder buildCreateRequest(
      String path, String clientName, int replication) {
    return CreateRequestProto.newBuilder()
        .setSrc(path)
        .setClientName(clientName)
        .setCreateFlag(CREATE_FLAG)
        .setCreateParent(true)
        .setReplication(replication)
        .setBlockSize(BLOCK_BYTES)
        .setMasked(FsPermissionProto.newBuilder().setPerm(0));
  }

  private Step writeBlock(Reply reply) {
    LocatedBlockProto located = reply.parseResponse(AddBlockResponseProto.parser()).getBlock();
    block = workload.writeReplicas(located, BLOCK_BYTES);
    workload.invariants.storageFencing().addLiveBlock(block.getBlockId());
    return located.getLocsCount() == 0 ? Step.CREATE : Step.COMPLETE;
  }

  /** Reads the new block, whose report a standby may lack. */
  private void checkLocations(Runnable onDone) {
    if (step != Step.CLOSED || !workload.hasStandbyReads) {
      onDone.run();
      return;
    }
    client.sendRead(
        "getBlockLocations",
        GetBlockLocationsRequestProto.newBuilder().setSrc(path).setOffset(0).setLength(1),
        reply -> {
          LocatedBlockProto located =
              reply
                  .parseResponse(GetBlockLocationsResponseProto.parser())
                  .getLocations()
                  .getLastBlock();
          ExactlyOnce.checkSuccess(located.getB().equals(block), reply);
          onDone.run();
        });
  }

  private void changeClosedFile(Runnable onDone) {
    if (workload.environment.drawBoolean(DELETE_PROBABILITY)) {
      workload.invariants.storageFencing().removeLiveBlock(block.getBlockId());
      sendChange(
          "delete",
          DeleteRequestProto.newBuilder().setSrc(path).setRecursive(false),
          reply -> {
            ExactlyOnce.checkSuccess(
                reply.parseResponse(DeleteResponseProto.parser()).getResult(), reply);
            return Step.CREATE;
          },
          onDone);
      return;
    }
    // With a replication of 1, any two deletions that ignore each other lose the block.
    replication = replication == 1 ? workload.environment.getRandom().nextInt(2, 4) : 1;
    long repairNanos = workload.environment.getRandom().nextLong(2 * SECOND);
    sendChange(
        "setReplication",
        SetReplicationRequestProto.newBuilder().setSrc(path).setReplication(replication),
        _ -> Step.CLOSED,
        () -> workload.environment.schedule(repairNanos, onDone));
  }

  private void sendChange(
      String method,
      MessageLite.Builder message,
      Function<Reply, Step> getNextStep,
      Runnable onDone) {
    client.sendChange(
        method,
        message,
        reply -> {
          boolean abandonFile = reply.isPermittedFailure();
          ExactlyOnce.checkSuccess(reply.error() == null || abandonFile, reply);
          step = abandonFile ? Step.CREATE : getNextStep.apply(reply);
          onDone.run();
        });
  }

  /** Describes a closed file whose replica count differs from its replication, or returns null. */
  @Nullable String findReplicationDefect() {
    long replicaCount = workload.countReplicas(block.getBlockId());
    return step != Step.CLOSED || replicaCount == replication
        ? null
        : "blockId=%d has replicaCount=%d, expected=%d"
            .formatted(block.getBlockId(), replicaCount, replication);
  }
}
