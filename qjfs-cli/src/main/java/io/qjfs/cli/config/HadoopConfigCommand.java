package io.qjfs.cli.config;

import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.common.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes the Hadoop configuration of one kind of peer. */
public abstract class HadoopConfigCommand implements Callable<Integer> {
  @Mixin private ConfigOptions configOptions = new ConfigOptions();

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Output directory (default: the working directory).")
  private Path outputDirectory = Path.of(".");

  @Option(names = "--force", description = "Overwrite existing files.")
  private boolean force;

  @Option(
      names = "--federate",
      paramLabel = "FILE",
      description = "Include the nameservice with this configuration file. Repeatable.")
  private List<Path> otherConfigFiles = new ArrayList<>();

  abstract HadoopSiteFiles createFiles(ClusterConfig config);

  @Override
  public Integer call() throws IOException {
    List<ClusterConfig> configs = new ArrayList<>(List.of(configOptions.loadConfig()));
    otherConfigFiles.forEach(file -> configs.add(ClusterConfig.load(file)));
    for (String name : HadoopSiteFiles.FILE_NAMES) {
      if (!force && Files.exists(outputDirectory.resolve(name))) {
        throw new IOException(outputDirectory.resolve(name) + " exists; --force overwrites it");
      }
    }
    FederationFiles.combineFiles(configs, this::createFiles).writeFiles(outputDirectory);
    System.out.println("Wrote core-site.xml and hdfs-site.xml to " + outputDirectory);
    return ExitCodes.SUCCESS;
  }

  @Command(
      name = "client-config",
      description = "Write core-site.xml and hdfs-site.xml for Hadoop clients.",
      footer = "%nExample:%n  qjfs client-config --output hadoop-conf")
  public static final class ForClients extends HadoopConfigCommand {
    @Option(
        names = "--fast-failover",
        arity = "0..1",
        paramLabel = "MILLIS",
        fallbackValue = "" + HadoopSettings.FAST_FAILOVER_TIMEOUT_MILLIS,
        description =
            "Leave a silent server after this time (default: ${FALLBACK-VALUE}) instead of 0.8 s."
                + " Only for clients that use no other HDFS cluster, because the timeout"
                + " applies to all of them.")
    private @Nullable Integer timeoutMillis;

    @Option(
        names = "--standby-reads",
        description = "Send reads to the standbys. They are as current as those of the active.")
    private boolean standbyReads;

    @Override
    HadoopSiteFiles createFiles(ClusterConfig config) {
      HadoopSiteFiles files =
          timeoutMillis != null
              ? HadoopSettings.createFastFailoverFiles(config, timeoutMillis)
              : HadoopSettings.createClientFiles(config);
      if (standbyReads) {
        HadoopSettings.enableStandbyReads(config, files);
      }
      return files;
    }
  }

  @Command(
      name = "data-node-config",
      description = "Write core-site.xml and hdfs-site.xml for Apache DataNodes.",
      footer = "%nExample:%n  qjfs data-node-config --output datanode-conf")
  public static final class ForDataNodes extends HadoopConfigCommand {
    @Override
    HadoopSiteFiles createFiles(ClusterConfig config) {
      return HadoopSettings.createDataNodeFiles(config);
    }
  }
}
