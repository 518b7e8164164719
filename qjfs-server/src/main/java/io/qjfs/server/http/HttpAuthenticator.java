package io.qjfs.server.http;

import com.sun.net.httpserver.Headers;
import io.qjfs.common.admin.SocketExchange;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.SpnegoAcceptor;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Identifies the caller of an HTTP request, with the rules of the client port. Thread-safe. */
public final class HttpAuthenticator {
  public static final String CHALLENGE_HEADER = "WWW-Authenticate";
  private static final String SCHEME = "Negotiate";
  private static final List<String> PROXY_HEADERS = List.of("Forwarded", "X-Forwarded-For", "Via");

  private final Authentication authentication;
  private final @Nullable SpnegoAcceptor spnego;

  public HttpAuthenticator(Authentication authentication, @Nullable SpnegoAcceptor spnego) {
    this.authentication = authentication;
    this.spnego = spnego;
  }

  /**
   * A ticket takes precedence over {@code statedUser}. A refusal sets {@link #CHALLENGE_HEADER} if
   * a ticket would help.
   */
  public CompletableFuture<Caller> authenticateCaller(SocketExchange exchange, String statedUser)
      throws RemoteError {
    Headers headers = exchange.getRequestHeaders();
    InetAddress address = exchange.getRemoteAddress().getAddress();
    String authorization = headers.getFirst("Authorization");
    if (spnego != null && authorization != null && authorization.startsWith(SCHEME)) {
      return spnego.acceptToken(authorization.substring(SCHEME.length()).strip(), address);
    }
    try {
      // A proxy for the status page would lend its trusted address to everyone.
      if (PROXY_HEADERS.stream().anyMatch(headers::containsKey)) {
        throw new RemoteError(
            ErrorType.ACCESS_CONTROL,
            "Simple authentication is not accepted through an HTTP proxy");
      }
      return authentication.authenticateStatedUser(statedUser, address);
    } catch (RemoteError e) {
      if (spnego != null) {
        exchange.getResponseHeaders().set(CHALLENGE_HEADER, SCHEME);
      }
      throw new RemoteError(
          e.getClassName(),
          e.getMessage() + ". Kerberos requires a ticket and security.kerberos.http-principal.");
    }
  }
}
