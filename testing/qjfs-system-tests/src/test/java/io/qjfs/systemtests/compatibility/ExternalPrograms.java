package io.qjfs.systemtests.compatibility;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.systemtests.InstalledPrograms;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** Builds and runs Go programs, and Java programs whose libraries conflict with this build's. */
public final class ExternalPrograms {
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
    return Commands.runCommand(
        createJavaCommand(cluster, classpath, arguments), Map.of("SPARK_LOCAL_IP", "127.0.0.1"));
  }

  static List<String> createJavaCommand(
      LocalCluster cluster, String classpath, String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                findJava17Home().resolve("bin/java").toString(),
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                cluster.getDirectory().resolve("client") + ":" + classpath));
    command.addAll(List.of(arguments));
    return command;
  }

  /** Compiles a test resource against Debian's Go library, and returns the executable. */
  public static Path buildGoProgram(Path workDirectory, String fileName) {
    InstalledPrograms.assumeInstalled("go");
    String goPath = "/usr/share/gocode";
    Assumptions.assumeTrue(
        Files.exists(Path.of(goPath, "src/github.com/colinmarc/hdfs")),
        "golang-github-colinmarc-hdfs-dev is not installed");
    Path executable = workDirectory.resolve(fileName + ".out");
    Commands.runCommand(
            List.of("go", "build", "-o", executable.toString(), getSourcePath(fileName)),
            Map.of(
                "GO111MODULE",
                "off",
                "GOPATH",
                goPath,
                "GOCACHE",
                System.getProperty("user.home") + "/.cache/go-build"))
        .getOutputOrThrow();
    return executable;
  }

  /** Returns the path of a single-file program among the test resources. */
  static String getSourcePath(String fileName) {
    return Path.of("src/test/resources/compatibility", fileName).toAbsolutePath().toString();
  }

  /** Skips the calling test if JDK 17 is not installed. */
  static Path findJava17Home() {
    if (System.getenv("JAVA17_HOME") != null) {
      return Path.of(System.getenv("JAVA17_HOME"));
    }
    return Stream.ofNullable(new File("/usr/lib/jvm").listFiles())
        .flatMap(Stream::of)
        .map(File::toPath)
        .filter(home -> home.getFileName().toString().contains("-17"))
        .filter(home -> Files.isExecutable(home.resolve("bin/javac")))
        .findFirst()
        .orElseGet(() -> Assumptions.abort("JDK 17 was not found; set JAVA17_HOME"));
  }
}
