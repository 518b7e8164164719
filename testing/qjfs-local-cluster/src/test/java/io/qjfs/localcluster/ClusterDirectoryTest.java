package io.qjfs.localcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
  private static final String SERVERS =
      """
      cluster-id: test # A comment
      namespace-servers: [{id: ns1, host: h}]
      journal-servers: [{id: jn1, host: h}]
      """;

  @Test
  void upgradeDeletesOnlyTheRemovedKeys(@TempDir Path path) throws IOException {
    var directory = new ClusterDirectory(path);
    Files.writeString(
        directory.getConfigFile(),
        SERVERS
            + """
            resources: {cpu-placement: false, client-threads: 3}
            namespace:
              handover-preconnect: true
            """);
    assertThatThrownBy(directory::loadConfig).hasMessageMatching("(?s).*(placement|preconnect).*");

    directory.upgradeConfig();

    assertThat(directory.loadConfig().clusterId()).isEqualTo("test");
    assertThat(directory.getConfigFile()).content().contains("client-threads: 3");
  }

  @Test
  void upgradeKeepsACurrentFile(@TempDir Path path) throws IOException {
    var directory = new ClusterDirectory(path);
    Files.writeString(directory.getConfigFile(), SERVERS);

    directory.upgradeConfig();

    assertThat(directory.getConfigFile()).hasContent(SERVERS);
  }
}
