package io.qjfs.localcluster;

import io.qjfs.common.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options with which {@code qjfs cluster start} takes over the directories of an HDFS cluster.
 */
final class ImportOptions {
  @Option(
      names = "--import-hdfs",
      paramLabel = "NAME_DIRECTORY",
      description = "Start with the image of a stopped HDFS NameNode.")
  @Nullable Path nameDirectory;

  @Option(
      names = "--edits-directory",
      paramLabel = "DIR",
      description = "The NameNode's or a JournalNode's edit log (default: NAME_DIRECTORY).")
  @Nullable Path editsDirectory;

  @Option(
      names = "--import-data-node",
      paramLabel = "DATA_DIRECTORY",
      description = "A stopped DataNode's directory, which is used in place. Once for each node.")
  List<Path> dataNodeDirectories = new ArrayList<>();

  void checkOptions(LauncherSettings settings) {
    if (nameDirectory == null && (editsDirectory != null || !dataNodeDirectories.isEmpty())) {
      throw new ConfigException("--edits-directory and --import-data-node require --import-hdfs");
    }
    if (nameDirectory != null && settings.site() != null) {
      throw new ConfigException("--import-hdfs cannot be combined with --generate-scale");
    }
    if (dataNodeDirectories.size() > settings.dataNodeCount()) {
      throw new ConfigException(
          "%d --import-data-node options exceed --data-nodes %d"
              .formatted(dataNodeDirectories.size(), settings.dataNodeCount()));
    }
    for (Path directory : dataNodeDirectories) {
      if (!Files.isRegularFile(directory.resolve("current", "VERSION"))) {
        throw new ConfigException(
            directory + " is not a DataNode's directory: current/VERSION is missing");
      }
    }
  }

  /** Returns the arguments of {@code qjfs import-hdfs}. */
  List<String> getImportArguments() {
    Path name = Objects.requireNonNull(nameDirectory).toAbsolutePath();
    Path edits = Objects.requireNonNullElse(editsDirectory, name).toAbsolutePath();
    return List.of("--edits-directory=" + edits, name.toString());
  }

  void linkDataNodeDirectories(ClusterDirectory cluster) throws IOException {
    for (int index = 0; index < dataNodeDirectories.size(); index++) {
      Path nodeDirectory = Files.createDirectories(cluster.path().resolve("dn" + (index + 1)));
      Files.createSymbolicLink(
          nodeDirectory.resolve("data"), dataNodeDirectories.get(index).toAbsolutePath());
    }
  }
}
