package io.qjfs.localcluster;

import io.qjfs.cli.config.FederationFiles;
import io.qjfs.cli.config.HadoopSettings;
import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.common.PrivateFiles;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ConfigException;
import io.qjfs.common.config.JournalServerConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.journal.runtime.JournalServerRuntime;
import io.qjfs.server.restart.MemoryKeeper;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The files of a local cluster. {@code path} is absolute. */
record ClusterDirectory(Path path) {
  /** A local cluster loses no machine, and its cold servers share a few cores. */
  private static final int CLIENT_TIMEOUT_MILLIS = 1000;

  /** Starts the generated cluster ID, after which the default mark directory is named. */
  static final String CLUSTER_ID_PREFIX = "local-";

  /** Keys that {@code --set} stored in releases up to 0.3.0, and that now stop a server. */
  private static final List<String> REMOVED_KEYS =
      List.of("resources.cpu-placement", "namespace.handover-preconnect");

  private static final String LOCK_FILE = "launcher.lock";

  Path getConfigFile() {
    return path.resolve(ConfigOptions.FILE_NAME);
  }

  /** Returns the file that formatting writes last. */
  Path getSettingsFile() {
    return path.resolve("launcher.properties");
  }

  Path getClientDirectory() {
    return path.resolve("client");
  }

  BackgroundProcess getProcess(String id) {
    return new BackgroundProcess(path.resolve(id));
  }

  List<BackgroundProcess> listProcesses() throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      return entries.filter(Files::isDirectory).map(BackgroundProcess::new).toList();
    }
  }

  boolean isFormatted() {
    return Files.exists(getSettingsFile());
  }

  void checkFormatted() {
    if (!isFormatted()) {
      throw new ConfigException(path + " holds no local cluster; 'qjfs cluster start' creates one");
    }
  }

  ClusterConfig loadConfig() {
    return ClusterConfig.load(getConfigFile());
  }

  /** Deletes the removed keys from the configuration file. The caller holds the lock. */
  void upgradeConfig() throws IOException {
    String yaml = Files.readString(getConfigFile());
    // Parsing would delay every restart, and rewriting would drop the user's comments.
    if (REMOVED_KEYS.stream().anyMatch(key -> yaml.contains(key.replaceFirst(".*\\.", "")))) {
      PrivateFiles.writeFile(getConfigFile(), ClusterConfig.removeKeys(yaml, REMOVED_KEYS));
    }
  }

  /** Writes the configuration of the servers and, derived from it, that of the clients. */
  ClusterConfig writeConfig(String yaml, List<String> overrides) throws IOException {
    PrivateFiles.writeFile(getConfigFile(), ClusterConfig.applyOverrides(yaml, overrides));
    ClusterConfig config = loadConfig();
    writeClientFiles(List.of(config));
    return config;
  }

  void writeClientFiles(List<ClusterConfig> configs) throws IOException {
    FederationFiles.combineFiles(
            configs,
            config -> HadoopSettings.createFastFailoverFiles(config, CLIENT_TIMEOUT_MILLIS))
        .writeFiles(getClientDirectory());
  }

  /** Returns the cluster of another nameservice, which has no storage nodes of its own. */
  ClusterDirectory getNameservice(int number) {
    return new ClusterDirectory(path.resolve("nameservice" + number));
  }

  /** Returns this cluster, and the others that share its DataNodes. */
  List<ClusterDirectory> listNameservices() {
    return Stream.concat(
            Stream.of(this),
            IntStream.iterate(2, number -> number + 1)
                .mapToObj(this::getNameservice)
                .takeWhile(ClusterDirectory::isFormatted))
        .toList();
  }

  /** Waits until no other launcher starts or stops nodes of this cluster. */
  Closeable acquireLock() throws IOException {
    FileChannel channel =
        FileChannel.open(
            path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  static Path getMarkDirectory(String clusterId) {
    return Path.of("/dev/shm/qjfs-" + clusterId);
  }

  /** Deletes the journal servers' marks, as a reboot would, so that nothing stays on tmpfs. */
  void deleteMarks() throws IOException {
    ClusterConfig config = loadConfig();
    Path markDirectory = config.journal().markDirectory();
    for (JournalServerConfig server : config.journalServers()) {
      Files.deleteIfExists(
          JournalServerRuntime.getMarkFile(markDirectory, config.clusterId(), server.id()));
    }
    for (NamespaceServerConfig server : config.namespaceServers()) {
      if (Files.isDirectory(server.dataDirectory())) {
        MemoryKeeper.discardMemory(server.dataDirectory());
      }
    }
    // A directory that the user has chosen may hold other files.
    if (markDirectory.toString().startsWith(getMarkDirectory(CLUSTER_ID_PREFIX).toString())) {
      PrivateFiles.deleteTree(markDirectory);
    }
  }
}
