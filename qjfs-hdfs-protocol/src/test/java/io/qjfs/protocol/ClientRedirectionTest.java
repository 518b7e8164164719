package io.qjfs.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientRedirectionTest {
  private static final List<Integer> CONNECTIONS = IntStream.range(0, 100).boxed().toList();

  private final ClientRedirection redirection = new ClientRedirection();

  @Test
  void redirectsEveryClientThatReturnsQuickly() {
    assertThat(countRedirectedClients(ClientRedirection.MAX_RETURN_NANOS))
        .isEqualTo(CONNECTIONS.size());
  }

  @Test
  void stopsAfterFewClientsWithLongBackoff() {
    assertThat(countRedirectedClients(ClientRedirection.MAX_RETURN_NANOS + 1))
        .isEqualTo(ClientRedirection.MIN_ABSENT_LIMIT);
  }

  @Test
  void redirectsConnectionOnceWhenDue() {
    redirection.start(CONNECTIONS, 0, 1000);

    assertThat(redirection.tryRedirect(50, 0, 499)).isFalse();
    assertThat(redirection.tryRedirect(50, 0, 500)).isTrue();
    assertThat(redirection.tryRedirect(50, 0, 501)).isFalse();
  }

  private int countRedirectedClients(long returnNanos) {
    redirection.start(CONNECTIONS, 0, 0);
    int redirectedCount = 0;
    for (Integer connection : CONNECTIONS) {
      if (redirection.tryRedirect(connection, 0, redirectedCount * returnNanos)) {
        redirectedCount++;
        assertThat(redirection.tryRedirect(connection, 2, redirectedCount * returnNanos)).isFalse();
      }
    }
    return redirectedCount;
  }
}
