package io.qjfs.distribution;

import io.qjfs.cli.config.HadoopSettings;
import io.qjfs.cli.config.HadoopSiteFiles;
import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.client.QjfsFailoverProxyProvider;
import io.qjfs.common.Failures;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FsShell;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.tools.DFSAdmin;
import org.apache.hadoop.hdfs.tools.DFSHAAdmin;
import org.apache.hadoop.hdfs.tools.DFSck;
import org.apache.hadoop.hdfs.tools.ECAdmin;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.ReflectionUtils;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs one of Hadoop's own tools with the cluster's client configuration. */
public abstract class HadoopToolCommand implements Callable<Integer> {
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  @Mixin private ConfigOptions configOptions = new ConfigOptions();

  @Parameters(
      paramLabel = "ARGUMENT",
      description = "Arguments of the Hadoop tool; -help lists them.")
  private List<String> arguments = new ArrayList<>();

  abstract Tool createTool(Configuration configuration) throws IOException, ClassNotFoundException;

  @Override
  public Integer call() throws Exception {
    ClusterConfig config = configOptions.loadConfig();
    // The client retries silently for minutes, which looks like a hang.
    Thread.ofPlatform().daemon().start(() -> warnIfUnreachable(config));
    Configuration configuration = new HdfsConfiguration();
    HadoopSiteFiles files = HadoopSettings.createClientFiles(config);
    files.core().forEach(configuration::set);
    files.hdfs().forEach(configuration::set);
    // Leaves a silent server as soon as another one is active.
    configuration.set(
        "dfs.client.failover.proxy.provider." + config.nameservice(),
        QjfsFailoverProxyProvider.class.getName());
    UserGroupInformation.setConfiguration(configuration);
    return ToolRunner.run(
        configuration, createTool(configuration), arguments.toArray(String[]::new));
  }

  private static void warnIfUnreachable(ClusterConfig config) {
    List<String> failures = new ArrayList<>();
    for (NamespaceServerConfig server : config.namespaceServers()) {
      try (Socket socket = new Socket()) {
        socket.connect(server.getClientAddress(), CONNECT_TIMEOUT_MILLIS);
        return;
      } catch (IOException e) {
        failures.add(server.id() + ": " + Failures.describeFailure(e));
      }
    }
    System.err.println(
        "qjfs: no namespace server is reachable; calls are retried. "
            + String.join("; ", failures));
  }

  /** Passes everything from the first unknown argument on to the tool. */
  @Spec
  void configureParser(CommandSpec command) {
    command
        .parser()
        .unmatchedOptionsArePositionalParams(true)
        .stopAtPositional(true)
        .posixClusteredShortOptionsAllowed(false);
  }

  @Command(
      name = "dfs",
      description = "Run Hadoop's file system shell.",
      footer = "%nExample:%n  qjfs dfs --dir /tmp/cluster -ls -h /")
  public static final class Dfs extends HadoopToolCommand {
    @Override
    Tool createTool(Configuration configuration) {
      return new FsShell(configuration);
    }
  }

  @Command(
      name = "dfsadmin",
      description = "Run Hadoop's dfsadmin.",
      footer = "%nExample:%n  qjfs dfsadmin -report")
  public static final class DfsAdmin extends HadoopToolCommand {
    @Override
    Tool createTool(Configuration configuration) {
      return new DFSAdmin(configuration);
    }
  }

  @Command(
      name = "fsck",
      description = "Run Hadoop's fsck. The path comes first.",
      footer = "%nExample:%n  qjfs fsck /data -files -blocks -locations")
  public static final class Fsck extends HadoopToolCommand {
    @Override
    Tool createTool(Configuration configuration) throws IOException {
      return new DFSck(configuration);
    }
  }

  @Command(
      name = "balancer",
      description = "Run Hadoop's balancer.",
      footer = "%nExample:%n  qjfs balancer -threshold 5")
  public static final class Balancer extends HadoopToolCommand {
    /** The class is not public. */
    private static final String TOOL_CLASS = "org.apache.hadoop.hdfs.server.balancer.Balancer$Cli";

    @Override
    Tool createTool(Configuration configuration) throws ClassNotFoundException {
      return ReflectionUtils.newInstance(
          Class.forName(TOOL_CLASS).asSubclass(Tool.class), configuration);
    }
  }

  @Command(
      name = "ec",
      description = "Run Hadoop's erasure coding tool.",
      footer = "%nExample:%n  qjfs ec -listPolicies")
  public static final class ErasureCoding extends HadoopToolCommand {
    @Override
    Tool createTool(Configuration configuration) {
      return new ECAdmin(configuration);
    }
  }

  @Command(
      name = "haadmin",
      description = "Run Hadoop's haadmin.",
      footer = "%nExample:%n  qjfs haadmin -getAllServiceState")
  public static final class HaAdmin extends HadoopToolCommand {
    @Override
    Tool createTool(Configuration configuration) {
      return new DFSHAAdmin();
    }
  }
}
