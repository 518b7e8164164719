package io.qjfs.localcluster;

import io.qjfs.common.PrivateFiles;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteParameters;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * The part of a local cluster's topology that servers never see.
 *
 * @param simulatorCount the number of processes that share the simulated storage nodes
 * @param dataNodeMebibytes the capacity of each DataNode, or 0 for that of the disk
 * @param site the generated namespace, or null if the cluster started empty
 */
record LauncherSettings(
    int basePort,
    int storageNodeCount,
    int simulatorCount,
    int dataNodeCount,
    int dataNodeMebibytes,
    @Nullable SiteParameters site) {
  private static final String FORMAT_VERSION = "1";

  static LauncherSettings readFile(Path file) throws IOException {
    Properties properties = readProperties(file);
    if (!FORMAT_VERSION.equals(properties.getProperty("format-version"))) {
      throw new IOException(file + ": expected format-version=" + FORMAT_VERSION);
    }
    int nodeCount = Integer.parseInt(properties.getProperty("storage-nodes"));
    String scale = properties.getProperty("scale");
    return new LauncherSettings(
        Integer.parseInt(properties.getProperty("base-port")),
        nodeCount,
        Integer.parseInt(properties.getProperty("simulators")),
        Integer.parseInt(properties.getProperty("data-nodes", "0")),
        Integer.parseInt(properties.getProperty("data-node-mib", "0")),
        scale == null
            ? null
            : new SiteParameters(
                Double.parseDouble(scale),
                Long.parseLong(properties.getProperty("seed")),
                nodeCount,
                Boolean.parseBoolean(properties.getProperty("empty-files")),
                // Release 0.2.0 had only the fresh site.
                SiteAge.valueOf(properties.getProperty("site", "FRESH"))));
  }

  void writeFile(Path file) throws IOException {
    String text =
        "format-version=%s\nbase-port=%d\nstorage-nodes=%d\nsimulators=%d\ndata-nodes=%d\n"
            .formatted(FORMAT_VERSION, basePort, storageNodeCount, simulatorCount, dataNodeCount);
    text += "data-node-mib=%d\n".formatted(dataNodeMebibytes);
    if (site != null) {
      text +=
          "scale=%s\nseed=%d\nempty-files=%s\nsite=%s\n"
              .formatted(site.scale(), site.seed(), site.emptyFiles(), site.age().name());
    }
    PrivateFiles.writeFile(file, text);
  }

  LauncherSettings withDataNodeCount(int count) {
    return new LauncherSettings(
        basePort, storageNodeCount, simulatorCount, count, dataNodeMebibytes, site);
  }

  /** Returns the options that describe the site to the generator and to the simulator. */
  List<String> getSiteArguments() {
    List<String> arguments = new ArrayList<>(List.of("--nodes=" + storageNodeCount));
    if (site != null) {
      arguments.addAll(
          List.of(
              "--scale=" + site.scale(),
              "--seed=" + site.seed(),
              "--site=" + site.age(),
              "--empty-files=" + site.emptyFiles()));
    }
    return arguments;
  }

  /** Returns no properties if {@code file} does not exist. */
  static Properties readProperties(Path file) throws IOException {
    Properties properties = new Properties();
    if (Files.exists(file)) {
      properties.load(new StringReader(Files.readString(file)));
    }
    return properties;
  }
}
