package io.qjfs.systemtests.migration;

import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.SafeModeAction;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants.StartupOption;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;

/**
 * An Apache NameNode and its DataNodes. The first start formats the directory. They run in this
 * process, unless QJFS_HDFS_JAVA holds a command such as "java -cp hadoop-3.3.6/*" that runs the
 * classes of another release.
 */
final class ApacheHdfs implements AutoCloseable {
  static final int BLOCK_BYTES = 1 << 20;
  private static final String EXTERNAL_COMMAND = System.getenv("QJFS_HDFS_JAVA");
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  final DistributedFileSystem fileSystem;
  private final Path directory;
  private final List<Runnable> stopActions = new ArrayList<>();

  ApacheHdfs(Path directory, int dataNodeCount, Map<String, String> settings) throws IOException {
    this.directory = directory;
    DefaultMetricsSystem.setMiniClusterMode(true);
    Configuration configuration = new HdfsConfiguration();
    configuration.set("fs.defaultFS", "hdfs://127.0.0.1:0");
    for (String key :
        List.of(
            "namenode.http-address",
            "datanode.address",
            "datanode.http.address",
            "datanode.ipc.address")) {
      configuration.set("dfs." + key, "127.0.0.1:0");
    }
    configuration.set("dfs.datanode.hostname", "127.0.0.1");
    configuration.set("dfs.namenode.name.dir", directory.resolve("name").toUri().toString());
    configuration.setInt("dfs.blocksize", BLOCK_BYTES);
    configuration.set("dfs.heartbeat.interval", "1s");
    configuration.setInt("dfs.namenode.safemode.extension", 0);
    configuration.setBoolean("dfs.namenode.delegation.token.always-use", true);
    // Otherwise HDFS omits a busy node from a pipeline, and the block has fewer replicas.
    configuration.setBoolean("dfs.namenode.redundancy.considerLoad", false);
    settings.forEach(configuration::set);
    int port =
        EXTERNAL_COMMAND == null
            ? startNameNode(configuration)
            : startExternalNameNode(configuration);
    configuration.set("fs.defaultFS", "hdfs://127.0.0.1:" + port);
    configuration.set("dfs.namenode.rpc-address", "127.0.0.1:" + port);
    for (int index = 0; index < dataNodeCount; index++) {
      var nodeConfiguration = new Configuration(configuration);
      nodeConfiguration.set("dfs.datanode.data.dir", directory.resolve("data" + index).toString());
      if (EXTERNAL_COMMAND == null) {
        stopActions.add(DataNode.createDataNode(new String[0], nodeConfiguration)::shutdown);
      } else {
        startProcess("dn" + index, nodeConfiguration, DataNode.class.getName());
      }
    }
    fileSystem = (DistributedFileSystem) FileSystem.newInstance(configuration);
    Polling.waitUntil(
        "the DataNodes' heartbeats",
        TIMEOUT,
        () -> countNodes(node -> node.getCapacity() > 0) == dataNodeCount);
  }

  private int startNameNode(Configuration configuration) throws IOException {
    if (Files.notExists(directory.resolve("name"))) {
      StartupOption.FORMAT.setClusterId("CID-imported");
      NameNode.format(configuration);
    }
    var nameNode = new NameNode(configuration);
    stopActions.add(
        () -> {
          nameNode.stop();
          nameNode.join();
        });
    return nameNode.getNameNodeAddress().getPort();
  }

  private int startExternalNameNode(Configuration configuration) throws IOException {
    if (Files.notExists(directory.resolve("name"))) {
      startProcess("format", configuration, NameNode.class.getName(), "-format").onExit().join();
    }
    startProcess("nn", configuration, NameNode.class.getName());
    Pattern address = Pattern.compile("NameNode RPC up at: \\S+:(\\d+)");
    return Integer.parseInt(
        Polling.waitForValue(
                "the NameNode's port",
                TIMEOUT,
                () -> address.matcher(Files.readString(directory.resolve("nn/log"))),
                Matcher::find)
            .group(1));
  }

  private Process startProcess(String name, Configuration configuration, String... arguments)
      throws IOException {
    Path workingDirectory = Files.createDirectories(directory.resolve(name));
    for (String application : List.of("hdfs", "datanode", "static")) {
      Files.createDirectories(workingDirectory.resolve("webapps", application));
    }
    var overrides = new Configuration(false);
    var defaults = new HdfsConfiguration();
    for (Map.Entry<String, String> entry : configuration) {
      if (!entry.getValue().equals(defaults.getRaw(entry.getKey()))) {
        overrides.set(entry.getKey(), entry.getValue());
      }
    }
    try (var output = Files.newOutputStream(workingDirectory.resolve("hdfs-site.xml"))) {
      overrides.writeXml(output);
    }
    Files.writeString(
        workingDirectory.resolve("log4j.properties"),
        """
        log4j.rootLogger=INFO,out
        log4j.appender.out=org.apache.log4j.ConsoleAppender
        log4j.appender.out.layout=org.apache.log4j.SimpleLayout
        """);
    List<String> command = new ArrayList<>(List.of(EXTERNAL_COMMAND.split(" ", -1)));
    command.add(command.removeLast() + ":" + workingDirectory);
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(workingDirectory.resolve("log").toFile())
            .start();
    stopActions.add(
        () -> {
          process.destroy();
          process.onExit().join();
        });
    return process;
  }

  private long countNodes(Predicate<DatanodeInfo> filter) throws IOException {
    return Stream.of(fileSystem.getDataNodeStats()).filter(filter).count();
  }

  long countReportedNodes() throws IOException {
    return countNodes(node -> node.getNumBlocks() > 0);
  }

  void saveNamespace() throws IOException {
    fileSystem.setSafeMode(SafeModeAction.ENTER);
    fileSystem.saveNamespace();
  }

  @Override
  public void close() throws IOException {
    fileSystem.getClient().closeAllFilesBeingWritten(true);
    fileSystem.close();
    stopActions.reversed().forEach(Runnable::run);
  }
}
