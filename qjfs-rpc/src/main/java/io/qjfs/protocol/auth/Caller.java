package io.qjfs.protocol.auth;

import static java.util.Objects.requireNonNullElse;

import java.net.InetAddress;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a connection. Its calls without a context share one instance until the user's
 * groups change.
 *
 * @param user the effective short user name, for permission checks and ownership
 * @param remoteAddress the connection's peer, to which the rules of authentication apply
 * @param realUser the authenticated user when it impersonates {@code user}, otherwise null
 */
public record Caller(
    String user,
    Set<String> groups,
    InetAddress remoteAddress,
    AuthenticationMethod authenticationMethod,
    @Nullable String realUser,
    @Nullable CallerContext context) {
  /** Marks an element of {@code groups} that can deny access but not grant it. */
  static final String UNCONFIRMED_PREFIX = ":";

  /** The element of {@code groups} that stands for groups whose names are not known. */
  public static final String UNKNOWN_GROUPS = UNCONFIRMED_PREFIX + "*";

  /** The same for the groups that are not in this machine's /etc/group. */
  static final String UNKNOWN_REMOTE_GROUPS = UNKNOWN_GROUPS + "remote";

  public Caller {
    groups = Set.copyOf(groups);
  }

  /** Creates a caller without a context. */
  public Caller(
      String user,
      Set<String> groups,
      InetAddress remoteAddress,
      AuthenticationMethod authenticationMethod,
      @Nullable String realUser) {
    this(user, groups, remoteAddress, authenticationMethod, realUser, null);
  }

  /** Returns a caller on the loopback address with simple authentication. */
  public static Caller createLocal(String user, String... groups) {
    return new Caller(
        user, Set.of(groups), InetAddress.getLoopbackAddress(), AuthenticationMethod.SIMPLE, null);
  }

  Caller withGroups(Set<String> newGroups) {
    return new Caller(user, newGroups, remoteAddress, authenticationMethod, realUser, context);
  }

  public Caller withContext(@Nullable CallerContext newContext) {
    return new Caller(user, groups, remoteAddress, authenticationMethod, realUser, newContext);
  }

  /** Returns whether a proxy user has passed the call on for another client. */
  public boolean isRelayed() {
    return context != null && context.clientAddress() != null;
  }

  /** Returns the address of the client that has made the call, even if the call is relayed. */
  public InetAddress clientAddress() {
    return context == null
        ? remoteAddress
        : requireNonNullElse(context.clientAddress(), remoteAddress);
  }

  /** Returns whether the name service has neither confirmed nor excluded a membership. */
  public boolean isMembershipUnknown(String group) {
    return !groups.contains(group)
        && (groups.contains(UNKNOWN_GROUPS)
            || groups.contains(UNCONFIRMED_PREFIX + group)
            || (groups.contains(UNKNOWN_REMOTE_GROUPS) && !LocalAccounts.isSystemGroup(group)));
  }
}
