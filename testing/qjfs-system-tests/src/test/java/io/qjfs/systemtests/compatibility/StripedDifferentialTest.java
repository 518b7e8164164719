package io.qjfs.systemtests.compatibility;

import static io.qjfs.systemtests.compatibility.ComparedSystem.SUPERUSER;
import static io.qjfs.systemtests.compatibility.OperationGenerator.STORABLE_POLICY;
import static io.qjfs.systemtests.compatibility.StripedOperationGenerator.BUILT_IN_POLICIES;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.Commands;
import io.qjfs.harness.LocalCluster;
import io.qjfs.systemtests.HadoopTools;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.tools.ECAdmin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Like {@link DifferentialTest}, for erasure coding on three DataNodes. */
class StripedDifferentialTest {
  private static final int DATA_NODE_COUNT = 3;
  private static final int OPERATIONS_PER_SEED = 300;
  private static final String DEFAULT_POLICY = "RS-6-3-1024k";

  @TempDir private static Path directory;
  @AutoClose private static LocalCluster qjfsCluster;
  @AutoClose private static LocalCluster hdfsCluster;

  @BeforeAll
  static void startClusters() {
    qjfsCluster = ComparedClusters.startQjfs(directory, DATA_NODE_COUNT);
    hdfsCluster = ComparedClusters.startHdfs(directory, DATA_NODE_COUNT);
  }

  @AfterAll
  static void printOutcomeCounts() {
    Comparison.printOutcomeCounts();
  }

  static LongStream getSeeds() {
    return Comparison.getSeeds(2);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void resultsEqualThoseOfHdfs(long seed) throws IOException {
    try (var comparison = new Comparison(qjfsCluster, hdfsCluster)) {
      resetPolicies(comparison, List.of(DEFAULT_POLICY, STORABLE_POLICY));
      comparison.runOperations(
          seed, OPERATIONS_PER_SEED, new StripedOperationGenerator(seed)::generateOperation);
    }
  }

  @Test
  void ecCommandPrintsWhatItPrintsForHdfs() throws Exception {
    try (var comparison = new Comparison(qjfsCluster, hdfsCluster)) {
      resetPolicies(comparison, List.of(DEFAULT_POLICY));
      for (ComparedSystem system : List.of(comparison.qjfs, comparison.hdfs)) {
        system.getProtocol(SUPERUSER).mkdirs("/cold/2026", new FsPermission("755"), true);
      }
      for (String arguments :
          """
          -listPolicies
          -listCodecs
          -verifyClusterSetup
          -verifyClusterSetup -policy XOR-2-1-1024k
          -getPolicy -path /cold
          -setPolicy -path /cold -policy XOR-2-1-1024k
          -enablePolicy -policy XOR-2-1-1024k
          -setPolicy -path /cold -policy XOR-2-1-1024k
          -getPolicy -path /cold/2026
          -setPolicy -path /cold/2026 -replicate
          -getPolicy -path /cold/2026
          -unsetPolicy -path /cold/2026
          -unsetPolicy -path /cold/2026
          -setPolicy -path /cold/2026
          -getPolicy -path /cold/2026
          -getPolicy -path /missing
          -disablePolicy -policy RS-6-3-1024k
          -removePolicy -policy RS-6-3-1024k
          -enablePolicy -policy missing
          -verifyClusterSetup
          -listPolicies
          """
              .lines()
              .toList()) {
        assertThat(runEcCommand(qjfsCluster, arguments))
            .as(arguments)
            .isEqualTo(runEcCommand(hdfsCluster, arguments));
      }
      comparison.compareTrees("after the commands");
    }
  }

  /** Returns the exit code, and the output of a success. The text of errors may differ. */
  private static String runEcCommand(LocalCluster cluster, String arguments) throws Exception {
    Configuration configuration = cluster.loadClientConfiguration();
    configuration.setBoolean("fs.hdfs.impl.disable.cache", true);
    Commands.Result result =
        HadoopTools.runTool(configuration, new ECAdmin(configuration), arguments);
    return result.exitCode() + (result.exitCode() == 0 ? "\n" + result.output() : "");
  }

  static void resetPolicies(Comparison comparison, List<String> enabledPolicies)
      throws IOException {
    for (ComparedSystem system : List.of(comparison.qjfs, comparison.hdfs)) {
      ClientProtocol protocol = system.getProtocol(SUPERUSER);
      protocol.enableErasureCodingPolicy(DEFAULT_POLICY);
      protocol.setErasureCodingPolicy("/", DEFAULT_POLICY);
      protocol.unsetErasureCodingPolicy("/");
      for (String name : BUILT_IN_POLICIES) {
        if (enabledPolicies.contains(name)) {
          protocol.enableErasureCodingPolicy(name);
        } else {
          protocol.disableErasureCodingPolicy(name);
        }
      }
    }
  }
}
