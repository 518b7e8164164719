package io.qjfs.protocol.server;

import static io.qjfs.protocol.auth.AuthenticationMethod.KERBEROS;
import static io.qjfs.protocol.auth.AuthenticationMethod.SIMPLE;
import static io.qjfs.protocol.auth.AuthenticationMethod.TOKEN;
import static java.util.Objects.requireNonNull;

import io.qjfs.protocol.auth.AuthenticationMethod;
import io.qjfs.protocol.auth.PrincipalMapper;
import io.qjfs.protocol.auth.SaslAcceptor;
import io.qjfs.protocol.auth.TokenMonitor;
import io.qjfs.protocol.auth.TokenVerifier.VerifiedToken;
import io.qjfs.protocol.auth.UserNames;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.util.Base64;
import java.util.Optional;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.AuthorizeCallback;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslException;
import javax.security.sasl.SaslServer;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto.SaslState;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** The SASL negotiation of one connection. Used by one thread at a time. */
final class SaslExchange {
  private final SaslAcceptor acceptor;
  private final boolean simpleAllowed;

  private @Nullable SaslServer server;
  private @Nullable AuthenticationMethod method;
  private @Nullable VerifiedToken token;
  private byte[] tokenIdentifier = {};

  SaslExchange(SaslAcceptor acceptor, boolean simpleAllowed) {
    this.acceptor = acceptor;
    this.simpleAllowed = simpleAllowed;
  }

  /** Returns the reply. May block, so it must not run on an event loop. */
  RpcSaslProto handleMessage(RpcSaslProto message) throws RemoteError {
    try {
      SaslState state = message.getState();
      if (state == SaslState.NEGOTIATE && server == null) {
        return createOffers();
      }
      if (state == SaslState.INITIATE && method == null && message.getAuthsCount() == 1) {
        selectMethod(message.getAuths(0).getMethod());
      } else if (state != SaslState.RESPONSE || method == null) {
        throw new SaslException("unexpected state=" + state);
      }
      return evaluateResponse(message.getToken().toByteArray());
    } catch (SaslException | RuntimeException e) {
      // The JDK's mechanisms throw unchecked exceptions for some malformed tokens.
      throw convertFailure(e);
    }
  }

  private static RemoteError convertFailure(Exception failure) {
    Throwable rootCause = failure;
    while (rootCause.getCause() != null) {
      rootCause = rootCause.getCause();
    }
    return rootCause instanceof RemoteError error
        ? error
        : new RemoteError(
            SaslException.class.getName(), "Authentication failed: " + rootCause.getMessage());
  }

  /** Includes the first token challenge, which saves token clients a round trip. */
  private RpcSaslProto createOffers() throws SaslException {
    server = acceptor.createServer(TOKEN, this::handleCallbacks);
    ByteString challenge = ByteString.copyFrom(server.evaluateResponse(new byte[0]));
    RpcSaslProto.Builder reply =
        RpcSaslProto.newBuilder()
            .setState(SaslState.NEGOTIATE)
            .addAuths(acceptor.getOffer(TOKEN).toBuilder().setChallenge(challenge))
            .addAuths(acceptor.getOffer(KERBEROS));
    if (simpleAllowed) {
      reply.addAuths(acceptor.getOffer(SIMPLE));
    }
    return reply.build();
  }

  private void selectMethod(String name) throws SaslException {
    if (!name.equals(TOKEN.name()) && !name.equals(KERBEROS.name())) {
      throw new SaslException("unsupported method=" + name);
    }
    method = AuthenticationMethod.valueOf(name);
    if (method != TOKEN || server == null) {
      server = acceptor.createServer(method, this::handleCallbacks);
    }
  }

  private RpcSaslProto evaluateResponse(byte[] response) throws SaslException {
    SaslServer current = requireNonNull(server);
    byte[] challenge = current.evaluateResponse(response);
    RpcSaslProto.Builder reply =
        RpcSaslProto.newBuilder()
            .setState(current.isComplete() ? SaslState.SUCCESS : SaslState.CHALLENGE);
    if (challenge != null) {
      reply.setToken(ByteString.copyFrom(challenge));
    }
    return reply.build();
  }

  /** For DIGEST-MD5, the name is the token identifier and the password its secret, in Base64. */
  private void handleCallbacks(Callback[] callbacks) throws SaslException {
    for (Callback callback : callbacks) {
      if (callback instanceof NameCallback name) {
        try {
          tokenIdentifier = Base64.getDecoder().decode(name.getDefaultName());
          token = acceptor.getTokenVerifier().verifyToken(tokenIdentifier);
        } catch (RemoteError e) {
          throw new SaslException("The token was refused", e);
        }
      } else if (callback instanceof PasswordCallback password) {
        byte[] secret = requireNonNull(token).password();
        password.setPassword(Base64.getEncoder().encodeToString(secret).toCharArray());
      } else if (callback instanceof AuthorizeCallback authorize) {
        authorize.setAuthorized(
            authorize.getAuthenticationID().equals(authorize.getAuthorizationID()));
      }
    }
  }

  AuthenticationMethod getMethod() {
    return requireNonNull(method);
  }

  /** Returns the client's principal, or null for a token. Requires a successful exchange. */
  @Nullable String findPrincipal() {
    return method == KERBEROS ? requireNonNull(server).getAuthorizationID() : null;
  }

  /** Returns null unless the client has used a token. Requires a successful exchange. */
  @Nullable TokenMonitor createTokenMonitor() {
    return method == TOKEN ? new TokenMonitor(acceptor, tokenIdentifier) : null;
  }

  /** Returns the layer for auth-int and auth-conf. Requires a successful exchange. */
  Optional<SaslSecurityLayer> createSecurityLayer() {
    SaslServer established = requireNonNull(server);
    return "auth".equals(established.getNegotiatedProperty(Sasl.QOP))
        ? Optional.empty()
        : Optional.of(new SaslSecurityLayer(established));
  }

  /** Combines the authenticated identity with the effective user of the connection context. */
  UserNames resolveNames(UserNames statedNames) throws RemoteError {
    PrincipalMapper mapper = acceptor.getPrincipalMapper();
    String statedUser = mapper.getShortName(statedNames.user());
    if (method == KERBEROS) {
      String user = mapper.getShortName(requireNonNull(server).getAuthorizationID());
      return new UserNames(statedUser.isEmpty() ? user : statedUser, user);
    }
    VerifiedToken verified = requireNonNull(token);
    if (!statedUser.isEmpty() && !statedUser.equals(verified.user())) {
      throw new RemoteError(
          ErrorType.ACCESS_CONTROL,
          "The token belongs to user=" + verified.user() + ", not to user=" + statedUser);
    }
    return new UserNames(verified.user(), verified.realUser());
  }
}
