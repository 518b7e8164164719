package io.qjfs.systemtests.clients;

import io.qjfs.harness.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.PrivilegedExceptionAction;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.minikdc.MiniKdc;
import org.apache.hadoop.security.UserGroupInformation;

/** A KDC on loopback. Hadoop's client in this JVM uses Kerberos until the realm is closed. */
public final class KerberosRealm implements AutoCloseable {
  static final String SERVER_PRINCIPAL = "qjfs/127.0.0.1@EXAMPLE.COM";

  public static final String DATA_NODE_NAME =
      "dn/" + InetAddress.ofLiteral("127.0.0.1").getCanonicalHostName();

  private static final String HTTP_NAME = "HTTP/127.0.0.1";

  final Path keytab;
  private final MiniKdc kdc;

  public KerberosRealm(Path directory) throws Exception {
    kdc = new MiniKdc(MiniKdc.createConf(), directory.toFile());
    kdc.start();
    keytab = directory.resolve("test.keytab");
    kdc.createPrincipal(
        keytab.toFile(),
        "qjfs/127.0.0.1",
        "admin",
        "alice",
        "hive",
        "rm/host",
        DATA_NODE_NAME,
        HTTP_NAME);
    Configuration configuration = new Configuration();
    configuration.set("hadoop.security.authentication", "kerberos");
    configuration.set(
        "hadoop.security.auth_to_local", "RULE:[1:$1] RULE:[2:$1](rm)s/.*/yarn/ RULE:[2:$1]");
    UserGroupInformation.setConfiguration(configuration);
  }

  /** Selects Kerberos, with {@code admin} as the superuser. */
  public LocalCluster.Builder configureCluster(LocalCluster.Builder builder) {
    return builder
        .setEnvironment(
            "QJFS_OPTS",
            System.getenv().getOrDefault("QJFS_OPTS", "")
                + " -Djava.security.krb5.conf="
                + kdc.getKrb5conf())
        .setConfig("namespace.superuser", "admin")
        .setConfig("security.authentication", "kerberos")
        .setConfig("security.kerberos.principal", "qjfs/_HOST@EXAMPLE.COM")
        .setConfig("security.kerberos.keytab", keytab)
        .setConfig("security.kerberos.http-principal", "HTTP/_HOST@EXAMPLE.COM")
        .setConfig("security.kerberos.data-node-keytab", keytab);
  }

  public UserGroupInformation logIn(String name) throws IOException {
    return UserGroupInformation.loginUserFromKeytabAndReturnUGI(
        name + "@EXAMPLE.COM", keytab.toString());
  }

  public static <T> T runAs(UserGroupInformation user, PrivilegedExceptionAction<T> action)
      throws Exception {
    return user.doAs(action);
  }

  @Override
  public void close() {
    kdc.stop();
    System.clearProperty("java.security.krb5.conf");
    UserGroupInformation.reset();
    UserGroupInformation.setConfiguration(new Configuration());
  }
}
