package io.qjfs.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.config.ClusterConfig;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "'', 128, 6, 120064",
    "'', 48, 6, 38912",
    "'retry-table-outcomes: 16777216', 48, 6, 40736",
    "'', 32, 3, 26624",
    "'retry-table-outcomes: 16777216', 32, 3, 27424",
    "'', 8, 6, 1024",
    "'retry-table-outcomes: 33554432', 48, 6, 39488",
    "'memory-limit-bytes: 7516192768', 8, 6, 7168"
  })
  void memoryLimitLeavesRoomForMaximumHeapAndRetryTable(
      String resources, long totalGib, long maxHeapGib, long expectedMib) {
    String yaml =
        """
        cluster-id: test
        namespace-servers: [{id: ns1, host: 127.0.0.1}]
        journal-servers: [{id: jn1, host: 127.0.0.1}]
        resources: {%s}
        """
            .formatted(resources);
    ClusterConfig config = ClusterConfig.parse(yaml, Path.of("."));
    assertThat(ServerSettings.getMemoryLimitBytes(config, totalGib << 30, maxHeapGib << 30))
        .isEqualTo(expectedMib << 20);
  }
}
