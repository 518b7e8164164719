package io.qjfs.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FsShell;

/** Times {@code hdfs dfs} commands in this process, which excludes the start of a JVM. */
final class ShellTimings {
  /**
   * Commands on one entry, whose path is {@code @}. It is absent before the first and after the
   * last.
   */
  static final List<String> ENTRY_COMMANDS =
      List.of(
          "-mkdir @",
          "-rmdir @",
          "-touchz @",
          "-test -e @",
          "-stat @",
          "-ls @",
          "-cat @",
          "-chmod 640 @",
          "-chown analyst1 @",
          "-setrep 2 @",
          "-setfacl -m user:guest:r-- @",
          "-getfacl @",
          "-setfattr -n user.sample @",
          "-getfattr -d @",
          "-cp @ @.copy",
          "-rm -skipTrash @",
          "-mv @.copy @",
          "-rm -r -skipTrash @");

  /** Commands on the directory {@code @}. */
  static final List<String> DIRECTORY_COMMANDS =
      List.of("-df @/", "-count -q @/", "-du -s @/", "-ls @/", "-find @/ -name absent");

  private ShellTimings() {}

  /** Runs all {@code commands} on each path in turn, and returns their durations in nanoseconds. */
  @SuppressWarnings("SystemOut") // FsShell writes to System.out.
  static Map<String, List<Long>> timeCommands(
      Configuration configuration, List<String> commands, List<String> paths) throws IOException {
    Map<String, List<Long>> nanosByCommand = new LinkedHashMap<>();
    PrintStream standardOutput = System.out;
    System.setOut(new PrintStream(OutputStream.nullOutputStream(), false, UTF_8));
    FsShell shell = new FsShell(configuration);
    try {
      for (String path : paths) {
        for (String command : commands) {
          nanosByCommand
              .computeIfAbsent(command, _ -> new ArrayList<>())
              .add(timeCommand(shell, command.replace("@", path)));
        }
      }
    } finally {
      System.setOut(standardOutput);
      shell.close();
    }
    return nanosByCommand;
  }

  private static long timeCommand(FsShell shell, String command) throws IOException {
    String[] arguments = command.split(" ", -1);
    long startNanos = System.nanoTime();
    int exitCode = shell.run(arguments);
    if (exitCode != 0) {
      throw new IOException("hdfs dfs %s failed: exitCode=%d".formatted(command, exitCode));
    }
    return System.nanoTime() - startNanos;
  }
}
