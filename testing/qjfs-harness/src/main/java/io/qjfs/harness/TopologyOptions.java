package io.qjfs.harness;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of every command that starts a local cluster. */
public final class TopologyOptions {
  private static final int DEFAULT_JOURNAL_SERVER_COUNT = 3;
  private static final int DEFAULT_NAMESPACE_SERVER_COUNT = 2;

  @Option(
      names = "--journal-servers",
      paramLabel = "N",
      description = "Number of journal servers (default: 3).")
  public int journalServerCount = DEFAULT_JOURNAL_SERVER_COUNT;

  @Option(
      names = "--namespace-servers",
      paramLabel = "N",
      description = "Number of namespace servers (default: 2).")
  public int namespaceServerCount = DEFAULT_NAMESPACE_SERVER_COUNT;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Store a key in the cluster's configuration. Repeatable.")
  public List<String> overrides = new ArrayList<>();

  /** Returns the non-default options as arguments of a launcher's {@code start} command. */
  public List<String> getStartArguments() {
    List<String> arguments = new ArrayList<>();
    if (journalServerCount != DEFAULT_JOURNAL_SERVER_COUNT) {
      arguments.add("--journal-servers=" + journalServerCount);
    }
    if (namespaceServerCount != DEFAULT_NAMESPACE_SERVER_COUNT) {
      arguments.add("--namespace-servers=" + namespaceServerCount);
    }
    overrides.forEach(override -> arguments.add("--set=" + override));
    return arguments;
  }
}
