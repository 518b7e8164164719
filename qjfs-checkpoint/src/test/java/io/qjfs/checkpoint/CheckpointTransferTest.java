package io.qjfs.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.Epochs;
import io.qjfs.common.JournalId;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.common.tls.TlsIdentity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTransferTest {
  private static final TestChunks CHUNKS =
      TestChunks.generateChunks(8192, 300_001, 0, 3_000_000, 70_000);

  private record Peer(
      CheckpointRepository repository, CheckpointTransfer transfer, AdminServer server) {}

  @TempDir Path sourceDirectory;
  @TempDir Path targetDirectory;
  private Peer source;
  private Peer target;

  @BeforeEach
  void startPeers() throws Exception {
    TlsIdentity identity = CertificateAuthority.generate("cluster").issueIdentity("ns1");
    source = startPeer(sourceDirectory, identity);
    target = startPeer(targetDirectory, identity);
  }

  private static Peer startPeer(Path directory, TlsIdentity identity) throws IOException {
    CheckpointRepository repository = CheckpointRepository.open(directory, "cluster");
    CheckpointTransfer transfer = new CheckpointTransfer(repository, new AdminClient(identity));
    AdminServer server =
        AdminServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), identity);
    transfer.addHandlers(server, 1);
    return new Peer(repository, transfer, server);
  }

  @AfterEach
  void stopPeers() {
    source.server.close();
    target.server.close();
  }

  private void replicateCheckpoint(CheckpointInfo info) throws IOException {
    source.transfer.replicateCheckpoint(
        info, source.server.getAddress(), target.server.getAddress());
  }

  @Test
  void loadsWhileDownloading() throws IOException {
    CheckpointInfo info = CHUNKS.writeCheckpoint(source.repository, 5);
    TestChunks loaded = new TestChunks();
    assertThat(
            target.transfer.downloadCheckpoint(
                source.server.getAddress(), 5, loaded, 3, ProgressListener.NONE))
        .isEqualTo(info);
    assertThat(loaded).isEqualTo(CHUNKS);
    assertThat(TestChunks.readFile(target.repository.getPath(5))).isEqualTo(CHUNKS);
  }

  @Test
  void replicationReplacesOlderAndDamagedCopies() throws IOException {
    CHUNKS.writeCheckpoint(target.repository, 1);
    CheckpointInfo info = CHUNKS.writeCheckpoint(source.repository, 5);
    replicateCheckpoint(info);
    TestChunks.invertByte(target.repository.getPath(5), 5000);
    replicateCheckpoint(info);
    assertThat(target.repository.listCheckpoints()).containsExactly(info);
    assertThat(TestChunks.readFile(target.repository.getPath(5))).isEqualTo(CHUNKS);
  }

  @Test
  void delayedReplicationKeepsNewerCheckpoint() throws IOException {
    CHUNKS.writeCheckpoint(target.repository, 9);
    replicateCheckpoint(CHUNKS.writeCheckpoint(source.repository, 5));
    assertThat(target.repository.listCheckpoints())
        .extracting(CheckpointInfo::txid)
        .containsExactly(9L, 5L);
  }

  @Test
  void replacedCheckpointIsConfirmedOnlyByIntactNewerOne() throws IOException {
    CheckpointInfo replaced = CHUNKS.writeCheckpoint(source.repository, 5);
    CHUNKS.writeCheckpoint(source.repository, 3);
    Files.delete(source.repository.getPath(5));

    CHUNKS.writeCheckpoint(target.repository, 4);
    assertThatThrownBy(() -> replicateCheckpoint(replaced)).hasMessageContaining("txid=5");

    CHUNKS.writeCheckpoint(target.repository, 9);
    replicateCheckpoint(replaced);

    TestChunks.invertByte(target.repository.getPath(9), 5000);
    assertThatThrownBy(() -> replicateCheckpoint(replaced)).hasMessageContaining("wrong checksum");
  }

  @Test
  void copiesTheSuccessorOfAReplacedCheckpoint() throws IOException {
    CheckpointInfo replaced = CHUNKS.writeCheckpoint(source.repository, 5);
    CheckpointInfo successor = CHUNKS.writeCheckpoint(source.repository, 9);
    source.repository.retainLatest(1);
    replicateCheckpoint(replaced);
    assertThat(target.repository.listCheckpoints()).containsExactly(successor);
  }

  @Test
  void downloadContinuesAfterItsSourceIsReplaced() throws IOException {
    CHUNKS.writeCheckpoint(source.repository, 5);
    TestChunks loaded = new TestChunks();
    try (CheckpointReader reader =
        target.transfer.openReader(source.server.getAddress(), 5, DiskPriority.FOREGROUND)) {
      CHUNKS.writeCheckpoint(source.repository, 9);
      source.repository.retainLatest(1);
      reader.readChunks(loaded, 2, ProgressListener.NONE);
    }
    assertThat(loaded).isEqualTo(CHUNKS);
    source
        .repository
        .getServedFiles()
        .deleteIdleFiles(System.nanoTime() + 2 * ServedFiles.IDLE_TIMEOUT.toNanos());
    assertThat(sourceDirectory.toFile().list()).containsExactly("checkpoint-9");
  }

  @Test
  void downloadKeepsABackupFromBeforeARollbackAtTheSameTxid() throws IOException {
    writeCheckpoint(target, 3, 5);
    long epoch = Epochs.getFirstEpoch(Epochs.MIN_STRIDE);
    writeCheckpoint(source, epoch, 5);
    target.transfer.downloadCheckpoint(source.server.getAddress(), 5, ProgressListener.NONE);
    assertThat(targetDirectory.resolve("before-rollback-" + epoch + "-checkpoint-5")).exists();
  }

  @Test
  void rollbackKeepsACheckpointThatRecordsNoEpoch() throws IOException {
    writeCheckpoint(target, 0, 4);
    long epoch = Epochs.getFirstEpoch(Epochs.MIN_STRIDE);
    replicateCheckpoint(writeCheckpoint(source, epoch, 5));
    assertThat(targetDirectory.resolve("before-rollback-" + epoch + "-checkpoint-4")).exists();
  }

  @Test
  void foreignFileOfTheSourceIsNotStored() throws IOException {
    CheckpointInfo requested = CHUNKS.writeCheckpoint(source.repository, 5);
    Files.delete(source.repository.getPath(5));
    var otherIdentity = new ClusterIdentity(new JournalId(9, 0, 8), null);
    try (CheckpointWriter writer =
        source.repository.createWriter(5, otherIdentity, DiskPriority.FOREGROUND)) {
      writer.commit(TestChunks.DIGEST);
    }
    assertThatThrownBy(() -> replicateCheckpoint(requested)).hasMessageContaining("txid=5");
    assertThat(targetDirectory).isEmptyDirectory();
  }

  private static CheckpointInfo writeCheckpoint(Peer peer, long epoch, long txid)
      throws IOException {
    try (CheckpointWriter writer =
        peer.repository.createWriter(txid, TestChunks.IDENTITY, DiskPriority.FOREGROUND)) {
      writer.setEpoch(epoch);
      return writer.commit(epoch);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 5, 6})
  void checkpointOfALaterIncarnationSupersedesAnyTxidAndKeepsItsFile(long earlierTxid)
      throws IOException {
    writeCheckpoint(target, 3, earlierTxid);
    long epoch = Epochs.getFirstEpoch(Epochs.MIN_STRIDE);
    CheckpointInfo info = writeCheckpoint(source, epoch, 5);
    replicateCheckpoint(info);
    assertThat(target.repository.listCheckpoints()).containsExactly(info);
    assertThat(targetDirectory.resolve("before-rollback-" + epoch + "-checkpoint-" + earlierTxid))
        .exists();
  }

  @Test
  void checkpointOfAHigherIncarnationDoesNotCountAsACopy() throws IOException {
    writeCheckpoint(target, Epochs.getFirstEpoch(2 * Epochs.MIN_STRIDE), 9);
    CheckpointInfo info = writeCheckpoint(source, Epochs.getFirstEpoch(Epochs.MIN_STRIDE), 5);
    source.repository.discardCheckpoint(5, "replaced");
    assertThatThrownBy(() -> replicateCheckpoint(info)).hasMessageContaining("txid=5");
  }

  @Test
  void damagedSourceIsNeverConfirmedOrStored() throws IOException {
    CheckpointInfo info = CHUNKS.writeCheckpoint(source.repository, 5);
    TestChunks.invertByte(source.repository.getPath(5), 5000);
    assertThatThrownBy(() -> replicateCheckpoint(info)).hasMessageContaining("wrong checksum");
    assertThat(targetDirectory).isEmptyDirectory();
  }

  @Test
  void checkpointOfAnotherFormatDisplacesNone() throws IOException {
    var otherIdentity = new ClusterIdentity(new JournalId(9, 0, 8), null);
    CheckpointInfo kept;
    try (CheckpointWriter writer =
        target.repository.createWriter(5, otherIdentity, DiskPriority.FOREGROUND)) {
      kept = writer.commit(TestChunks.DIGEST);
    }
    CHUNKS.writeCheckpoint(source.repository, 5);
    CheckpointInfo newer = CHUNKS.writeCheckpoint(source.repository, 9);

    assertThatThrownBy(() -> replicateCheckpoint(newer)).hasMessageContaining("another format");
    assertThatThrownBy(
            () ->
                target.transfer.downloadCheckpoint(
                    source.server.getAddress(), 5, ProgressListener.NONE))
        .hasMessageContaining("another format");
    assertThat(target.repository.listCheckpoints()).containsExactly(kept);
  }

  @Test
  void serverWithTheLogOfAnotherFormatStoresNoCopy() throws IOException {
    target.transfer.setJournalFilter(JournalId.LEGACY::isCompatibleWith);
    CheckpointInfo info = CHUNKS.writeCheckpoint(source.repository, 5);
    assertThatThrownBy(() -> replicateCheckpoint(info)).hasMessageContaining("does not belong");
    assertThat(targetDirectory).isEmptyDirectory();
  }

  @Test
  void copyWithAnotherDigestIsNotConfirmed() throws IOException {
    try (CheckpointWriter writer =
        target.repository.createWriter(5, TestChunks.IDENTITY, DiskPriority.FOREGROUND)) {
      writer.commit(TestChunks.DIGEST + 1);
    }
    CheckpointInfo info = CHUNKS.writeCheckpoint(source.repository, 5);
    assertThatThrownBy(() -> replicateCheckpoint(info)).hasMessageContaining("has digest=");
  }
}
