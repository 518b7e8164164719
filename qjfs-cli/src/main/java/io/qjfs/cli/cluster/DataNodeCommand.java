package io.qjfs.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.util.ExitUtil;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs an unmodified Apache DataNode on loopback, with a readiness endpoint for the launcher. */
@Command(
    name = "data-node",
    hidden = true,
    description = "Run one Apache DataNode of a local cluster in the foreground.",
    footer =
        "%nExample:%n  qjfs data-node --dir /tmp/dn1 --port 9060 --namespace-server 127.0.0.1:9031")
public final class DataNodeCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true, description = "Directory of the replicas.")
  private Path dataDirectory = Path.of("");

  @Option(
      names = "--port",
      required = true,
      description = "First of five ports: data, RPC, two for HTTP, readiness.")
  private int firstPort;

  @Option(
      names = "--namespace-server",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Storage address of a namespace server. Repeatable.")
  private List<String> serverAddresses = new ArrayList<>();

  @Option(names = "--heartbeat-millis", description = "Heartbeat interval (default: 3000).")
  private long heartbeatMillis = 3000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    // The DataNode's threads would keep the process alive after an Error in this one.
    Thread.currentThread()
        .setUncaughtExceptionHandler((_, failure) -> ExitUtil.terminate(1, failure));
    DataNode dataNode = DataNode.createDataNode(new String[0], createConfiguration());
    HttpServer readinessServer =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral(LocalTopology.HOST), firstPort + 4), 0);
    readinessServer.createContext("/ready", exchange -> sendReadiness(exchange, dataNode));
    readinessServer.start();
    while (dataNode.isDatanodeUp()) {
      Thread.sleep(Duration.ofSeconds(1));
    }
    throw new IOException("The DataNode has stopped serving its block pool");
  }

  private Configuration createConfiguration() {
    Configuration configuration = new HdfsConfiguration();
    configuration.set("fs.defaultFS", "hdfs://qjfs");
    configuration.set("dfs.nameservices", "qjfs");
    List<String> serverIds = new ArrayList<>();
    for (String address : serverAddresses) {
      serverIds.add("ns" + (serverIds.size() + 1));
      configuration.set("dfs.namenode.rpc-address.qjfs." + serverIds.getLast(), address);
    }
    configuration.set("dfs.ha.namenodes.qjfs", String.join(",", serverIds));
    configuration.set("dfs.datanode.data.dir", dataDirectory.toAbsolutePath().toString());
    configuration.set("dfs.datanode.hostname", LocalTopology.HOST);
    configuration.set("dfs.datanode.address", LocalTopology.HOST + ":" + firstPort);
    configuration.set("dfs.datanode.ipc.address", LocalTopology.HOST + ":" + (firstPort + 1));
    configuration.set("dfs.datanode.http.address", LocalTopology.HOST + ":" + (firstPort + 2));
    configuration.setInt("dfs.datanode.http.internal-proxy.port", firstPort + 3);
    configuration.set("dfs.heartbeat.interval", heartbeatMillis + "ms");
    return configuration;
  }

  /** The node is up once an active has answered one of its heartbeats. */
  private static void sendReadiness(HttpExchange exchange, DataNode dataNode) throws IOException {
    try (exchange) {
      boolean isUp = dataNode.isDatanodeFullyStarted(true);
      byte[] body = (isUp ? "up" : "connecting").getBytes(UTF_8);
      exchange.getResponseHeaders().set("Qjfs-Pid", Long.toString(ProcessHandle.current().pid()));
      exchange.sendResponseHeaders(
          isUp ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
