package io.qjfs.systemtests.datanodes;

import static org.assertj.core.api.Assertions.assertThat;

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
  }
}
