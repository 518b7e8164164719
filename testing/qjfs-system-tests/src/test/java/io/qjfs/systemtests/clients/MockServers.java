package io.qjfs.systemtests.clients;

import io.netty.channel.EventLoopGroup;
import io.qjfs.cli.config.HadoopSettings;
import io.qjfs.cli.config.HadoopSiteFiles;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.net.Transport;
import io.qjfs.harness.StockClients;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.server.RpcLimits;
import io.qjfs.protocol.server.RpcServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.hadoop.conf.Configuration;

/** RPC servers with scripted handlers, which form one nameservice. */
final class MockServers implements AutoCloseable {
  static final GroupResolver GROUPS = new GroupResolver(Map.of());

  static final byte[] TRUE = {1 << 3, 1};

  private final EventLoopGroup group = Transport.newEventLoopGroup("mock", 1);
  private final List<RpcServer> servers = new ArrayList<>();

  void startServer(RpcHandler handler) throws IOException {
    startServer(handler, Authentication.createSimple(GROUPS));
  }

  InetSocketAddress startServer(RpcHandler handler, Authentication authentication)
      throws IOException {
    InetSocketAddress address = new InetSocketAddress("127.0.0.1", 0);
    servers.add(RpcServer.start(address, group, _ -> handler, authentication, RpcLimits.DEFAULT));
    return servers.getLast().getAddress();
  }

  static void sendTrue(RpcCall call) {
    call.beginReply().writeBytes(TRUE);
    call.sendReply();
  }

  void runLater(long delayMillis, Runnable task) {
    group.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }

  Configuration createConfiguration(Path directory) throws Exception {
    return createConfiguration(directory, HadoopSettings::createFastFailoverFiles);
  }

  /** Returns a shipped client configuration, except that clients try the servers in order. */
  Configuration createConfiguration(
      Path directory, Function<ClusterConfig, HadoopSiteFiles> generator) throws Exception {
    StringBuilder yaml =
        new StringBuilder(
            "cluster-id: mock\n"
                + "journal-servers: [{id: jn1, host: 127.0.0.1}]\n"
                + "namespace-servers:\n");
    for (int index = 1; index <= servers.size(); index++) {
      yaml.append(
          ("- {id: ns%1$d, host: 127.0.0.1, client-port: %2$d, data-directory: ns%1$d,"
                  + " storage-port: 1%1$d, admin-port: 2%1$d, http-port: 3%1$d}\n")
              .formatted(index, servers.get(index - 1).getAddress().getPort()));
    }
    generator.apply(ClusterConfig.parse(yaml.toString(), directory)).writeFiles(directory);
    var configuration = StockClients.loadConfiguration(directory);
    configuration.setBoolean(
        "dfs.client.failover.random.order." + configuration.get("dfs.nameservices"), false);
    return configuration;
  }

  @Override
  public void close() {
    servers.forEach(RpcServer::close);
    Transport.shutdownGroup(group);
  }
}
