package io.qjfs.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ScratchClusterTest {
  @Test
  void callsSucceedAcrossHandoversWithoutTcpSockets() throws Exception {
    Set<String> initialSockets = listTcpSockets();
    try (var cluster = new ScratchCluster()) {
      cluster.start();
      for (int callCount = 1000; callCount <= 8000; callCount += 1000) {
        // A failed call makes getCallCount throw.
        while (cluster.getCallCount() < callCount) {
          Thread.sleep(10);
        }
        cluster.handOver();
      }
      assertThat(listTcpSockets()).isSubsetOf(initialSockets);
    }
  }

  private static Set<String> listTcpSockets() throws IOException {
    Set<String> allSockets = new HashSet<>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      if (Files.exists(table)) {
        Files.readAllLines(table)
            .forEach(line -> allSockets.add("socket:[" + line.strip().split(" +", -1)[9] + "]"));
      }
    }
    Set<String> ownSockets = new HashSet<>();
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          ownSockets.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException _) {
          // The descriptor was closed after it was listed.
        }
      }
    }
    ownSockets.retainAll(allSockets);
    return ownSockets;
  }
}
