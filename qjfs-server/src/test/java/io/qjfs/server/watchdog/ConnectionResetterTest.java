package io.qjfs.server.watchdog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The test's process is both the server and the monitor. */
class ConnectionResetterTest {
  private final int[] sockets = Watchdog.createSocketPair();
  private final int senderPid =
      new DescriptorChannel(Arena.global(), sockets[0]).startSender(Arena.global());

  @AutoClose
  private final ServerSocket listener = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());

  @AutoClose private final Socket client = connectClient();
  @AutoClose private final Socket accepted = listener.accept();
  private final Set<Integer> ports = Set.of(listener.getLocalPort());

  ConnectionResetterTest() throws IOException {}

  @AfterEach
  void stopSender() {
    Watchdog.killProcess(senderPid);
    CFunctions.callChecked("close", sockets[0]);
    CFunctions.callChecked("close", sockets[1]);
  }

  /** The listing always contains a closed descriptor: that of the directory itself. */
  @Test
  void resetsListenersAndTheirConnections() {
    assertThat(createResetter(Integer.MAX_VALUE, ports, Set.of()).resetConnections(() -> true))
        .isGreaterThanOrEqualTo(2);

    assertThatThrownBy(() -> client.getInputStream().read()).hasMessageContaining("reset");
    assertThatThrownBy(this::connectClient).isInstanceOf(ConnectException.class);
  }

  @Test
  void resetsAConnectionToAJournalPortOnlyAtAHighDescriptor() throws IOException {
    createResetter(Integer.MAX_VALUE, Set.of(), ports).resetConnections(() -> true);
    assertConnected();

    assertThat(createResetter(0, Set.of(), ports).resetConnections(() -> true)).isEqualTo(1);
    assertThatThrownBy(() -> accepted.getInputStream().read()).hasMessageContaining("reset");
  }

  @Test
  void resetsNothingInASelfTestOrAfterTheServerHasResumed() throws IOException {
    createResetter(0, ports, ports).runSelfTest();
    createResetter(0, ports, ports).resetConnections(() -> false);
    assertConnected();
  }

  private void assertConnected() throws IOException {
    accepted.getOutputStream().write(7);
    assertThat(client.getInputStream().read()).isEqualTo(7);
  }

  private Socket connectClient() throws IOException {
    var socket = new Socket(listener.getInetAddress(), listener.getLocalPort());
    socket.setSoTimeout(30_000);
    return socket;
  }

  private ConnectionResetter createResetter(
      int firstHighDescriptor, Set<Integer> servicePorts, Set<Integer> journalPorts) {
    return new ConnectionResetter(
        new DescriptorChannel(Arena.global(), sockets[1]),
        Path.of("/proc/self/fd"),
        firstHighDescriptor,
        servicePorts,
        journalPorts);
  }
}
