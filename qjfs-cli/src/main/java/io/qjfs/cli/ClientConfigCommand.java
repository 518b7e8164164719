package io.qjfs.cli;

import io.qjfs.common.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code qjfs client-config} command. */
@Command(
    name = "client-config",
    description = "Write core-site.xml and hdfs-site.xml for Hadoop clients.",
    footer = "%nExample:%n  qjfs client-config --output hadoop-conf")
final class ClientConfigCommand implements Callable<Integer> {
  @Mixin private ConfigOptions configOptions = new ConfigOptions();

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Output directory (default: the working directory).")
  private Path outputDirectory = Path.of(".");

  @Option(names = "--force", description = "Overwrite existing files.")
  private boolean force;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOptions.loadConfig();
    for (String name : List.of("core-site.xml", "hdfs-site.xml")) {
      if (!force && Files.exists(outputDirectory.resolve(name))) {
        throw new IOException(outputDirectory.resolve(name) + " exists; --force overwrites it");
      }
    }
    ClientConfigFiles.writeFiles(config, outputDirectory);
    System.out.println("Wrote core-site.xml and hdfs-site.xml to " + outputDirectory);
    return ExitCodes.SUCCESS;
  }
}
