package io.qjfs.systemtests.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Commands;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real agents and kernels, in network namespaces. */
@Timeout(120)
class ServiceAddressTest {
  @Test
  void waitingClientsAreResetWhenTheAddressMovesAndWhenItReturns(@TempDir Path directory) {
    Path root = Path.of("../..").toAbsolutePath();
    List<String> command =
        List.of(
            root.resolve("testing/qjfs-bench/with-subnet").toString(),
            "python3",
            "src/test/python/service_address.py",
            root.resolve("bin/qjfs").toString(),
            directory.toString());

    assertThat(
            Commands.runCommand(command, Map.of("QJFS_SKIP_BUILD", "1")).getOutputOrThrow().lines())
        .containsExactly("ns1", "reset", "ns2", "reset", "ns1");
  }
}
