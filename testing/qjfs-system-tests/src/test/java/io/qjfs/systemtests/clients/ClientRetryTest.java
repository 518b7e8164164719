package io.qjfs.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.cli.config.HadoopSettings;
import io.qjfs.client.QjfsFailoverProxyProvider;
import io.qjfs.harness.StockClients;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.protocol.wire.RemoteError;
import java.io.EOFException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateResponseProto;
import org.apache.hadoop.hdfs.protocolPB.PBHelperClient;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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
  void defaultFilesWaitForAnotherClusterThatPauses() throws Exception {
    servers.startServer(this::recordAttempt);
    Configuration configuration =
        servers.createConfiguration(directory, HadoopSettings::createClientFiles);
    assertThat(configuration.getPropsWithPrefix("ipc."))
        .isEqualTo(new Configuration().getPropsWithPrefix("ipc."));
    InetSocketAddress otherCluster =
        servers.startServer(
            call -> {
              recordAttempt(call);
              servers.runLater(2000, () -> MockServers.sendTrue(call));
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
