package io.qjfs.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.StorageIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointRepositoryTest {
  private static final TestChunks SMALL_CHUNKS = TestChunks.generateChunks(4096, 4096, 4096);

  @TempDir Path directory;
  @TempDir Path otherDirectory;
  private CheckpointRepository repository;

  @BeforeEach
  void openRepository() throws IOException {
    repository = CheckpointRepository.open(directory, "cluster");
  }

  @Test
  void readsChunksWrittenInParallel() throws IOException {
    TestChunks chunks = TestChunks.generateChunks(0, 1, 4095, 4096, 4097, 2 << 20, 5_000_001, 0);
    CheckpointInfo info = chunks.writeCheckpoint(repository, 7);
    assertThat(TestChunks.readFile(repository.getPath(7))).isEqualTo(chunks);
    assertThat(repository.verifyCheckpoint(7)).isEqualTo(info);
    assertThat(info.digest()).isEqualTo(TestChunks.DIGEST);
    assertThat(Files.getPosixFilePermissions(repository.getPath(7)))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void deletesUncommittedFilesAtCloseAndAtRestart() throws IOException {
    try (CheckpointWriter writer = repository.createWriter(1)) {
      writer.acceptChunk(1, ByteBuffer.allocate(10));
      assertThat(repository.listCheckpoints()).isEmpty();
    }
    assertThat(directory).isEmptyDirectory();
    try (CheckpointWriter _ = repository.createWriter(2)) {
      CheckpointRepository.open(directory, "cluster");
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void retainsHighestTxids() throws IOException {
    for (long txid : new long[] {9, 100, 0, 20}) {
      new TestChunks().writeCheckpoint(repository, txid);
    }
    repository.retainLatest(2);
    assertThat(repository.listCheckpoints())
        .extracting(CheckpointInfo::txid)
        .containsExactly(100L, 20L);
  }

  @Test
  void pacedDeletionPreservesHardLinksAndOpenReaders() throws IOException {
    TestChunks chunks = TestChunks.generateChunks((int) PacedDeletion.STEP_BYTES + 1);
    for (long txid = 1; txid <= 3; txid++) {
      chunks.writeCheckpoint(repository, txid);
    }
    SMALL_CHUNKS.writeCheckpoint(repository, 4);
    CheckpointRepository other = CheckpointRepository.open(otherDirectory, "cluster");
    other.linkCheckpoint(repository, 1);
    try (CheckpointReader reader = repository.openReader(2)) {
      repository.retainLatest(1);
      reader.verifyChunks(1, ProgressListener.NONE);
    }
    assertThat(TestChunks.readFile(other.getPath(1))).isEqualTo(chunks);
    assertThat(repository.listCheckpoints()).hasSize(1);
  }

  @Test
  void discardsDamagedCheckpoints() throws IOException {
    for (long txid = 1; txid <= 3; txid++) {
      SMALL_CHUNKS.writeCheckpoint(repository, txid);
    }
    TestChunks.invertByte(repository.getPath(3), 20);
    TestChunks.invertByte(repository.getPath(2), 5000);
    assertThatThrownBy(() -> repository.verifyCheckpoint(2))
        .isInstanceOf(DamagedCheckpointException.class);
    assertThat(repository.listCheckpoints()).extracting(CheckpointInfo::txid).containsExactly(1L);
  }

  @Test
  void refusesButKeepsFilesOfOtherClustersAndVersions() throws IOException {
    SMALL_CHUNKS.writeCheckpoint(repository, 1);
    assertThatThrownBy(() -> CheckpointRepository.open(directory, "other").listCheckpoints())
        .hasMessageContaining("expected clusterId=other");
    ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(repository.getPath(1))).putInt(12, 99);
    updateHeaderChecksum(file);
    Files.write(repository.getPath(1), file.array());
    assertThatThrownBy(repository::listCheckpoints).hasMessageContaining("formatVersion=99");
    assertThat(repository.getPath(1)).exists();
  }

  @Test
  void legacyIdentityKeepsItsBlockPoolInBothHeaderVersions() throws IOException {
    try (CheckpointWriter writer =
        repository.createWriter(1, ClusterIdentity.LEGACY, DiskPriority.FOREGROUND)) {
      writer.commit(0);
    }
    // The legacy identity and the epoch are zeros, like the padding of version 1.
    for (int version : new int[] {2, 1}) {
      ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(repository.getPath(1)));
      updateHeaderChecksum(file.putInt(12, version));
      Files.write(repository.getPath(1), file.array());
      assertThat(repository.verifyCheckpoint(1).identity().findStorageIdentity("cluster"))
          .map(StorageIdentity::clusterId)
          .contains("cluster");
    }
  }

  @Test
  void firstCheckpointIsItsOwnOriginAndKeepsInheritedStorage() throws IOException {
    StorageIdentity storage = TestChunks.IDENTITY.inheritedStorage();
    try (CheckpointWriter writer = repository.createWriter(3, storage)) {
      writer.commit(4);
    }
    ClusterIdentity identity = repository.verifyCheckpoint(3).identity();
    assertThat(identity.journalId().hasNonce()).isFalse();
    assertThat(identity.journalId().originTxid()).isEqualTo(3);
    assertThat(
            identity
                .withJournalId(identity.journalId().assignNonce(new Random(1)))
                .findStorageIdentity("cluster"))
        .contains(storage);
  }

  @Test
  void propagatesSinkFailure() throws IOException {
    SMALL_CHUNKS.writeCheckpoint(repository, 1);
    IOException failure = new IOException("sink failure");
    try (CheckpointReader reader = repository.openReader(1)) {
      assertThatThrownBy(
              () ->
                  reader.readChunks(
                      (_, _) -> {
                        throw failure;
                      },
                      3,
                      ProgressListener.NONE))
          .isSameAs(failure);
    }
  }

  @Test
  void detectsChangedBytesAndTruncation() throws IOException {
    SMALL_CHUNKS.writeCheckpoint(repository, 1);
    Path file = repository.getPath(1);
    byte[] original = Files.readAllBytes(file);
    int indexOffset = original.length - CheckpointFormat.ALIGNMENT_BYTES;
    Random random = new Random(2);
    for (int iteration = 0; iteration < 400; iteration++) {
      byte[] damaged = original.clone();
      byte bit = (byte) (1 << random.nextInt(8));
      switch (iteration % 4) {
        case 0 -> damaged[random.nextInt(70)] ^= bit;
        case 1 -> damaged[random.nextInt(indexOffset)] ^= bit;
        case 2 -> damaged[indexOffset + random.nextInt(36)] ^= bit;
        default -> damaged = Arrays.copyOf(original, random.nextInt(original.length));
      }
      Files.write(file, damaged);
      assertThatThrownBy(() -> TestChunks.readFile(file), "iteration=%d", iteration)
          .isInstanceOf(DamagedCheckpointException.class);
    }
  }

  @Test
  void randomFieldsWithValidChecksumsThrowOnlyDamagedCheckpointException() throws IOException {
    SMALL_CHUNKS.writeCheckpoint(repository, 1);
    Path file = repository.getPath(1);
    byte[] original = Files.readAllBytes(file);
    int indexOffset = original.length - CheckpointFormat.ALIGNMENT_BYTES;
    Random random = new Random(3);
    int rejectedCount = 0;
    for (int iteration = 0; iteration < 400; iteration++) {
      ByteBuffer mutated = ByteBuffer.wrap(original.clone());
      int offset =
          random.nextBoolean() ? 40 + 4 * random.nextInt(5) : indexOffset + 4 * random.nextInt(9);
      mutated.putInt(offset, random.nextInt() >> random.nextInt(32));
      mutated.putInt(52, CheckpointFormat.computeChecksum(mutated.slice(indexOffset, 36)));
      updateHeaderChecksum(mutated);
      Files.write(file, mutated.array());
      try {
        assertThat(TestChunks.readFile(file).contents().values())
            .isSubsetOf(SMALL_CHUNKS.contents().values());
      } catch (DamagedCheckpointException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(200);
  }

  private static void updateHeaderChecksum(ByteBuffer file) {
    file.putInt(
        8, CheckpointFormat.computeChecksum(file.slice(12, CheckpointFormat.HEADER_BYTES - 12)));
  }
}
