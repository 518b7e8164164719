package io.qjfs.cli;

import io.qjfs.bench.BenchCommand;
import io.qjfs.bench.DemoCommand;
import io.qjfs.cli.admin.AdminCommand;
import io.qjfs.cli.admin.BackupCommand;
import io.qjfs.cli.admin.InspectCommand;
import io.qjfs.cli.cluster.ClusterCommand;
import io.qjfs.cli.cluster.DataNodeCommand;
import io.qjfs.cli.server.FormatCommand;
import io.qjfs.cli.server.GenerateNamespaceCommand;
import io.qjfs.cli.server.RestoreCommand;
import io.qjfs.cli.server.ServerCommand;
import io.qjfs.common.Failures;
import io.qjfs.common.config.ConfigException;
import io.qjfs.faulttests.FaultTestCommand;
import io.qjfs.storagesim.StorageSimCommand;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point: selects a subcommand and converts its failure to a message and an exit code. */
@Command(
    name = "qjfs",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    versionProvider = QjfsCommand.VersionProvider.class,
    usageHelpWidth = 100,
    sortOptions = false,
    sortSynopsis = false,
    description = "A highly available, HDFS-compatible metadata server.")
public final class QjfsCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          DataNodeCommand.class,
          HadoopToolCommand.Dfs.class,
          AdminCommand.class,
          CertificatesCommand.class,
          FormatCommand.class,
          ServerCommand.Journal.class,
          ServerCommand.Namespace.class,
          HadoopConfigCommand.ForClients.class,
          HadoopConfigCommand.ForDataNodes.class,
          BackupCommand.class,
          RestoreCommand.class,
          InspectCommand.class,
          GenerateNamespaceCommand.class,
          StorageSimCommand.class,
          HadoopToolCommand.DfsAdmin.class,
          HadoopToolCommand.HaAdmin.class,
          BenchCommand.class,
          FaultTestCommand.class,
          CommandLine.HelpCommand.class);

  private QjfsCommand() {}

  public static void main(String[] arguments) {
    // After an Error in this thread, other threads must not keep a half-started server alive.
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (_, error) -> {
              error.printStackTrace();
              Runtime.getRuntime().halt(ExitCodes.FAILURE);
            });
    // Otherwise picocli searches every jar for Groovy.
    System.setProperty("picocli.disable.closures", "true");
    System.exit(createCommandLine(arguments.length == 0 ? "" : arguments[0]).execute(arguments));
  }

  /** Builds only the subcommand {@code name} if there is one, which shortens the start-up. */
  static CommandLine createCommandLine(String name) {
    List<Class<?>> matches =
        SUBCOMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    CommandLine commandLine = new CommandLine(new QjfsCommand());
    (matches.isEmpty() || name.equals("help") ? SUBCOMMANDS : matches)
        .forEach(commandLine::addSubcommand);
    commandLine
        .getCommandSpec()
        .usageMessage()
        .footer(
            "%nExit codes: 0 success, 1 failure, 2 invalid arguments or configuration, 3 a check"
                + " found a problem.",
            "%nExample:%n  qjfs cluster start --dir /tmp/cluster%n  qjfs dfs --dir /tmp/cluster"
                + " -mkdir /data");
    return commandLine
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command));
  }

  private static int reportFailure(Exception failure, CommandLine command) {
    Throwable cause = Failures.unwrapFailure(failure);
    command
        .getErr()
        .println(command.getCommandSpec().qualifiedName() + ": " + Failures.describeFailure(cause));
    if (cause instanceof ConfigException || cause instanceof IllegalArgumentException) {
      return ExitCodes.USAGE;
    }
    if (!(cause instanceof IOException)) {
      cause.printStackTrace(command.getErr());
    }
    return ExitCodes.FAILURE;
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"qjfs " + QjfsCommand.class.getPackage().getImplementationVersion()};
    }
  }
}
