package io.qjfs.common.config;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** The keys that namespace servers and journal servers have in common. */
public sealed interface ServerConfig permits NamespaceServerConfig, JournalServerConfig {
  String id();

  /** The name or address under which other processes reach this server. */
  String host();

  /** The address to listen on, if it differs from {@link #host}. */
  Optional<String> bindHost();

  int adminPort();

  int httpPort();

  Path dataDirectory();

  /** Returns every port that the server listens on, by key. */
  Map<String, Integer> getPorts();

  /** Returns the address on which the server itself listens for {@code port}. */
  default InetSocketAddress getBindAddress(int port) {
    return new InetSocketAddress(bindHost().orElse(host()), port);
  }

  default InetSocketAddress getAdminAddress() {
    return new InetSocketAddress(host(), adminPort());
  }

  /** Recognizes a result of {@link #getAdminAddress} without resolving the host name. */
  default boolean isAdminAddress(InetSocketAddress address) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host());
    return address.getPort() == adminPort()
        && address.getHostString().equals(literal == null ? host() : literal.getHostAddress());
  }
}
