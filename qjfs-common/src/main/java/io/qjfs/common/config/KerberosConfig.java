package io.qjfs.common.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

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
 */
public record KerberosConfig(
    String principal,
    Path keytab,
    @Default("privacy") Protection protection,
    List<String> principalRules,
    @Default("24h") Duration tokenRenewInterval,
    @Default("168h") Duration tokenMaxLifetime) {

  /** The values of {@code security.kerberos.protection}. */
  public enum Protection {
    AUTHENTICATION,
    INTEGRITY,
    PRIVACY
  }

  public KerberosConfig {
    if (!principal.matches("[^/@]+/[^/@]+@[^/@]+")) {
      throw new InvalidValueException(
          "principal", "expected SERVICE/HOST@REALM, such as qjfs/_HOST@EXAMPLE.COM");
    }
    if (principalRules.isEmpty()) {
      principalRules = List.of("DEFAULT");
    }
  }

  public String getPrincipal(NamespaceServerConfig server) {
    return principal.replace("/_HOST@", "/" + server.host().toLowerCase(Locale.ROOT) + "@");
  }

  /** Returns the realm whose principals the rule {@code DEFAULT} accepts. */
  public String getRealm() {
    return principal.substring(principal.indexOf('@') + 1);
  }
}
