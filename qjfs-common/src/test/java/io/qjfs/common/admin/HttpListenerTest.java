package io.qjfs.common.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HttpListenerTest {
  private final List<Socket> sockets = new ArrayList<>();
  private HttpListener listener;

  @BeforeEach
  void startListener() throws IOException {
    listener =
        new HttpListener(
            new InetSocketAddress("127.0.0.1", 0),
            null,
            exchange -> {
              String path = exchange.getRequestUri().getPath();
              exchange.sendResponseHeaders(200, 0);
              exchange.sendBody(new byte[0]);
              exchange.sendBody(path.getBytes(UTF_8));
              if (path.equals("/failure")) {
                throw new IOException(path);
              }
              exchange.close();
            });
    listener.start();
  }

  @AfterEach
  void closeSockets() {
    CloseHelper.quietCloseAll(sockets);
    listener.close();
  }

  private Socket sendText(String text) throws IOException {
    sockets.add(new Socket("127.0.0.1", listener.getAddress().getPort()));
    sockets.getLast().setSoTimeout(20_000);
    sockets.getLast().getOutputStream().write(text.getBytes(UTF_8));
    return sockets.getLast();
  }

  private String fetchPath(String path) throws IOException {
    try (InputStream body =
        URI.create("http://127.0.0.1:" + listener.getAddress().getPort() + path)
            .toURL()
            .openStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  @Test
  void closesTheOldestOfManyIdleConnectionsForANewOne() throws IOException {
    for (int index = 0; index < 600; index++) {
      sendText("");
      if (index >= HttpListener.MAX_CONNECTIONS) {
        assertThat(sockets.get(index - HttpListener.MAX_CONNECTIONS).getInputStream().read())
            .isEqualTo(-1);
      }
    }
    assertThat(fetchPath("/ready")).isEqualTo("/ready");
  }

  @Test
  void answersBesideIncompleteRequestsAndUnreadResponses() throws IOException {
    for (String text : List.of("GET / HT", "GET / HTTP/1.1\r\n\r\n")) {
      for (int index = 0; index < 2 * HttpListener.MAX_CONNECTIONS; index++) {
        sendText(text);
      }
      assertThat(fetchPath("/ready")).isEqualTo("/ready");
    }
  }

  @Test
  void clientNoticesAnAbortedResponse() {
    assertThatIOException().isThrownBy(() -> fetchPath("/failure"));
  }

  @Test
  void refusesMalformedAndOversizedRequests() throws IOException {
    for (String text :
        List.of(
            "GET\r\n",
            "GET /% HTTP/1.1\r\n",
            "GET / HTTP/1.1\r\nHost\r\n",
            "a".repeat(SocketExchange.MAX_HEAD_BYTES + 1))) {
      assertThat(sendText(text).getInputStream().readAllBytes())
          .asString(UTF_8)
          .startsWith("HTTP/1.1 400");
    }
  }
}
