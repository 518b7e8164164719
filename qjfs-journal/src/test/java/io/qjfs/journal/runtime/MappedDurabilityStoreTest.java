package io.qjfs.journal.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.qjfs.common.JournalId;
import io.qjfs.journal.io.DurabilityStore;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.MembershipVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedDurabilityStoreTest {
  @Test
  void markOnTmpfsSurvivesReopening() throws IOException {
    Path file = Files.createTempFile(Path.of("/dev/shm"), "qjfs-test", ".mark");
    try {
      DurabilityStore store = MappedDurabilityStore.open(file);
      assertThat(store.readRecord()).isNull();
      for (long epoch = 1; epoch <= 3; epoch++) {
        var mark =
            new DurabilityStore.DurabilityRecord(
                epoch / 2,
                epoch + 1,
                new LogPosition(epoch, 10 * epoch),
                new MembershipVersion(epoch, 7 - epoch));
        store.writeRecord(mark);
        assertThat(MappedDurabilityStore.open(file).readRecord()).isEqualTo(mark);
      }
      store.deleteRecord();
      assertThat(MappedDurabilityStore.open(file).readRecord()).isNull();
    } finally {
      Files.delete(file);
    }
  }

  @Test
  void markOfAnEarlierReleaseBelongsToTheLegacyJournal() throws IOException {
    Path file = Files.createTempFile(Path.of("/dev/shm"), "qjfs-test", ".mark");
    try {
      Files.write(
          file,
          ByteBuffer.allocate(56).putInt(8).putInt(0).putLong(3).putLong(2).putLong(9).array());
      assertThat(MappedDurabilityStore.open(file).readRecord())
          .isEqualTo(
              new DurabilityStore.DurabilityRecord(
                  JournalId.LEGACY.nonce(), 3, new LogPosition(2, 9), MembershipVersion.NONE));
    } finally {
      Files.delete(file);
    }
  }

  @Test
  void markIsNeverStoredOnADisk(@TempDir Path directory) throws IOException {
    assumeFalse(Files.getFileStore(directory).type().equals("tmpfs"));
    Path file = directory.resolve("mark");
    MappedDurabilityStore.open(file)
        .writeRecord(
            new DurabilityStore.DurabilityRecord(
                1, 1, new LogPosition(1, 1), MembershipVersion.NONE));
    assertThat(MappedDurabilityStore.open(file).readRecord()).isNull();
  }
}
