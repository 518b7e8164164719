package io.qjfs.systemtests;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Skips tests that need a missing program. {@code .ci/run} installs all, and fails on a skip. */
public final class InstalledPrograms {
  private InstalledPrograms() {}

  public static void assumeInstalled(String program) {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":"))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory).resolve(program))),
        program + " is not installed");
  }
}
