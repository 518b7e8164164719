package io.qjfs.journal.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.storage.SegmentFormat;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The journal on real sockets and files. The simulation covers the protocol's interleavings. */
@Timeout(120)
class JournalRuntimeTest {
  private static final int EDIT_BYTES = 4096;

  /** Long timeouts, so that a busy machine causes no failover. */
  private static final JournalOptions OPTIONS =
      new JournalOptions(
          Duration.ofSeconds(2),
          Duration.ofSeconds(30),
          Duration.ofSeconds(60),
          Duration.ofSeconds(60),
          Duration.ofSeconds(60),
          Duration.ofMinutes(10),
          64 << 10,
          16 << 10,
          1 << 20,
          128 << 10);

  private RuntimeCluster cluster;
  private RecordingClient active;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new RuntimeCluster(directory, OPTIONS);
    active = cluster.addClient("ns1");
    cluster.waitUntil(() -> active.activeEpoch > 0);
    for (int index = 0; index < RuntimeCluster.SERVER_COUNT; index++) {
      cluster.waitForStatus(index, JournalServerStatus::voter);
    }
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  private long commitEdits(RecordingClient writer, int editCount) {
    long lastTxid =
        LongStream.range(0, editCount).map(_ -> writer.appendEdit(EDIT_BYTES)).max().orElseThrow();
    cluster.waitUntil(() -> writer.commitTxid >= lastTxid);
    return lastTxid;
  }

  private long getEventCount(int serverIndex, JournalEvent event) {
    return cluster.getServer(serverIndex).getEventCounts().get(event);
  }

  @Test
  void standbyTakesOverWithEveryCommittedEdit() throws IOException {
    RecordingClient standby = cluster.addClient("ns2");
    long lastTxid = commitEdits(active, 100);
    active.close();
    cluster.waitUntil(() -> standby.activeEpoch > 0);
    assertThat(standby.activeEpoch).isGreaterThan(active.activeEpoch);
    assertThat(standby.commitTxid).isGreaterThan(lastTxid);
    assertThat(standby.tailedBytes).isEqualTo(100L * EDIT_BYTES);
    standby.submit(client -> client.confirm(standby.activeEpoch, 7));
    cluster.waitUntil(() -> standby.confirmedSequence == 7);
  }

  @Test
  void replicatesTheLargestBatch() throws IOException {
    long txid = active.appendEdit(Batch.MAX_PAYLOAD_BYTES);
    cluster.waitUntil(() -> active.commitTxid == txid);
    RecordingClient standby = cluster.addClient("ns2");
    cluster.waitUntil(() -> standby.tailedBytes == Batch.MAX_PAYLOAD_BYTES);
  }

  @Test
  void handsOverToTheNamedStandby() throws IOException {
    assertThat(active.<Boolean>call(client -> client.handOver(null))).isFalse();
    cluster.addClient("ns2");
    RecordingClient successor = cluster.addClient("ns3");
    commitEdits(active, 10);
    cluster.waitUntil(() -> active.call(client -> client.handOver("ns3")));
    cluster.waitUntil(() -> successor.activeEpoch > 0);
    long lastTxid = commitEdits(successor, 10);
    cluster.waitUntil(() -> active.commitTxid == lastTxid);
    assertThat(active.activeEpoch).isZero();
  }

  @Test
  void restartedServerVotesByItsMark() throws IOException {
    commitEdits(active, 40);
    cluster.stopServer(0);
    cluster.stopServer(1);
    cluster.startServer(1);
    long lastTxid = commitEdits(active, 1);
    cluster.waitForStatus(1, status -> status.syncedTxid() == lastTxid);
    assertThat(getEventCount(1, JournalEvent.STARTED_AS_VOTER)).isEqualTo(1);
  }

  @Test
  void emptyServerResumesFromThePurgePoint() throws IOException {
    long lastTxid = commitEdits(active, 100);
    active.submit(client -> client.purge(50));
    for (int index = 0; index < RuntimeCluster.SERVER_COUNT; index++) {
      cluster.waitForStatus(index, status -> status.purgedTxid() > 0);
    }
    cluster.stopServer(2);
    RuntimeCluster.deleteDirectory(cluster.getDirectory(2));
    cluster.startServer(2);
    cluster.waitForStatus(2, status -> status.voter() && status.syncedTxid() == lastTxid);
    assertThat(getEventCount(2, JournalEvent.RESUMED_FROM_PURGE_POINT)).isPositive();

    RecordingClient standby = cluster.addClient("ns2");
    cluster.waitUntil(() -> standby.purgedTxid > 0);
    assertThat(standby.purgedTxid).isLessThanOrEqualTo(50);
  }

  @Test
  void fetchesADamagedSegmentAgain() throws IOException {
    long lastTxid = commitEdits(active, 100);
    cluster.waitForStatus(
        0, status -> status.commitTxid() == lastTxid && status.syncedTxid() == lastTxid);
    cluster.stopServer(0);
    Path directory = cluster.getDirectory(0);
    Path segment = directory.resolve(SegmentFormat.getFileName(1));
    byte[] bytes = Files.readAllBytes(segment);
    bytes[20] ^= 1;
    Files.write(segment, bytes);
    assertThat(SegmentInspector.inspect(directory).segments().getFirst().condition())
        .isEqualTo(SegmentInspector.Condition.DAMAGED);

    cluster.startServer(0);
    cluster.waitUntil(() -> getEventCount(0, JournalEvent.SEGMENT_REPAIRED) > 0);
    assertThat(SegmentInspector.inspect(directory).isIntact()).isTrue();
  }

  @Test
  void claimsWhileOneNameDoesNotResolve() throws IOException {
    List<JournalEndpoint> targets = new ArrayList<>(cluster.endpoints);
    // A malformed literal fails in the resolver without a query to a name server.
    targets.set(0, new JournalEndpoint("jn0", "[unresolvable]", targets.getFirst().port()));
    RecordingClient standby = cluster.addClient("ns2", cluster.authority, targets);
    active.close();
    cluster.waitUntil(() -> standby.activeEpoch > 0);
  }

  @Test
  void refusesClientWithoutAClusterCertificate() throws IOException {
    RecordingClient outsider =
        cluster.addClient(
            "ns3", CertificateAuthority.generate(cluster.clusterId), cluster.endpoints);
    commitEdits(active, 10);
    active.close();
    RecordingClient standby = cluster.addClient("ns2");
    cluster.waitUntil(() -> standby.activeEpoch > 0);
    assertThat(outsider.call(JournalClient::getStatus).servers())
        .allMatch(server -> server.status() == null);
    assertThat(outsider.commitTxid).isZero();
  }

  @Test
  void countsAServerOnceUnderTwoAddresses() throws IOException {
    JournalEndpoint first = cluster.endpoints.getFirst();
    List<JournalEndpoint> targets =
        cluster.endpoints.stream()
            .map(endpoint -> new JournalEndpoint(endpoint.id(), first.host(), first.port()))
            .toList();
    cluster.checkpointJournalId = active.call(JournalClient::getStatus).journalId();
    RecordingClient misconfigured = cluster.addClient("ns2", cluster.authority, targets);
    long lastTxid = commitEdits(active, 100);
    cluster.waitUntil(() -> misconfigured.commitTxid == lastTxid);
    assertThat(misconfigured.call(JournalClient::getStatus).claimObstacle())
        .endsWith("unreachable: jn1, jn2");
  }

  @Test
  void closesTheOldestUnauthenticatedConnectionAtTheLimit() throws IOException {
    JournalEndpoint endpoint = cluster.endpoints.getFirst();
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 300; index++) {
        sockets.add(new Socket(endpoint.host(), endpoint.port()));
      }
      // Shorter than the timeout of the TLS handshake.
      sockets.getFirst().setSoTimeout(8000);

      assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
      cluster.stopServer(1);
      commitEdits(active, 1);
    } finally {
      CloseHelper.quietCloseAll(sockets);
    }
  }
}
