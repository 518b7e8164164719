package io.qjfs.blocks;

import static io.qjfs.store.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.protocol.FakeCall;
import io.qjfs.store.BlockConstruction;
import io.qjfs.store.BlockListener;
import java.net.InetAddress;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReportBadBlocksRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;

/** A block manager on a manual clock, with the calls that a namespace server would make. */
final class TestServer implements AutoCloseable {
  static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  final BlockManager manager;
  final BlockListener listener;
  Executor workers = Runnable::run;
  TestJournal journal = new TestJournal();
  long timeNanos;

  TestServer() {
    this(UnaryOperator.identity());
  }

  TestServer(UnaryOperator<BlockOptions.Builder> customizer) {
    Random random = new Random(1);
    manager =
        new BlockManager(
            customizer.apply(BlockOptions.newBuilder(TestNode.CLUSTER_ID)).build(),
            () -> timeNanos,
            task -> workers.execute(task),
            () -> random);
    listener = manager.getBlockListener();
  }

  TestServer finishEmptyLoad() {
    manager.finishLoad(0);
    return this;
  }

  void becomeActive(long epoch) {
    journal.changeWriter(manager);
    manager.becomeActive(epoch, () -> CompletableFuture.completedFuture(null));
  }

  /** Applies the queued block changes through a lookup that needs a current index. */
  void applyChanges() {
    manager.isMissing(BlockIds.FIRST_ID);
  }

  void advanceSeconds(int seconds) {
    for (int i = 0; i < 2 * seconds; i++) {
      timeNanos += TimeUnit.MILLISECONDS.toNanos(500);
      manager.runMaintenance();
      journal.commitChanges(manager);
    }
  }

  void addCompleteBlock(long blockId, int replication) {
    listener.onBlockAdded(
        blockId, INITIAL_GENERATION_STAMP, TestNode.BLOCK_LENGTH, replication, null);
  }

  void addOpenBlock(long blockId, List<TestNode> targets) {
    listener.onBlockAdded(
        blockId,
        INITIAL_GENERATION_STAMP,
        0,
        targets.size(),
        BlockConstruction.ofTargets(getKeys(targets)));
  }

  void completeBlock(long blockId, int replication) {
    listener.onBlockChanged(
        blockId, INITIAL_GENERATION_STAMP, TestNode.BLOCK_LENGTH, replication, null);
  }

  static long[] getKeys(List<TestNode> nodes) {
    return nodes.stream().mapToLong(node -> node.key).toArray();
  }

  FakeCall sendCall(String method, MessageLite request) {
    return sendCall(method, request.toByteArray());
  }

  FakeCall sendCall(String method, byte[] request) {
    FakeCall call = new FakeCall(method, request);
    manager.handleCall(call, Runnable::run);
    return call;
  }

  void registerNode(TestNode node) {
    sendCall("registerDatanode", node.buildRegistration())
        .parseReply(RegisterDatanodeResponseProto.parser());
  }

  HeartbeatResponseProto sendHeartbeat(TestNode node, boolean requestsLease) {
    return sendCall("sendHeartbeat", node.buildHeartbeat(requestsLease))
        .parseReply(HeartbeatResponseProto.parser());
  }

  long requestLease(TestNode node) {
    return sendHeartbeat(node, true).getFullBlockReportLeaseId();
  }

  void sendFullReport(TestNode node) {
    long leaseId = requestLease(node);
    assertThat(leaseId).isNotZero();
    assertThat(sendCall("blockReport", node.buildFullReport(leaseId)).error).isNull();
  }

  void joinNodes(List<TestNode> nodes) {
    nodes.forEach(this::registerNode);
    nodes.forEach(this::sendFullReport);
  }

  FakeCall sendIncrementalReport(TestNode node, StoredReplica... entries) {
    return sendCall("blockReceivedAndDeleted", node.buildIncrementalReport(List.of(entries)));
  }

  LocatedBlockProto locateBlock(long blockId) {
    return locateBlock(blockId, INITIAL_GENERATION_STAMP);
  }

  LocatedBlockProto locateBlock(long blockId, long generationStamp) {
    ByteBuf output = Unpooled.buffer();
    manager.writeLocatedBlock(
        output, 1, blockId, generationStamp, TestNode.BLOCK_LENGTH, 7, LOOPBACK);
    try {
      return ReportBadBlocksRequestProto.parseFrom(ByteBufUtil.getBytes(output)).getBlocks(0);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  boolean isReadyToLocate(long blockId) {
    return manager.writeLocatedBlock(
        Unpooled.buffer(), 1, blockId, INITIAL_GENERATION_STAMP, 0, 0, LOOPBACK);
  }

  List<String> getLocations(long blockId) {
    return locateBlock(blockId).getLocsList().stream()
        .map(info -> info.getId().getDatanodeUuid())
        .toList();
  }

  @Override
  public void close() {
    manager.close();
  }
}
