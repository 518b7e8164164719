package io.qjfs.server.warmup;

import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcMethod;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;

/** Blocking calls of one client. Thread-safe. */
final class WarmUpConnection {
  private final RpcClient client;
  private final String protocol;
  private final ClientConnection connection;
  private final ClientId clientId = ClientId.createRandom();
  private final AtomicInteger nextCallId = new AtomicInteger();
  private final Map<String, RpcMethod> methods = new ConcurrentHashMap<>();

  WarmUpConnection(RpcClient client, InetSocketAddress address, String protocol, String user) {
    this.client = client;
    this.protocol = protocol;
    connection = client.newConnection(address, protocol, user);
  }

  /** Returns the response message. Every other call claims to be a retry, as after a failover. */
  byte[] callMethod(String name, MessageLite.Builder request) {
    RpcMethod method = methods.computeIfAbsent(name, _ -> new RpcMethod(protocol, name));
    int callId = nextCallId.getAndIncrement();
    return connection
        .submitCall(method, clientId, callId, callId % 2, request.build().toByteArray())
        .join();
  }

  /** Closes the socket. The next call opens another. */
  void disconnect() {
    client.getEventLoop().execute(connection::disconnect);
  }
}
