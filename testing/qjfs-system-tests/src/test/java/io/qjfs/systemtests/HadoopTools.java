package io.qjfs.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.harness.Commands;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** Runs Hadoop's command-line tools in this JVM. Not thread-safe: it replaces System.out. */
public final class HadoopTools {
  private HadoopTools() {}

  /** Runs {@code tool} with {@code arguments}, which spaces separate. */
  public static Commands.Result runTool(Configuration configuration, Tool tool, String arguments)
      throws Exception {
    PrintStream originalOutput = System.out;
    PrintStream originalErrorOutput = System.err;
    var output = new ByteArrayOutputStream();
    var errorOutput = new ByteArrayOutputStream();
    System.setOut(new PrintStream(output, true, UTF_8));
    System.setErr(new PrintStream(errorOutput, true, UTF_8));
    try {
      String[] words = arguments.split(" ");
      int exitCode = ToolRunner.run(new Configuration(configuration), tool, words);
      return new Commands.Result(
          List.of(words), exitCode, output.toString(UTF_8), errorOutput.toString(UTF_8));
    } finally {
      System.setOut(originalOutput);
      System.setErr(originalErrorOutput);
    }
  }
}
