package io.qjfs.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ConfigException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FederationFilesTest {
  private static ClusterConfig createConfig(String name, String storageSection) {
    return ClusterConfig.parse(
        """
        cluster-id: NAME
        nameservice: NAME
        namespace-servers: [{id: ns1, host: NAME-1}]
        journal-servers: [{id: jn1, host: NAME-2}]
        storage: {SECTION}
        """
            .replace("NAME", name)
            .replace("SECTION", storageSection),
        Path.of("/"));
  }

  private static HadoopSiteFiles combineWithFirst(ClusterConfig second) {
    return FederationFiles.combineFiles(
        List.of(createConfig("a", "federation-id: site"), second),
        HadoopSettings::createDataNodeFiles);
  }

  @Test
  void listsAndMountsEveryNameservice() {
    HadoopSiteFiles files = combineWithFirst(createConfig("b", "federation-id: site"));

    assertThat(files.hdfs())
        .containsEntry("dfs.nameservices", "a,b")
        .containsKeys(
            "dfs.namenode.servicerpc-address.a.ns1", "dfs.namenode.servicerpc-address.b.ns1");
    assertThat(files.core())
        .containsEntry("fs.defaultFS", "hdfs://a")
        .containsEntry("fs.viewfs.mounttable.federation.link./b", "hdfs://b/");
  }

  @Test
  void clientFilesKeepTheShortTimeout() {
    HadoopSiteFiles files =
        FederationFiles.combineFiles(
            List.of(
                createConfig("a", "federation-id: site"), createConfig("b", "federation-id: site")),
            HadoopSettings::createClientFiles);

    assertThat(files.hdfs()).containsEntry("dfs.nameservices", "a,b");
    assertThat(files.core()).containsEntry("qjfs.ping-with.a,b", "false");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a | federation-id: site | nameservice of its own",
        "b | federation-id: other | storage.federation-id",
        "b | dead-timeout: 5m | storage.federation-id",
        "b | federation-id: site, heartbeat-interval: 2500ms | for all nameservices"
      })
  void refusesClustersThatCannotShareDataNodes(
      String name, String section, String expectedMessage) {
    assertThatThrownBy(() -> combineWithFirst(createConfig(name, section)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }
}
