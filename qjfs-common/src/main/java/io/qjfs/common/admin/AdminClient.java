package io.qjfs.common.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.common.tls.MemberRole;
import io.qjfs.common.tls.TlsIdentity;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Calls any {@link AdminServer} of the cluster. Thread-safe; connections are pooled. A timeout
 * applies to connecting and to each read. An error reply is thrown as {@link AdminException}.
 */
public final class AdminClient {
  /** A client whose calls all fail. */
  public static final AdminClient DISCONNECTED = new AdminClient();

  private static final int MAX_CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_REPLY_BYTES = 16 << 20;

  private final @Nullable Supplier<SSLSocketFactory> socketFactory;
  private final Supplier<List<ServerConfig>> servers;

  private AdminClient() {
    socketFactory = null;
    servers = List::of;
  }

  public AdminClient(TlsIdentity identity) {
    this(identity, MemberRole.NAMESPACE_SERVER, MemberRole.JOURNAL_SERVER);
  }

  /** Creates a client that calls only servers with one of {@code serverRoles}. */
  public AdminClient(TlsIdentity identity, MemberRole... serverRoles) {
    this(identity, List::of, serverRoles);
  }

  /**
   * Creates a client whose calls to a configured address are refused by any other server, so that
   * two addresses that lead to one server do not count as two.
   */
  public AdminClient(ClusterConfig config, TlsIdentity identity) {
    this(() -> config, identity);
  }

  /** Like {@link #AdminClient(ClusterConfig, TlsIdentity)}, for addresses that can change. */
  public AdminClient(Supplier<ClusterConfig> config, TlsIdentity identity) {
    this(
        identity,
        () -> config.get().getServers(),
        MemberRole.NAMESPACE_SERVER,
        MemberRole.JOURNAL_SERVER);
  }

  private AdminClient(
      TlsIdentity identity, Supplier<List<ServerConfig>> servers, MemberRole... serverRoles) {
    this.socketFactory =
        identity.trackContext(current -> current.newJdkContext(serverRoles).getSocketFactory());
    this.servers = servers;
  }

  /** Makes a call without arguments. */
  public <T> T call(InetSocketAddress address, String path, Class<T> replyType, Duration timeout)
      throws IOException {
    return call(address, path, Map.of(), replyType, timeout);
  }

  public <T> T call(
      InetSocketAddress address, String path, Object request, Class<T> replyType, Duration timeout)
      throws IOException {
    try (InputStream input = openStream(address, path, request, timeout)) {
      return Json.MAPPER.readValue(input.readNBytes(MAX_REPLY_BYTES), replyType);
    } catch (JacksonException e) {
      throw new IOException(
          "Invalid reply: address=%s, path=%s: %s".formatted(address, path, e.getOriginalMessage()),
          e);
    }
  }

  /**
   * Calls a stream handler. Reading throws if the connection closes before the announced length.
   */
  public InputStream openStream(
      InetSocketAddress address, String path, Object request, Duration timeout) throws IOException {
    return sendRequest(
        address, path, "application/json", Json.MAPPER.writeValueAsBytes(request), timeout);
  }

  /** Calls a handler that was added with {@link AdminServer#addBinaryHandler}. */
  public InputStream sendBytes(
      InetSocketAddress address, String path, byte[] body, Duration timeout) throws IOException {
    return sendRequest(address, path, "application/octet-stream", body, timeout);
  }

  private InputStream sendRequest(
      InetSocketAddress address, String path, String contentType, byte[] body, Duration timeout)
      throws IOException {
    if (socketFactory == null) {
      throw new IOException("The client is disconnected: address=" + address);
    }
    URI uri =
        URI.create(
            "https://"
                + NetUtil.toSocketAddressString(address.getHostString(), address.getPort())
                + AdminServer.PATH_PREFIX
                + path);
    HttpsURLConnection connection = (HttpsURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setSSLSocketFactory(socketFactory.get());
    // The trust manager authenticates the peer by cluster membership instead of by host name.
    connection.setHostnameVerifier((_, _) -> true);
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(Math.clamp(timeout.toMillis(), 1, MAX_CONNECT_TIMEOUT_MILLIS));
    connection.setReadTimeout(Math.clamp(timeout.toMillis(), 1, Integer.MAX_VALUE));
    connection.setRequestProperty("Content-Type", contentType);
    for (ServerConfig server : servers.get()) {
      if (server.isAdminAddress(address)) {
        connection.setRequestProperty(AdminServer.SERVER_ID_HEADER, server.id());
      }
    }
    connection.setDoOutput(true);
    // Streaming mode also prevents the JDK from sending the request a second time.
    connection.setFixedLengthStreamingMode(body.length);
    try (OutputStream output = connection.getOutputStream()) {
      output.write(body);
    }
    int statusCode = connection.getResponseCode();
    if (statusCode != HttpURLConnection.HTTP_OK) {
      try (InputStream error = connection.getErrorStream()) {
        throw new AdminException(
            statusCode,
            error == null
                ? "HTTP status " + statusCode
                : new String(error.readNBytes(MAX_REPLY_BYTES), UTF_8));
      }
    }
    return connection.getInputStream();
  }
}
