package io.qjfs.protocol;

import java.net.InetAddress;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a connection. Its calls share one instance until the user's groups change.
 *
 * @param user the effective short user name, for permission checks and ownership
 * @param realUser the authenticated user when it impersonates {@code user}, otherwise null
 */
public record Caller(
    String user,
    Set<String> groups,
    InetAddress remoteAddress,
    AuthenticationMethod authenticationMethod,
    @Nullable String realUser) {
  public Caller {
    groups = Set.copyOf(groups);
  }

  /** Returns a caller on the loopback address with simple authentication. */
  public static Caller createLocal(String user, String... groups) {
    return new Caller(
        user, Set.of(groups), InetAddress.getLoopbackAddress(), AuthenticationMethod.SIMPLE, null);
  }
}
