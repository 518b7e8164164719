package io.qjfs.systemtests.datanodes;

import static io.qjfs.systemtests.clients.KerberosRealm.runAs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.StockClients;
import io.qjfs.harness.TcpProxy;
import io.qjfs.systemtests.clients.KerberosRealm;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import javax.net.SocketFactory;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.datatransfer.IOStreamPair;
import org.apache.hadoop.hdfs.protocol.datatransfer.Sender;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.hdfs.protocolPB.DatanodeProtocolClientSideTranslatorPB;
import org.apache.hadoop.hdfs.protocolPB.InterDatanodeProtocolTranslatorPB;
import org.apache.hadoop.hdfs.protocolPB.PBHelperClient;
import org.apache.hadoop.hdfs.security.token.block.BlockTokenIdentifier;
import org.apache.hadoop.hdfs.server.datanode.CachingStrategy;
import org.apache.hadoop.hdfs.server.protocol.BlockRecoveryCommand.RecoveringBlock;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.token.Token;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Apache DataNodes that run on the generated configuration, with Kerberos and SASL. */
@Timeout(400)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SecureDataNodeTest {
  private static final List<String> SERVERS = List.of("ns1", "ns2");
  private static final int NODE_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(120);
  private static final int BLOCK_SIZE = 1 << 20;
  private static final byte[] DATA = new byte[BLOCK_SIZE + 5000];

  /** Between dn1 and each namespace server. */
  private static final List<TcpProxy> PROXIES = new ArrayList<>();

  @AutoClose private static KerberosRealm realm;
  @AutoClose private static LocalCluster cluster;
  private static java.nio.file.Path clusterDirectory;
  @AutoClose private DistributedFileSystem fileSystem;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) java.nio.file.Path directory)
      throws Exception {
    new Random(1).nextBytes(DATA);
    realm = new KerberosRealm(directory);
    clusterDirectory = directory.resolve("cluster");
    List<String> overrides = new ArrayList<>();
    for (String id : SERVERS) {
      PROXIES.add(new TcpProxy(() -> getStorageAddress(id)));
      overrides.add("namespace-servers." + id + ".storage-port=" + PROXIES.getLast().getPort());
    }
    Files.write(
        Files.createDirectories(clusterDirectory.resolve("dn1")).resolve("overrides"), overrides);
    cluster =
        realm
            .configureCluster(
                LocalCluster.newBuilder(clusterDirectory).addArguments("--journal-servers=1"))
            .addArguments("--data-nodes=" + NODE_COUNT)
            .setConfig("security.kerberos.principal-rules", "['RULE:[1:$1]']")
            .setConfig("security.kerberos.block-token-lifetime", "10s")
            .setConfig("storage.heartbeat-interval", "250ms")
            .setConfig("storage.transfer-timeout", "10s")
            .start();
  }

  @AfterAll
  static void closeProxies() {
    PROXIES.forEach(TcpProxy::close);
  }

  @BeforeEach
  void restoreCluster() throws Exception {
    fileSystem = openFileSystem();
    startAllNodes();
  }

  private void startAllNodes() {
    cluster.startAllNodes();
    cluster.waitUntilHealthy();
    Polling.waitUntil("all DataNodes", TIMEOUT, () -> getLiveNodes().size() == NODE_COUNT);
  }

  @Test
  void servesABlockOnlyForItsOwnReadToken() throws Exception {
    Path path = writeFile("/private", DATA.length);
    LocatedBlock block = getBlocks(path).getFirst();
    Token<BlockTokenIdentifier> token = block.getBlockToken();
    assertThat(readWithSasl(block, token)).isEqualTo(Status.SUCCESS);

    assertThat(readWithSasl(getBlocks(path).getLast(), token)).isEqualTo(Status.ERROR_ACCESS_TOKEN);
    token.getPassword()[0] ^= 1;
    assertThatIOException().isThrownBy(() -> readWithSasl(block, token));
    assertThatIOException().isThrownBy(() -> readWithoutCredentials(block));
    try (IOStreamPair streams =
        connectWithSasl(block, getBlocks(path).getFirst().getBlockToken())) {
      assertThat(readBlock(streams, block, new Token<>())).isEqualTo(Status.ERROR_ACCESS_TOKEN);
    }
  }

  @Test
  void reservesTheStorageProtocolsForDataNodes() throws Exception {
    InetSocketAddress storageAddress = getStorageAddress("ns1");
    UserGroupInformation dataNode = realm.logIn(KerberosRealm.DATA_NODE_NAME);
    assertThat(requestPoolId(dataNode, storageAddress)).startsWith("BP-");
    assertThatThrownBy(
            () -> requestPoolId(realm.logIn("admin"), getServer("ns1").getClientAddress()))
        .hasMessageContaining("client port does not serve");
    for (String name : List.of("admin", "rm/host")) {
      assertThatThrownBy(() -> requestPoolId(realm.logIn(name), storageAddress))
          .hasMessageContaining("not principal=" + name);
    }

    LocatedBlock block = getBlocks(writeFile("/recovered-by-user", 1)).getFirst();
    var address = new InetSocketAddress("127.0.0.1", block.getLocations()[0].getIpcPort());
    try (var node =
        new InterDatanodeProtocolTranslatorPB(
            address,
            realm.logIn("alice"),
            cluster.loadClientConfiguration(),
            SocketFactory.getDefault(),
            (int) TIMEOUT.toMillis())) {
      var recovery = new RecoveringBlock(block.getBlock(), block.getLocations(), Long.MAX_VALUE);
      assertThatThrownBy(() -> node.initReplicaRecovery(recovery))
          .hasMessageContaining("is not authorized");
    }
  }

  @Test
  @Order(1)
  void reconnectsAfterASilentConnectionAndReceivesRolledKeys() throws Exception {
    Path path = writeFile("/rolled", 1);
    PROXIES.forEach(TcpProxy::silenceConnections);
    long silenceMillis = System.currentTimeMillis();
    Set<Integer> keyIds = new HashSet<>();
    Polling.waitUntil(
        "a key that did not exist when the connections fell silent",
        TIMEOUT,
        () -> {
          keyIds.add(getBlocks(path).getFirst().getBlockToken().decodeIdentifier().getKeyId());
          return keyIds.size() == 3;
        });
    Polling.waitUntil(
        "heartbeats of dn1",
        TIMEOUT,
        () ->
            getLiveNodes().stream().allMatch(node -> node.getLastUpdate() > silenceMillis + 9000));
    replicateToAllNodes(path);
    assertContent(path, 1);
  }

  @Test
  void continuesAllDataOperationsAcrossAFailover() throws Exception {
    runOperationsAcross("/failover", () -> cluster.killNode(cluster.waitForActive()));
  }

  @Test
  void continuesAllDataOperationsAcrossARestartOfBothServers() throws Exception {
    runOperationsAcross(
        "/restart",
        () -> {
          cluster.killNodes(SERVERS);
          startAllNodes();
        });
  }

  private void runOperationsAcross(String prefix, Runnable fault) throws Exception {
    Path appended = writeFile(prefix + "/appended", 1000);
    Path truncated = writeFile(prefix + "/truncated", DATA.length);
    Path abandoned = new Path(prefix + "/abandoned");
    try (DistributedFileSystem writer = openFileSystem()) {
      FSDataOutputStream stream = createFile(writer, abandoned);
      stream.write(DATA);
      stream.hflush();
      writer.getClient().closeAllFilesBeingWritten(true);
    }
    try (FSDataOutputStream stream = fileSystem.append(appended)) {
      stream.write(DATA, 1000, 3000);
      stream.hflush();
      fault.run();
      assertContent(appended, 4000);
      stream.write(DATA, 4000, DATA.length - 4000);
    }
    assertThat(fileSystem.truncate(truncated, BLOCK_SIZE + 123)).isFalse();
    fileSystem.recoverLease(abandoned);
    Polling.waitUntil("lease recovery", TIMEOUT, () -> fileSystem.isFileClosed(abandoned));
    Polling.waitUntil("truncation", TIMEOUT, () -> fileSystem.isFileClosed(truncated));
    replicateToAllNodes(appended);

    assertContent(appended, DATA.length);
    assertContent(abandoned, DATA.length);
    assertContent(truncated, BLOCK_SIZE + 123);
    assertThat(fileSystem.getFileChecksum(appended))
        .isEqualTo(fileSystem.getFileChecksum(abandoned));
  }

  @Test
  void replacesALostNodeOfAPipeline() throws Exception {
    Path path = new Path("/pipeline");
    try (FSDataOutputStream stream = createFile(fileSystem, path)) {
      stream.write(DATA, 0, 1000);
      stream.hflush();
      String address = getBlocks(path).getFirst().getLocations()[0].getXferAddr();
      cluster.getStatus().nodes().stream()
          .filter(node -> node.address().equals(address))
          .forEach(node -> cluster.killNode(node.id()));
      stream.write(DATA, 1000, 1000);
      stream.hflush();
      assertThat(((DFSOutputStream) stream.getWrappedStream()).getPipeline())
          .extracting(DatanodeInfo::getXferAddr)
          .hasSize(2)
          .doesNotContain(address);
    }
    assertContent(path, 2000);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void protectsAndEncryptsFilesFromBeforeSecureStorage() throws Exception {
    restartCluster("security.kerberos.secure-storage=false");
    Path path = writeFile("/insecure", DATA.length);
    assertThat(readWithoutCredentials(getBlocks(path).getFirst())).isEqualTo(Status.SUCCESS);

    restartCluster(
        "security.kerberos.secure-storage=true",
        "security.kerberos.protection=authentication",
        "security.kerberos.encrypt-data-transfer=true");
    assertContent(path, DATA.length);
    LocatedBlock block = getBlocks(path).getFirst();
    assertThatIOException().isThrownBy(() -> readWithoutCredentials(block));
    assertContent(writeFile("/encrypted", DATA.length), DATA.length);
    assertThat(fileSystem.getClient().getEncryptionKey()).isNotNull();
    assertReportIsVerified("/encrypted-report");
  }

  private void restartCluster(String... overrides) throws Exception {
    fileSystem.close();
    cluster.stopAllNodes();
    java.nio.file.Path configFile = clusterDirectory.resolve("qjfs.yaml");
    Files.writeString(
        configFile, ClusterConfig.applyOverrides(Files.readString(configFile), List.of(overrides)));
    LocalCluster.runQjfs(
            "client-config",
            "--config=" + configFile,
            "--force",
            "--output=" + clusterDirectory.resolve("client"))
        .getOutputOrThrow();
    restoreCluster();
  }

  @Test
  void verifiesAReportedReplicaWithAToken() throws Exception {
    assertReportIsVerified("/report");
  }

  private void assertReportIsVerified(String name) throws Exception {
    Path path = writeFile(name, BLOCK_SIZE);
    LocatedBlock block = getBlocks(path).getFirst();
    byte[] damagedData = Arrays.copyOf(DATA, BLOCK_SIZE);
    damagedData[BLOCK_SIZE - 1] ^= 1;
    for (String id : LocalCluster.createIds("dn", NODE_COUNT)) {
      try (var files = Files.walk(cluster.getDataDirectory(id))) {
        for (var file :
            files.filter(each -> each.endsWith(block.getBlock().getBlockName())).toList()) {
          Files.write(file, damagedData);
        }
      }
    }
    var configuration = cluster.loadClientConfiguration();
    try (var reporter =
        runAs(
            realm.logIn("alice"),
            () -> (DistributedFileSystem) FileSystem.newInstance(configuration))) {
      reporter.getClient().reportBadBlocks(new LocatedBlock[] {block});
    }
    Polling.waitUntil("the verification", TIMEOUT, () -> getBlocks(path).getFirst().isCorrupt());
    fileSystem.delete(path, false);
  }

  private static NamespaceServerConfig getServer(String id) {
    return ClusterConfig.load(clusterDirectory.resolve("qjfs.yaml")).getNamespaceServer(id);
  }

  private static InetSocketAddress getStorageAddress(String id) {
    return new InetSocketAddress("127.0.0.1", getServer(id).storagePort());
  }

  private static String requestPoolId(UserGroupInformation user, InetSocketAddress address)
      throws Exception {
    var configuration = StockClients.loadConfiguration(clusterDirectory.resolve("dn2/hadoop-conf"));
    return runAs(
        user,
        () -> {
          try (var server = new DatanodeProtocolClientSideTranslatorPB(address, configuration)) {
            return server.versionRequest().getBlockPoolID();
          }
        });
  }

  private static DistributedFileSystem openFileSystem() throws Exception {
    var configuration = cluster.loadClientConfiguration();
    configuration.set("dfs.client.block.write.replace-datanode-on-failure.policy", "ALWAYS");
    return runAs(
        realm.logIn("admin"), () -> (DistributedFileSystem) FileSystem.newInstance(configuration));
  }

  private List<DatanodeInfo> getLiveNodes() throws IOException {
    return List.of(fileSystem.getDataNodeStats(DatanodeReportType.LIVE));
  }

  private List<LocatedBlock> getBlocks(Path path) throws IOException {
    return fileSystem.getClient().getLocatedBlocks(path.toString(), 0).getLocatedBlocks();
  }

  private static FSDataOutputStream createFile(DistributedFileSystem client, Path path)
      throws IOException {
    return client.create(path, false, 4096, (short) 2, BLOCK_SIZE);
  }

  private Path writeFile(String name, int length) throws IOException {
    try (FSDataOutputStream stream = createFile(fileSystem, new Path(name))) {
      stream.write(DATA, 0, length);
    }
    return new Path(name);
  }

  private void replicateToAllNodes(Path path) throws IOException {
    fileSystem.setReplication(path, (short) NODE_COUNT);
    Polling.waitUntil(
        "re-replication of " + path,
        TIMEOUT,
        () ->
            getBlocks(path).stream().allMatch(block -> block.getLocations().length == NODE_COUNT));
  }

  private void assertContent(Path path, int expectedLength) throws IOException {
    try (FSDataInputStream stream = fileSystem.open(path)) {
      assertThat(Arrays.mismatch(stream.readAllBytes(), Arrays.copyOf(DATA, expectedLength)))
          .as("first differing offset of %s", path)
          .isEqualTo(-1);
    }
  }

  private IOStreamPair connectWithSasl(LocatedBlock block, Token<BlockTokenIdentifier> token)
      throws IOException {
    DFSClient client = fileSystem.getClient();
    return DFSUtilClient.connectToDN(
        block.getLocations()[0],
        (int) TIMEOUT.toMillis(),
        fileSystem.getConf(),
        client.getSaslDataTransferClient(),
        SocketFactory.getDefault(),
        false,
        client,
        token);
  }

  private Status readWithSasl(LocatedBlock block, Token<BlockTokenIdentifier> token)
      throws IOException {
    try (IOStreamPair streams = connectWithSasl(block, token)) {
      return readBlock(streams, block, token);
    }
  }

  private static Status readWithoutCredentials(LocatedBlock block) throws IOException {
    try (Socket socket = new Socket("127.0.0.1", block.getLocations()[0].getXferPort())) {
      return readBlock(
          new IOStreamPair(socket.getInputStream(), socket.getOutputStream()),
          block,
          new Token<>());
    }
  }

  private static Status readBlock(
      IOStreamPair streams, LocatedBlock block, Token<BlockTokenIdentifier> token)
      throws IOException {
    new Sender(new DataOutputStream(new BufferedOutputStream(streams.out)))
        .readBlock(
            block.getBlock(), token, "test", 0, 1, true, CachingStrategy.newDefaultStrategy());
    return BlockOpResponseProto.parseFrom(PBHelperClient.vintPrefixed(streams.in)).getStatus();
  }
}
