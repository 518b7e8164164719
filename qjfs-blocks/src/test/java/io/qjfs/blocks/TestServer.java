package io.qjfs.blocks;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.TestNode.StoredReplica;
import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.event.BlockEventApplier;
import io.qjfs.blocks.event.IndexUpdateQueue;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.health.ScanRequests;
import io.qjfs.blocks.index.BlockIndex;
import io.qjfs.blocks.node.NodeAdministration;
import io.qjfs.blocks.node.NodeRegistry;
import io.qjfs.blocks.node.NodeRoster;
import io.qjfs.blocks.node.StoredProcesses;
import io.qjfs.blocks.query.OpenBlockHolders;
import io.qjfs.blocks.repair.SuspectedReplicas;
import io.qjfs.blocks.report.ReportLeases;
import io.qjfs.common.StorageIdentity;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.protocol.FakeCall;
import io.qjfs.protocol.auth.AuthenticationMethod;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.store.inode.BlockConstruction;
import java.net.InetAddress;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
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
import org.jspecify.annotations.Nullable;

/** A block manager on a manual clock, with the calls that a namespace server would make. */
public final class TestServer implements AutoCloseable {
  public static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  public final BlockManager manager;
  public final IndexUpdateQueue listener;
  public final NodeRegistry registry;
  public final BlockIndex index;
  public final BlockEventApplier eventApplier;
  public final ScanRequests scans;
  public final ReportLeases leases;
  public final SuspectedReplicas suspects;
  public Executor workers = Runnable::run;
  public TestJournal journal = new TestJournal();
  public long timeNanos;

  /** A part of the RPC client ID of all nodes. A change stands for their restart. */
  public long clientIdLow;

  /** The full reports that did not flip the parity of their node, because checksums sufficed. */
  public int comparedReportCount;

  private BitSet paritiesAfterLastReport = new BitSet();

  public TestServer() {
    this(UnaryOperator.identity());
  }

  public TestServer(UnaryOperator<BlockOptions.Builder> customizer) {
    this(customizer, RegionSource.PRIVATE);
  }

  public TestServer(UnaryOperator<BlockOptions.Builder> customizer, RegionSource regions) {
    Random random = new Random(1);
    manager =
        new BlockManager(
            customizer.apply(BlockOptions.newBuilder()).build(),
            regions,
            () -> timeNanos,
            task -> workers.execute(task),
            () -> random);
    manager.setStorageIdentity(StorageIdentity.deriveFrom(TestNode.CLUSTER_ID));
    listener = manager.updates;
    registry = manager.registry;
    index = manager.index;
    eventApplier = manager.eventApplier;
    scans = manager.scans;
    leases = manager.leases;
    suspects = manager.suspects;
  }

  public TestServer finishEmptyLoad() {
    manager.finishLoad(0);
    return this;
  }

  public void becomeActive(long epoch) {
    journal.changeWriter(manager);
    manager.becomeActive(epoch, () -> CompletableFuture.completedFuture(null));
  }

  /** Applies the queued block changes through a lookup that needs a current index. */
  public void applyChanges() {
    manager.isMissing(BlockIds.FIRST_ID);
  }

  public void advanceSeconds(int seconds) {
    for (int i = 0; i < 2 * seconds; i++) {
      timeNanos += TimeUnit.MILLISECONDS.toNanos(500);
      manager.runMaintenance();
      commitExclusions();
    }
  }

  public void commitExclusions() {
    journal.commitChanges(manager);
  }

  public void addCompleteBlock(long blockId, int replication) {
    listener.onBlockAdded(
        blockId, INITIAL_GENERATION_STAMP, TestNode.BLOCK_LENGTH, replication, null);
  }

  public void addOpenBlock(long blockId, List<TestNode> targets) {
    listener.onBlockAdded(
        blockId,
        INITIAL_GENERATION_STAMP,
        0,
        targets.size(),
        BlockConstruction.ofTargets(getKeys(targets)));
  }

  public void completeBlock(long blockId, int replication) {
    listener.onBlockChanged(
        blockId, INITIAL_GENERATION_STAMP, TestNode.BLOCK_LENGTH, replication, null);
  }

  public static long[] getKeys(List<TestNode> nodes) {
    return nodes.stream().mapToLong(node -> node.key).toArray();
  }

  public FakeCall sendCall(String method, MessageLite request) {
    return sendCall(method, request.toByteArray());
  }

  public FakeCall sendCall(String method, byte[] request) {
    return sendCall(method, new FakeCall(method, request));
  }

  private FakeCall sendCall(TestNode node, String method, MessageLite request) {
    FakeCall call = new FakeCall(method, request.toByteArray());
    call.caller =
        new Caller(call.caller.user(), Set.of(), node.address, AuthenticationMethod.SIMPLE, null);
    return sendCall(method, call);
  }

  private FakeCall sendCall(String method, FakeCall call) {
    call.clientIdLow = clientIdLow;
    long reportCount = manager.coverage.getFullReportCount();
    manager.handleCall(call, Runnable::run);
    if (method.equals("blockReport") && manager.coverage.getFullReportCount() > reportCount) {
      recordFullReport();
    }
    return call;
  }

  private synchronized void recordFullReport() {
    var parities = new BitSet();
    registry.getNodes().forEach(node -> parities.set(node.getIndex(), node.getReportParity() == 1));
    comparedReportCount += parities.equals(paritiesAfterLastReport) ? 1 : 0;
    paritiesAfterLastReport = parities;
  }

  public void registerNode(TestNode node) {
    sendCall(node, "registerDatanode", node.buildRegistration())
        .parseReply(RegisterDatanodeResponseProto.parser());
  }

  public HeartbeatResponseProto sendHeartbeat(TestNode node, boolean requestsLease) {
    return sendCall(node, "sendHeartbeat", node.buildHeartbeat(requestsLease))
        .parseReply(HeartbeatResponseProto.parser());
  }

  public long requestLease(TestNode node) {
    return sendHeartbeat(node, true).getFullBlockReportLeaseId();
  }

  public void sendFullReport(TestNode node) {
    long leaseId = requestLease(node);
    assertThat(leaseId).isNotZero();
    assertThat(sendCall(node, "blockReport", node.buildFullReport(leaseId)).error).isNull();
  }

  /** Applies the roster update that an active would journal. */
  public void journalRoster() {
    NodeAdministration administration = manager.getNodeAdministration();
    NodeRoster roster = administration.getRoster();
    Map<Long, NodeRoster.KnownNode> knownNodes = new HashMap<>(roster.knownNodes());
    knownNodes.putAll(administration.collectUpdate(Integer.MAX_VALUE).storedNodes());
    administration.setRoster(new NodeRoster(roster.version() + 1, roster.rules(), knownNodes));
  }

  /** Returns false if the report is refused, which must happen exactly to an unregistered node. */
  public boolean trySendFullReport(TestNode node, long leaseId) {
    boolean isRegistered = manager.isNodeLive(node.key);
    FakeCall call = sendCall("blockReport", node.buildFullReport(leaseId));
    assertThat(call.error == null).as("%s", call.error).isEqualTo(isRegistered);
    return isRegistered;
  }

  public void joinNodes(List<TestNode> nodes) {
    nodes.forEach(this::registerNode);
    nodes.forEach(this::sendFullReport);
  }

  public FakeCall sendIncrementalReport(TestNode node, StoredReplica... entries) {
    return sendCall(node, "blockReceivedAndDeleted", node.buildIncrementalReport(List.of(entries)));
  }

  public LocatedBlockProto locateBlock(long blockId) {
    return locateBlock(blockId, INITIAL_GENERATION_STAMP);
  }

  public LocatedBlockProto locateBlock(long blockId, long generationStamp) {
    return locateBlock(blockId, generationStamp, LOOPBACK);
  }

  public LocatedBlockProto locateBlock(
      long blockId, long generationStamp, InetAddress clientAddress) {
    ByteBuf output = Unpooled.buffer();
    manager.writeLocatedBlock(
        output, 1, blockId, generationStamp, TestNode.BLOCK_LENGTH, 7, clientAddress);
    return parseLocatedBlock(output);
  }

  static LocatedBlockProto parseLocatedBlock(ByteBuf output) {
    try {
      return ReportBadBlocksRequestProto.parseFrom(ByteBufUtil.getBytes(output)).getBlocks(0);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  public boolean isReadyToLocate(long blockId) {
    return manager.writeLocatedBlock(
        Unpooled.buffer(), 1, blockId, INITIAL_GENERATION_STAMP, 0, 0, LOOPBACK);
  }

  public List<String> getLocations(long blockId) {
    return locateBlock(blockId).getLocsList().stream()
        .map(info -> info.getId().getDatanodeUuid())
        .toList();
  }

  @Override
  public void close() {
    manager.close();
  }

  public @Nullable OpenBlockHolders findOpenBlockHolders(
      long blockId, long journaledLength, long[] targetKeys) {
    return manager.findOpenBlockHolders(
        blockId,
        INITIAL_GENERATION_STAMP,
        journaledLength,
        BlockConstruction.ofTargets(targetKeys),
        StoredProcesses.NONE);
  }
}
