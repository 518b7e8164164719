package io.qjfs.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.ExpectedFailure;
import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

class HeapCommitTest {
  /** A thread that extends the heap waits for the kernel, and so do all that need a page. */
  @ExpectedFailure("heap bytes that are committed during service")
  void namespaceServerNeverWaitsForHeapMemory() {
    String flags =
        Commands.runCommand(
                List.of(LocalCluster.findQjfsScript().toString(), "namespace-server", "--help"),
                Map.of("QJFS_OPTS", "", "QJFS_NAMESPACE_SERVER_OPTS", "-XX:+PrintFlagsFinal"))
            .getOutputOrThrow();
    assertThat(parseFlag(flags, "MaxHeapSize") - parseFlag(flags, "MinHeapSize"))
        .as("heap bytes that are committed during service")
        .isZero();
  }

  private static long parseFlag(String flags, String name) {
    Pattern pattern = Pattern.compile(" " + name + " += ([0-9]+)");
    return Long.parseLong(pattern.matcher(flags).results().findFirst().orElseThrow().group(1));
  }
}
