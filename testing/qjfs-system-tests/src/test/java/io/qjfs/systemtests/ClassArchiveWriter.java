package io.qjfs.systemtests;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.fs.FileUtil;

/** Writes the class data archives that shorten each process start in the system tests. */
final class ClassArchiveWriter {
  private ClassArchiveWriter() {}

  /** Takes the directory of the archives. */
  static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("qjfs-class-archive");
    String launcher = LocalCluster.findQjfsScript().toString();
    String options =
        "-Xms64m -XX:TieredStopAtLevel=1 -XX:DumpLoadedClassList=" + directory.resolve("%p.list");
    try (LocalCluster cluster =
        LocalCluster.newBuilder(directory.resolve("cluster"))
            .addArguments("--journal-servers=1", "--namespace-servers=1", "--data-nodes=1")
            .setEnvironment("QJFS_OPTS", options)
            .start()) {
      Commands.runCommand(
              List.of(launcher, "admin", "checkpoint", "--dir=" + cluster.getDirectory()),
              Map.of("QJFS_OPTS", options))
          .getOutputOrThrow();
    }
    Path classList = Files.write(directory.resolve("classes"), mergeClassLists(directory));
    dumpArchive("journal-server", classList, Path.of(arguments[0], "qjfs-cli.jar.jsa"));
    dumpArchive("storage-sim", classList, Path.of(arguments[0], "qjfs-distribution.jar.jsa"));
    FileUtil.fullyDelete(directory.toFile());
  }

  /** The JVM exits after the dump, so {@code command} selects only its options and class path. */
  private static void dumpArchive(String command, Path classList, Path archive) {
    String options =
        "-Xshare:dump -XX:SharedClassListFile=%s -XX:SharedArchiveFile=%s"
            .formatted(classList, archive);
    Commands.runCommand(
            List.of(LocalCluster.findQjfsScript().toString(), command),
            Map.of("QJFS_OPTS", options))
        .getOutputOrThrow();
  }

  /** Omits what is valid only within one list: IDs, custom loaders and constant pool indexes. */
  private static Set<String> mergeClassLists(Path directory) throws IOException {
    Set<String> lines = new LinkedHashSet<>();
    try (DirectoryStream<Path> classLists = Files.newDirectoryStream(directory, "*.list")) {
      for (Path classList : classLists) {
        Files.readAllLines(classList).stream()
            .filter(line -> !line.contains(" source: ") && !line.startsWith("@cp"))
            .forEach(line -> lines.add(line.replaceFirst(" id: .*", "")));
      }
    }
    return lines;
  }
}
