package io.qjfs.systemtests.compatibility;

import static io.qjfs.systemtests.InstalledPrograms.assumeInstalled;

import io.qjfs.harness.LocalCluster;
import io.qjfs.systemtests.TestClusters;
import java.nio.file.Path;
import java.util.List;

/** Starts qjfs and Apache HDFS with equivalent settings. */
final class ComparedClusters {
  private static final int MAX_DIRECTORY_ENTRIES = 5;

  private ComparedClusters() {}

  static LocalCluster startQjfs(Path directory, int dataNodeCount) {
    assumeInstalled("python3");
    ExternalPrograms.findJava17Home();
    LocalCluster cluster =
        TestClusters.newBuilder(directory.resolve("qjfs"))
            .addArguments("--journal-servers=1", "--data-nodes=" + dataNodeCount)
            .setConfig("storage.heartbeat-interval", "1s")
            .setConfig("namespace.min-block-size", 1024)
            // As in the tuned HDFS. An update would become visible between two comparisons.
            .setConfig("namespace.access-time-precision", "0s")
            .setConfig("namespace.max-directory-entries", MAX_DIRECTORY_ENTRIES)
            .setConfig(
                "security.user-groups",
                "{admin: [supergroup], alice: [staff], bob: [staff, lab], carol: [guests]}")
            .start();
    cluster.waitUntilHealthy();
    return cluster;
  }

  static LocalCluster startHdfs(Path directory, int dataNodeCount) {
    return LocalCluster.newBuilder(directory.resolve("hdfs"))
        .setLauncher(
            List.of(
                LocalCluster.findQjfsScript()
                    .resolveSibling("../testing/peer/hdfs-cluster")
                    .toString()))
        .setEnvironment("JAVA_HOME", ExternalPrograms.findJava17Home().toString())
        .addArguments("--storage-nodes=" + dataNodeCount, "--heap", "256m")
        .setConfig("dfs.heartbeat.interval", 1)
        .setConfig("dfs.namenode.snapshot.capture.openfiles", true)
        .setConfig("dfs.namenode.fs-limits.min-block-size", 1024)
        .setConfig("dfs.namenode.fs-limits.max-directory-items", MAX_DIRECTORY_ENTRIES)
        .setConfig(
            "hadoop.user.group.static.mapping.overrides",
            "admin=supergroup;alice=staff;bob=staff,lab;carol=guests")
        .start();
  }
}
