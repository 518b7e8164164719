package io.qjfs.common.tls;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.config.ServerConfig;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;

/** Maps certificate subjects to their roles in one cluster. Immutable. */
final class MemberRoles {
  private static final String ORGANIZATION = "qjfs";

  private final ClusterConfig config;
  private final Map<X500Principal, Set<MemberRole>> rolesBySubject = new HashMap<>();

  MemberRoles(ClusterConfig config) {
    this.config = config;
    if (config.tls().subjects().isEmpty()) {
      for (String name : config.getIdentityNames()) {
        addSubject(name, createSubject(name, config.clusterId()));
      }
    }
    config
        .tls()
        .subjects()
        .forEach((name, subject) -> addSubject(name, new X500Principal(subject)));
  }

  /** Not in {@link CertificateAuthority}: loading that class verifies two large signed jars. */
  static X500Principal createSubject(String name, String clusterId) {
    return new X500Principal("CN=%s,OU=%s,O=%s".formatted(name, clusterId, ORGANIZATION));
  }

  private void addSubject(String name, X500Principal subject) {
    rolesBySubject
        .computeIfAbsent(subject, _ -> EnumSet.noneOf(MemberRole.class))
        .add(getRole(name));
  }

  /** Returns the role of a server ID or of {@link ClusterConfig#ADMIN_NAME}. */
  MemberRole getRole(String name) {
    if (name.equals(ClusterConfig.ADMIN_NAME)) {
      return MemberRole.ADMINISTRATOR;
    }
    return config.getServer(name) instanceof NamespaceServerConfig
        ? MemberRole.NAMESPACE_SERVER
        : MemberRole.JOURNAL_SERVER;
  }

  /** Returns no role if {@code subject} is not a member. */
  Set<MemberRole> findRoles(X500Principal subject) {
    Set<MemberRole> listedRoles = rolesBySubject.get(subject);
    if (listedRoles != null) {
      return listedRoles;
    }
    return isUnlistedMember(subject) ? findRolesByCommonName(subject) : Set.of();
  }

  /** Without {@code tls.subjects}, a certificate from another authority can also be a member. */
  private boolean isUnlistedMember(X500Principal subject) {
    return config.tls().subjects().isEmpty()
        && (config.tls().allowedSubjects().stream()
                .map(X500Principal::new)
                .anyMatch(subject::equals)
            || (hasAttribute(subject, "OU", config.clusterId())
                && !hasAttribute(subject, "O", ORGANIZATION)));
  }

  /** The CN is an identity name, or else the host of one or more servers. */
  private Set<MemberRole> findRolesByCommonName(X500Principal subject) {
    List<String> names =
        config.getIdentityNames().stream()
            .filter(name -> hasAttribute(subject, "CN", name))
            .toList();
    if (names.isEmpty()) {
      names =
          config.getServers().stream()
              .filter(server -> hasAttribute(subject, "CN", server.host()))
              .map(ServerConfig::id)
              .toList();
    }
    return names.stream().map(this::getRole).collect(Collectors.toSet());
  }

  private static boolean hasAttribute(X500Principal subject, String type, String value) {
    try {
      return new LdapName(subject.getName()).getRdns().contains(new Rdn(type, value));
    } catch (InvalidNameException e) {
      return false;
    }
  }
}
