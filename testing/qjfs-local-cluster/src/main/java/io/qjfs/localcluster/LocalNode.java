package io.qjfs.localcluster;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.OptionalInt;

/**
 * One process of a local cluster.
 *
 * @param port the port in the node's public address
 * @param httpPort the port of the readiness endpoint; a node without one is up once it listens
 * @param arguments the arguments of {@code bin/qjfs} that run the node
 */
record LocalNode(
    String id,
    String role,
    String host,
    int port,
    OptionalInt httpPort,
    List<String> arguments,
    BackgroundProcess process) {
  static final String NAMESPACE_ROLE = "namespace";
  static final String JOURNAL_ROLE = "journal";
  static final String STORAGE_ROLE = "storage";
  static final String DATA_NODE_ROLE = "datanode";

  InetSocketAddress getSocketAddress() {
    return new InetSocketAddress(host, port);
  }

  String getAddress() {
    return NetUtil.toSocketAddressString(host, port);
  }

  /** Throws if the node has no HTTP port. */
  String getHttpAddress() {
    return NetUtil.toSocketAddressString(host, httpPort.orElseThrow());
  }
}
