package io.qjfs.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.net.Transport;
import io.qjfs.harness.ClusterStatus;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.systemtests.limits.RawClient.CallFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ClientNamenodeProtocol;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshotListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdateBlockForPipelineResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.MethodDescriptor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Ordinary users drive every client method to its limits, on servers with a small heap. The
 * property {@code qjfs.limits.seed} selects the names, the values and the order of the scenarios.
 */
class ClientLimitsTest {
  private static final String REFUSAL = "has reached its memory limit for the ";
  private static final List<String> SERVER_IDS = LocalCluster.createIds("ns", 2);
  private static final ClientMethods METHOD_TABLE =
      new ClientMethods(NamespaceOptions.createDefault("root"), null, null, null);
  private static final List<MethodDescriptor> METHODS =
      ClientNamenodeProtocol.getDescriptor().getMethods().stream()
          .filter(method -> METHOD_TABLE.find(Protocols.CLIENT, method.getName()) != null)
          .toList();
  private static final int THREAD_COUNT = 16;

  /** Far more than any scenario can repeat within the memory limit. */
  private static final int MAX_STEP_COUNT = 100_000;

  private final Random random = new Random(Long.getLong("qjfs.limits.seed", 1));
  private final EventLoopGroup eventLoops = Transport.newEventLoopGroup("limits", 1);
  private final RpcClient rpc = new RpcClient(eventLoops.next(), RpcTimeouts.STOCK_DEFAULTS);
  private final Set<String> coveredChanges = new TreeSet<>();
  private final AtomicInteger pathCount = new AtomicInteger();
  @AutoClose private LocalCluster cluster;

  @BeforeEach
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1", "--storage-nodes=3")
            // Thread pools have their maximum sizes, which must also fit this heap.
            .setEnvironment(
                "QJFS_NAMESPACE_SERVER_OPTS",
                "-Xms256m -XX:SoftMaxHeapSize=200m -Xmx256m -XX:ActiveProcessorCount=64")
            .setConfig("resources.memory-limit-bytes", 72 << 20)
            .setConfig("resources.client-threads", 2)
            .setConfig("namespace.close-waits-for-report", false)
            // RawClient does not follow a failover.
            .setConfig("journal.lease-timeout", "10s")
            .start();
    connectClient(System.getProperty("user.name"))
        .callMethod("setPermission", "src: '/' permission { perm: 0777 }");
  }

  @AfterEach
  void stopEventLoops() {
    Transport.shutdownGroup(eventLoops);
  }

  @Test
  void noUserExhaustsAServer() throws Exception {
    sendOversizedRequests(connectClient("sender"));

    // These files stay open, which leaves less memory for each further scenario to fill.
    fillMemory("opener", GrowthScenario.OPEN_FILES);
    double usedBytes = readMetric("memory_used_bytes");
    assertThat(readMetric("open_file_bytes"))
        .isLessThan(usedBytes)
        .isBetween(0.9 * readMetric("open_file_limit_bytes"), readMetric("open_file_limit_bytes"));
    List<GrowthScenario> scenarios = new ArrayList<>(GrowthScenario.OTHERS);
    Collections.shuffle(scenarios, random);
    for (GrowthScenario scenario : scenarios) {
      fillMemory("grower", scenario);
      deleteAndWaitForMemory("grower", usedBytes);
    }
    fillAndDeleteSnapshots();
    deleteAndWaitForMemory("archiver", usedBytes);
    makeChangesAtTheLimit();
    assertThat(coveredChanges)
        .as("Each change needs a GrowthScenario or a call in makeChangesAtTheLimit")
        .containsAll(listChangeMethods());

    assertThatThrownBy(() -> useClientIds(connectClient("launcher"), 1 << 22))
        .hasMessageContaining(REFUSAL + "client IDs of user=launcher");
    assertOtherUserContinues();

    restartServers();
    connectClient(System.getProperty("user.name")).callMethod("saveNamespace", "");
    restartServers();
  }

  private void deleteAndWaitForMemory(String user, double usedBytes) throws IOException {
    connectClient(user).callMethod("delete", "src: '/%s' recursive: true", user);
    Polling.waitUntil(
        "free memory",
        Duration.ofMinutes(1),
        () -> {
          // Memory that a reader could still see is freed by the next change.
          assertOtherUserContinues();
          return readMetric("memory_used_bytes") < usedBytes + (4 << 20);
        });
  }

  private void fillAndDeleteSnapshots() throws Exception {
    RawClient client = connectClient("archiver");
    RawClient superuser = connectClient(System.getProperty("user.name"));
    String root = "snapshotRoot: '/archiver'";
    client.makeDirectory("/archiver");
    makeChange(superuser, "allowSnapshot", root);
    client.callMethod("createSnapshot", root + " snapshotName: 'first'");
    fillMemory("archiver", GrowthScenario.SNAPSHOTS);

    makeChange(
        client, "renameSnapshot", root + " snapshotOldName: 'first' snapshotNewName: 'other'");
    var listing =
        GetSnapshotListingResponseProto.parseFrom(client.callMethod("getSnapshotListing", root));
    for (var snapshot : listing.getSnapshotList().getSnapshotListingList()) {
      String name = snapshot.getDirStatus().getPath().toStringUtf8();
      makeChange(client, "deleteSnapshot", root + " snapshotName: '%s'", name);
    }
    makeChange(superuser, "disallowSnapshot", root);
  }

  private RawClient connectClient(String user) {
    ClusterStatus.Node active = cluster.getStatus().getNode(cluster.waitForActive());
    return new RawClient(rpc, active.getSocketAddress(), user);
  }

  /** The token methods need Kerberos, so {@code DelegationTokensTest} covers them. */
  private static List<String> listChangeMethods() {
    return METHODS.stream()
        .map(MethodDescriptor::getName)
        .filter(name -> METHOD_TABLE.find(Protocols.CLIENT, name) instanceof ChangeMethod)
        .toList();
  }

  private static void sendOversizedRequests(RawClient client) {
    for (MethodDescriptor method : METHODS) {
      OversizedRequests.generateMessages(method.getInputType())
          .forEach(
              request -> {
                try {
                  client.sendRequest(method.getName(), request);
                } catch (CallFailure failure) {
                  assertThat(failure).hasMessageNotContaining("Internal server error");
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
    }
  }

  /** Repeats the scenario on several threads, until each is refused. */
  private void fillMemory(String user, GrowthScenario scenario) throws Exception {
    RawClient client = connectClient(user);
    AtomicInteger stepCount = new AtomicInteger();
    List<Callable<Void>> workers = new ArrayList<>();
    for (long seed : random.longs(THREAD_COUNT).toArray()) {
      Random workerRandom = new Random(seed);
      workers.add(
          () -> {
            do {
              String path = "/" + user + "/" + pathCount.incrementAndGet();
              scenario.step().runStep(client, path, workerRandom);
            } while (stepCount.incrementAndGet() < MAX_STEP_COUNT);
            return null;
          });
    }
    try (var executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (Future<Void> worker : executor.invokeAll(workers)) {
        assertThatThrownBy(worker::get, scenario.method())
            .hasMessageContaining(REFUSAL)
            .hasMessageContaining(" of user=" + user);
      }
    }
    assertThat(stepCount).as(scenario.method()).hasValueGreaterThan(THREAD_COUNT);
    coveredChanges.add(scenario.method());
    assertOtherUserContinues();
  }

  private void assertOtherUserContinues() throws IOException {
    connectClient("other").writeFile("/other/" + pathCount.incrementAndGet(), 3, 2);
  }

  private double readMetric(String name) throws Exception {
    var config = ClusterConfig.load(cluster.getDirectory().resolve("qjfs.yaml"));
    int port = config.getServer(cluster.waitForActive()).httpPort();
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/metrics")).build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.ofString())
          .body()
          .lines()
          .filter(line -> line.startsWith("qjfs_" + name))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .findFirst()
          .orElseThrow();
    }
  }

  /** A user whose growth is refused can still make every change that adds no memory. */
  private void makeChangesAtTheLimit() throws Exception {
    RawClient client = connectClient("owner");
    client.writeFile("/owner/closed", 3, 2);
    String xattr = "src: '/owner/closed' xAttr { namespace: USER name: 'a' }";
    client.callMethod("setXAttr", xattr + " flag: 1");
    client.createFile("/owner/open", 3);
    client.createFile("/owner/abandoned", 3);
    LocatedBlockProto block = client.addBlock("/owner/open", null);
    fillMemory("owner", GrowthScenario.OTHERS.getFirst());

    makeChange(client, "reportBadBlocks", "blocks {%s}", block);
    updatePipeline(client, block);
    makeChange(client, "fsync", "src: '/owner/open' client: 'writer'");
    makeChange(client, "abandonBlock", "src: '/owner/open' holder: 'writer' b {%s}", block.getB());
    makeChange(client, "complete", "src: '/owner/open' clientName: 'writer'");
    makeChange(client, "recoverLease", "src: '/owner/abandoned' clientName: 'another writer'");
    makeChange(client, "removeXAttr", xattr);
    makeChange(client, "removeAcl", "src: '/owner'");
    makeChange(client, "removeDefaultAcl", "src: '/owner'");
    makeChange(client, "removeAclEntries", "src: '/owner'");
    makeChange(client, "setPermission", "src: '/owner' permission { perm: 0700 }");
    makeChange(client, "setOwner", "src: '/owner' username: 'owner'");
    makeChange(client, "setTimes", "src: '/owner/closed' mtime: 1 atime: 2");
    makeChange(client, "truncate", "src: '/owner/closed' newLength: 0 clientName: 'writer'");
    makeChange(client, "rename", "src: '/owner/closed' dst: '/owner/renamed'");
    makeChange(client, "rename2", "src: '/owner/renamed' dst: '/owner/last' overwriteDest: true");
    makeChange(client, "delete", "src: '/owner/last' recursive: false");

    RawClient superuser = connectClient(System.getProperty("user.name"));
    makeChange(superuser, "setQuota", "path: '/owner' namespaceQuota: 1 storagespaceQuota: 1");
    makeChange(superuser, "setBalancerBandwidth", "bandwidth: 1048576");
    changeErasureCodingPolicies(superuser);
    makeChange(superuser, "setSafeMode", "action: SAFEMODE_ENTER");
    makeChange(superuser, "setSafeMode", "action: SAFEMODE_LEAVE");
  }

  private void changeErasureCodingPolicies(RawClient superuser) throws IOException {
    makeChange(
        superuser,
        "addErasureCodingPolicies",
        "ecPolicies { id: 0 name: 'RS-2-2-1k' cellSize: 1024 schema { codecName: 'rs' dataUnits: 2"
            + " parityUnits: 2 } }");
    String policy = "ecPolicyName: 'RS-2-2-1k'";
    makeChange(superuser, "enableErasureCodingPolicy", policy);
    makeChange(superuser, "setErasureCodingPolicy", "src: '/other' " + policy);
    makeChange(superuser, "unsetErasureCodingPolicy", "src: '/other'");
    makeChange(superuser, "disableErasureCodingPolicy", policy);
    makeChange(superuser, "removeErasureCodingPolicy", policy);
  }

  private void updatePipeline(RawClient client, LocatedBlockProto block) throws IOException {
    byte[] reply =
        makeChange(
            client, "updateBlockForPipeline", "clientName: 'writer' block {%s}", block.getB());
    var newBlock = UpdateBlockForPipelineResponseProto.parseFrom(reply).getBlock().getB();
    String request = "clientName: 'writer' oldBlock {%s} newBlock {%s} newNodes {%s}";
    var node = block.getLocs(0).getId();
    var unknownNode = node.toBuilder().setDatanodeUuid("unknown").build();
    assertThatThrownBy(
            () -> client.callMethod("updatePipeline", request, block.getB(), newBlock, unknownNode))
        .hasMessageContaining("has not registered");
    makeChange(client, "updatePipeline", request, block.getB(), newBlock, node);
  }

  private byte[] makeChange(RawClient client, String method, String format, Object... arguments)
      throws IOException {
    coveredChanges.add(method);
    return client.callMethod(method, format, arguments);
  }

  private void useClientIds(RawClient client, int clientCount) throws IOException {
    byte[] request = RawClient.encodeRequest("delete", "src: '/absent' recursive: false");
    var replies = new ArrayDeque<CompletableFuture<byte[]>>();
    for (int index = 0; index < clientCount; index++) {
      var clientId = new ClientId(random.nextLong(), random.nextLong());
      replies.add(client.submitCall(clientId, "delete", request));
      if (replies.size() > 1000) {
        RawClient.waitForReply("delete", replies.remove());
      }
    }
  }

  /** Both servers must rebuild the full state, and with it each user's charges. */
  private void restartServers() throws IOException {
    cluster.waitUntilHealthy();
    cluster.killNodes(SERVER_IDS);
    cluster.startAllNodes();
    cluster.waitUntilHealthy();
    for (String id : SERVER_IDS) {
      assertThat(cluster.readLog(id)).doesNotContain("OutOfMemoryError", "Internal error");
    }
    assertThatThrownBy(() -> connectClient("opener").createFile("/opener/new", 1))
        .hasMessageContaining(REFUSAL);
    assertThatThrownBy(() -> useClientIds(connectClient("launcher"), 100_000))
        .hasMessageContaining(REFUSAL + "client IDs");
    assertOtherUserContinues();
  }
}
