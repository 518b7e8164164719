package io.qjfs.protocol.client;

import io.qjfs.protocol.auth.SaslFactories;
import java.io.IOException;
import java.util.Base64;
import java.util.Map;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.RealmCallback;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClient;
import javax.security.sasl.SaslClientFactory;
import javax.security.sasl.SaslException;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto.SaslAuth;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto.SaslState;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** The client's side of one DIGEST-MD5 exchange, for the protection {@code authentication}. */
final class TokenHandshake {
  static final RpcSaslProto FIRST_MESSAGE =
      RpcSaslProto.newBuilder().setState(SaslState.NEGOTIATE).build();

  private static final String MECHANISM = "DIGEST-MD5";
  private static final SaslClientFactory FACTORY = SaslFactories.findClientFactory(MECHANISM);

  private final TokenProto token;
  private @Nullable SaslClient client;

  TokenHandshake(TokenProto token) {
    this.token = token;
  }

  /** Returns the next message to send, or null once both sides are authenticated. */
  @Nullable RpcSaslProto handleMessage(RpcSaslProto message) throws IOException {
    if (client == null && message.getState() == SaslState.NEGOTIATE) {
      return answerChallenge(
          message.getAuthsList().stream()
              .filter(offer -> offer.getMechanism().equals(MECHANISM))
              .findFirst()
              .orElseThrow(() -> new SaslException("The server does not offer " + MECHANISM)));
    }
    if (client == null || message.getState() != SaslState.SUCCESS) {
      throw new SaslException("Unexpected SASL state=" + message.getState());
    }
    client.evaluateChallenge(message.getToken().toByteArray());
    return null;
  }

  private RpcSaslProto answerChallenge(SaslAuth offer) throws SaslException {
    client =
        FACTORY.createSaslClient(
            new String[] {MECHANISM},
            null,
            offer.getProtocol(),
            offer.getServerId(),
            Map.of(Sasl.QOP, "auth"),
            this::handleCallbacks);
    byte[] response = client.evaluateChallenge(offer.getChallenge().toByteArray());
    return RpcSaslProto.newBuilder()
        .setState(SaslState.INITIATE)
        .setToken(ByteString.copyFrom(response))
        .addAuths(offer.toBuilder().clearChallenge())
        .build();
  }

  private void handleCallbacks(Callback[] callbacks) {
    for (Callback callback : callbacks) {
      if (callback instanceof NameCallback name) {
        name.setName(encodeBase64(token.getIdentifier()));
      } else if (callback instanceof PasswordCallback password) {
        password.setPassword(encodeBase64(token.getPassword()).toCharArray());
      } else if (callback instanceof RealmCallback realm) {
        realm.setText(realm.getDefaultText());
      }
    }
  }

  private static String encodeBase64(ByteString bytes) {
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }
}
