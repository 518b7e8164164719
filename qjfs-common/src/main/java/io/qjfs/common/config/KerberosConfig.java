package io.qjfs.common.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The {@code security.kerberos} section.
 *
 * @param principal the namespace servers' principal, where {@code _HOST} stands for each server's
 *     host
 * @param keytab the file that holds the principal's keys
 * @param protection what protects each call after authentication, as in Hadoop's {@code
 *     hadoop.rpc.protection}
 * @param principalRules Hadoop auth_to_local rules that map principals to users; by default {@code
 *     DEFAULT}
 * @param tokenRenewInterval how long a delegation token is valid after its issue or renewal
 * @param tokenMaxLifetime how long after its issue a delegation token expires despite renewals
 * @param secureStorage whether storage nodes authenticate with Kerberos and demand block access
 *     tokens
 * @param dataNodePrincipal the DataNodes' principal, where {@code _HOST} matches any host
 * @param dataNodeKeytab the file with that principal's keys on each DataNode's host
 * @param blockTokenLifetime how long a block access token is valid, and how often its key changes
 * @param encryptDataTransfer the DataNodes' {@code dfs.encrypt.data.transfer}
 * @param httpPrincipal enables SPNEGO for {@code hdfs fsck}; its keys are in {@code keytab}
 */
public record KerberosConfig(
    String principal,
    Path keytab,
    @Default("privacy") Protection protection,
    List<String> principalRules,
    @Default("24h") @Range(min = 1000) Duration tokenRenewInterval,
    @Default("168h") @Range(min = 1000) Duration tokenMaxLifetime,
    @Default("true") boolean secureStorage,
    Optional<String> dataNodePrincipal,
    @Default("/etc/security/keytabs/dn.service.keytab") Path dataNodeKeytab,
    @Default("10h") @Range(min = 1000) Duration blockTokenLifetime,
    @Default("false") boolean encryptDataTransfer,
    Optional<String> httpPrincipal) {
  private static final String PRINCIPAL_PATTERN = "[^/@]+/[^/@]+@[^/@]+";

  /** The values of {@code security.kerberos.protection}. */
  public enum Protection {
    AUTHENTICATION,
    INTEGRITY,
    PRIVACY
  }

  public KerberosConfig {
    if (!principal.matches(PRINCIPAL_PATTERN)) {
      throw new InvalidValueException(
          "principal", "expected SERVICE/HOST@REALM, such as qjfs/_HOST@EXAMPLE.COM");
    }
    if (dataNodePrincipal.isPresent() && !dataNodePrincipal.get().matches(PRINCIPAL_PATTERN)) {
      throw new InvalidValueException(
          "data-node-principal", "expected SERVICE/HOST@REALM, such as dn/_HOST@EXAMPLE.COM");
    }
    if (httpPrincipal.isPresent() && !httpPrincipal.get().matches("HTTP/[^/@]+@[^/@]+")) {
      throw new InvalidValueException(
          "http-principal", "expected HTTP/HOST@REALM, such as HTTP/_HOST@EXAMPLE.COM");
    }
    if (principalRules.isEmpty()) {
      principalRules = List.of("DEFAULT");
    }
  }

  public String getPrincipal(NamespaceServerConfig server) {
    return expandHost(principal, server);
  }

  public static String expandHost(String principal, NamespaceServerConfig server) {
    return principal.replace("/_HOST@", "/" + server.host().toLowerCase(Locale.ROOT) + "@");
  }

  public String getDataNodePrincipal() {
    return dataNodePrincipal.orElse("dn/_HOST@" + getRealm());
  }

  public boolean isDataNodePrincipal(String clientPrincipal) {
    return getDataNodePrincipal().equals(clientPrincipal)
        || getDataNodePrincipal().equals(clientPrincipal.replaceFirst("/[\\w.-]+@", "/_HOST@"));
  }

  /** Returns the realm whose principals the rule {@code DEFAULT} accepts. */
  public String getRealm() {
    return principal.substring(principal.indexOf('@') + 1);
  }
}
