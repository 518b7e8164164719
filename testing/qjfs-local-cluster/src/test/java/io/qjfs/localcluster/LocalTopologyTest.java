package io.qjfs.localcluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalTopologyTest {
  @Test
  void probesEachServerAtItsConfiguredHost(@TempDir Path path) throws IOException {
    var directory = new ClusterDirectory(path);
    Files.writeString(
        directory.getConfigFile(),
        """
        cluster-id: test
        namespace-servers: [{id: ns1, host: "::1", http-port: 9001}]
        journal-servers: [{id: jn1, host: 127.0.0.2, http-port: 9002}]
        """);
    new LauncherSettings(9000, 0, 0, 0, 0, null).writeFile(directory.getSettingsFile());

    assertThat(LocalTopology.loadNodes(directory))
        .extracting(LocalNode::getHttpAddress)
        .containsExactly("[::1]:9001", "127.0.0.2:9002");
  }
}
