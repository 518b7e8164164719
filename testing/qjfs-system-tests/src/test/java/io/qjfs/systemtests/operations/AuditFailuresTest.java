package io.qjfs.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.admin.Json;
import io.qjfs.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.security.PrivilegedExceptionAction;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.ha.HAServiceProtocol.RequestSource;
import org.apache.hadoop.ha.HAServiceProtocol.StateChangeRequestInfo;
import org.apache.hadoop.ha.protocolPB.HAServiceProtocolClientSideTranslatorPB;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class AuditFailuresTest {
  @Test
  void logsFailuresOutsideThePermissionCheck(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) java.nio.file.Path directory) throws IOException {
    try (LocalCluster cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1", "--namespace-servers=1", "--storage-nodes=0")
            .setConfig("journal.lease-timeout", "2s")
            .start()) {
      try (FileSystem fileSystem = cluster.openFileSystem()) {
        assertThat(fileSystem.rename(new Path("/a"), new Path("/b"))).isFalse();
        assertThat(fileSystem.mkdirs(new Path("/a"))).isTrue();
        assertThatThrownBy(() -> fileSystem.setReplication(new Path("/a"), (short) 600))
            .isInstanceOf(IOException.class);
      }
      var alice = UserGroupInformation.createRemoteUser("alice");
      assertThatThrownBy(() -> requestTransition(cluster, alice))
          .hasMessageContaining("requires the superuser");
      assertThatThrownBy(
              () -> requestTransition(cluster, UserGroupInformation.createProxyUser("bob", alice)))
          .hasMessageContaining("may not impersonate");
      cluster.stopAllNodes();

      assertThat(
              Files.readAllLines(
                  cluster.getDataDirectory("ns1").resolve("audit/audit-ns1-0000000001.jsonl")))
          .map(line -> Json.MAPPER.readTree(line))
          .map(
              entry ->
                  String.join(
                      ",",
                      entry.path("method").asString(""),
                      entry.path("source").asString(""),
                      entry.path("error").asString("")))
          .containsOnly(
              "rename,/a,FalseResult",
              "mkdirs,/a,",
              "setReplication,/a,IOException",
              "transitionToStandby,,AccessControlException",
              "connect,,AuthorizationException");
    }
  }

  private static void requestTransition(LocalCluster cluster, UserGroupInformation user)
      throws Exception {
    var address = cluster.getStatus().getNode("ns1").getSocketAddress();
    PrivilegedExceptionAction<Void> action =
        () -> {
          try (var service =
              new HAServiceProtocolClientSideTranslatorPB(address, new Configuration())) {
            service.transitionToStandby(new StateChangeRequestInfo(RequestSource.REQUEST_BY_USER));
          }
          return null;
        };
    user.doAs(action);
  }
}
