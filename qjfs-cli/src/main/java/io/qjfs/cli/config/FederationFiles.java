package io.qjfs.cli.config;

import static io.qjfs.cli.config.HadoopSettings.PING_KEY_PREFIX;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ConfigException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Combines the Hadoop files of nameservices that share their DataNodes. */
public final class FederationFiles {
  /** The authority of {@code viewfs://} paths. */
  private static final String MOUNT_TABLE = "federation";

  private FederationFiles() {}

  /**
   * The first of {@code configs} is the default file system. Throws if they do not fit together.
   */
  public static HadoopSiteFiles combineFiles(
      List<ClusterConfig> configs, Function<ClusterConfig, HadoopSiteFiles> fileFactory) {
    HadoopSiteFiles combined = fileFactory.apply(configs.getFirst());
    if (configs.size() == 1) {
      return combined;
    }
    checkFederation(configs);
    for (ClusterConfig config : configs.subList(1, configs.size())) {
      HadoopSiteFiles files = fileFactory.apply(config);
      addProperties(files.core(), combined.core());
      addProperties(files.hdfs(), combined.hdfs());
    }
    if (combined.core().containsKey(PING_KEY_PREFIX + configs.getFirst().nameservice())) {
      // Every nameservice is qjfs, so the short timeout suits all of them.
      combined.core().put(PING_KEY_PREFIX + combined.hdfs().get("dfs.nameservices"), "false");
    }
    for (ClusterConfig config : configs) {
      combined
          .core()
          .put(
              "fs.viewfs.mounttable.%s.link./%s".formatted(MOUNT_TABLE, config.nameservice()),
              "hdfs://%s/".formatted(config.nameservice()));
    }
    return combined;
  }

  private static void checkFederation(List<ClusterConfig> configs) {
    List<String> names = configs.stream().map(ClusterConfig::nameservice).toList();
    if (Set.copyOf(names).size() < names.size()) {
      throw new ConfigException("Each cluster needs a nameservice of its own: " + names);
    }
    List<String> federationIds =
        configs.stream().map(config -> config.storage().federationId().orElse("")).toList();
    if (federationIds.contains("") || Set.copyOf(federationIds).size() > 1) {
      throw new ConfigException(
          "The nameservices %s need the same storage.federation-id: %s"
              .formatted(names, federationIds));
    }
  }

  private static void addProperties(Map<String, String> source, Map<String, String> target) {
    source.forEach(
        (key, value) ->
            target.merge(key, value, (first, second) -> combineValues(key, first, second)));
  }

  private static String combineValues(String key, String first, String second) {
    return first.equals(second)
        ? first
        : switch (key) {
          case "fs.defaultFS" -> first;
          case "dfs.nameservices", "dfs.namenode.ip-proxy-users" -> first + "," + second;
          case "dfs.namenode.kerberos.principal.pattern" ->
              first.substring(0, first.length() - 1) + "," + second.substring(1);
          default ->
              throw new ConfigException(
                  "Hadoop has one %s for all nameservices, but they need '%s' and '%s'"
                      .formatted(key, first, second));
        };
  }
}
