package io.qjfs.systemtests.datanodes;

import static org.assertj.core.api.Assertions.assertThat;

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
  }
}
