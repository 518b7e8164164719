package io.qjfs.common.config;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The {@code security} section.
 *
 * @param authentication how clients prove their identity
 * @param trustedNetworks networks from which simple authentication is accepted; loopback is
 *     included unless Kerberos is selected
 * @param storageNetworks networks, besides loopback, from which storage nodes may register
 * @param multiNodeNetworks networks, besides loopback, whose hosts may each register several
 *     storage nodes without Kerberos
 * @param userGroups static groups by user name, which replace the operating system's
 * @param kerberos required with Kerberos authentication
 * @param proxyUsers the services that may impersonate other users, by user name
 * @param userMetrics whether the metrics, which anyone can read, name the busiest users and jobs
 */
public record SecurityConfig(
    @Default("simple") AuthenticationMode authentication,
    @Reloadable List<Subnet> trustedNetworks,
    @Reloadable List<Subnet> storageNetworks,
    @Reloadable List<Subnet> multiNodeNetworks,
    @Reloadable Map<String, List<String>> userGroups,
    Optional<KerberosConfig> kerberos,
    @Reloadable Map<String, ProxyUserConfig> proxyUsers,
    Optional<Boolean> userMetrics) {

  public SecurityConfig {
    if (kerberos.isPresent() != (authentication == AuthenticationMode.KERBEROS)) {
      throw new InvalidValueException(
          "kerberos", "this section and \"authentication: kerberos\" require each other");
    }
  }

  /** The values of {@code security.authentication}. */
  public enum AuthenticationMode {
    SIMPLE,
    KERBEROS
  }

  /** Refuses to offer simple authentication beyond loopback unless trusted networks are listed. */
  public void checkClientBindAddress(InetAddress bindAddress) {
    if (authentication == AuthenticationMode.SIMPLE
        && trustedNetworks.isEmpty()
        && !bindAddress.isLoopbackAddress()) {
      throw new ConfigException(
          "Refusing to listen on "
              + bindAddress.getHostAddress()
              + ": with simple authentication a client can claim any user name. Set"
              + " security.authentication to kerberos, or list security.trusted-networks.");
    }
  }

  /** Returns whether a client at {@code address} may use simple authentication. */
  public boolean isTrustedClient(InetAddress address) {
    return (kerberos.isEmpty() && address.isLoopbackAddress())
        || isListed(address, trustedNetworks);
  }

  public boolean exportsUserMetrics() {
    return userMetrics.orElse(kerberos.isEmpty());
  }

  /** Returns the Kerberos settings if they also apply to the storage nodes. */
  public Optional<KerberosConfig> findStorageKerberos() {
    return kerberos.filter(KerberosConfig::secureStorage);
  }

  /** Returns whether a storage node at {@code address} may register. */
  public boolean isAllowedStorageNode(InetAddress address) {
    return isMultiNodeHost(address) || isListed(address, storageNetworks);
  }

  public boolean isMultiNodeHost(InetAddress address) {
    return address.isLoopbackAddress() || isListed(address, multiNodeNetworks);
  }

  private static boolean isListed(InetAddress address, List<Subnet> subnets) {
    return subnets.stream().anyMatch(subnet -> subnet.contains(address));
  }
}
