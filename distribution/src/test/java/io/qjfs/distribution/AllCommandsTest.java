package io.qjfs.distribution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.CheckpointTransfer;
import io.qjfs.checkpoint.DiskPriority;
import io.qjfs.cli.QjfsCommand;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.tls.MemberRole;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.harness.PortRange;
import io.qjfs.server.checkpoint.JournalIdFile;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.NamespaceServerStatus;
import io.qjfs.server.status.ProcessStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class AllCommandsTest {
  private final StringWriter errorOutput = new StringWriter();

  @TempDir Path directory;

  private int runCommand(String... arguments) {
    return QjfsCommand.createCommandLine(arguments[0], AllCommands.getCommands())
        .setErr(new PrintWriter(errorOutput))
        .execute(arguments);
  }

  private String writeConfig(String bindHost) throws IOException {
    return "--config="
        + Files.writeString(
            directory.resolve("qjfs.yaml"),
            """
            cluster-id: test
            namespace-servers: [{id: ns1, host: 127.0.0.1, bind-host: %s, data-directory: ns1}]
            journal-servers: [{id: jn1, host: 127.0.0.1, data-directory: jn1}]
            """
                .formatted(bindHost));
  }

  private static void checkExamples(CommandLine parent) {
    parent
        .getSubcommands()
        .forEach(
            (name, command) -> {
              if (!name.equals("help")) {
                assertThat(command.getUsageMessage())
                    .containsPattern("(?s)Examples?:.*" + command.getCommandSpec().qualifiedName());
                checkExamples(command);
              }
            });
  }

  @Test
  void showsExampleInHelpOfEveryCommand() {
    checkExamples(QjfsCommand.createCommandLine("", AllCommands.getCommands()));
  }

  @Test
  void refusesSimpleAuthenticationBeyondLoopback() throws IOException {
    assertThat(runCommand("namespace-server", writeConfig("0.0.0.0"), "--id=ns1"))
        .isEqualTo(ExitCodes.USAGE);
    assertThat(errorOutput.toString()).contains("security.trusted-networks").hasLineCount(1);
  }

  @Test
  void reportsCertificatesThatExpireSoon() throws IOException {
    String config = writeConfig("127.0.0.1");
    assertThat(runCommand("certificates", "generate", config, "--days=29")).isZero();
    assertThat(runCommand("certificates", "check", config)).isEqualTo(ExitCodes.CHECK_FAILED);
    assertThat(runCommand("certificates", "generate", config, "--renew")).isZero();
    assertThat(runCommand("certificates", "check", config, "--json")).isZero();
  }

  @Test
  void warnsWhenRootWritesIntoDirectoryOfAnotherUser() throws IOException {
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can change an owner");
    String config = writeConfig("127.0.0.1");
    assertThat(runCommand("certificates", "generate", config)).isZero();
    assertThat(errorOutput.toString()).isEmpty();

    Files.setOwner(
        directory,
        directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
    assertThat(runCommand("certificates", "generate", config, "--renew")).isZero();
    assertThat(errorOutput.toString()).contains("chown -R nobody " + directory.resolve("tls"));
  }

  @Test
  void doesNotOverwriteDataOrClientConfiguration() throws IOException {
    String config = writeConfig("127.0.0.1");
    Path file =
        Files.writeString(
            Files.createDirectory(directory.resolve("jn1")).resolve("core-site.xml"), "content");
    assertThat(runCommand("format", config, "--id=ns1", "--id=jn1")).isEqualTo(ExitCodes.FAILURE);
    assertThat(runCommand("client-config", config, "--output=" + file.getParent()))
        .isEqualTo(ExitCodes.FAILURE);
    assertThat(errorOutput.toString()).contains("not empty", "--force");
    assertThat(file).hasContent("content");
    assertThat(directory.resolve("ns1")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "jn1, journal/state-0",
    "jn1, journal/state-1",
    "jn1, journal/state-0 journal/state-1",
    "jn1, VERSION",
    "ns1, VERSION",
    "ns1, journal-id"
  })
  void inspectReportsZeroedMetadataFiles(String serverId, String fileNames) throws IOException {
    String config = writeConfig("127.0.0.1");
    assertThat(runCommand("certificates", "generate", config)).isZero();
    assertThat(runCommand("format", config, "--id=ns1", "--id=jn1")).isZero();
    try (var reader = CheckpointReader.open(directory.resolve("ns1/checkpoints/checkpoint-0"))) {
      new JournalIdFile(directory.resolve("ns1"))
          .storeId(reader.getInfo().identity().journalId().assignNonce(new SplittableRandom(1)));
    }
    Path dataDirectory = directory.resolve(serverId);
    assertThat(runCommand("inspect", dataDirectory.toString())).isZero();

    for (String fileName : fileNames.split(" ", -1)) {
      Path file = dataDirectory.resolve(fileName);
      Files.write(file, new byte[(int) Files.size(file)]);
    }
    assertThat(runCommand("inspect", dataDirectory.toString())).isEqualTo(ExitCodes.CHECK_FAILED);
  }

  @Test
  void doesNotFormatWhileALoadingServerHasACheckpointOfTheCluster() throws IOException {
    try (PortRange ports = PortRange.reserveFreeRange()) {
      String config = writeConfig("127.0.0.1, admin-port: " + ports.getBasePort());
      assertThat(runCommand("certificates", "generate", config)).isZero();
      ClusterConfig cluster = ClusterConfig.load(directory.resolve("qjfs.yaml"));
      TlsIdentity identity = TlsIdentity.load(cluster, "ns1");
      var repository = CheckpointRepository.open(directory.resolve("checkpoints"), "test");
      try (var writer =
          repository.createWriter(7, ClusterIdentity.LEGACY, DiskPriority.FOREGROUND)) {
        writer.commit(1);
      }
      var process = new ProcessStatus(1, Long.MAX_VALUE, Long.MAX_VALUE, 0, false, 0, null);
      var status =
          new NamespaceServerStatus(
              "ns1",
              NamespaceServerStatus.State.LOADING,
              "loading",
              null,
              null,
              0,
              0,
              null,
              null,
              null,
              List.of(),
              List.of(),
              null,
              process);
      try (AdminServer server =
          AdminServer.start(cluster.getServer("ns1").getAdminAddress(), identity)) {
        server.grantAccess(AdminApi.STATUS_PATH, MemberRole.JOURNAL_SERVER);
        server.addHandler(AdminApi.STATUS_PATH, () -> status);
        new CheckpointTransfer(repository, new AdminClient(identity)).addHandlers(server, 1);
        assertThat(runCommand("format", config, "--id=jn1")).isEqualTo(ExitCodes.FAILURE);
      }
    }
    assertThat(errorOutput.toString()).contains("ns1 holds its data through txid 7");
  }

  @Test
  void inspectDoesNotOpenLostAndFound() throws IOException {
    String config = writeConfig("127.0.0.1");
    Path lostAndFound = Files.createDirectories(directory.resolve("ns1/lost+found"));
    Files.writeString(lostAndFound.resolve("checkpoint-1"), "damaged");
    assertThat(runCommand("certificates", "generate", config)).isZero();
    assertThat(runCommand("format", config, "--id=ns1")).isZero();
    assertThat(runCommand("inspect", directory.resolve("ns1").toString())).isZero();
  }

  @Test
  void doesNotFormatClusterOnPortsOfAnotherOne() throws IOException {
    try (PortRange ports = PortRange.reserveFreeRange();
        var _ = new ServerSocket(ports.getBasePort() + 30, 1, InetAddress.getLoopbackAddress())) {
      assertThat(
              runCommand(
                  "cluster", "start", "--dir=" + directory, "--base-port=" + ports.getBasePort()))
          .isEqualTo(ExitCodes.FAILURE);
    }
    assertThat(errorOutput.toString()).contains("--base-port");
    assertThat(directory.resolve("qjfs.yaml")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--journal-servers=2",
        "--base-port=65500",
        "--generate-scale=-1",
        "--set=journal.unknown=1"
      })
  void rejectsInvalidClusterOptionBeforeFormatting(String option) {
    try (PortRange ports = PortRange.reserveFreeRange()) {
      List<String> arguments =
          new ArrayList<>(List.of("cluster", "start", "--dir=" + directory, option));
      if (!option.startsWith("--base-port")) {
        arguments.add("--base-port=" + ports.getBasePort());
      }
      assertThat(runCommand(arguments.toArray(String[]::new))).isEqualTo(ExitCodes.USAGE);
    }
    assertThat(directory.resolve("qjfs.yaml")).doesNotExist();
  }
}
