package io.qjfs.harness;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Drops packets briefly in a private network namespace. The kernel ends each burst, so a busy
 * machine cannot prolong it. Needs nftables.
 */
public final class LossBursts implements AutoCloseable {
  private static final String TABLE = "inet qjfs-bursts";

  public LossBursts() {
    LoopbackFaults.checkSupport();
    runNft(
        """
        table %s {
          set ports { type inet_service; flags timeout; }
          set protocols { type inet_proto; flags timeout; }
          chain loss {
            type filter hook prerouting priority 0
            th sport @ports drop
            th dport @ports drop
            meta l4proto @protocols drop
          }
        }
        """
            .formatted(TABLE));
  }

  public static boolean isInstalled() {
    return Commands.runCommand(List.of("sh", "-c", "command -v nft"), Map.of()).exitCode() == 0;
  }

  /** Starts to drop the packets from and to {@code ports}. */
  public void dropPorts(Collection<LoopbackFaults.Port> ports, Duration duration) {
    addElements(
        "ports", ports.stream().map(LoopbackFaults.Port::number).distinct().toList(), duration);
  }

  /** Starts to drop every TCP and UDP packet. */
  public void dropAll(Duration duration) {
    addElements("protocols", List.of("tcp", "udp"), duration);
  }

  private static void addElements(String setName, List<?> elements, Duration timeout) {
    String list =
        elements.stream()
            .map(element -> "%s timeout %dms".formatted(element, timeout.toMillis()))
            .collect(Collectors.joining(", "));
    runNft("add element %s %s { %s }".formatted(TABLE, setName, list));
  }

  private static void runNft(String script) {
    Commands.runCommand(List.of("nft", script), Map.of()).getOutputOrThrow();
  }

  @Override
  public void close() {
    runNft("delete table " + TABLE);
  }
}
