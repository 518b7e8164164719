package io.qjfs.storagesim;

import static io.qjfs.storagesim.NodeConditions.UNLIMITED;
import static io.qjfs.storagesim.ReplicaState.BEING_WRITTEN;
import static io.qjfs.storagesim.ReplicaState.FINALIZED;
import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.tuple;

import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.qjfs.common.config.Subnet;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.storagesim.FakeNamespaceServer.FullReport;
import io.qjfs.storagesim.site.NodeTopology;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteBlocks;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.storagesim.site.SiteParameters;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockCommandProto.Action;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeCommandProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfosProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ECSchemaProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ErasureCodingPolicyProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypesProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageUuidsProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NNHAStatusHeartbeatProto.State;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class StorageSimulatorTest {
  private static final int HOSTED_NODES = 4;

  private static final long NEW_BLOCK_ID = 100_000L << 34;

  @TempDir Path directory;
  private SiteParameters site = new SiteParameters(0.00001, 1, HOSTED_NODES, false, SiteAge.AGED);
  private FakeNamespaceServer active;
  private FakeNamespaceServer standby;
  private StorageSimulator simulator;
  private SimulatorControl control;

  @BeforeEach
  void startServers() throws IOException {
    active = new FakeNamespaceServer(State.ACTIVE);
    standby = new FakeNamespaceServer(State.STANDBY);
  }

  @AfterEach
  void stopServers() {
    CloseHelper.closeAll(control, simulator, active, standby);
  }

  @ParameterizedTest
  @EnumSource
  void reportsGeneratedReplicasToEveryServerAndAgainOnRequest(SiteAge age) throws Exception {
    site = createSite(age);
    startSimulator();
    Map<Long, Replica> expected = listGeneratedReplicas(2);
    assertThat(active.getReplicas(2)).isEqualTo(expected).isEqualTo(standby.getReplicas(2));
    assertThat(active.fullReports)
        .extracting(FullReport::storageCount, FullReport::sorted)
        .containsOnly(age == SiteAge.FRESH ? tuple(1, true) : tuple(12, false));

    control.reregisterAllNodes();
    waitForReports();
    assertThat(control.getStatistics().reportedReplicaCount())
        .isEqualTo(
            4
                * IntStream.range(0, HOSTED_NODES)
                    .mapToLong(node -> listGeneratedReplicas(node).size())
                    .sum());

    standby.clearRegistrations();
    waitUntil(() -> standby.getReplicas(2).equals(expected));
  }

  @Test
  void sendsOneCallForEachStorageFromAMillionReplicas() throws Exception {
    site = new SiteParameters(0.0052, 1, 30, false, SiteAge.AGED);
    standby.grantLeases = false;
    simulator = new StorageSimulator(createOptions(8, 2, List.of()));
    control = new SimulatorControl(List.of(simulator.getControlAddress()));
    waitUntil(() -> control.getStatistics().fullReportCount() == 2);

    assertThat(active.fullReports)
        .filteredOn(report -> report.nodeIndex() == 8)
        .extracting(FullReport::storageCount)
        .containsExactly(12);
    List<FullReport> calls =
        active.fullReports.stream().filter(report -> report.nodeIndex() == 9).toList();
    var context = calls.getFirst().context().toBuilder().setTotalRpcs(12);
    assertThat(calls)
        .containsExactlyElementsOf(
            IntStream.range(0, 12)
                .mapToObj(index -> new FullReport(9, context.setCurRpc(index).build(), 1, false))
                .toList());
    assertThat(active.getReplicas(9).size()).isBetween(1_000_000, 1_100_000);
  }

  @Test
  void reportsOnlyWithALeaseAndRepeatsARejectedReport() throws Exception {
    startSimulator();
    standby.grantLeases = false;
    standby.clearRegistrations();
    standby.heartbeatCount.set(0);
    waitUntil(() -> standby.heartbeatCount.get() > 5 * HOSTED_NODES);
    assertThat(standby.getReplicas(0)).isEmpty();

    standby.remainingLeaseRejections.set(2 * HOSTED_NODES);
    standby.grantLeases = true;
    waitForReports();
    assertThat(standby.getReplicas(0)).isEqualTo(active.getReplicas(0));
  }

  @Test
  void reportsAlthoughEachHeartbeatOutlastsItsInterval() throws Exception {
    standby.heartbeatDelayNanos = Duration.ofMillis(40).toNanos();
    startSimulator();
    control.storeReplicas(NEW_BLOCK_ID, 1001, 77, FINALIZED, 1);
    waitUntil(() -> standby.getReplicas(1).containsKey(NEW_BLOCK_ID));
  }

  @Test
  void resendsIncrementalReportsAfterAConnectionFailure() throws Exception {
    startSimulator();
    standby.remainingDroppedReports.set(3);
    control.storeReplicas(NEW_BLOCK_ID, 1001, 77, FINALIZED, 1);
    waitUntil(() -> control.getStatistics().pendingWriteSessionCount() == 0);
    assertThat(control.getStatistics().pendingIncrementalCount()).isZero();
    assertThat(standby.getReplicas(1).get(NEW_BLOCK_ID))
        .isEqualTo(new Replica(NEW_BLOCK_ID, 1001, 77, FINALIZED));
  }

  @Test
  void obeysOnlyTheServerWithTheHighestActiveClaim() throws Exception {
    startSimulator();
    control.storeReplicas(NEW_BLOCK_ID, 1001, 77, FINALIZED, 0);
    DatanodeCommandProto deletion = createBlockCommand(Action.INVALIDATE, NEW_BLOCK_ID, 1001, 0);
    standby.setHaStatus(State.ACTIVE, 10);
    standby.addCommand(0, deletion);
    waitUntil(() -> control.getStatistics().ignoredCommandCount() == 1);

    standby.setHaStatus(State.ACTIVE, 11);
    standby.addCommand(0, createBlockCommand(Action.INVALIDATE, NEW_BLOCK_ID, 1000, 0));
    standby.addCommand(0, createBlockCommand(Action.TRANSFER, NEW_BLOCK_ID, 1001, 3));
    waitUntil(() -> active.getReplicas(3).containsKey(NEW_BLOCK_ID));
    active.addCommand(0, deletion);
    waitUntil(() -> control.getStatistics().ignoredCommandCount() == 2);
    assertThat(control.findReplicas(NEW_BLOCK_ID)).hasSize(2);

    standby.addCommand(0, deletion);
    waitUntil(() -> !active.getReplicas(0).containsKey(NEW_BLOCK_ID));
  }

  @Test
  void reconstructsTheInternalBlocksThatHaveBytesAndNoSource() throws Exception {
    startSimulator();
    long firstId = Long.MIN_VALUE + 16 * NEW_BLOCK_ID;
    var command =
        DatanodeCommandProto.newBuilder()
            .setCmdType(DatanodeCommandProto.Type.BlockECReconstructionCommand);
    DatanodeInfosProto.Builder targets = DatanodeInfosProto.newBuilder();
    for (int nodeIndex : new int[] {2, 3}) {
      targets.mergeFrom(
          createBlockCommand(Action.TRANSFER, 1, 1, nodeIndex).getBlkCmd().getTargets(0));
    }
    command
        .getBlkECReconstructionCmdBuilder()
        .addBlockECReconstructioninfoBuilder()
        .setBlock(
            ExtendedBlockProto.newBuilder()
                .setPoolId("")
                .setBlockId(firstId)
                .setGenerationStamp(1001)
                .setNumBytes(1024 + 7))
        .setSourceDnInfos(targets)
        .setLiveBlockIndices(ByteString.copyFrom(new byte[] {4, 0}))
        .setTargetDnInfos(targets)
        .setTargetStorageUuids(StorageUuidsProto.getDefaultInstance())
        .setTargetStorageTypes(StorageTypesProto.getDefaultInstance())
        .setEcPolicy(
            ErasureCodingPolicyProto.newBuilder()
                .setId(64)
                .setCellSize(1024)
                .setSchema(
                    ECSchemaProto.newBuilder()
                        .setCodecName("rs")
                        .setDataUnits(3)
                        .setParityUnits(2)));
    active.addCommand(0, command.build());
    waitUntil(
        () ->
            active.getReplicas(2).containsKey(firstId + 1)
                && active.getReplicas(3).containsKey(firstId + 3));
    assertThat(active.getReplicas(2).get(firstId + 1))
        .isEqualTo(new Replica(firstId + 1, 1001, 7, FINALIZED));
    assertThat(active.getReplicas(3).get(firstId + 3))
        .isEqualTo(new Replica(firstId + 3, 1001, 1024, FINALIZED));
  }

  @Test
  void neverRegistersWithAServerOfAnotherFormat() throws Exception {
    startSimulator();
    CloseHelper.closeAll(control, simulator);
    active.clusterId = "reformatted";
    active.clearRegistrations();
    standby.heartbeatCount.set(0);
    simulator = new StorageSimulator(createOptions(0, HOSTED_NODES, List.of()));
    waitUntil(() -> standby.heartbeatCount.get() > 10 * HOSTED_NODES);
    assertThat(active.getReplicas(0)).isNullOrEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void keepsReplicaListsAcrossRestarts(SiteAge age) throws Exception {
    site = createSite(age);
    startSimulator();
    List<Long> generatedIds = List.copyOf(active.getReplicas(0).keySet());
    control.storeReplicas(NEW_BLOCK_ID, 1001, 77, BEING_WRITTEN, 0);
    control.storeReplicas(generatedIds.get(5000), 1L << 40, 5, FINALIZED, 0);
    long stamp = active.getReplicas(0).get(generatedIds.get(767)).generationStamp();
    active.addCommand(0, createBlockCommand(Action.INVALIDATE, generatedIds.get(767), stamp, 0));
    waitUntil(() -> !active.getReplicas(0).containsKey(generatedIds.get(767)));
    Map<Long, Replica> expected = active.getReplicas(0);

    // The second restart reads the compacted log.
    for (int restart = 0; restart < 2; restart++) {
      CloseHelper.closeAll(control, simulator);
      active.clearRegistrations();
      startSimulator();
      assertThat(active.getReplicas(0)).isEqualTo(expected);
    }
    assertThat(active.fullReports).allMatch(report -> report.sorted() == (age == SiteAge.FRESH));
    simulator.close();
    assertThatIOException()
        .isThrownBy(() -> new StorageSimulator(createOptions(0, 2, List.of())))
        .withMessageContaining("hosted-nodes=2");
  }

  @Test
  void recoversABlockAcrossProcessesWithoutStoppedNodes() throws Exception {
    try (var peer = new StorageSimulator(createOptions(2, 2, List.of()))) {
      simulator = new StorageSimulator(createOptions(0, 2, List.of(peer.getControlAddress())));
      control =
          new SimulatorControl(List.of(simulator.getControlAddress(), peer.getControlAddress()));
      waitForReports();
      control.storeReplicas(NEW_BLOCK_ID, 1001, 300, BEING_WRITTEN, 0);
      control.storeReplicas(NEW_BLOCK_ID, 1001, 200, BEING_WRITTEN, 2);
      control.storeReplicas(NEW_BLOCK_ID, 1001, 100, BEING_WRITTEN, 3);
      control.stopNodes(3, 1);
      active.addCommand(0, createRecoveryCommand(1005, 0, 2, 3));
      waitUntil(() -> control.getStatistics().recoveredBlockCount() == 1);

      assertThat(active.recoveries.getFirst().getNewLength()).isEqualTo(200);
      assertThat(active.recoveries.getFirst().getNewTaragetsCount()).isEqualTo(2);
      var recovered = new Replica(NEW_BLOCK_ID, 1005, 200, FINALIZED);
      waitUntil(() -> recovered.equals(standby.getReplicas(0).get(NEW_BLOCK_ID)));
      control.startNodes(3, 1);
      waitForReports();
      assertThat(active.getReplicas(3).get(NEW_BLOCK_ID).generationStamp()).isEqualTo(1001);
    }
  }

  @Test
  void trustsOnlyThisMachineAndListedNetworks() {
    var controlAddress = new InetSocketAddress(InetAddress.ofLiteral("192.0.2.1"), 0);
    var addresses =
        new SimulatorOptions.Addresses(
            List.of(),
            controlAddress,
            0,
            List.of(),
            List.of(Subnet.parse("192.0.2.128/25")),
            false);
    assertThat(
            Stream.of("127.0.0.1", "192.0.2.1", "192.0.2.2", "192.0.2.200")
                .map(InetAddress::ofLiteral)
                .map(addresses::isTrustedCaller))
        .containsExactly(true, true, false, true);
  }

  @Test
  void fullNodeReportsSpaceAndLoadButRefusesBlocks() throws Exception {
    startSimulator();
    // One block more than the reserve of each of the 12 volumes.
    control.setConditions(1, 1, new NodeConditions(12 * ((1L << 30) + (129 << 20)), 7, ZERO));
    control.stopNodes(2, 1);
    EventLoopGroup eventLoops = Transport.newEventLoopGroup("writer", 1);
    try {
      var writer = new ReplicaWriter(eventLoops.next(), List.of(simulator.getControlAddress()));
      eventLoops.execute(
          () -> writer.storeReplicas(NEW_BLOCK_ID, 1001, 128 << 20, FINALIZED, new int[] {1}, 1));
      Callable<List<Boolean>> acceptance =
          () ->
              eventLoops.submit(() -> Stream.of(0, 1, 2).map(writer::acceptsBlocks).toList()).get();
      waitUntil(() -> acceptance.call().equals(List.of(true, false, false)));
      waitUntil(() -> active.heartbeatsByNode.get(1).getXceiverCount() == 7);
      assertThat(active.heartbeatsByNode.get(1).getReports(0).getRemaining())
          .isBetween(1L << 30, 2L << 30);

      control.setConditions(1, 1, NodeConditions.IDEAL);
      control.startNodes(2, 1);
      waitUntil(() -> acceptance.call().equals(List.of(true, true, true)));
    } finally {
      Transport.shutdownGroup(eventLoops);
    }
  }

  @Test
  void slowNodeQueuesCommandsAndLosesThemInARestart() throws Exception {
    startSimulator();
    control.setConditions(0, 1, new NodeConditions(UNLIMITED, 0, Duration.ofDays(1)));
    List<Replica> replicas = List.copyOf(active.getReplicas(0).values());
    for (int index = 0; index < 3; index++) {
      Replica replica = replicas.get(index);
      active.addCommand(
          0,
          createBlockCommand(Action.INVALIDATE, replica.blockId(), replica.generationStamp(), 0));
      if (index == 0) {
        waitUntil(() -> control.getStatistics().queuedCommandCount() == 1);
        control.stopNodes(0, 1);
        control.startNodes(0, 1);
        waitForReports();
      }
    }
    waitUntil(() -> control.getStatistics().queuedCommandCount() == 2);
    assertThat(control.getStatistics().deletedReplicaCount()).isZero();

    control.setConditions(0, 1, new NodeConditions(UNLIMITED, 0, Duration.ofMillis(1)));

    waitUntil(() -> active.getReplicas(0).size() == replicas.size() - 2);
    assertThat(active.getReplicas(0)).containsKey(replicas.getFirst().blockId());
  }

  @Test
  void failedVolumeLosesOnlyItsReplicas() throws Exception {
    startSimulator();
    var layout = new StorageLayout(new SiteModel(site));
    for (int index = 0; index < 12; index++) {
      control.storeReplicas(NEW_BLOCK_ID + index, 1001, 1, FINALIZED, 1);
    }
    waitUntil(() -> active.getReplicas(1).containsKey(NEW_BLOCK_ID + 11));
    Map<Long, Replica> expected = active.getReplicas(1);
    assertThat(expected.keySet().removeIf(id -> layout.getStorageIndex(id) == 11)).isTrue();

    control.failVolume(1, 1);
    waitForReports();

    assertThat(active.getReplicas(1)).isEqualTo(expected);
    assertThat(active.heartbeatsByNode.get(1))
        .extracting(HeartbeatRequestProto::getFailedVolumes, HeartbeatRequestProto::getReportsCount)
        .containsExactly(1, 11);
  }

  @Test
  void refusesDataStreams() throws IOException {
    var channel = new EmbeddedChannel(new DataStreamRejector());
    channel.writeInbound(Unpooled.copyShort(28));
    try (var reply = new ByteBufInputStream(channel.readOutbound(), true)) {
      assertThat(BlockOpResponseProto.parseDelimitedFrom(reply).getMessage())
          .contains("--data-nodes");
    }
    assertThat(channel.isOpen()).isFalse();
  }

  /** A block group needs more nodes than the simulator hosts. */
  private static SiteParameters createSite(SiteAge age) {
    return age == SiteAge.STRIPED
        ? new SiteParameters(0.00002, 1, 9, false, age)
        : new SiteParameters(0.00001, 1, HOSTED_NODES, false, age);
  }

  private Map<Long, Replica> listGeneratedReplicas(int nodeIndex) {
    var model = new SiteModel(site);
    SiteBlocks blocks = model.getBlocks();
    return LongStream.range(0, model.getBlockCount())
        .filter(rank -> blocks.findReplicaPosition(nodeIndex, rank) >= 0)
        .mapToObj(
            rank ->
                new Replica(
                    blocks.getReplicaId(nodeIndex, rank),
                    blocks.getGenerationStamp(rank),
                    blocks.getReplicaLength(blocks.getReplicaId(nodeIndex, rank)),
                    FINALIZED))
        .collect(Collectors.toMap(Replica::blockId, replica -> replica));
  }

  private void startSimulator() throws Exception {
    simulator = new StorageSimulator(createOptions(0, HOSTED_NODES, List.of()));
    control = new SimulatorControl(List.of(simulator.getControlAddress()));
    waitForReports();
  }

  private SimulatorOptions createOptions(
      int firstNode, int nodeCount, List<InetSocketAddress> peers) {
    return new SimulatorOptions(
        directory.resolve("from-" + firstNode),
        new SimulatorOptions.Addresses(
            List.of(active.getAddress(), standby.getAddress()),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            peers,
            List.of(),
            false),
        new SimulatorOptions.NodeRange(site.nodeCount(), firstNode, nodeCount),
        site,
        Duration.ofMillis(20),
        RpcTimeouts.STOCK_DEFAULTS,
        Duration.ofDays(10_000));
  }

  private void waitForReports() throws Exception {
    waitUntil(() -> control.getStatistics().unreportedSessionCount() == 0);
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(10);
    }
  }

  private static DatanodeCommandProto createBlockCommand(
      Action action, long blockId, long stamp, int targetNode) {
    var command =
        DatanodeCommandProto.newBuilder().setCmdType(DatanodeCommandProto.Type.BlockCommand);
    var blockCommand = command.getBlkCmdBuilder().setAction(action).setBlockPoolId("pool");
    blockCommand.addBlocksBuilder().setBlockId(blockId).setGenStamp(stamp);
    blockCommand.addTargetsBuilder().addDatanodes(createNodeInfo(targetNode));
    return command.build();
  }

  private static DatanodeCommandProto createRecoveryCommand(long recoveryId, int... nodeIndexes) {
    var command =
        DatanodeCommandProto.newBuilder()
            .setCmdType(DatanodeCommandProto.Type.BlockRecoveryCommand);
    var block =
        command
            .getRecoveryCmdBuilder()
            .addBlocksBuilder()
            .setNewGenStamp(recoveryId)
            .getBlockBuilder();
    block.setOffset(0).setCorrupt(false);
    block.getBBuilder().setPoolId("pool").setBlockId(NEW_BLOCK_ID).setGenerationStamp(1001);
    block
        .getBlockTokenBuilder()
        .setIdentifier(ByteString.EMPTY)
        .setPassword(ByteString.EMPTY)
        .setKind("")
        .setService("");
    for (int nodeIndex : nodeIndexes) {
      block.addLocs(createNodeInfo(nodeIndex));
    }
    return command.build();
  }

  private static DatanodeInfoProto createNodeInfo(int nodeIndex) {
    return DatanodeInfoProto.newBuilder()
        .setId(
            DatanodeIDProto.newBuilder()
                .setIpAddr("127.0.0.1")
                .setHostName("localhost")
                .setDatanodeUuid(NodeTopology.getUuid(nodeIndex))
                .setXferPort(0)
                .setInfoPort(0)
                .setIpcPort(0))
        .build();
  }
}
