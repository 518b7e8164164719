package io.qjfs.simulation.namespace;

import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;

import io.qjfs.common.StripeLayout;
import io.qjfs.simulation.invariant.ExactlyOnce;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.EnableErasureCodingPolicyRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * Writes an erasure-coded file of one group, and later deletes it. It omits an internal block,
 * which must be reconstructed, and makes the excess copies that a balancer would.
 */
final class StripedWriterClient {
  static final StripeLayout LAYOUT = StripeLayout.XOR_2_1;

  private static final String NAME = "striped";
  private static final double DELETE_PROBABILITY = 0.1;

  private enum Step {
    ENABLE,
    CREATE,
    ADD_BLOCK,
    COMPLETE,
    CLOSED
  }

  private final NamespaceWorkload workload;
  private final RetryingClient client;
  private int fileCount;
  private String path = "";
  private ExtendedBlockProto group = ExtendedBlockProto.getDefaultInstance();
  private Step step = Step.ENABLE;

  StripedWriterClient(NamespaceWorkload workload) {
    this.workload = workload;
    this.client = new RetryingClient(workload);
  }

  void sendNextChange(Runnable onDone) {
    switch (step) {
      case ENABLE ->
          sendChange(
              "enableErasureCodingPolicy",
              EnableErasureCodingPolicyRequestProto.newBuilder()
                  .setEcPolicyName(LAYOUT.getPolicyName()),
              _ -> Step.CREATE,
              onDone);
      case CREATE -> {
        path = "/" + NAME + "/" + fileCount++;
        sendChange(
            "create",
            FileWriterClient.buildCreateRequest(path, NAME, 1)
                .setEcPolicyName(LAYOUT.getPolicyName()),
            _ -> Step.ADD_BLOCK,
            onDone);
      }
      case ADD_BLOCK ->
          sendChange(
              "addBlock",
              AddBlockRequestProto.newBuilder().setSrc(path).setClientName(NAME),
              this::writeGroup,
              onDone);
      case COMPLETE ->
          sendChange(
              "complete",
              CompleteRequestProto.newBuilder().setSrc(path).setClientName(NAME).setLast(group),
              reply ->
                  reply.parseResponse(CompleteResponseProto.parser()).getResult()
                      ? Step.CLOSED
                      : Step.COMPLETE,
              onDone);
      case CLOSED -> changeClosedFile(onDone);
    }
  }

  private Step writeGroup(Reply reply) {
    LocatedBlockProto located = reply.parseResponse(AddBlockResponseProto.parser()).getBlock();
    if (located.getLocsCount() < LAYOUT.dataUnits()) {
      return Step.CREATE;
    }
    group =
        located.getB().toBuilder()
            .setNumBytes((long) LAYOUT.dataUnits() * FileWriterClient.BLOCK_BYTES)
            .build();
    int omittedLocation =
        located.getLocsCount() < LAYOUT.getTotalUnits()
            ? -1
            : workload.environment.getRandom().nextInt(2 * LAYOUT.getTotalUnits());
    for (int location = 0; location < located.getLocsCount(); location++) {
      if (location != omittedLocation) {
        workload
            .getStorageNode(located.getLocs(location))
            .storeReplica(buildInternalBlock(group, located.getBlockIndices().byteAt(location)));
      }
    }
    listInternalIds().forEach(workload.invariants.storageFencing()::addLiveBlock);
    return Step.COMPLETE;
  }

  static BlockProto buildInternalBlock(ExtendedBlockProto group, int index) {
    return BlockProto.newBuilder()
        .setBlockId(group.getBlockId() + index)
        .setGenStamp(group.getGenerationStamp())
        .setNumBytes(LAYOUT.getInternalBlockLength(group.getNumBytes(), index))
        .build();
  }

  private void changeClosedFile(Runnable onDone) {
    if (workload.environment.drawBoolean(DELETE_PROBABILITY)) {
      listInternalIds().forEach(workload.invariants.storageFencing()::removeLiveBlock);
      sendChange(
          "delete",
          DeleteRequestProto.newBuilder().setSrc(path).setRecursive(false),
          _ -> Step.CREATE,
          onDone);
      return;
    }
    BlockProto block =
        buildInternalBlock(group, workload.environment.getRandom().nextInt(LAYOUT.getTotalUnits()));
    SimulatedStorageNode target = workload.drawStorageNode();
    if (workload.countReplicas(block.getBlockId()) > 0
        && listInternalIds().noneMatch(target.getReplicas()::containsKey)) {
      workload.environment.countPath("storage.internal_block_copied");
      target.storeReplica(block);
    }
    workload.environment.schedule(workload.environment.getRandom().nextLong(SECOND), onDone);
  }

  private LongStream listInternalIds() {
    return LongStream.range(group.getBlockId(), group.getBlockId() + LAYOUT.getTotalUnits());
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
          ExactlyOnce.checkSuccess(reply.error() == null || reply.isPermittedFailure(), reply);
          step = reply.isPermittedFailure() ? Step.ENABLE : getNextStep.apply(reply);
          onDone.run();
        });
  }

  /** Describes a closed file that does not have each internal block once, or returns null. */
  @Nullable String findRedundancyDefect() {
    List<Long> counts = listInternalIds().map(workload::countReplicas).boxed().toList();
    return step != Step.CLOSED || counts.stream().allMatch(count -> count == 1)
        ? null
        : "groupId=%d has replicaCounts=%s".formatted(group.getBlockId(), counts);
  }
}
