package io.qjfs.common.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.qjfs.common.Failures;
import io.qjfs.common.tls.MemberRole;
import io.qjfs.common.tls.TlsIdentity;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import javax.security.auth.x500.X500Principal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Serves administration calls to cluster members. A call is {@code POST /v1/PATH} with a JSON body;
 * the reply is JSON or a byte stream. Each call has its own thread, so handlers may block. Handlers
 * can be added at any time. Only administrators may call a path, unless {@link #grantAccess} adds
 * roles.
 */
public final class AdminServer implements AutoCloseable {
  /** For {@link Reply#openBody}: the body ends when the handler returns. */
  public static final long UNKNOWN_LENGTH = -1;

  static final String PATH_PREFIX = "/v1";
  static final String SERVER_ID_HEADER = "Qjfs-Server-Id";
  private static final int MAX_REQUEST_BYTES = 64 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(AdminServer.class);

  /** Computes the reply to a request; both are mapped to JSON. */
  public interface JsonHandler<T> {
    Object handleRequest(T request) throws Exception;
  }

  /** Writes a reply of any length. A failure after {@link Reply#openBody} aborts the connection. */
  public interface StreamHandler<T> {
    void writeReply(T request, Reply reply) throws Exception;
  }

  /** The reply of a {@link StreamHandler}. */
  public interface Reply {
    /** Sends the success status. The handler must then write exactly {@code lengthBytes}. */
    OutputStream openBody(long lengthBytes) throws IOException;
  }

  /** {@code role} may call the handler, as may the granted roles. */
  private record Route(MemberRole role, StreamHandler<InputStream> handler) {}

  private final Map<String, Route> routes = new ConcurrentHashMap<>();
  private final HttpListener server;
  private final TlsIdentity identity;
  private final Map<String, MemberRole[]> grantedRoles = new ConcurrentHashMap<>();

  private AdminServer(InetSocketAddress address, TlsIdentity identity) throws IOException {
    this.identity = identity;
    server =
        new HttpListener(
            address,
            identity.trackContext(
                current -> current.newJdkContext(MemberRole.values()).getSocketFactory()),
            this::handleExchange);
  }

  public static AdminServer start(InetSocketAddress address, TlsIdentity identity)
      throws IOException {
    var adminServer = new AdminServer(address, identity);
    adminServer.server.start();
    return adminServer;
  }

  /**
   * Lets members with one of {@code roles} call {@code path}. Call it before adding the handler.
   */
  public void grantAccess(String path, MemberRole... roles) {
    grantedRoles.put(PATH_PREFIX + path, roles);
  }

  /** Adds a call without arguments, such as {@code /status}. */
  public void addHandler(String path, Callable<?> handler) {
    addHandler(path, Object.class, _ -> requireNonNull(handler.call()));
  }

  public <T> void addHandler(String path, Class<T> requestType, JsonHandler<T> handler) {
    addStreamHandler(
        path,
        requestType,
        (request, reply) -> {
          byte[] json = Json.MAPPER.writeValueAsBytes(handler.handleRequest(request));
          reply.openBody(json.length).write(json);
        });
  }

  public <T> void addStreamHandler(String path, Class<T> requestType, StreamHandler<T> handler) {
    addStreamHandler(path, MemberRole.ADMINISTRATOR, requestType, handler);
  }

  /** {@code role} replaces the administrator. */
  public <T> void addStreamHandler(
      String path, MemberRole role, Class<T> requestType, StreamHandler<T> handler) {
    addBinaryHandler(
        path, role, (body, reply) -> handler.writeReply(parseRequest(body, requestType), reply));
  }

  /** Adds a handler that reads the request body itself. {@code role} replaces the administrator. */
  public void addBinaryHandler(String path, MemberRole role, StreamHandler<InputStream> handler) {
    routes.put(PATH_PREFIX + path, new Route(role, handler));
  }

  public InetSocketAddress getAddress() {
    return server.getAddress();
  }

  @Override
  public void close() {
    server.close();
  }

  private static <T> T parseRequest(InputStream input, Class<T> requestType) throws IOException {
    byte[] body = input.readNBytes(MAX_REQUEST_BYTES + 1);
    if (body.length > MAX_REQUEST_BYTES) {
      throw new AdminException(
          AdminException.BAD_REQUEST, "The request exceeds " + MAX_REQUEST_BYTES + " bytes");
    }
    try {
      return Json.MAPPER.readValue(body, requestType);
    } catch (JacksonException e) {
      throw new AdminException(
          AdminException.BAD_REQUEST, "Invalid request: " + e.getOriginalMessage());
    }
  }

  private void checkAccess(X500Principal subject, String path, MemberRole role) throws IOException {
    if (!identity.hasAnyRole(subject, role)
        && !identity.hasAnyRole(subject, grantedRoles.getOrDefault(path, new MemberRole[0]))) {
      throw new AdminException(
          AdminException.FORBIDDEN,
          "Subject \"%s\" may not call path=%s".formatted(subject.getName(), path));
    }
  }

  private void checkServerId(SocketExchange exchange) throws AdminException {
    String expectedId = exchange.getRequestHeaders().getFirst(SERVER_ID_HEADER);
    if (expectedId != null && !expectedId.equals(identity.getName())) {
      throw new AdminException(
          AdminException.MISDIRECTED_REQUEST,
          "The address of %s leads to %s; check its host and admin-port"
              .formatted(expectedId, identity.getName()));
    }
  }

  private void handleExchange(SocketExchange exchange) throws IOException {
    String path = exchange.getRequestUri().getPath();
    try {
      checkServerId(exchange);
      Route route = routes.get(path);
      if (route == null) {
        throw new AdminException(
            AdminException.NOT_FOUND, "Unknown path, or the server is still starting: " + path);
      }
      checkAccess(exchange.getPeerSubject(), path, route.role());
      route
          .handler()
          .writeReply(
              exchange.getRequestBody(),
              lengthBytes -> {
                // The exchange reads length 0 as chunked encoding and -1 as an empty body.
                exchange.sendResponseHeaders(
                    HttpURLConnection.HTTP_OK, lengthBytes == 0 ? -1 : Math.max(0, lengthBytes));
                return exchange.getResponseBody();
              });
    } catch (Exception e) {
      if (exchange.getResponseCode() == HttpURLConnection.HTTP_OK) {
        // The listener closes the connection, and the client detects the missing bytes.
        throw new IOException("Reply aborted: path=" + path, e);
      }
      Throwable cause = Failures.unwrapFailure(e);
      if (!(cause instanceof AdminException)) {
        LOGGER.warn("Administration call failed: path={}", path, cause);
      }
      exchange.sendResponseHeaders(
          cause instanceof AdminException error
              ? error.getStatusCode()
              : AdminException.INTERNAL_ERROR,
          0);
      exchange.getResponseBody().write(Failures.describeFailure(cause).getBytes(UTF_8));
    }
    exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
    exchange.close();
  }
}
