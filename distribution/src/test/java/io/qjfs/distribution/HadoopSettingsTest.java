package io.qjfs.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.cli.config.HadoopSettings;
import io.qjfs.common.config.ClusterConfig;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.ipc.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HadoopSettingsTest {
  private static final ClusterConfig CONFIG =
      ClusterConfig.parse(
          """
          cluster-id: test
          namespace-servers: [{id: ns1, host: h}]
          journal-servers: [{id: jn1, host: h}]
          security: {authentication: kerberos, kerberos: {principal: qjfs/_HOST@R, keytab: k}}
          """,
          Path.of(""));

  @Test
  void secureDataNodeServesPlainHttpOnlyOnLoopback() {
    assertThat(HadoopSettings.createDataNodeFiles(CONFIG).hdfs().get("dfs.datanode.http.address"))
        .startsWith("127.0.0.1:");
  }

  @Test
  void onlyTheClientPortHasTheServiceAddress() {
    ClusterConfig config =
        ClusterConfig.parse(
            """
            cluster-id: test
            namespace-servers: [{id: ns1, host: h, bind-host: 0.0.0.0, service-address: 192.0.2.101}]
            journal-servers: [{id: jn1, host: h}]
            """,
            Path.of(""));

    assertThat(HadoopSettings.createDataNodeFiles(config).hdfs())
        .containsEntry("dfs.namenode.rpc-address.qjfs.ns1", "192.0.2.101:8020")
        .containsEntry("dfs.namenode.servicerpc-address.qjfs.ns1", "h:8021");
  }

  /** Hadoop 3.3.1 ignores the prefix "env." for a proxy user, as if it were any other. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 45})
  @SuppressWarnings("deprecation") // An HDFS proxy derives its timeout from Client.getTimeout.
  void timeoutsResolveWithoutEnvironmentLookups(int retryCount) {
    var configuration = new Configuration(false);
    HadoopSettings.createClientFiles(CONFIG)
        .core()
        .forEach(
            (key, value) ->
                configuration.set(key.replace("env.", "key."), value.replace("env.", "key.")));
    configuration.set("dfs.nameservices", CONFIG.nameservice());
    configuration.setInt("ipc.client.connect.max.retries.on.timeouts", retryCount);

    assertThat(Client.getTimeout(configuration)).isEqualTo(retryCount < 0 ? 800 : 120_000);
    assertThat(configuration.getPropsWithPrefix("").values())
        .noneMatch(value -> value.contains("${"));
  }
}
