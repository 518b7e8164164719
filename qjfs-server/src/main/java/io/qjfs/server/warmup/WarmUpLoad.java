package io.qjfs.server.warmup;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.Protocols;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcTimeouts;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs enough concurrent jobs for every hot method to pass the optimizing compiler's threshold. */
public final class WarmUpLoad implements AutoCloseable {
  private static final int CLIENT_COUNT = 96;
  private static final int JOB_COUNT = 5000;
  private static final RpcTimeouts TIMEOUTS = new RpcTimeouts(5000, 5000, 5000);
  private static final String ROOT_PATH = "/warm-up";

  private final EventLoopGroup eventLoops = Transport.newEventLoopGroup("warm-up", 1);
  private final RpcClient rpc = new RpcClient(eventLoops.next(), TIMEOUTS);
  private final CompletableFuture<Integer> completion = new CompletableFuture<>();
  private final List<InetSocketAddress> addresses;
  private final List<InetSocketAddress> storageAddresses;
  private final String realm;
  private int startedJobCount;

  /** The ports of the scratch {@code servers} require {@code realm}. */
  public WarmUpLoad(List<NamespaceServerConfig> servers, String realm) {
    addresses = servers.stream().map(NamespaceServerConfig::getClientAddress).toList();
    storageAddresses =
        servers.stream()
            .map(server -> new InetSocketAddress(server.host(), server.storagePort()))
            .toList();
    this.realm = realm;
  }

  /** The future completes with the number of jobs, or with the first failed call. */
  public CompletableFuture<Integer> startJobs(String superuser) {
    List<WarmUpConnection> nodeConnections =
        storageAddresses.stream()
            .map(address -> createConnection(List.of(address), Protocols.DATANODE, superuser))
            .toList();
    WarmUpStorageNodes nodes = new WarmUpStorageNodes(nodeConnections, rpc.getEventLoop());
    WarmUpClient rootOwner =
        new WarmUpClient(createConnection(addresses, Protocols.CLIENT, superuser), nodes, "/");
    rootOwner.planDirectory(ROOT_PATH, 0777);
    eventLoops.execute(
        () -> nodes.registerNodes(() -> rootOwner.runCalls(() -> startClients(nodes))));
    return completion;
  }

  @Override
  public void close() {
    Transport.shutdownGroup(eventLoops);
  }

  private void startClients(WarmUpStorageNodes nodes) {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      String user = "user" + index / 2;
      runJobs(
          new WarmUpClient(
              createConnection(addresses, Protocols.CLIENT, user),
              nodes,
              ROOT_PATH + "/" + user + "/project/run-" + index + "/output"));
    }
  }

  private void runJobs(WarmUpClient client) {
    if (startedJobCount == JOB_COUNT) {
      completion.complete(JOB_COUNT);
    } else {
      startedJobCount++;
      client.planJob();
      client.runCalls(() -> runJobs(client));
    }
  }

  private WarmUpConnection createConnection(
      List<InetSocketAddress> servers, String protocol, String user) {
    return new WarmUpConnection(
        servers.stream()
            .map(server -> rpc.newConnection(server, protocol, user + "@" + realm))
            .toList(),
        completion::completeExceptionally);
  }
}
