package io.qjfs.blocks.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.token.BlockKeyRing;
import io.qjfs.blocks.token.BlockTokens;
import io.qjfs.protocol.FakeCall;
import io.qjfs.protocol.auth.AuthenticationMethod;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.store.inode.BlockConstruction;
import java.net.InetAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeResponseProto;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Who may register a storage node and make its calls. */
class NodeIdentityTest {
  private static final long BLOCK = BlockIds.FIRST_ID;
  private static final int MULTI_NODE_HOST = 9;

  @AutoClose
  private final TestServer server =
      new TestServer(
              options ->
                  options
                      .setAllowedHosts(_ -> true)
                      .setMultiNodeHosts(getAddress(MULTI_NODE_HOST)::equals))
          .finishEmptyLoad();

  private final List<TestNode> nodes = TestNode.createNodes(3, 2);
  private final TestNode node = nodes.getFirst();

  private static InetAddress getAddress(int hostIndex) {
    return InetAddress.ofLiteral("192.0.2." + (hostIndex + 1));
  }

  private static Caller fromHost(int hostIndex) {
    return new Caller("hdfs", Set.of(), getAddress(hostIndex), AuthenticationMethod.SIMPLE, null);
  }

  private static Caller fromPrincipal(String principal) {
    return new Caller(principal, Set.of(), getAddress(0), AuthenticationMethod.KERBEROS, null);
  }

  private FakeCall sendCall(Caller caller, String method, MessageLite request) {
    FakeCall call = new FakeCall(method, request.toByteArray());
    call.caller = caller;
    server.manager.handleCall(call, Runnable::run);
    return call;
  }

  private FakeCall registerNode(Caller caller, TestNode sender) {
    return sendCall(caller, "registerDatanode", sender.buildRegistration());
  }

  private HeartbeatResponseProto sendHeartbeat(
      Caller caller, TestNode sender, boolean requestsLease) {
    return sendCall(caller, "sendHeartbeat", sender.buildHeartbeat(requestsLease))
        .parseReply(HeartbeatResponseProto.parser());
  }

  /** Registers the node and sends its full report. Returns whether the server accepted both. */
  private boolean tryJoinNode(Caller caller, TestNode sender) {
    if (registerNode(caller, sender).error != null) {
      return false;
    }
    long leaseId = sendHeartbeat(caller, sender, true).getFullBlockReportLeaseId();
    return sendCall(caller, "blockReport", sender.buildFullReport(leaseId)).error == null;
  }

  @Test
  void inventedNodesOnAStorageHostCauseNoDeletion() {
    server.becomeActive(1);
    server.addCompleteBlock(BLOCK, 3);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).storeReplica(BLOCK);
      assertThat(tryJoinNode(fromHost(index), nodes.get(index))).isTrue();
    }
    for (int number = 100; number < 130; number++) {
      TestNode invented = new TestNode(number, number);
      invented.storeReplica(BLOCK);
      tryJoinNode(fromHost(0), invented);
    }

    server.advanceSeconds(15);
    for (int index = 0; index < nodes.size(); index++) {
      assertThat(sendHeartbeat(fromHost(index), nodes.get(index), false).getCmdsList()).isEmpty();
    }
    assertThat(server.getLocations(BLOCK)).containsExactlyInAnyOrder("node-0", "node-1", "node-2");
  }

  @Test
  void replacesTheNodeOfAHostOnlyOnceItIsStale() {
    TestNode reformatted = new TestNode("reformatted", "node-0.rack-0");
    assertThat(tryJoinNode(fromHost(0), node)).isTrue();
    assertThat(registerNode(fromHost(0), reformatted).error)
        .hasMessageContaining("multi-node-networks");

    server.advanceSeconds(35);
    assertThat(tryJoinNode(fromHost(0), reformatted)).isTrue();
    assertThat(sendHeartbeat(fromHost(0), node, false).getCmds(0).hasRegisterCmd()).isTrue();
    assertThat(tryJoinNode(fromHost(0), node)).isFalse();
  }

  @Test
  void acceptsManyNodesOnAListedHostOrWithKerberos() {
    for (int number = 0; number < 20; number++) {
      Caller caller = number < 10 ? fromHost(MULTI_NODE_HOST) : fromPrincipal("dn/a@REALM");
      assertThat(tryJoinNode(caller, new TestNode(number, 0))).isTrue();
    }
    assertThat(server.manager.getNodeReports(true)).hasSize(20);
  }

  @Test
  void bindsANodeToItsAddressAndPrincipalUntilItIsStale() {
    Caller owner = fromPrincipal("dn/a@REALM");
    Caller otherAddress =
        new Caller(owner.user(), Set.of(), getAddress(1), AuthenticationMethod.KERBEROS, null);
    assertThat(tryJoinNode(owner, node)).isTrue();

    for (Caller other : List.of(fromPrincipal("dn/b@REALM"), otherAddress)) {
      assertThat(registerNode(other, node).error)
          .hasMessageContaining("another address or principal");
      assertThat(sendHeartbeat(other, node, true).getFullBlockReportLeaseId()).isZero();
      assertThat(
              sendCall(other, "blockReceivedAndDeleted", node.buildIncrementalReport(List.of()))
                  .error)
          .hasMessageContaining("must register");
    }
    assertThat(sendHeartbeat(owner, node, true).getFullBlockReportLeaseId()).isNotZero();

    server.advanceSeconds(35);
    assertThat(tryJoinNode(otherAddress, node)).isTrue();
  }

  @Test
  void acceptsANewAddressOnceTheOldConnectionHasClosed() {
    FakeCall registration = registerNode(fromHost(0), node);
    assertThat(tryJoinNode(fromHost(1), node)).isFalse();
    registration.close();
    assertThat(tryJoinNode(fromPrincipal("dn/b@REALM"), node)).isFalse();
    assertThat(tryJoinNode(fromHost(1), node)).isTrue();
    assertThat(tryJoinNode(fromHost(0), node)).isFalse();
  }

  @Test
  void acceptsANewAddressAfterFourMissedHeartbeatsWithoutALifeline() {
    assertThat(tryJoinNode(fromHost(0), node)).isTrue();
    server.advanceSeconds(11);
    sendCall(fromHost(0), "sendLifeline", node.buildHeartbeat(false));
    server.advanceSeconds(11);
    assertThat(tryJoinNode(fromHost(1), node)).isFalse();
    server.advanceSeconds(2);
    assertThat(tryJoinNode(fromHost(1), node)).isTrue();
  }

  @Test
  void onlyItsOwnLifelinesKeepAStaleNodeFromDying() {
    assertThat(tryJoinNode(fromHost(0), node)).isTrue();
    for (int senderIndex = 0; senderIndex < 2; senderIndex++) {
      for (int i = 0; i < 80; i++) {
        assertThat(
                sendCall(fromHost(senderIndex), "sendLifeline", node.buildHeartbeat(false)).error)
            .isNull();
        server.advanceSeconds(9);
      }
      assertThat(server.manager.getStatistics().deadNodeCount()).isEqualTo(senderIndex);
      assertThat(server.manager.getStatistics().staleNodeCount()).isEqualTo(1 - senderIndex);
    }
  }

  @Test
  void acknowledgesAndIgnoresTheIncrementalReportOfAnUnregisteredNode() {
    server.addCompleteBlock(BLOCK, 1);
    MessageLite report = node.buildIncrementalReport(List.of(node.storeReplica(BLOCK)));
    assertThat(sendCall(fromHost(0), "blockReceivedAndDeleted", report).error).isNull();
    assertThat(sendHeartbeat(fromHost(0), node, false).getCmds(0).hasRegisterCmd()).isTrue();
    registerNode(fromHost(0), node);
    assertThat(server.getLocations(BLOCK)).isEmpty();
  }

  @Test
  void acceptsARecoveryResultOnlyFromAHolder() throws Exception {
    tryJoinNode(fromHost(0), node);
    tryJoinNode(fromHost(1), nodes.get(1));
    server.addOpenBlock(BLOCK, List.of(node));
    var request =
        CommitBlockSynchronizationRequestProto.newBuilder()
            .setNewGenStamp(1002)
            .setNewLength(0)
            .setCloseFile(true)
            .setDeleteBlock(false);
    var recovery =
        new BlockConstruction(BlockConstruction.State.UNDER_RECOVERY, 1002, new long[] {node.key});
    server.becomeActive(1);
    server.listener.onBlockChanged(BLOCK, 1001, 0, 1, recovery);
    server.manager.findRecoveries().collectDecisions(StoredAddresses.NONE, StoredProcesses.NONE);
    var command = sendHeartbeat(fromHost(0), node, false).getCmds(0).getRecoveryCmd().getBlocks(0);
    request.setBlock(command.getBlock().getB());

    assertThat(sendCall(fromHost(1), "commitBlockSynchronization", request.build()).error)
        .hasMessageContaining("No recovery command awaits");
    assertThat(sendCall(fromHost(0), "commitBlockSynchronization", request.build()).error).isNull();
  }

  @Test
  void givesBlockTokenKeysToEveryNodeThatRegisters() {
    var tokens = new BlockTokens(Duration.ofHours(1), false, InstantSource.system());
    server.manager.enableBlockTokens(tokens);
    assertThat(registerNode(fromHost(0), node).error).hasMessageContaining("no block token keys");

    Random random = new Random(1);
    BlockKeyRing keys = BlockKeyRing.generateKeys(0, random);
    tokens.setKeys(keys);
    var exported =
        registerNode(fromHost(0), node)
            .parseReply(RegisterDatanodeResponseProto.parser())
            .getRegistration()
            .getKeys();
    assertThat(exported.getIsBlockTokenEnabled()).isTrue();
    assertThat(exported.getCurrentKey().getKeyBytes()).isEqualTo(keys.current().secret());

    tokens.setKeys(keys.rollKeys(1, random));
    // Each call has its own connection, so the second one stands for a lost reply.
    for (int attempt = 0; attempt < 2; attempt++) {
      FakeCall heartbeat = sendCall(fromHost(0), "sendHeartbeat", node.buildHeartbeat(false));
      var update =
          heartbeat.parseReply(HeartbeatResponseProto.parser()).getCmds(0).getKeyUpdateCmd();
      assertThat(update.getKeys().getCurrentKey().getKeyId()).isEqualTo(keys.next().id());
      assertThat(tokens.takeKeyUpdate(heartbeat.getConnection())).isNull();
    }
  }
}
