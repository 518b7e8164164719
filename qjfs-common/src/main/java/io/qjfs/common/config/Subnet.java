package io.qjfs.common.config;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** An IP address range in CIDR notation, or a single address. */
public final class Subnet {
  private final String text;
  private final IpSubnetFilterRule rule;

  private Subnet(String text, IpSubnetFilterRule rule) {
    this.text = text;
    this.rule = rule;
  }

  public static Subnet parse(String text) {
    try {
      String[] parts = text.split("/", 2);
      InetAddress address = InetAddress.ofLiteral(parts[0]);
      // ofLiteral reads the ambiguous "10.1" as 10.0.0.1.
      if (address instanceof Inet4Address && !address.getHostAddress().equals(parts[0])) {
        throw new IllegalArgumentException("Abbreviated IPv4 address: " + parts[0]);
      }
      int prefixLength =
          parts.length == 2 ? Integer.parseInt(parts[1]) : address.getAddress().length * Byte.SIZE;
      return new Subnet(
          text, new IpSubnetFilterRule(address, prefixLength, IpFilterRuleType.ACCEPT));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "expected an IP address or a network, such as 10.1.0.0/16", e);
    }
  }

  public boolean contains(InetAddress address) {
    return rule.matches(new InetSocketAddress(address, 0));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Subnet subnet && subnet.text.equals(text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  @Override
  public String toString() {
    return text;
  }
}
