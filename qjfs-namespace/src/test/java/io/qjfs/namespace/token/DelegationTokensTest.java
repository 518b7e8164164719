package io.qjfs.namespace.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.namespace.ClientMethods;
import io.qjfs.namespace.FakeBlockService;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.namespace.memory.MemoryLimits;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.protocol.auth.AuthenticationMethod;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.PrincipalMapper;
import io.qjfs.protocol.auth.TokenVerifier;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.InodeAttributes;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.security.proto.SecurityProtos.GetDelegationTokenRequestProto;
import org.apache.hadoop.security.proto.SecurityProtos.GetDelegationTokenResponseProto;
import org.apache.hadoop.security.proto.SecurityProtos.RenewDelegationTokenRequestProto;
import org.apache.hadoop.security.proto.SecurityProtos.RenewDelegationTokenResponseProto;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DelegationTokensTest {
  private static final Caller ALICE =
      new Caller(
          "alice", Set.of(), InetAddress.getLoopbackAddress(), AuthenticationMethod.KERBEROS, null);

  @AutoClose
  private final NamespaceStore store =
      NamespaceStore.createEmpty(
          1 << 28, BlockListener.NONE, new InodeAttributes("root", "root", 0755, 0, 0));

  private final ClientMethods methods =
      new ClientMethods(
          NamespaceOptions.createDefault("root"),
          new FakeBlockService(),
          new MemoryAdmission(new MemoryLimits(100_000, 0), store, () -> 0, () -> 0),
          null);
  private long timeMillis;
  private CompletableFuture<?> confirmRound = CompletableFuture.completedFuture(null);
  private final TokenVerifier verifier =
      new StoreTokenVerifier(
          store.newReader(), () -> Instant.ofEpochMilli(timeMillis), () -> confirmRound);

  DelegationTokensTest() {
    new DelegationTokens(
            PrincipalMapper.parseRules(List.of(), ""),
            Duration.ofMillis(100),
            Duration.ofMillis(250))
        .registerMethods(methods, methods.getAdmission());
  }

  private CallContext createContext() {
    return methods.newContext().reset(store.getLatestView(), false);
  }

  private byte[] commitChange(Change change) throws RemoteError {
    EditBuilder edit = new EditBuilder().reset(store.getLatestView());
    byte[] outcome = change.plan(createContext(), timeMillis, edit);
    long txid = store.getPublishedTxid() + 1;
    store.apply(edit.getPrimitives());
    store.sealVersion(txid);
    store.publishVersion(txid);
    return outcome;
  }

  private byte[] callMethod(String name, MessageLite.Builder request) throws RemoteError {
    ChangeMethod method = (ChangeMethod) methods.find(Protocols.CLIENT, name);
    return commitChange(method.parse(ALICE, request.build().toByteArray()));
  }

  private TokenProto issueToken() throws Exception {
    var request = GetDelegationTokenRequestProto.newBuilder().setRenewer("alice");
    return GetDelegationTokenResponseProto.parseFrom(callMethod("getDelegationToken", request))
        .getToken();
  }

  private void issueTokens(int tokenCount) throws Exception {
    for (int index = 0; index < tokenCount; index++) {
      issueToken();
    }
  }

  private long renewToken(TokenProto token) throws Exception {
    var request = RenewDelegationTokenRequestProto.newBuilder().setToken(token);
    return RenewDelegationTokenResponseProto.parseFrom(callMethod("renewDelegationToken", request))
        .getNewExpiryTime();
  }

  private void assertRefused(byte[] identifier, ErrorType expectedType) {
    assertThatThrownBy(() -> verifier.verifyToken(identifier))
        .isInstanceOfSatisfying(
            RemoteError.class, error -> assertThat(error.hasType(expectedType)).isTrue());
  }

  @Test
  void rollbackRevokesOnlyEarlierTokensAlthoughTheClockGoesBack() throws Exception {
    timeMillis = 50;
    TokenProto token = issueToken();
    timeMillis = 10;
    EditBuilder edit = new EditBuilder().reset(store.getLatestView());
    TokenRevocation.revokeAllTokens(store.getLatestView(), edit);
    store.apply(edit.getPrimitives());
    TokenProto laterToken = issueToken();

    assertRefused(token.getIdentifier().toByteArray(), ErrorType.INVALID_TOKEN);
    assertThatThrownBy(() -> renewToken(token)).hasMessageContaining("has revoked the token");
    assertThat(verifier.verifyToken(laterToken.getIdentifier().toByteArray()).password())
        .isEqualTo(laterToken.getPassword().toByteArray());
    assertThat(renewToken(laterToken)).isEqualTo(110);
  }

  @Test
  void renewalExtendsATokenUpToItsMaximumLifetime() throws Exception {
    TokenProto token = issueToken();
    byte[] identifier = token.getIdentifier().toByteArray();
    timeMillis = 90;
    assertThat(renewToken(token)).isEqualTo(190);
    timeMillis = 180;
    assertThat(renewToken(token)).isEqualTo(250);
    timeMillis = 249;
    assertThat(verifier.verifyToken(identifier).password())
        .isEqualTo(token.getPassword().toByteArray());
    timeMillis = 250;
    assertRefused(identifier, ErrorType.INVALID_TOKEN);
    assertThatThrownBy(() -> renewToken(token)).hasMessageContaining("expired at");
  }

  @Test
  void onlyAConfirmedActiveRefusesAToken() throws Exception {
    byte[] identifier = issueToken().getIdentifier().toByteArray();
    confirmRound = CompletableFuture.failedFuture(new IllegalStateException());
    assertThat(verifier.verifyToken(identifier).user()).isEqualTo("alice");
    assertRefused(new TokenIdentifier("bob", "", "", 1, 2, 3).toBytes(), ErrorType.STANDBY);
    timeMillis = 100;
    assertRefused(identifier, ErrorType.STANDBY);
  }

  @Test
  void removalKeepsATokenThatWasRenewedAfterTheScan() throws Exception {
    TokenProto expired = issueToken();
    TokenProto renewed = issueToken();
    List<Change> removals =
        methods.collectBackgroundChanges(createContext(), TokenExpiry.SCAN_INTERVAL_MILLIS, 0);
    timeMillis = 90;
    renewToken(renewed);
    timeMillis = 110;
    commitChange(removals.getFirst());
    assertThat(renewToken(renewed)).isEqualTo(210);
    assertThatThrownBy(() -> renewToken(expired)).hasMessageContaining("unknown");
  }

  @Test
  void oneUserCannotTakeAllTokensEvenAfterARecount() throws Exception {
    TokenProto first = issueToken();
    assertThatThrownBy(() -> issueTokens(2000))
        .hasMessageContaining("delegation tokens of user=alice");
    methods.becomeActive(store.getLatestView());
    methods.collectBackgroundChanges(createContext(), 0, 0);
    assertThatThrownBy(() -> issueTokens(50))
        .hasMessageContaining("delegation tokens of user=alice");

    var bob =
        new Caller("bob", Set.of(), ALICE.remoteAddress(), AuthenticationMethod.KERBEROS, null);
    byte[] request =
        GetDelegationTokenRequestProto.newBuilder().setRenewer("bob").build().toByteArray();
    commitChange(
        ((ChangeMethod) methods.find(Protocols.CLIENT, "getDelegationToken")).parse(bob, request));
    assertThat(renewToken(first)).isEqualTo(100);
  }

  @Test
  void refusesMutatedIdentifiers() throws Exception {
    byte[] identifier = issueToken().getIdentifier().toByteArray();
    Random random = new Random(1);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      byte[] mutated = identifier.clone();
      mutated[random.nextInt(mutated.length)] ^= (byte) (1 + random.nextInt(255));
      int length = random.nextBoolean() ? mutated.length : random.nextInt(mutated.length);
      assertRefused(Arrays.copyOf(mutated, length), ErrorType.INVALID_TOKEN);
    }
  }
}
