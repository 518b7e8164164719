package io.qjfs.systemtests.datanodes;

import static org.assertj.core.api.Assertions.assertThat;

<<<<<<< HEAD:qjfs-system-tests/src/test/java/io/qjfs/systemtests/datanodes/RefusedRegistrationTest.java
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.PortRange;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.DatanodeProtocolService;
import org.apache.hadoop.hdfs.protocolPB.DatanodeProtocolPB;
import org.apache.hadoop.hdfs.protocolPB.DatanodeProtocolServerSideTranslatorPB;
import org.apache.hadoop.hdfs.server.protocol.DatanodeProtocol;
import org.apache.hadoop.hdfs.server.protocol.NamespaceInfo;
import org.apache.hadoop.ipc.ProtobufRpcEngine2;
import org.apache.hadoop.ipc.RPC;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code qjfs data-node} against a mock server that refuses every registration. */
class RefusedRegistrationTest {
  private final AtomicInteger registrationCount = new AtomicInteger();
  @AutoClose private final PortRange ports = PortRange.reserveFreeRange();

  @AutoClose("stop")
  private RPC.Server server;

  @Test
  void dataNodeRepeatsARefusedRegistration(@TempDir Path directory) throws Exception {
    startServer();
    var settings = new Configuration(false);
    settings.set("fs.defaultFS", "hdfs://127.0.0.1:" + server.getPort());
    for (String name : new String[] {"core-site.xml", "hdfs-site.xml"}) {
      try (var output = Files.newOutputStream(directory.resolve(name))) {
        settings.writeXml(output);
      }
    }
    Path logFile = directory.resolve("server.log");
    Process dataNode =
        new ProcessBuilder(
                LocalCluster.findQjfsScript().toString(),
                "data-node",
                "--dir=" + directory.resolve("data"),
                "--port=" + ports.getBasePort(),
                "--data-node-config=" + directory)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      Polling.waitUntil(
          "a second registration or an exit",
          Duration.ofMinutes(3),
          () -> registrationCount.get() >= 2 || !dataNode.isAlive());
      assertThat(dataNode.isAlive()).as("%s", Files.readString(logFile)).isTrue();
    } finally {
      dataNode.destroyForcibly().waitFor();
    }
  }

  private void startServer() throws IOException {
    InvocationHandler handler =
        (_, method, _) -> {
          if (method.getName().equals("versionRequest")) {
            return new NamespaceInfo(1, "cluster", "BP-1-127.0.0.1-1", 1);
          }
          if (method.getName().equals("registerDatanode")) {
            registrationCount.incrementAndGet();
          }
          throw new IOException("Refused: method=" + method.getName());
        };
    var protocol =
        (DatanodeProtocol)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {DatanodeProtocol.class}, handler);
    var configuration = new Configuration();
    RPC.setProtocolEngine(configuration, DatanodeProtocolPB.class, ProtobufRpcEngine2.class);
    server =
        new RPC.Builder(configuration)
            .setProtocol(DatanodeProtocolPB.class)
            .setInstance(
                DatanodeProtocolService.newReflectiveBlockingService(
                    new DatanodeProtocolServerSideTranslatorPB(protocol, 1 << 20)))
            .setBindAddress("127.0.0.1")
            .build();
    server.start();
||||||| 988b1ed:testing/qjfs-system-tests/src/test/java/io/qjfs/systemtests/datanodes/RefusedRegistrationTest.java
=======
import io.netty.channel.EventLoopGroup;
import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.common.StorageIdentity;
import io.qjfs.common.net.Transport;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.PortRange;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.server.RpcLimits;
import io.qjfs.protocol.server.RpcServer;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefusedRegistrationTest {
  private final AtomicInteger registrationCount = new AtomicInteger();

  @AutoClose
  private final BlockManager blocks = BlockManager.start(BlockOptions.newBuilder().build());

  @AutoClose private final PortRange ports = PortRange.reserveFreeRange();
  @TempDir private Path directory;

  @Test
  void dataNodeCommandRepeatsRefusedRegistration() throws Exception {
    blocks.setStorageIdentity(StorageIdentity.deriveFrom("test"));
    blocks.finishLoad(0);
    EventLoopGroup group = Transport.newEventLoopGroup("mock", 1);
    try (RpcServer server =
        RpcServer.start(
            new InetSocketAddress("127.0.0.1", 0),
            group,
            eventLoop ->
                call -> {
                  if (call.getMethod().equals("registerDatanode")
                      && registrationCount.incrementAndGet() == 1) {
                    call.sendError(
                        new RemoteError(ErrorType.IO, "The first registration is refused"));
                  } else {
                    blocks.handleCall(call, eventLoop);
                  }
                },
            Authentication.createSimple(new GroupResolver(Map.of())),
            RpcLimits.DEFAULT)) {
      Process dataNode = startDataNode(server.getAddress().getPort());
      try {
        Polling.waitUntil(
            "a registration, or the exit of the DataNode",
            Duration.ofMinutes(2),
            () -> !dataNode.isAlive() || blocks.getStatistics().liveNodeCount() == 1);
        assertThat(dataNode.isAlive()).as(Files.readString(directory.resolve("log"))).isTrue();
        assertThat(registrationCount).hasValue(2);
      } finally {
        dataNode.destroyForcibly().waitFor();
      }
    } finally {
      Transport.shutdownGroup(group);
    }
  }

  private Process startDataNode(int serverPort) throws Exception {
    Files.writeString(directory.resolve("hdfs-site.xml"), "<configuration/>");
    Files.writeString(
        directory.resolve("core-site.xml"),
        """
        <configuration>
          <property><name>fs.defaultFS</name><value>hdfs://127.0.0.1:%d</value></property>
        </configuration>
        """
            .formatted(serverPort));
    return new ProcessBuilder(
            LocalCluster.findQjfsScript().toString(),
            "data-node",
            "--dir=" + directory.resolve("data"),
            "--port=" + ports.getBasePort(),
            "--data-node-config=" + directory)
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("log").toFile())
        .start();
>>>>>>> unreleased:testing/qjfs-system-tests/src/test/java/io/qjfs/systemtests/datanodes/RefusedRegistrationTest.java
  }
}
