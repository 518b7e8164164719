package io.qjfs.server.warmup;

import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.wire.Protocols;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Runs concurrent jobs until the event loop of its client ends. */
public final class WarmUpLoad {
  private static final int CLIENT_COUNT = 32;

  private final RpcClient rpc;
  private final List<InetSocketAddress> addresses;
  private final List<InetSocketAddress> storageAddresses;
  private final AtomicInteger callCount = new AtomicInteger();
  private volatile @Nullable Exception failure;

  WarmUpLoad(List<NamespaceServerConfig> servers, RpcClient rpc) {
    addresses = servers.stream().map(NamespaceServerConfig::getClientAddress).toList();
    storageAddresses =
        servers.stream()
            .map(server -> new InetSocketAddress(server.host(), server.storagePort()))
            .toList();
    this.rpc = rpc;
  }

  void startJobs(String superuser) {
    List<WarmUpConnection> nodeConnections =
        storageAddresses.stream()
            .map(address -> createConnection(List.of(address), Protocols.DATANODE, superuser))
            .toList();
    WarmUpStorageNodes nodes = new WarmUpStorageNodes(nodeConnections, rpc.getEventLoop());
    WarmUpClient rootOwner =
        new WarmUpClient(createConnection(addresses, Protocols.CLIENT, superuser), nodes, "/");
    rootOwner.planSharedDirectories();
    rpc.getEventLoop()
        .execute(() -> nodes.registerNodes(() -> rootOwner.runCalls(() -> startClients(nodes))));
  }

  /** Throws the failure of a call, if there was one. Callable from any thread. */
  int getCallCount() throws IOException {
    if (failure != null) {
      throw new IOException("A warm-up call failed: " + failure, failure);
    }
    return callCount.get();
  }

  private void startClients(WarmUpStorageNodes nodes) {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      // Only "member" has configured groups. The others' are looked up.
      boolean isMember = index % 2 == 0;
      String user = isMember ? "member" : "user" + index / 4;
      String rootPath = isMember ? WarmUpClient.PROJECT_PATH : WarmUpClient.PUBLIC_PATH;
      runJobs(
          new WarmUpClient(
              createConnection(addresses, Protocols.CLIENT, user),
              nodes,
              rootPath + "/" + user + "/project/run-" + index + "/output"));
    }
  }

  private void runJobs(WarmUpClient client) {
    client.planJob();
    client.runCalls(() -> runJobs(client));
  }

  private WarmUpConnection createConnection(
      List<InetSocketAddress> servers, String protocol, String user) {
    return new WarmUpConnection(
        servers.stream().map(server -> rpc.newConnection(server, protocol, user)).toList(),
        callCount::incrementAndGet,
        cause -> failure = cause);
  }
}
