package io.qjfs.common.config;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;

/**
 * The {@code security} section.
 *
 * @param authentication how clients prove their identity
 * @param trustedNetworks networks, besides loopback, from which simple authentication is accepted
 * @param storageNetworks networks, besides loopback, from which storage nodes may register
 * @param userGroups static groups by user name
 */
public record SecurityConfig(
    @Default("simple") AuthenticationMode authentication,
    List<Subnet> trustedNetworks,
    List<Subnet> storageNetworks,
    Map<String, List<String>> userGroups) {

  /** The values of {@code security.authentication}. */
  public enum AuthenticationMode {
    SIMPLE,
    KERBEROS
  }

  /** Returns whether a client at {@code address} may use simple authentication. */
  public boolean isTrustedClient(InetAddress address) {
    return isLoopbackOrListed(address, trustedNetworks);
  }

  /** Returns whether a storage node at {@code address} may register. */
  public boolean isAllowedStorageNode(InetAddress address) {
    return isLoopbackOrListed(address, storageNetworks);
  }

  private static boolean isLoopbackOrListed(InetAddress address, List<Subnet> subnets) {
    return address.isLoopbackAddress()
        || subnets.stream().anyMatch(subnet -> subnet.contains(address));
  }
}
