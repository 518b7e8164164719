package io.qjfs.journal.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;

/**
 * The UDP datagram that shows a journal server that the machine of a namespace server runs. It is
 * not authenticated: it only selects the timeout of a lease that a TLS connection holds.
 */
public final class MachineHeartbeat {
  public static final Duration PERIOD = Duration.ofMillis(20);

  private MachineHeartbeat() {}

  public static ByteBuffer encodeDatagram(String clusterId, String clientId) {
    return UTF_8.encode(formatPrefix(clusterId) + clientId);
  }

  /** Returns the sender's ID, unless {@code datagram} is no heartbeat of that cluster. */
  public static Optional<String> decodeClientId(String clusterId, ByteBuffer datagram) {
    String text = UTF_8.decode(datagram).toString();
    String prefix = formatPrefix(clusterId);
    return text.startsWith(prefix)
        ? Optional.of(text.substring(prefix.length()))
        : Optional.empty();
  }

  private static String formatPrefix(String clusterId) {
    return "qjfs-machine-1\n" + clusterId + "\n";
  }
}
