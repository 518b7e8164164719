package io.qjfs.common.config;

import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** An element of {@code journal-servers}. */
public record JournalServerConfig(
    String id,
    String host,
    Optional<String> bindHost,
    @Default("8485") @Range(min = 1, max = 65535) int journalPort,
    @Default("8486") @Range(min = 1, max = 65535) int adminPort,
    @Default("8480") @Range(min = 1, max = 65535) int httpPort,
    @Default("/var/lib/qjfs/journal") Path dataDirectory)
    implements ServerConfig {

  @Override
  public Map<String, Integer> getPorts() {
    return new TreeMap<>(
        Map.of("journal-port", journalPort, "admin-port", adminPort, "http-port", httpPort));
  }
}
