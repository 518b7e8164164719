package io.qjfs.common.config;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a configuration file, and parses it only if its bytes have changed. Parsing a large one can
 * outlast a client's RPC timeout, and the repeated call must then be fast. Thread-safe.
 */
public final class ConfigFile implements Supplier<ClusterConfig> {
  private final Path file;
  private final List<String> overrides;
  private byte @Nullable [] parsedContent;
  private @Nullable ClusterConfig config;
  private @Nullable String error;

  public ConfigFile(Path file, List<String> overrides) {
    this.file = file;
    this.overrides = overrides;
  }

  @Override
  public synchronized ClusterConfig get() {
    byte[] content = ConfigDocument.readBytes(file);
    if (!Arrays.equals(content, parsedContent)) {
      try {
        config = ClusterConfig.parseFile(file, content, overrides);
      } catch (ConfigException e) {
        config = null;
        error = e.getMessage();
      }
      parsedContent = content;
    }
    if (config == null) {
      throw new ConfigException(String.valueOf(error));
    }
    return config;
  }
}
