package io.qjfs.common.config;

import java.net.InetAddress;
import java.util.List;

/**
 * An entry of {@code security.proxy-users}.
 *
 * @param users the users that may be impersonated; {@code "*"} matches every user
 * @param groups the groups whose members may be impersonated
 * @param networks the networks from which the proxy user may impersonate them
 */
public record ProxyUserConfig(List<String> users, List<String> groups, List<Subnet> networks) {
  public ProxyUserConfig {
    if (networks.isEmpty()) {
      throw new InvalidValueException("networks", "expected at least one network");
    }
  }

  public boolean isAllowedAddress(InetAddress address) {
    return networks.stream().anyMatch(network -> network.contains(address));
  }
}
