package io.qjfs.common.config;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * An element of {@code namespace-servers}.
 *
 * @param serviceAddress an IPv4 address for clients, which {@code qjfs service-address} manages
 */
public record NamespaceServerConfig(
    String id,
    String host,
    Optional<String> bindHost,
    Optional<String> serviceAddress,
    @Default("8020") @Range(min = 1, max = 65535) int clientPort,
    @Default("8021") @Range(min = 1, max = 65535) int storagePort,
    @Default("8022") @Range(min = 1, max = 65535) int adminPort,
    @Default("9870") @Range(min = 1, max = 65535) int httpPort,
    @Default("/var/lib/qjfs/namespace") Path dataDirectory)
    implements ServerConfig {

  public InetSocketAddress getClientAddress() {
    return new InetSocketAddress(host, clientPort);
  }

  @Override
  public Map<String, Integer> getPorts() {
    return new TreeMap<>(
        Map.of(
            "client-port",
            clientPort,
            "storage-port",
            storagePort,
            "admin-port",
            adminPort,
            "http-port",
            httpPort));
  }
}
