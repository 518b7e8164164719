package io.qjfs.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.ExpectedFailure;
import io.qjfs.common.config.KerberosConfig.Protection;
import io.qjfs.harness.Commands;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.PrincipalMapper;
import io.qjfs.protocol.auth.SaslAcceptor;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.systemtests.compatibility.ExternalPrograms;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Go library against mock servers. */
@Timeout(300)
class GoClientTest {
  private static Path executable;

  @TempDir private Path directory;
  @AutoClose private final MockServers servers = new MockServers();
  private final List<String> servedUsers = new CopyOnWriteArrayList<>();

  @BeforeAll
  static void buildClient(@TempDir Path buildDirectory) {
    executable = ExternalPrograms.buildGoProgram(buildDirectory, "chmod.go");
  }

  @Test
  void repeatsCallAfterStandbyException() throws IOException {
    assertFailover(call -> call.sendError(new RemoteError(ErrorType.STANDBY, "standby")));
  }

  @ExpectedFailure("setPermission failed")
  void repeatsCallAfterClosedConnection() throws IOException {
    assertFailover(call -> call.getConnection().close());
  }

  @Test
  void authenticatesWithKerberos() throws Exception {
    assertKerberosCall(Protection.AUTHENTICATION);
  }

  @ExpectedFailure("call with protection=PRIVACY: setPermission failed")
  void encryptsCallWithKerberos() throws Exception {
    assertKerberosCall(Protection.PRIVACY);
  }

  private void assertFailover(RpcHandler firstHandler) throws IOException {
    Authentication authentication = Authentication.createSimple(MockServers.GROUPS);
    String firstAddress = startServer(firstHandler, authentication);
    assertCallSucceeds(
        "call with two servers", firstAddress + "," + startServer(this::serveCall, authentication));
  }

  private void assertKerberosCall(Protection protection) throws Exception {
    try (KerberosRealm realm = new KerberosRealm(directory)) {
      var mapper = PrincipalMapper.parseRules(List.of("DEFAULT"), "EXAMPLE.COM");
      var acceptor =
          new SaslAcceptor(
              KerberosRealm.SERVER_PRINCIPAL, realm.keytab, protection, mapper, _ -> null);
      var authentication = new Authentication(MockServers.GROUPS, _ -> false, acceptor, Map.of());
      assertCallSucceeds(
          "call with protection=" + protection.name(),
          startServer(this::serveCall, authentication),
          System.getProperty("java.security.krb5.conf"),
          realm.keytab.toString());
    }
  }

  private String startServer(RpcHandler handler, Authentication authentication) throws IOException {
    return "127.0.0.1:" + servers.startServer(handler, authentication).getPort();
  }

  private void serveCall(RpcCall call) {
    servedUsers.add(call.getCaller().user());
    call.beginReply();
    call.sendReply();
  }

  private void assertCallSucceeds(String description, String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(executable.toString());
    Commands.Result result = Commands.runCommand(command, Map.of());
    assertThat(result.exitCode()).as("%s: %s", description, result.errorOutput()).isZero();
    assertThat(servedUsers).containsExactly("alice");
  }
}
