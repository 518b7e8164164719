package io.qjfs.protocol.auth;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a remote name service may be down. A local account still resolves then, and the C
 * library omits its remote groups without an error. They count as unknown unless some remote group
 * resolves at the time of the lookup.
 */
final class OutageAwareGroups implements GroupResolver.GroupSource {
  @FunctionalInterface
  interface AccountReader {
    LocalAccounts readAccounts() throws IOException;
  }

  private final GroupResolver.GroupSource source;
  private final AccountReader accountReader;
  private volatile @Nullable String lastRemoteGroup;

  OutageAwareGroups(GroupResolver.GroupSource source, AccountReader accountReader) {
    this.source = source;
    this.accountReader = accountReader;
  }

  @Override
  public Set<String> lookUpGroups(String user) throws IOException {
    LocalAccounts local = accountReader.readAccounts();
    boolean needsProbe = local.hasRemoteGroups() && local.users().contains(user);
    boolean wasAvailable = needsProbe && probeRemoteService();
    Set<String> groups = new LinkedHashSet<>(source.lookUpGroups(user));
    for (String group : groups) {
      if (!group.startsWith(Caller.UNCONFIRMED_PREFIX) && !local.groups().contains(group)) {
        lastRemoteGroup = group;
        return groups;
      }
    }
    if (needsProbe && !(wasAvailable && probeRemoteService())) {
      groups.add(Caller.UNKNOWN_REMOTE_GROUPS);
    }
    return groups;
  }

  private boolean probeRemoteService() throws IOException {
    String group = lastRemoteGroup;
    return group != null && source.isGroupKnown(group);
  }

  @Override
  public boolean isGroupKnown(String group) throws IOException {
    return source.isGroupKnown(group);
  }
}
