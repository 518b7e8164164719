package io.qjfs.systemtests;

import io.qjfs.harness.LocalCluster;
import java.nio.file.Path;

/** Clusters for tests whose subject is not the detection of a silent server. */
public final class TestClusters {
  /**
   * An overloaded machine stalls the active for longer than the default, and the correct failover
   * that follows would surprise the test. The detection of a killed server does not depend on it.
   */
  public static final String LEASE_SETTING = "journal.lease-timeout=5s";

  private TestClusters() {}

  public static LocalCluster.Builder newBuilder(Path directory) {
    return LocalCluster.newBuilder(directory).addArguments("--set", LEASE_SETTING);
  }
}
