package io.qjfs.systemtests.clients;

import static io.qjfs.systemtests.clients.KerberosRealm.SERVER_PRINCIPAL;
import static io.qjfs.systemtests.clients.KerberosRealm.runAs;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.KerberosConfig.Protection;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.PortRange;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.PrincipalMapper;
import io.qjfs.protocol.auth.SaslAcceptor;
import io.qjfs.protocol.auth.TokenVerifier.VerifiedToken;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.NameNodeProxiesClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.security.token.delegation.DelegationTokenIdentifier;
import org.apache.hadoop.hdfs.tools.DFSck;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.security.SecurityUtil;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.token.Token;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The stock client against a cluster that requires Kerberos. */
@Timeout(300)
class KerberosTest {
  private static final PrincipalMapper MAPPER =
      PrincipalMapper.parseRules(List.of("DEFAULT"), "EXAMPLE.COM");

  @AutoClose private static KerberosRealm realm;
  @AutoClose private static LocalCluster cluster;
  private static int directoryCount;
  private static final List<AutoCloseable> CLIENTS = new ArrayList<>();

  @BeforeAll
  static void startCluster(@TempDir java.nio.file.Path directory) throws Exception {
    realm = new KerberosRealm(directory);
    cluster =
        realm
            .configureCluster(
                LocalCluster.newBuilder(directory.resolve("cluster"))
                    .addArguments("--journal-servers=1"))
            .setConfig("security.kerberos.secure-storage", false)
            .setConfig(
                "security.kerberos.principal-rules", "['RULE:[2:$1](rm)s/.*/yarn/', DEFAULT]")
            .setConfig("security.proxy-users.hive", "{users: [bob], networks: [127.0.0.0/8]}")
            .setConfig("security.proxy-users.yarn", "{users: [alice], networks: [127.0.0.1/32]}")
            .start();
    openFileSystem(realm.logIn("admin")).setPermission(new Path("/"), new FsPermission("777"));
  }

  @AfterEach
  void closeClients() throws Exception {
    while (!CLIENTS.isEmpty()) {
      CLIENTS.removeLast().close();
    }
  }

  private static DistributedFileSystem openFileSystem(UserGroupInformation user) throws Exception {
    return openFileSystem(user, cluster.loadClientConfiguration());
  }

  private static DistributedFileSystem openFileSystem(
      UserGroupInformation user, Configuration configuration) throws Exception {
    FileSystem fileSystem = runAs(user, () -> FileSystem.newInstance(configuration));
    CLIENTS.add(fileSystem);
    return (DistributedFileSystem) fileSystem;
  }

  private static ClientProtocol openProtocol(UserGroupInformation user) throws Exception {
    return openFileSystem(user).getClient().getNamenode();
  }

  private static ClientProtocol openProtocol(
      UserGroupInformation user, InetSocketAddress address, String protection) throws Exception {
    Configuration configuration = new Configuration();
    configuration.set("dfs.namenode.kerberos.principal", SERVER_PRINCIPAL);
    configuration.set("hadoop.rpc.protection", protection);
    configuration.setBoolean("ipc.client.fallback-to-simple-auth-allowed", true);
    // Another socket factory selects another RPC client, which reads the fallback setting anew.
    configuration.set("hadoop.rpc.socket.factory.class.default", "");
    ClientProtocol protocol =
        NameNodeProxiesClient.createNonHAProxyWithClientProtocol(
            address, configuration, user, false, null);
    CLIENTS.add((AutoCloseable) protocol);
    return protocol;
  }

  private static UserGroupInformation createTokenUser(Token<?> token) {
    UserGroupInformation user = UserGroupInformation.createRemoteUser("container");
    user.addToken(token);
    return user;
  }

  private static Token<DelegationTokenIdentifier> issueToken() throws Exception {
    return openFileSystem(realm.logIn("alice")).getDelegationToken("rm/host@EXAMPLE.COM");
  }

  /** Returns the user that the server sees, as the owner of a new directory. */
  private static String getServerUser(FileSystem fileSystem) throws Exception {
    Path path = new Path("/directory" + directoryCount++);
    fileSystem.mkdirs(path);
    return fileSystem.getFileStatus(path).getOwner();
  }

  private static void assertServerUser(List<FileSystem> clients, String expectedUser)
      throws Exception {
    for (FileSystem client : clients) {
      assertThat(getServerUser(client)).isEqualTo(expectedUser);
    }
  }

  private static void assertRefused(UserGroupInformation user, String expectedMessage) {
    assertThatThrownBy(() -> getServerUser(openFileSystem(user)))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void changeThroughARouterIsAppliedOnceBeforeAndAfterAKill(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) java.nio.file.Path directory) throws Exception {
    String principal = "rm/host@EXAMPLE.COM";
    Map<String, String> settings =
        Map.of(
            "dfs.federation.router.kerberos.principal",
            principal,
            // The Router expects the host name of 127.0.0.1 in the servers' principal.
            "dfs.namenode.kerberos.principal",
            KerberosRealm.SERVER_PRINCIPAL,
            "dfs.federation.router.keytab.file",
            realm.keytab.toString(),
            "hadoop.security.auth_to_local",
            "RULE:[2:$1](rm)s/.*/yarn/ RULE:[2:$1] RULE:[1:$1]");
    try (PortRange ports = PortRange.reserveFreeRange();
        var router =
            new RouterProcess(
                directory,
                cluster.getDirectory().resolve("client"),
                cluster.loadClientConfiguration().get("dfs.nameservices"),
                ports.getBasePort(),
                settings)) {
      router.startWithBothServers();
      Configuration configuration = RouterTest.createConfiguration(List.of(router));
      configuration.set("hadoop.security.authentication", "kerberos");
      configuration.set("hadoop.rpc.protection", "privacy");
      configuration.set("dfs.namenode.kerberos.principal", principal);
      FileSystem reader = openFileSystem(realm.logIn("alice"), configuration);
      Polling.waitUntil(
          "an answer of the Router", Duration.ofMinutes(2), () -> reader.exists(new Path("/")));
      configuration.setInt("dfs.client.test.drop.namenode.response.number", 1);
      FileSystem writer = openFileSystem(realm.logIn("alice"), configuration);

      RouterTest.runChanges(writer, "/routed");
      String activeId = cluster.waitUntilHealthy().active();
      cluster.killNode(activeId);
      RouterTest.runChanges(writer, "/routed");
      assertThat(reader.getFileStatus(new Path("/routed")).getOwner()).isEqualTo("alice");
      cluster.startNode(activeId);
      cluster.waitUntilHealthy();
    }
  }

  @Test
  void mapsPrincipalsToUsers() throws Exception {
    assertThat(getServerUser(openFileSystem(realm.logIn("alice")))).isEqualTo("alice");
    assertThat(getServerUser(openFileSystem(realm.logIn("rm/host")))).isEqualTo("yarn");
  }

  @Test
  void refusesClientsWithoutCredentialsOnBothPorts() throws Exception {
    UserGroupInformation unauthenticated = UserGroupInformation.createRemoteUser("admin");
    assertRefused(unauthenticated, "cannot authenticate via:[TOKEN, KERBEROS]");
    var server =
        ClusterConfig.load(cluster.getDirectory().resolve("qjfs.yaml"))
            .getNamespaceServer(cluster.waitForActive());
    ClientProtocol storagePort =
        openProtocol(unauthenticated, server.getBindAddress(server.storagePort()), "privacy");
    assertThatThrownBy(() -> storagePort.getFileInfo("/"))
        .hasMessageContaining("storage port does not serve");
  }

  @Test
  void fsckUsesTheTicketAndRefusesAStatedUser() throws Exception {
    openFileSystem(realm.logIn("admin")).mkdirs(new Path("/private"), new FsPermission("700"));
    assertThat(runFsck("admin")).contains("'/private' is HEALTHY");
    assertThat(runFsck("alice")).contains("Permission denied: user=alice");
    String address =
        cluster
            .loadClientConfiguration()
            .get(
                "dfs.namenode.http-address.%s.%s"
                    .formatted(
                        cluster.loadClientConfiguration().get("dfs.nameservices"),
                        cluster.waitForActive()));
    URL url = URI.create("http://" + address + "/fsck?ugi=admin&path=/").toURL();
    var connection = (HttpURLConnection) url.openConnection();

    connection.setRequestProperty("Authorization", "Negotiate AAAA");
    try (var input = connection.getInputStream()) {
      assertThat(input).asString(UTF_8).contains("Authentication failed").endsWith("FAILED\n");
    }
    try (HttpClient client = HttpClient.newHttpClient()) {
      var response =
          client.send(
              HttpRequest.newBuilder(url.toURI()).build(), HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).isEqualTo(HttpURLConnection.HTTP_UNAUTHORIZED);
      assertThat(response.body()).contains("Simple authentication is not accepted");
    }
  }

  private static String runFsck(String user) throws Exception {
    var output = new ByteArrayOutputStream();
    return runAs(
        realm.logIn(user),
        () -> {
          Configuration configuration = cluster.loadClientConfiguration();
          CLIENTS.add(FileSystem.get(configuration));
          new DFSck(configuration, new PrintStream(output, true, UTF_8))
              .run(new String[] {"/private"});
          return output.toString(UTF_8);
        });
  }

  @Test
  void permitsOnlyConfiguredImpersonation() throws Exception {
    UserGroupInformation hive = realm.logIn("hive");
    DistributedFileSystem bob = openFileSystem(UserGroupInformation.createProxyUser("bob", hive));
    assertThat(getServerUser(bob)).isEqualTo("bob");
    Token<DelegationTokenIdentifier> token = bob.getDelegationToken("yarn");
    assertThat(token.decodeIdentifier().getRealUser()).hasToString("hive");
    assertThat(getServerUser(openFileSystem(createTokenUser(token)))).isEqualTo("bob");
    assertRefused(UserGroupInformation.createProxyUser("admin", hive), "may not impersonate");
    assertRefused(
        UserGroupInformation.createProxyUser("bob", realm.logIn("alice")), "may not impersonate");
  }

  @Test
  void refusesAlteredTokens() throws Exception {
    Token<DelegationTokenIdentifier> token = issueToken();
    DelegationTokenIdentifier identifier = token.decodeIdentifier();
    identifier.setOwner(new Text("admin"));
    assertRefused(
        createTokenUser(
            new Token<>(
                identifier.getBytes(), token.getPassword(), token.getKind(), token.getService())),
        "token is unknown");
    token.getPassword()[0] ^= 1;
    assertRefused(createTokenUser(token), "Authentication failed");
    assertThatThrownBy(() -> openProtocol(realm.logIn("rm/host")).renewDelegationToken(token))
        .hasMessageContaining("password is wrong");
  }

  @Test
  void restrictsTokenOperations() throws Exception {
    Token<DelegationTokenIdentifier> token = issueToken();
    ClientProtocol holder = openProtocol(createTokenUser(token));
    assertThatThrownBy(() -> holder.getDelegationToken(new Text("alice")))
        .hasMessageContaining("only with Kerberos");
    assertThatThrownBy(() -> holder.renewDelegationToken(token))
        .hasMessageContaining("only with Kerberos");
    assertThatThrownBy(() -> openProtocol(realm.logIn("alice")).renewDelegationToken(token))
        .hasMessageContaining("may not renew");
    assertThatThrownBy(() -> openProtocol(realm.logIn("hive")).cancelDelegationToken(token))
        .hasMessageContaining("neither the token's owner");
  }

  @Test
  void tokensAndCancellationsSurviveFreezeKillAndRestart() throws Exception {
    Token<DelegationTokenIdentifier> token = issueToken();
    Token<DelegationTokenIdentifier> cancelled = issueToken();
    openProtocol(realm.logIn("alice")).cancelDelegationToken(cancelled);
    List<FileSystem> clients =
        List.of(
            openFileSystem(
                createTokenUser(token),
                ClientRetryTest.enableProvider(cluster.loadClientConfiguration())),
            openFileSystem(createTokenUser(token)),
            openFileSystem(realm.logIn("alice")));
    assertServerUser(clients, "alice");

    String firstActive = cluster.waitUntilHealthy().active();
    cluster.freezeNode(firstActive);
    assertServerUser(clients, "alice");
    cluster.killNode(firstActive);
    cluster.startNode(firstActive);
    String secondActive = cluster.waitUntilHealthy().active();
    cluster.killNode(secondActive);
    assertServerUser(clients, "alice");

    assertRefused(createTokenUser(cancelled), "token is unknown");
    assertThat(runAs(realm.logIn("rm/host"), () -> token.renew(cluster.loadClientConfiguration())))
        .isGreaterThan(token.decodeIdentifier().getIssueDate() + 86_400_000);
    cluster.startNode(secondActive);
  }

  @ParameterizedTest
  @EnumSource
  void carriesSmallAndLargeCallsAtEveryProtection(Protection protection) throws Exception {
    Token<DelegationTokenIdentifier> token = issueToken();
    SaslAcceptor acceptor =
        new SaslAcceptor(
            SERVER_PRINCIPAL,
            realm.keytab,
            protection,
            MAPPER,
            _ -> new VerifiedToken("alice", "", token.getPassword()));
    try (MockServers servers = new MockServers()) {
      RpcHandler echo =
          call -> {
            if (call.getMethod().equals("saveNamespace")) {
              call.keepAliveUntilReply(MockServers.TRUE);
              servers.runLater(500, () -> MockServers.sendTrue(call));
            } else {
              call.beginReply().writeBytes(call.getRequest());
              call.sendReply();
            }
          };
      InetSocketAddress address =
          servers.startServer(
              echo, new Authentication(MockServers.GROUPS, _ -> false, acceptor, Map.of()));
      SecurityUtil.setTokenService(token, address);
      for (UserGroupInformation user : List.of(realm.logIn("alice"), createTokenUser(token))) {
        ClientProtocol protocol = openProtocol(user, address, protection.name());
        assertThat(protocol.saveNamespace(0, 0)).isTrue();
        for (int length : new int[] {1, 70_000, 1_000_000, 2}) {
          assertThat(protocol.getLinkTarget("x".repeat(length))).isEqualTo("x".repeat(length));
        }
      }
      String otherProtection =
          protection == Protection.AUTHENTICATION ? "privacy" : "authentication";
      assertThatThrownBy(
              () -> openProtocol(realm.logIn("alice"), address, otherProtection).getLinkTarget("x"))
          .hasMessageContaining("No common protection layer");
    }
  }

  @Test
  void reportsAKeytabWithoutThePrincipal() {
    assertThatThrownBy(
            () ->
                new SaslAcceptor(
                    "qjfs/other@EXAMPLE.COM", realm.keytab, Protection.PRIVACY, MAPPER, _ -> null))
        .hasMessageContaining("has no key for principal=qjfs/other@EXAMPLE.COM");
  }
}
