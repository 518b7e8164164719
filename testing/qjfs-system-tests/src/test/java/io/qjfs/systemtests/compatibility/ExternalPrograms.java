package io.qjfs.systemtests.compatibility;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs Java programs whose libraries conflict with this build's, in their own JVM. */
final class ExternalPrograms {
  private ExternalPrograms() {}

  /** Downloads artifacts, given as {@code group:artifact:version[:classifier]}, through Maven. */
  static String resolveClasspath(Path workDirectory, String... coordinates) throws IOException {
    StringBuilder dependencies = new StringBuilder();
    for (String coordinate : coordinates) {
      dependencies.append(
          "<dependency><groupId>%s</groupId><artifactId>%s</artifactId><version>%s</version><classifier>%s</classifier></dependency>"
              .formatted((Object[]) (coordinate + ":").split(":", -1)));
    }
    Path project = Files.createTempDirectory(workDirectory, "classpath");
    Path classpathFile = project.resolve("classpath.txt");
    Path pom =
        Files.writeString(
            project.resolve("pom.xml"),
            """
            <project><modelVersion>4.0.0</modelVersion>
              <groupId>io.qjfs</groupId><artifactId>external</artifactId><version>1</version>
              <dependencies>%s</dependencies>
            </project>
            """
                .formatted(dependencies));
    Commands.runCommand(
            List.of(
                "mvn",
                "--batch-mode",
                "--quiet",
                "--file",
                pom.toString(),
                "org.apache.maven.plugins:maven-dependency-plugin:3.9.0:build-classpath",
                "-Dmdep.outputFile=" + classpathFile),
            Map.of())
        .getOutputOrThrow();
    return Files.readString(classpathFile);
  }

  /** Runs Java 17, which Hadoop 3.3 needs, with the cluster's client configuration. */
  static Commands.Result runJava(LocalCluster cluster, String classpath, String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                findJava17().toString(),
                "-Xmx1g",
                "-cp",
                cluster.getDirectory().resolve("client") + ":" + classpath));
    command.addAll(List.of(arguments));
    return Commands.runCommand(command, Map.of("SPARK_LOCAL_IP", "127.0.0.1"));
  }

  /** Returns the path of a single-file program among the test resources. */
  static String getSourcePath(String fileName) {
    return Path.of("src/test/resources/compatibility", fileName).toAbsolutePath().toString();
  }

  private static Path findJava17() {
    if (System.getenv("JAVA17_HOME") != null) {
      return Path.of(System.getenv("JAVA17_HOME"), "bin/java");
    }
    try (Stream<Path> homes = Files.list(Path.of("/usr/lib/jvm"))) {
      return homes
          .filter(home -> home.getFileName().toString().contains("-17"))
          .map(home -> home.resolve("bin/java"))
          .filter(Files::isExecutable)
          .findFirst()
          .orElseThrow(() -> new IllegalStateException("JDK 17 was not found; set JAVA17_HOME"));
    } catch (IOException e) {
      throw new UncheckedIOException("JDK 17 was not found; set JAVA17_HOME", e);
    }
  }
}
