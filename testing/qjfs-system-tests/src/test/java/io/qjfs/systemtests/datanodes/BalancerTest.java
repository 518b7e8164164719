package io.qjfs.systemtests.datanodes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.systemtests.clients.KerberosRealm;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.NameNodeProxies;
import org.apache.hadoop.hdfs.protocol.ClientDatanodeProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.server.protocol.NamenodeProtocol;
import org.apache.hadoop.hdfs.tools.DiskBalancerCLI;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.ReflectionUtils;
import org.apache.hadoop.util.Tool;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Apache's balancer and DataNodes, with Kerberos and block tokens. */
@Timeout(400)
class BalancerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int BLOCK_COUNT = 60;
  private static final int REPLICATION = 3;
  private static final int THRESHOLD_PERCENT = 10;
  private static final long BANDWIDTH = 8 << 20;
  private static final Path FILE = new Path("/data");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private java.nio.file.Path directory;

  @AutoClose private KerberosRealm realm;
  @AutoClose private LocalCluster cluster;
  @AutoClose private DistributedFileSystem fileSystem;
  private Configuration configuration;
  private UserGroupInformation admin;

  @Test
  void fillsANewNodeAcrossAFailover() throws Exception {
    startCluster();
    byte[] data = new byte[BLOCK_COUNT * BLOCK_BYTES];
    new Random(1).nextBytes(data);
    try (var output = fileSystem.create(FILE, false, 4096, (short) REPLICATION, BLOCK_BYTES)) {
      output.write(data);
    }
    fileSystem.setBalancerBandwidth(BANDWIDTH);
    cluster.setDataNodeCount(4);
    cluster.waitForStandby();
    for (DatanodeInfo node : listNodes()) {
      Polling.waitUntil("the bandwidth", TIMEOUT, () -> getBandwidth(node) == BANDWIDTH);
    }

    var balancer = new FutureTask<>(() -> KerberosRealm.runAs(admin, this::runBalancer));
    Thread.ofPlatform().daemon().start(balancer);
    Polling.waitUntil(
        "the first move",
        TIMEOUT,
        () -> balancer.isDone() || listNodes().stream().allMatch(node -> node.getNumBlocks() > 0));
    cluster.killNode(cluster.waitForActive());
    assertThat(balancer.get()).isZero();

    Polling.waitUntil(
        "the deletion of every excess replica",
        TIMEOUT,
        () ->
            listNodes().stream().mapToInt(DatanodeInfo::getNumBlocks).sum()
                == REPLICATION * BLOCK_COUNT);
    double average =
        listNodes().stream().mapToDouble(DatanodeInfo::getDfsUsedPercent).average().orElseThrow();
    assertThat(listNodes())
        .hasSize(4)
        .allSatisfy(
            node ->
                assertThat((double) node.getDfsUsedPercent())
                    .isCloseTo(average, within((double) THRESHOLD_PERCENT)));
    try (var input = fileSystem.open(FILE)) {
      assertThat(Arrays.mismatch(input.readAllBytes(), data)).isNegative();
    }
    assertThat(KerberosRealm.runAs(admin, this::reportDisks)).contains("top 4 DataNode(s)");
    checkRefusals();
  }

  private void startCluster() throws Exception {
    realm = new KerberosRealm(directory);
    cluster =
        realm
            .configureCluster(LocalCluster.newBuilder(directory.resolve("cluster")))
            .addArguments("--data-nodes=3", "--data-node-mib=180")
            .setConfig("security.kerberos.principal-rules", "['RULE:[1:$1]']")
            .setConfig("storage.heartbeat-interval", "250ms")
            .start();
    configuration = cluster.loadClientConfiguration();
    configuration.setBoolean("fs.hdfs.impl.disable.cache", true);
    configuration.setLong("dfs.blocksize", BLOCK_BYTES);
    configuration.setLong("dfs.balancer.getBlocks.min-block-size", 1);
    configuration.set("dfs.heartbeat.interval", "1s");
    configuration.set("dfs.namenode.redundancy.interval.seconds", "1s");
    admin = realm.logIn("admin");
    fileSystem =
        (DistributedFileSystem) KerberosRealm.runAs(admin, () -> FileSystem.get(configuration));
  }

  private List<DatanodeInfo> listNodes() throws IOException {
    return List.of(fileSystem.getDataNodeStats(DatanodeReportType.LIVE));
  }

  private long getBandwidth(DatanodeInfo node) throws IOException {
    ClientDatanodeProtocol proxy =
        DFSUtilClient.createClientDatanodeProtocolProxy(
            new InetSocketAddress(node.getIpAddr(), node.getIpcPort()),
            admin,
            configuration,
            NetUtils.getDefaultSocketFactory(configuration));
    try {
      return proxy.getBalancerBandwidth();
    } finally {
      RPC.stopProxy(proxy);
    }
  }

  private int runBalancer() throws Exception {
    Class<?> toolClass = Class.forName("org.apache.hadoop.hdfs.server.balancer.Balancer$Cli");
    return ReflectionUtils.newInstance(toolClass.asSubclass(Tool.class), configuration)
        .run(new String[] {"-threshold", Integer.toString(THRESHOLD_PERCENT)});
  }

  private String reportDisks() throws Exception {
    var output = new ByteArrayOutputStream();
    var tool =
        new DiskBalancerCLI(configuration, new PrintStream(output, true, StandardCharsets.UTF_8));
    assertThat(tool.run(new String[] {"-report"})).isZero();
    return output.toString(StandardCharsets.UTF_8);
  }

  /** The keys would let a user read every block. */
  private void checkRefusals() throws Exception {
    NamenodeProtocol proxy =
        KerberosRealm.runAs(
            realm.logIn("alice"),
            () ->
                NameNodeProxies.createProxy(
                        configuration, fileSystem.getUri(), NamenodeProtocol.class)
                    .getProxy());
    DatanodeInfo node = listNodes().getFirst();
    assertThatThrownBy(proxy::getBlockKeys).hasMessageContaining("is not a superuser");
    assertThatThrownBy(() -> proxy.getBlocks(node, 1, 1, 0, null))
        .hasMessageContaining("is not a superuser");
  }
}
