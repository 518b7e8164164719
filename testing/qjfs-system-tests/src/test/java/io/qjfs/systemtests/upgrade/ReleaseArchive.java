package io.qjfs.systemtests.upgrade;

import io.qjfs.common.PrivateFiles;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileUtil;

/** The unpacked local cluster of a fixture, with free ports, new certificates and no marks. */
final class ReleaseArchive implements AutoCloseable {
  /** The last two digits of a fixture's port are its offset in the range. */
  private static final Pattern PORT_PATTERN = Pattern.compile("(-port[:=] ?)\\d+(\\d\\d)");

  private final Path directory;
  private final PortRange ports = PortRange.reserveFreeRange();
  private final Path markDirectory = Path.of("/dev/shm/qjfs-" + UUID.randomUUID());

  ReleaseArchive(String name, Path directory) throws IOException {
    this.directory = directory;
    FileUtil.unZip(
        getClass().getResourceAsStream("/releases/" + name + ".zip"), directory.toFile());
    editFile(
        "qjfs.yaml",
        yaml -> replacePorts(yaml).replaceAll("/dev/shm/[\\w-]+", markDirectory.toString()));
    editFile("launcher.properties", this::replacePorts);
    LocalCluster.runQjfs("certificates", "generate", "--dir=" + directory).getOutputOrThrow();
  }

  /** Replaces the data of every server with the fixture's backup. */
  void restoreBackup() throws IOException {
    List<String> arguments = new ArrayList<>(List.of("restore", "--dir=" + directory));
    for (String id : List.of("ns1", "ns2", "jn1", "jn2", "jn3")) {
      PrivateFiles.deleteTree(directory.resolve(id));
      arguments.add("--id=" + id);
    }
    arguments.add(directory.resolve(ReleaseFixture.BACKUP_FILE).toString());
    LocalCluster.runQjfs(arguments.toArray(String[]::new)).getOutputOrThrow();
  }

  void editFile(String name, UnaryOperator<String> edit) throws IOException {
    Path file = directory.resolve(name);
    Files.writeString(file, edit.apply(Files.readString(file)));
  }

  private String replacePorts(String text) {
    return PORT_PATTERN
        .matcher(text)
        .replaceAll(
            match -> match.group(1) + (ports.getBasePort() + Integer.parseInt(match.group(2))));
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      PrivateFiles.deleteTree(markDirectory);
    }
  }
}
