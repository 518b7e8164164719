package io.qjfs.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyWarmUpTest {
  @Test
  void scratchPortIsAvailableToListenerButNotToOutgoingConnection(@TempDir Path directory)
      throws IOException {
    try (var ports = new PortReservations();
        var outgoing = new Socket()) {
      int port =
          StandbyWarmUp.createScratchConfig(directory, ports)
              .journalServers()
              .getFirst()
              .journalPort();
      InetAddress loopback = InetAddress.getLoopbackAddress();
      assertThatThrownBy(() -> outgoing.bind(new InetSocketAddress(loopback, port)))
          .isInstanceOf(BindException.class);
      try (var listener = new ServerSocket(port, 1, loopback)) {
        assertThat(listener.getLocalPort()).isEqualTo(port);
      }
    }
  }
}
