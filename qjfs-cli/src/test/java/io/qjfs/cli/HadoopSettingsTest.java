package io.qjfs.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.config.ClusterConfig;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class HadoopSettingsTest {
  @Test
  void secureDataNodeServesPlainHttpOnlyOnLoopback() {
    ClusterConfig config =
        ClusterConfig.parse(
            """
            cluster-id: test
            namespace-servers: [{id: ns1, host: h}]
            journal-servers: [{id: jn1, host: h}]
            security: {authentication: kerberos, kerberos: {principal: qjfs/_HOST@R, keytab: k}}
            """,
            Path.of(""));
    assertThat(HadoopSettings.createDataNodeFiles(config).hdfs().get("dfs.datanode.http.address"))
        .startsWith("127.0.0.1:");
  }
}
