package io.qjfs.protocol.auth;

import java.net.InetAddress;
import java.util.Collections;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Whom one service user may impersonate, and from where.
 *
 * @param users the permitted effective users, where {@code *} matches every user
 * @param groups members of these groups are permitted too
 */
public record ImpersonationRule(
    Set<String> users, Set<String> groups, Predicate<InetAddress> networks) {
  /** A service passes its tokens to workers, so the address counts only when it obtains one. */
  boolean permitsCaller(Caller caller) {
    boolean hasToken = caller.authenticationMethod() == AuthenticationMethod.TOKEN;
    return (hasToken || networks.test(caller.remoteAddress()))
        && (users.contains("*")
            || users.contains(caller.user())
            || !Collections.disjoint(groups, caller.groups()));
  }
}
