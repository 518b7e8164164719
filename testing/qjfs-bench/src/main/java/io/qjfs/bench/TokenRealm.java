package io.qjfs.bench;

import io.qjfs.bench.driver.ClientCredentials;
import io.qjfs.harness.LocalCluster;
import io.qjfs.storagesim.site.SiteModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.minikdc.MiniKdc;
import org.apache.hadoop.security.UserGroupInformation;

/** A temporary KDC on loopback, because servers issue delegation tokens only to Kerberos users. */
final class TokenRealm implements AutoCloseable {
  private static final String ISSUER = "scheduler";

  private final Path directory = Files.createTempDirectory("qjfs-kdc");
  private final Path keytab = directory.resolve("bench.keytab");
  private final MiniKdc kdc;

  TokenRealm() throws IOException {
    try {
      kdc = new MiniKdc(MiniKdc.createConf(), directory.toFile());
      kdc.start();
      kdc.createPrincipal(keytab.toFile(), "qjfs/127.0.0.1", ISSUER);
    } catch (Exception e) {
      throw new IOException("Cannot start a KDC in " + directory, e);
    }
  }

  /** The cluster has no trusted networks, so it refuses a client without a token. */
  void configureCluster(LocalCluster.Builder builder) {
    String options = System.getenv().getOrDefault("QJFS_OPTS", "");
    builder
        .setEnvironment("QJFS_OPTS", options + " -Djava.security.krb5.conf=" + kdc.getKrb5conf())
        .setConfig("security.authentication", "kerberos")
        .setConfig("security.kerberos.principal", "qjfs/_HOST@" + kdc.getRealm())
        .setConfig("security.kerberos.keytab", keytab)
        .setConfig("security.kerberos.protection", "authentication")
        .setConfig("security.kerberos.secure-storage", false)
        .setConfig("security.proxy-users." + ISSUER + ".networks", "[127.0.0.0/8]")
        .setConfig("security.proxy-users." + ISSUER + ".users", "['*']");
  }

  /** Switches Hadoop's client to Kerberos, and obtains the tokens of the fast driver's users. */
  ClientCredentials issueTokens(Configuration configuration, int connectionCount)
      throws IOException {
    UserGroupInformation.setConfiguration(configuration);
    ClientCredentials credentials =
        ClientCredentials.createForTokens(
            configuration,
            UserGroupInformation.loginUserFromKeytabAndReturnUGI(
                ISSUER + "@" + kdc.getRealm(), keytab.toString()));
    IntStream.range(0, Math.min(connectionCount, SiteModel.OWNER_COUNT))
        .parallel()
        .mapToObj(SiteModel::getOwnerName)
        .forEach(credentials::findToken);
    return credentials;
  }

  @Override
  public void close() {
    kdc.stop();
    FileUtil.fullyDelete(directory.toFile());
  }
}
