package io.qjfs.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.qjfs.harness.StockClients;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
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
    footer = "%nExample:%n  qjfs data-node --dir /tmp/dn1 --port 9060 --data-node-config conf")
public final class DataNodeCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true, description = "Directory of the replicas.")
  private Path dataDirectory = Path.of("");

  @Option(
      names = "--port",
      required = true,
      description = "First of five ports: data, RPC, two for HTTP, readiness.")
  private int firstPort;

  @Option(
      names = "--data-node-config",
      required = true,
      paramLabel = "DIR",
      description = "Output directory of 'qjfs data-node-config'.")
  private Path configDirectory = Path.of("");

  @Option(
      names = "--capacity-mib",
      paramLabel = "N",
      description = "Capacity in MiB (default: that of the disk).")
  private int capacityMebibytes;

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
    // isDatanodeUp is also false while the DataNode waits to repeat a refused registration.
    while (dataNode.getBpOsCount() > 0) {
      Thread.sleep(Duration.ofSeconds(1));
    }
    throw new IOException("The DataNode has stopped serving its block pool");
  }

  private Configuration createConfiguration() {
    Configuration configuration =
        new HdfsConfiguration(StockClients.loadConfiguration(configDirectory));
    configuration.set("dfs.datanode.data.dir", dataDirectory.toAbsolutePath().toString());
    // Other DataNodes expect the canonical name in this node's principal.
    configuration.set(
        "dfs.datanode.hostname",
        configuration.get("dfs.datanode.keytab.file") == null
            ? LocalTopology.HOST
            : InetAddress.ofLiteral(LocalTopology.HOST).getCanonicalHostName());
    configuration.set("dfs.datanode.address", LocalTopology.HOST + ":" + firstPort);
    configuration.set("dfs.datanode.ipc.address", LocalTopology.HOST + ":" + (firstPort + 1));
    configuration.set("dfs.datanode.http.address", LocalTopology.HOST + ":" + (firstPort + 2));
    configuration.setInt("dfs.datanode.http.internal-proxy.port", firstPort + 3);
    // Jetty deletes its directory only after an orderly stop.
    configuration.set(
        "hadoop.http.temp.dir",
        configDirectory.resolveSibling("jetty").toAbsolutePath().toString());
    if (capacityMebibytes > 0) {
      LimitedDatasetFactory.limitCapacity(configuration, (long) capacityMebibytes << 20);
    }
    return configuration;
  }

  /** The node is up once an active has answered one of its heartbeats. */
  private static void sendReadiness(HttpExchange exchange, DataNode dataNode) throws IOException {
    try (exchange) {
      // A DataNode that has rejected its only block pool also counts as fully started.
      boolean isUp = dataNode.isDatanodeFullyStarted(true) && dataNode.isDatanodeUp();
      byte[] body = (isUp ? "up" : "connecting").getBytes(UTF_8);
      exchange.getResponseHeaders().set("Qjfs-Pid", Long.toString(ProcessHandle.current().pid()));
      exchange.sendResponseHeaders(
          isUp ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
