package io.qjfs.protocol.server;

import static io.qjfs.protocol.TestClient.SASL_PREAMBLE;
import static io.qjfs.protocol.TestClient.concatenateBytes;
import static io.qjfs.protocol.TestClient.encodeCall;
import static io.qjfs.protocol.TestClient.encodeContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.KerberosConfig;
import io.qjfs.common.config.KerberosConfig.Protection;
import io.qjfs.protocol.TestClient;
import io.qjfs.protocol.TestServer;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.ImpersonationRule;
import io.qjfs.protocol.auth.PrincipalMapper;
import io.qjfs.protocol.auth.SaslAcceptor;
import io.qjfs.protocol.auth.TokenVerifier.VerifiedToken;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.RealmCallback;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClient;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto.SaslAuth;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto.SaslState;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Invalid SASL input, which the stock client in the system tests never sends. */
class SaslHandshakeTest {
  private static final byte[] PASSWORD = {1, 2, 3};
  private static final byte[] CALL = encodeCall(1, "hold", new byte[0]);

  @AutoClose private TestServer server;
  private SaslAcceptor acceptor;
  private volatile String realUser = "";
  private volatile boolean isTokenCancelled;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    acceptor =
        new SaslAcceptor(
            "qjfs/host@REALM",
            Files.write(directory.resolve("keytab"), encodeKeytab()),
            Protection.PRIVACY,
            PrincipalMapper.FIRST_COMPONENT,
            _ -> {
              if (isTokenCancelled) {
                throw new RemoteError(ErrorType.INVALID_TOKEN, "cancelled");
              }
              return new VerifiedToken("alice", realUser, PASSWORD);
            });
    server =
        new TestServer(
            RpcLimits.DEFAULT,
            new Authentication(TestServer.GROUPS, _ -> false, acceptor, Map.of()));
  }

  /** Returns a version 5.2 keytab with one AES-128 key. */
  private static byte[] encodeKeytab() throws IOException {
    ByteArrayOutputStream entry = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(entry);
    output.writeShort(2);
    for (String part : List.of("REALM", "qjfs", "host")) {
      output.writeUTF(part);
    }
    output.write(HexFormat.of().parseHex("00000001" + "00000000" + "01" + "0011" + "0010"));
    output.write(new byte[16]);
    return concatenateBytes(new byte[] {5, 2, 0, 0, 0, (byte) entry.size()}, entry.toByteArray());
  }

  private static RpcSaslProto createMessage(SaslState state, String method, byte[] token) {
    return RpcSaslProto.newBuilder()
        .setState(state)
        .addAuths(SaslAuth.newBuilder().setMethod(method).setMechanism(""))
        .setToken(ByteString.copyFrom(token))
        .build();
  }

  private static byte[] encodeSasl(SaslState state, String method, byte... token) {
    return TestClient.encodeFrame(-33, createMessage(state, method, token).toByteArray());
  }

  private static SaslClient createMechanism() throws IOException {
    return Sasl.createSaslClient(
        new String[] {"DIGEST-MD5"},
        null,
        "",
        "default",
        Map.of(Sasl.QOP, "auth-conf"),
        callbacks -> {
          for (Callback callback : callbacks) {
            switch (callback) {
              case NameCallback name -> name.setName("AAAA");
              case PasswordCallback password ->
                  password.setPassword(Base64.getEncoder().encodeToString(PASSWORD).toCharArray());
              default -> ((RealmCallback) callback).setText("default");
            }
          }
        });
  }

  private record Session(TestClient client, SaslClient mechanism) {
    byte[] wrapFrame(byte[] frame) throws IOException {
      return mechanism.wrap(frame, 0, frame.length);
    }

    void sendToken(byte[] token) throws IOException {
      client.sendBytes(encodeSasl(SaslState.WRAP, "", token));
    }
  }

  private Session authenticateWithToken(String statedUser) throws IOException {
    TestClient client =
        server.connect().sendBytes(SASL_PREAMBLE, encodeSasl(SaslState.NEGOTIATE, ""));
    SaslClient mechanism = createMechanism();
    byte[] challenge =
        RpcSaslProto.parseFrom(client.readReply().body()).getAuths(0).getChallenge().toByteArray();
    client.sendBytes(
        encodeSasl(SaslState.INITIATE, "TOKEN", mechanism.evaluateChallenge(challenge)));
    mechanism.evaluateChallenge(
        RpcSaslProto.parseFrom(client.readReply().body()).getToken().toByteArray());
    Session session = new Session(client, mechanism);
    session.sendToken(session.wrapFrame(encodeContext(statedUser, "")));
    return session;
  }

  @Test
  void refusesConnectionsThatSkipAuthentication() throws IOException {
    server.connectAs("root").assertFatal("SIMPLE authentication is not enabled");
    server
        .connect()
        .sendBytes(SASL_PREAMBLE, encodeSasl(SaslState.INITIATE, "SIMPLE"))
        .assertFatal("SIMPLE authentication is not enabled");
    for (SaslState state : List.of(SaslState.SUCCESS, SaslState.RESPONSE, SaslState.WRAP)) {
      server
          .connect()
          .sendBytes(SASL_PREAMBLE, encodeSasl(state, "TOKEN"))
          .assertFatal("unexpected state");
    }
    TestClient client =
        server
            .connect()
            .sendBytes(
                SASL_PREAMBLE,
                encodeSasl(SaslState.NEGOTIATE, ""),
                encodeContext("root", ""),
                CALL);
    client.readReply();
    client.assertFatal("Unexpected callId=-3");
  }

  @Test
  void refusesAnotherUserAndUnprotectedAlteredOrRepeatedFrames() throws Exception {
    authenticateWithToken("root");
    authenticateWithToken("").client.sendBytes(CALL);
    Session altered = authenticateWithToken("");
    byte[] token = altered.wrapFrame(CALL);
    token[20] ^= 1;
    altered.sendToken(token);

    Session repeated = authenticateWithToken("");
    token = repeated.wrapFrame(CALL);
    repeated.sendToken(token);
    assertThat(server.takeHeldCall().getCaller().user()).isEqualTo("alice");
    repeated.sendToken(token);

    server.waitUntil(
        statistics -> statistics.authenticationFailures() == 4 && statistics.receivedCalls() == 1);
  }

  @Test
  void refusesMutatedMechanismTokens() throws Exception {
    RpcSaslProto negotiate = createMessage(SaslState.NEGOTIATE, "", new byte[0]);
    RpcSaslProto offers = new SaslExchange(acceptor, false).handleMessage(negotiate);
    byte[] digestResponse =
        createMechanism().evaluateChallenge(offers.getAuths(0).getChallenge().toByteArray());
    byte[] gssToken =
        HexFormat.of().parseHex("601b06092a864886f71201020201006e0c300aa003020105a10302010e");
    Random random = new Random(1);
    for (int iteration = 0; iteration < 2000; iteration++) {
      boolean usesToken = iteration % 2 == 0;
      byte[] token = CodecTest.mutateBytes(usesToken ? digestResponse : gssToken, random);
      SaslExchange exchange = new SaslExchange(acceptor, false);
      exchange.handleMessage(negotiate);
      assertThatThrownBy(
              () ->
                  exchange.handleMessage(
                      createMessage(SaslState.INITIATE, usesToken ? "TOKEN" : "KERBEROS", token)))
          .isInstanceOf(RemoteError.class);
    }
  }

  private void restartServer(Authentication authentication) throws IOException {
    server.close();
    server = new TestServer(RpcLimits.DEFAULT, authentication);
  }

  @Test
  void acceptsATokenOfAnImpersonatedUserFromAnyAddress() throws Exception {
    restartServer(
        new Authentication(
            TestServer.GROUPS,
            _ -> false,
            acceptor,
            Map.of(
                "hive",
                new ImpersonationRule(Set.of("alice"), Set.of(), _ -> false),
                "oozie",
                new ImpersonationRule(Set.of("bob"), Set.of(), _ -> true))));
    realUser = "hive";
    Session session = authenticateWithToken("");
    session.sendToken(session.wrapFrame(CALL));
    assertThat(server.takeHeldCall().getCaller().realUser()).isEqualTo("hive");

    realUser = "oozie";
    authenticateWithToken("");
    server.waitUntil(statistics -> statistics.authenticationFailures() == 1);
  }

  @Test
  void refusesSimpleAuthenticationAndTokensOnAServicePort() throws Exception {
    restartServer(Authentication.createForServices(TestServer.GROUPS, acceptor, _ -> true));
    server.connectAs("dn/host@REALM").assertFatal("SIMPLE authentication is not enabled");
    Session session = authenticateWithToken("");
    session.sendToken(session.wrapFrame(CALL));
    server.waitUntil(
        statistics -> statistics.authenticationFailures() == 2 && statistics.receivedCalls() == 0);
  }

  @Test
  void acceptsOnlyTheDataNodePrincipalOnAServicePort() throws Exception {
    KerberosConfig kerberos =
        ClusterConfig.parse(
                """
                cluster-id: test
                namespace-servers: [{id: ns1, host: 127.0.0.1}]
                journal-servers: [{id: jn1, host: 127.0.0.1}]
                security:
                  authentication: kerberos
                  kerberos: {principal: qjfs/_HOST@REALM, keytab: keytab}
                """,
                Path.of(""))
            .security()
            .findStorageKerberos()
            .orElseThrow();
    var authentication =
        Authentication.createForServices(
            TestServer.GROUPS, acceptor, kerberos::isDataNodePrincipal);
    InetAddress address = InetAddress.getLoopbackAddress();
    assertThat(authentication.authorizeService("dn/a-1.example@REALM", address).user())
        .isEqualTo("dn/a-1.example@REALM");
    for (String principal :
        List.of(
            "dn@REALM",
            "dn/a@OTHER",
            "dn/a@REALM.OTHER",
            "xdn/a@REALM",
            "dn/a/b@REALM",
            "qjfs/a@REALM")) {
      assertThatThrownBy(() -> authentication.authorizeService(principal, address))
          .hasMessageContaining(principal);
    }
  }

  @Test
  void closesAConnectionWhoseTokenIsCancelled() throws Exception {
    Session session = authenticateWithToken("");
    session.sendToken(session.wrapFrame(CALL));
    server.takeHeldCall();

    isTokenCancelled = true;

    server.waitUntil(statistics -> statistics.openConnections() == 0);
  }
}
