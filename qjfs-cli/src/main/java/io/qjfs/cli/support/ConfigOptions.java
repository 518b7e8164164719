package io.qjfs.cli.support;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ConfigException;
import io.qjfs.common.config.ConfigFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a cluster's configuration. */
public final class ConfigOptions {
  public static final String FILE_NAME = "qjfs.yaml";

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Configuration file (default: $QJFS_CONFIG or /etc/qjfs/qjfs.yaml).")
  private @Nullable Path configFile;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Use the configuration of the local cluster in DIR.")
  private @Nullable Path clusterDirectory;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Override a configuration key. Repeatable.")
  private List<String> overrides = new ArrayList<>();

  public ClusterConfig loadConfig() {
    return ClusterConfig.load(getConfigFile(), overrides);
  }

  /** For a server, which reads the file again at each reload. */
  public ConfigFile openConfigFile() {
    return new ConfigFile(getConfigFile(), overrides);
  }

  private Path getConfigFile() {
    if (clusterDirectory == null) {
      return configFile != null
          ? configFile
          : Path.of(System.getenv().getOrDefault("QJFS_CONFIG", "/etc/qjfs/" + FILE_NAME));
    }
    if (configFile != null) {
      throw new ConfigException("--config and --dir are mutually exclusive");
    }
    return clusterDirectory.resolve(FILE_NAME);
  }
}
