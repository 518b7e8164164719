package io.qjfs.protocol;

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
  boolean permitsCaller(Caller caller) {
    return networks.test(caller.remoteAddress())
        && (users.contains("*")
            || users.contains(caller.user())
            || !Collections.disjoint(groups, caller.groups()));
  }
}
