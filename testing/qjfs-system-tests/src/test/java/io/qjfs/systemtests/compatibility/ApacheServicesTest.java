package io.qjfs.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.Polling;
import io.qjfs.harness.PortRange;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.util.VersionInfo;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Apache's HttpFS and DistCp, each through a kill of the active. */
@Timeout(900)
class ApacheServicesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int COPIED_FILE_COUNT = 30;
  private static final byte[] DATA = new byte[3 * BLOCK_BYTES];

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static java.nio.file.Path directory;

  @AutoClose private static LocalCluster cluster;
  private static String classpath;
  @AutoClose private DistributedFileSystem fileSystem;

  @BeforeAll
  static void startCluster() throws IOException {
    new Random(1).nextBytes(DATA);
    classpath =
        ExternalPrograms.resolveClasspath(
            directory,
            Arrays.stream(new String[] {"hdfs-httpfs", "distcp", "client"})
                .map(
                    name ->
                        "org.apache.hadoop:hadoop-%s:%s".formatted(name, VersionInfo.getVersion()))
                .toArray(String[]::new));
    cluster =
        LocalCluster.newBuilder(directory.resolve("cluster"))
            .addArguments("--data-nodes", "1")
            .setConfig("storage.heartbeat-interval", "1s")
            .setConfig(
                "security.proxy-users." + System.getProperty("user.name"),
                "{users: [alice], networks: [127.0.0.1/32]}")
            .start();
  }

  @BeforeEach
  void restartKilledServer() throws IOException {
    cluster.startAllNodes();
    cluster.waitUntilHealthy();
    fileSystem = cluster.openFileSystem();
  }

  @Test
  void httpFsServesAWebHdfsClient() throws Exception {
    Path home = new Path("/user/alice");
    Path file = new Path(home, "uploaded");
    Path renamed = new Path(home, "renamed");
    fileSystem.mkdirs(home);
    fileSystem.setOwner(home, "alice", null);
    try (PortRange ports = PortRange.reserveFreeRange()) {
      int port = ports.getBasePort();
      Process server = startHttpFs(port);
      URI address = URI.create("webhdfs://127.0.0.1:" + port);
      try (FileSystem web = FileSystem.newInstance(address, new Configuration(), "alice")) {
        Polling.waitUntil("HttpFS", TIMEOUT, () -> !server.isAlive() || isListening(port));
        try (var output = web.create(file, false, 4096, (short) 1, BLOCK_BYTES)) {
          output.write(DATA, 0, BLOCK_BYTES);
          output.flush();
          Polling.waitUntil("the start of the upload", TIMEOUT, () -> fileSystem.exists(file));
          cluster.killNode(cluster.waitForActive());
          output.write(DATA, BLOCK_BYTES, DATA.length - BLOCK_BYTES);
        }

        assertThat(web.rename(file, renamed)).isTrue();
        assertThat(web.listStatus(home)).extracting(FileStatus::getOwner).containsExactly("alice");
        assertContent(web, renamed, DATA.length);
        assertContent(fileSystem, renamed, DATA.length);
        assertThat(web.delete(renamed, false)).isTrue();
        assertThat(fileSystem.listStatus(home)).isEmpty();
      } finally {
        server.destroyForcibly().waitFor();
      }
    }
  }

  private static Process startHttpFs(int port) throws IOException {
    var home = Files.createDirectory(directory.resolve("httpfs"));
    var settings = new Configuration(false);
    settings.set("httpfs.http.hostname", "127.0.0.1");
    settings.setInt("httpfs.http.port", port);
    settings.set("httpfs.hadoop.config.dir", cluster.getDirectory().resolve("client").toString());
    try (var output = Files.newOutputStream(home.resolve("httpfs-site.xml"))) {
      settings.writeXml(output);
    }
    Files.writeString(home.resolve("httpfs-signature.secret"), "test");
    return new ProcessBuilder(
            ExternalPrograms.createJavaCommand(
                cluster,
                home + ":" + classpath,
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "-Dhttpfs.home.dir=" + home,
                "-Dhttpfs.config.dir=" + home,
                "-Dhttpfs.log.dir=" + home,
                "-Dhttpfs.temp.dir=" + home,
                "org.apache.hadoop.fs.http.server.HttpFSServerWebServer"))
        .redirectErrorStream(true)
        .redirectOutput(home.resolve("output.log").toFile())
        .start();
  }

  private static boolean isListening(int port) throws IOException {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (ConnectException _) {
      return false;
    }
  }

  @Test
  void distCpCopiesContentAndAttributes() throws Exception {
    for (int index = 0; index < COPIED_FILE_COUNT; index++) {
      Path file = new Path("/source/" + index);
      writeFile(file, index * 50_000);
      fileSystem.setOwner(file, "alice", "lab");
      fileSystem.setPermission(file, new FsPermission("640"));
    }
    var job = startDistCp("-prbugpt /source /target");

    ExternalClientsTest.killActiveOnceCreated(cluster, "/target", job);

    job.get().getOutputOrThrow();
    assertThat(fileSystem.listStatus(new Path("/target"))).hasSize(COPIED_FILE_COUNT);
    for (FileStatus source : fileSystem.listStatus(new Path("/source"))) {
      Path target = new Path("/target", source.getPath().getName());
      assertContent(fileSystem, target, (int) source.getLen());
      assertThat(fileSystem.getFileStatus(target))
          .returns("alice", FileStatus::getOwner)
          .returns(source.getPermission(), FileStatus::getPermission)
          .returns(source.getModificationTime(), FileStatus::getModificationTime);
    }
  }

  @Test
  void distCpAppliesTheDifferenceOfTwoSnapshots() throws Exception {
    Path source = new Path("/primary");
    Path target = new Path("/replica");
    for (Path root : List.of(source, target)) {
      for (String name :
          List.of("kept", "deleted", "appended", "truncated", "x", "y", "a/b/file", "out/file")) {
        writeFile(new Path(root, name), 100_000 * name.length());
      }
      fileSystem.allowSnapshot(root);
      fileSystem.createSnapshot(root, "first");
    }
    long movedFileId = getFileId(new Path(target, "a/b/file"));
    fileSystem.delete(new Path(source, "deleted"), false);
    try (var output = fileSystem.append(new Path(source, "appended"))) {
      output.write(DATA, 800_000, BLOCK_BYTES);
    }
    fileSystem.truncate(new Path(source, "truncated"), 1000);
    Polling.waitUntil(
        "the truncation", TIMEOUT, () -> fileSystem.isFileClosed(new Path(source, "truncated")));
    writeFile(new Path("/primary/y"), 7);
    writeFile(new Path("/incoming/file"), 11);
    for (String move :
        List.of("x swap", "y x", "swap y", "a/b b", "a b/a", "out /outgoing", "/incoming in")) {
      String[] names = move.split(" ", -1);
      assertThat(fileSystem.rename(new Path(source, names[0]), new Path(source, names[1])))
          .isTrue();
    }
    for (int index = 0; index < COPIED_FILE_COUNT; index++) {
      writeFile(new Path(source, "b/a/new/" + index), index * 1000);
    }
    Path snapshot = fileSystem.createSnapshot(source, "second");
    fileSystem.delete(new Path(source, "b"), true);

    var job = startDistCp("-pb -update -diff first second /primary /replica");
    ExternalClientsTest.killActiveOnceCreated(cluster, "/replica/b/a/new", job);

    job.get().getOutputOrThrow();
    Map<String, Long> lengths = listLengths(target);
    assertThat(lengths).hasSize(COPIED_FILE_COUNT + 7).isEqualTo(listLengths(snapshot));
    for (var file : lengths.entrySet()) {
      assertContent(fileSystem, new Path(target + file.getKey()), file.getValue().intValue());
    }
    assertThat(getFileId(new Path(target, "b/file")))
        .as("ID of a file that was moved, not copied")
        .isEqualTo(movedFileId);
  }

  private void writeFile(Path path, int length) throws IOException {
    try (var output = fileSystem.create(path, true, 4096, (short) 1, BLOCK_BYTES)) {
      output.write(DATA, 0, length);
    }
  }

  private long getFileId(Path path) throws IOException {
    return ((HdfsFileStatus) fileSystem.getFileStatus(path)).getFileId();
  }

  /** Returns the length of each file, by its path below {@code root}. */
  private Map<String, Long> listLengths(Path root) throws IOException {
    Map<String, Long> lengths = new TreeMap<>();
    for (var files = fileSystem.listFiles(root, true); files.hasNext(); ) {
      FileStatus file = files.next();
      lengths.put(
          file.getPath().toUri().getPath().substring(root.toUri().getPath().length()),
          file.getLen());
    }
    return lengths;
  }

  private static CompletableFuture<Commands.Result> startDistCp(String arguments) {
    Stream<String> command =
        Stream.of(
            "--add-opens=java.base/java.lang=ALL-UNNAMED",
            "org.apache.hadoop.tools.DistCp",
            "-Dmapreduce.framework.name=local",
            "-Dhadoop.tmp.dir=" + directory.resolve("job"),
            "-Dmapreduce.jobtracker.staging.root.dir=" + directory.resolve("staging"));
    String[] words =
        Stream.concat(command, Arrays.stream(arguments.split(" "))).toArray(String[]::new);
    return CompletableFuture.supplyAsync(() -> ExternalPrograms.runJava(cluster, classpath, words));
  }

  private static void assertContent(FileSystem reader, Path path, int length) throws IOException {
    try (var input = reader.open(path)) {
      assertThat(Arrays.mismatch(input.readAllBytes(), Arrays.copyOf(DATA, length)))
          .as("first wrong offset of %s", path)
          .isEqualTo(-1);
    }
  }
}
