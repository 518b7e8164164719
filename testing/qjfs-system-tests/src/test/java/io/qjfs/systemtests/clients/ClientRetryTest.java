package io.qjfs.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.cli.config.HadoopSettings;
import io.qjfs.client.QjfsFailoverProxyProvider;
import io.qjfs.common.ExpectedFailure;
import io.qjfs.harness.StockClients;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.protocol.wire.RemoteError;
import java.io.EOFException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateResponseProto;
import org.apache.hadoop.hdfs.protocolPB.PBHelperClient;
import org.apache.hadoop.hdfs.server.namenode.ha.ClientHAProxyFactory;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.net.NetUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shipped configuration and the provider, against servers with scripted delays. */
@Timeout(120)
class ClientRetryTest {
  @TempDir java.nio.file.Path directory;
  @AutoClose private final MockServers servers = new MockServers();
  private final List<RpcCall> attempts = new CopyOnWriteArrayList<>();

  /** Sets a timeout of one hour, so that only the provider's probes can end a wait. */
  static Configuration enableProvider(Configuration configuration) {
    configuration.set(
        "dfs.client.failover.proxy.provider." + configuration.get("dfs.nameservices"),
        QjfsFailoverProxyProvider.class.getName());
    configuration.setInt(QjfsFailoverProxyProvider.RPC_TIMEOUT_KEY, 3_600_000);
    return configuration;
  }

  private static void sendBoolean(RpcCall call, boolean result) {
    ProtoWriter.writeBooleanField(call.beginReply(), 1, result);
    call.sendReply();
  }

  private void recordAttempt(RpcCall call) {
    if (call.getMethod().equals("mkdirs")) {
      attempts.add(call);
    }
  }

  private void createDirectory(Configuration configuration) throws Exception {
    try (FileSystem fileSystem = StockClients.openFileSystem(configuration, "alice")) {
      assertThat(fileSystem.mkdirs(new Path("/directory"))).isTrue();
    }
    assertThat(
            attempts.stream()
                .map(
                    call ->
                        List.of(call.getClientIdHigh(), call.getClientIdLow(), call.getCallId()))
                .distinct())
        .hasSize(1);
  }

  @Test
  void shippedTimeoutLeavesASilentServer() throws Exception {
    servers.startServer(this::recordAttempt);
    servers.startServer(
        call -> {
          recordAttempt(call);
          sendBoolean(call, true);
        });
    createDirectory(servers.createConfiguration(directory));
    assertThat(attempts).hasSizeGreaterThan(1);
  }

  @Test
  void defaultFilesLeaveASilentServerWithinSeconds() throws Exception {
    servers.startServer(this::recordAttempt);
    servers.startServer(
        call -> {
          recordAttempt(call);
          sendBoolean(call, true);
        });
    Configuration configuration =
        servers.createConfiguration(directory, HadoopSettings::createClientFiles);
    long startNanos = System.nanoTime();
    createDirectory(configuration);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofMinutes(1));
    assertThat(attempts).hasSizeGreaterThan(1);
  }

  /** YARN's proxies and MapReduce's set these counts in their copies of the configuration. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 45})
  void defaultFilesKeepTheTimeoutOfOtherProxies(int retryCount) throws Exception {
    servers.startServer(this::recordAttempt);
    Configuration configuration =
        servers.createConfiguration(directory, HadoopSettings::createClientFiles);
    configuration.setInt("ipc.client.connect.max.retries.on.timeouts", retryCount);
    assertThat(Client.getTimeout(configuration)).isEqualTo(Client.getTimeout(new Configuration()));
  }

  /** Hadoop shares one IPC client, and so one connection timeout, per socket factory. */
  @Test
  void defaultFilesShortenOnlyTheConnectionTimeoutOfFailoverProxies() throws Exception {
    servers.startServer(this::recordAttempt);
    Configuration configuration =
        servers.createConfiguration(directory, HadoopSettings::createClientFiles);
    var provider =
        new ConfiguredFailoverProxyProvider<ClientProtocol>(
            configuration,
            FileSystem.getDefaultUri(configuration),
            ClientProtocol.class,
            new ClientHAProxyFactory<>()) {
          final Configuration copy = conf;
        };

    assertThat(provider.copy.get("ipc.client.connect.timeout")).isEqualTo("800");
    assertThat(NetUtils.getDefaultSocketFactory(configuration))
        .isEqualTo(NetUtils.getDefaultSocketFactory(new Configuration()))
        .isNotEqualTo(NetUtils.getDefaultSocketFactory(provider.copy));
  }

  @Test
  void defaultFilesOutlastTheKeepAlivesOfALongCall() throws Exception {
    servers.startServer(
        call -> {
          recordAttempt(call);
          if (call.getRetryCount() < 40) {
            call.sendError(new RemoteError(ErrorType.RETRIABLE, "waiting"));
          } else {
            sendBoolean(call, true);
          }
        });
    createDirectory(servers.createConfiguration(directory, HadoopSettings::createClientFiles));
    assertThat(attempts).hasSize(41);
  }

  @Test
  void defaultFilesDoNotRepeatTheLongCallOfAnAddedNameservice() throws Exception {
    servers.startServer(this::recordAttempt);
    Configuration configuration =
        servers.createConfiguration(directory, HadoopSettings::createClientFiles);
    InetSocketAddress nameNode =
        servers.startServer(
            call -> {
              recordAttempt(call);
              servers.runLater(attempts.size() == 1 ? 3000 : 0, () -> MockServers.sendTrue(call));
            },
            Authentication.createSimple(MockServers.GROUPS));
    configuration.set("dfs.nameservices", configuration.get("dfs.nameservices") + ",apache");
    configuration.set("dfs.ha.namenodes.apache", "nn1");
    configuration.set("dfs.namenode.rpc-address.apache.nn1", "127.0.0.1:" + nameNode.getPort());
    configuration.set(
        "dfs.client.failover.proxy.provider.apache",
        ConfiguredFailoverProxyProvider.class.getName());
    configuration.set("fs.defaultFS", "hdfs://apache");
    createDirectory(configuration);
    assertThat(attempts).hasSize(1);
  }

  @Test
  void defaultFilesWaitForAnotherClusterThatPauses() throws Exception {
    servers.startServer(this::recordAttempt);
    Configuration configuration =
        servers.createConfiguration(directory, HadoopSettings::createClientFiles);
    Configuration expected = new Configuration();
    assertThat(configuration.getPropsWithPrefix("ipc."))
        .isEqualTo(expected.getPropsWithPrefix("ipc."));
    InetSocketAddress otherCluster =
        servers.startServer(
            call -> {
              recordAttempt(call);
              servers.runLater(6000, () -> MockServers.sendTrue(call));
            },
            Authentication.createSimple(MockServers.GROUPS));
    configuration.set("fs.defaultFS", "hdfs://127.0.0.1:" + otherCluster.getPort());
    createDirectory(configuration);
  }

  @Test
  void longCallOutlastsTheFastTimeout() throws Exception {
    BlockingQueue<RpcCall> longCalls = new LinkedBlockingQueue<>();
    InetSocketAddress address =
        servers.startServer(
            call -> {
              if (call.getMethod().equals("saveNamespace")) {
                call.keepAliveUntilReply(MockServers.TRUE);
                servers.runLater(1500, () -> longCalls.add(call));
              } else {
                sendBoolean(call, false);
              }
            },
            Authentication.createSimple(MockServers.GROUPS));
    // Like dfsadmin, this client does not retry.
    Configuration configuration = servers.createConfiguration(directory);
    configuration.set("fs.defaultFS", "hdfs://127.0.0.1:" + address.getPort());
    try (var fileSystem = StockClients.openFileSystem(configuration, "alice");
        ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<Boolean> result = threads.submit(() -> fileSystem.saveNamespace(0, 0));
      RpcCall succeeding = longCalls.take();
      servers.runLater(500, () -> MockServers.sendTrue(succeeding));
      assertThat(fileSystem.mkdirs(new Path("/shares-the-connection"))).isFalse();
      assertThat(result.get()).isTrue();

      result = threads.submit(() -> fileSystem.saveNamespace(0, 0));
      RpcCall failing = longCalls.take();
      servers.runLater(0, () -> failing.sendError(new RemoteError(ErrorType.IO, "disk full")));
      assertThatThrownBy(result::get).hasCauseInstanceOf(EOFException.class);
    }
  }

  @ExpectedFailure("disk full")
  void longCallReportsItsError() throws Exception {
    InetSocketAddress address =
        servers.startServer(
            call -> {
              call.keepAliveUntilReply(MockServers.TRUE);
              servers.runLater(
                  1000, () -> call.sendError(new RemoteError(ErrorType.IO, "disk full")));
            },
            Authentication.createSimple(MockServers.GROUPS));
    Configuration configuration =
        servers.createConfiguration(directory, HadoopSettings::createClientFiles);
    configuration.set("fs.defaultFS", "hdfs://127.0.0.1:" + address.getPort());
    try (var fileSystem = StockClients.openFileSystem(configuration, "alice")) {
      assertThatThrownBy(() -> fileSystem.saveNamespace(0, 0)).hasMessageContaining("disk full");
    }
  }

  /** The third reply arrives after 1.2 s, where ipc.client.rpc-timeout.ms=1000 fails close(). */
  @Test
  void closeOutlastsTheShippedTimeout() throws Exception {
    AtomicInteger completeCount = new AtomicInteger();
    HdfsFileStatus status =
        new HdfsFileStatus.Builder().blocksize(1 << 20).owner("alice").group("staff").build();
    servers.startServer(
        call -> {
          if (call.getMethod().equals("create")) {
            call.sendReply(
                CreateResponseProto.newBuilder().setFs(PBHelperClient.convert(status)).build());
          } else {
            sendBoolean(
                call, call.getMethod().equals("complete") && completeCount.incrementAndGet() > 3);
          }
        });
    try (FileSystem fileSystem =
        StockClients.openFileSystem(servers.createConfiguration(directory), "alice")) {
      fileSystem.create(new Path("/file")).close();
    }
    assertThat(completeCount).hasValueGreaterThan(3);
  }

  @Test
  void providerGoesDirectlyToTheConfirmedActive() throws Exception {
    AtomicInteger probeCount = new AtomicInteger();
    servers.startServer(this::recordAttempt);
    servers.startServer(this::recordAttempt);
    servers.startServer(
        call -> {
          recordAttempt(call);
          if (attempts.isEmpty() || probeCount.incrementAndGet() < 5) {
            call.sendError(new RemoteError(ErrorType.STANDBY, "standby"));
          } else {
            sendBoolean(call, true);
          }
        });
    createDirectory(enableProvider(servers.createConfiguration(directory)));
    assertThat(attempts).extracting(RpcCall::getRetryCount).containsExactly(0, 1);
  }

  /** Starts a silent server, and one that becomes active once the first has received a call. */
  private Configuration startSilentServerAndSuccessor() throws Exception {
    servers.startServer(this::recordAttempt);
    servers.startServer(
        call -> {
          if (attempts.isEmpty()) {
            call.sendError(new RemoteError(ErrorType.STANDBY, "standby"));
          } else {
            recordAttempt(call);
            sendBoolean(call, true);
          }
        });
    return enableProvider(servers.createConfiguration(directory));
  }

  @Test
  void providerLeavesASilentServerWhoseAddressHasChanged() throws Exception {
    Configuration configuration = startSilentServerAndSuccessor();
    String key = "dfs.namenode.rpc-address." + configuration.get("dfs.nameservices") + ".ns1";
    configuration.set(key, configuration.get(key).replace("127.0.0.1", "moved.test"));
    NetUtils.addStaticResolution("moved.test", "127.0.0.2");
    try (FileSystem fileSystem = StockClients.openFileSystem(configuration, "alice")) {
      NetUtils.addStaticResolution("moved.test", "127.0.0.1");
      assertThat(fileSystem.mkdirs(new Path("/directory"))).isTrue();
    }
    assertThat(attempts).hasSize(2);
  }

  /** A provider holds its lock while close() waits for the connections of the JVM. */
  @Test
  void lockOfOneProviderDelaysNoOther() throws Exception {
    Configuration configuration = startSilentServerAndSuccessor();
    try (var idleProvider =
        new QjfsFailoverProxyProvider<>(
            configuration,
            FileSystem.getDefaultUri(configuration),
            ClientProtocol.class,
            new ClientHAProxyFactory<>())) {
      FutureTask<Void> call =
          new FutureTask<>(
              () -> {
                createDirectory(configuration);
                return null;
              });
      synchronized (idleProvider) {
        Thread.ofPlatform().daemon().start(call);
        call.get(1, TimeUnit.MINUTES);
      }
    }
    assertThat(attempts).hasSize(2);
  }

  @Test
  void providerWaitsForASlowActive() throws Exception {
    AtomicInteger probeCount = new AtomicInteger();
    servers.startServer(this::recordAttempt);
    servers.startServer(
        call -> {
          recordAttempt(call);
          call.sendError(new RemoteError(ErrorType.STANDBY, "standby"));
          if (!attempts.isEmpty() && probeCount.incrementAndGet() == 5) {
            sendBoolean(attempts.getFirst(), true);
          }
        });
    createDirectory(enableProvider(servers.createConfiguration(directory)));
    assertThat(attempts).hasSize(1);
  }
}
