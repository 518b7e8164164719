package io.qjfs.cli;

import io.qjfs.cli.support.ExitCodes;
import io.qjfs.common.Failures;
import io.qjfs.common.config.ConfigException;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** Selects a subcommand and converts its failure to a message and an exit code. */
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
  private QjfsCommand() {}

  /** Executes the one of {@code commands} that {@code arguments} name, and exits the process. */
  public static void runCommand(String[] arguments, List<Class<?>> commands) {
    // After an Error in this thread, other threads must not keep a half-started server alive.
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (_, error) -> {
              error.printStackTrace();
              Runtime.getRuntime().halt(ExitCodes.FAILURE);
            });
    // Otherwise picocli searches every jar for Groovy.
    System.setProperty("picocli.disable.closures", "true");
    String name = arguments.length == 0 ? "" : arguments[0];
    if (List.of("admin", "backup", "namespace-server").contains(name)) {
      AdminPreloader.startThreads();
    }
    System.exit(createCommandLine(name, commands).execute(arguments));
  }

  /** Builds only the subcommand {@code name} if there is one, which shortens the start-up. */
  public static CommandLine createCommandLine(String name, List<Class<?>> commands) {
    CommandLine commandLine = new CommandLine(new QjfsCommand());
    selectSubcommands(name, commands).forEach(commandLine::addSubcommand);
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

  private static List<Class<?>> selectSubcommands(String name, List<Class<?>> commands) {
    List<Class<?>> matches =
        commands.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    return matches.isEmpty() || name.equals("help") ? commands : matches;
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
