package io.qjfs.faulttests.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DirectoryListing;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.SnapshotStatus;
import org.junit.jupiter.api.Test;

class SnapshotCheckerTest {
  private final WorkloadStatistics statistics = new WorkloadStatistics();
  private final SnapshotChecker checker = new SnapshotChecker(statistics, createServer(), "/root");
  private long liveLength = 7;
  private long snapshotLength = 7;
  private String listedName = "s0";

  @Test
  void acceptsASnapshotThatKeepsTheStateOfItsCreation() throws IOException {
    checker.createSnapshot();
    liveLength = 9;

    assertThat(findViolations()).isEmpty();
  }

  @Test
  void reportsASnapshotThatChangesLater() throws IOException {
    checker.createSnapshot();
    snapshotLength = 9;

    assertThat(findViolations()).singleElement().asString().contains("length=7", "length=9");
  }

  @Test
  void reportsASnapshotThatDiffersFromItsDirectory() throws IOException {
    snapshotLength = 0;
    checker.createSnapshot();

    assertThat(statistics.createReport().violations()).singleElement().asString().contains("/file");
  }

  @Test
  void reportsAWrongListOfSnapshots() throws IOException {
    checker.createSnapshot();
    listedName = "s1";

    assertThat(findViolations()).singleElement().asString().contains("expected=[s0], actual=[s1]");
  }

  private List<String> findViolations() throws IOException {
    checker.checkAllSnapshots();
    return statistics.createReport().violations();
  }

  private ClientProtocol createServer() {
    return (ClientProtocol)
        Proxy.newProxyInstance(
            ClientProtocol.class.getClassLoader(),
            new Class<?>[] {ClientProtocol.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getListing" ->
                      new DirectoryListing(
                          new HdfsFileStatus[] {
                            createStatus(
                                "file", arguments[0].equals("/root/") ? liveLength : snapshotLength)
                          },
                          0);
                  case "getSnapshotListing" ->
                      new SnapshotStatus[] {
                        new SnapshotStatus(createStatus(listedName, 0), 0, false, new byte[0])
                      };
                  default -> null;
                });
  }

  private static HdfsFileStatus createStatus(String name, long length) {
    return new HdfsFileStatus.Builder().path(name.getBytes(UTF_8)).length(length).build();
  }
}
