package io.qjfs.server.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.CheckpointTransfer;
import io.qjfs.checkpoint.CheckpointWriter;
import io.qjfs.checkpoint.DiskPriority;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.JournalId;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.server.JournalStatuses;
import io.qjfs.server.PortReservations;
import io.qjfs.server.retry.RetryLimits;
import io.qjfs.server.runtime.ServerSettings;
import io.qjfs.server.state.ReplicatedState;
import io.qjfs.server.state.StateLoader;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** ns1 has a checkpoint at txid 10, and jn1 one at txid 20. */
class CheckpointLoaderTest {
  private static final JournalId JOURNAL_ID = createJournalId(1);

  @TempDir private Path directory;
  @AutoClose private final PortReservations ports = new PortReservations();

  @ParameterizedTest
  @CsvSource({"10, 1, 10", "11, 1, 20", "20, 1, 20", "21, 1, 10", "11, 2, 10"})
  void localCheckpointIsSkippedOnlyIfItsJournalNeedsAnAvailableOne(
      long purgedTxid, int journalSeed, long expectedTxid) throws IOException {
    ClusterConfig config = createConfig();
    try (AdminServer source =
            AdminServer.start(
                config.getServer("jn1").getAdminAddress(), TlsIdentity.load(config, "jn1"));
        var stateLoader = new StateLoader(NamespaceStore.newLoader(1L << 28, BlockListener.NONE))) {
      createPeers(config, "jn1", 20).transfer().addHandlers(source, 1);
      var loader =
          new CheckpointLoader(
              createPeers(config, "ns1", 10),
              () -> List.of(createStatus(createJournalId(journalSeed), purgedTxid)),
              1);

      try (ReplicatedState state =
          loader.loadState(stateLoader, CheckpointRequirement.NONE, RetryLimits.DEFAULT).state()) {
        assertThat(state.getCommittedVersion().txid()).isEqualTo(expectedTxid);
      }
    }
  }

  private ClusterConfig createConfig() throws IOException {
    ClusterConfig config =
        ClusterConfig.parse(
            """
            cluster-id: test
            namespace-servers: [{id: ns1, host: 127.0.0.1, admin-port: %d}]
            journal-servers: [{id: jn1, host: 127.0.0.1, admin-port: %d}]
            """
                .formatted(ports.reservePort(), ports.reservePort()),
            directory);
    CertificateAuthority.issueClusterIdentities(config, Duration.ofDays(100), false);
    return config;
  }

  private CheckpointPeers createPeers(ClusterConfig config, String id, long txid)
      throws IOException {
    var repository = CheckpointRepository.open(directory.resolve(id), config.clusterId());
    try (NamespaceStore store = ServerSettings.createEmptyStore(config, BlockListener.NONE);
        NamespaceSnapshot snapshot = store.pinSnapshot();
        CheckpointWriter writer =
            repository.createWriter(
                txid, ClusterIdentity.LEGACY.withJournalId(JOURNAL_ID), DiskPriority.FOREGROUND)) {
      writer.commit(snapshot.writeChunks(writer, 1));
    }
    var client = new AdminClient(config, TlsIdentity.load(config, id));
    return new CheckpointPeers(
        () -> config, config.getServer(id), repository, new CheckpointTransfer(repository, client));
  }

  private static JournalId createJournalId(int seed) {
    return JournalId.createUnassigned(0, 1).assignNonce(new SplittableRandom(seed));
  }

  private static JournalProcessStatus createStatus(JournalId journalId, long purgedTxid) {
    return new JournalProcessStatus(
        "jn1",
        JournalStatuses.createPurgedStatus(purgedTxid).servers().getFirst().status(),
        new JournalIdentity(journalId, List.of("jn1")),
        null,
        null,
        Map.of(),
        0,
        0,
        null,
        null);
  }
}
