package io.qjfs.systemtests;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.JournalServerConfig;
import io.qjfs.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Clusters for tests whose subject is not the detection of a silent server. */
public final class TestClusters {
  /**
   * An overloaded machine stalls the active for longer than the default, and the correct failover
   * that follows would surprise the test. The detection of a killed server does not depend on it.
   */
  public static final String LEASE_SETTING = "journal.lease-timeout=5s";

  private TestClusters() {}

  public static LocalCluster.Builder newBuilder(Path directory) {
    return LocalCluster.newBuilder(directory).addArguments("--set", LEASE_SETTING);
  }

  /** Sets {@code journal-servers} to the servers with these numbers, at the launcher's ports. */
  public static void listJournalServers(Path configFile, int firstNumber, int lastNumber)
      throws IOException {
    JournalServerConfig template = ClusterConfig.load(configFile).getJournalServer("jn3");
    String servers =
        IntStream.rangeClosed(firstNumber, lastNumber)
            .mapToObj(
                number -> {
                  int port = template.journalPort() + 3 * (number - 3);
                  return "{id: jn%d, host: %s, journal-port: %d, admin-port: %d, http-port: %d, data-directory: jn%1$d/data}"
                      .formatted(number, template.host(), port, port + 1, port + 2);
                })
            .collect(Collectors.joining(", ", "journal-servers=[", "]"));
    Files.writeString(
        configFile, ClusterConfig.applyOverrides(Files.readString(configFile), List.of(servers)));
  }
}
