package io.qjfs.journal.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.qjfs.common.JournalId;
import io.qjfs.journal.io.MarkStore;
import io.qjfs.journal.protocol.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedMarkStoreTest {
  @Test
  void markOnTmpfsSurvivesReopening() throws IOException {
    Path file = Files.createTempFile(Path.of("/dev/shm"), "qjfs-test", ".mark");
    try {
      MarkStore store = MappedMarkStore.open(file);
      assertThat(store.readMark()).isNull();
      for (long epoch = 1; epoch <= 3; epoch++) {
        var mark = new MarkStore.Mark(epoch / 2, epoch + 1, new LogPosition(epoch, 10 * epoch));
        store.writeMark(mark);
        assertThat(MappedMarkStore.open(file).readMark()).isEqualTo(mark);
      }
      store.deleteMark();
      assertThat(MappedMarkStore.open(file).readMark()).isNull();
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
      assertThat(MappedMarkStore.open(file).readMark())
          .isEqualTo(new MarkStore.Mark(JournalId.LEGACY.nonce(), 3, new LogPosition(2, 9)));
    } finally {
      Files.delete(file);
    }
  }

  @Test
  void markIsNeverStoredOnADisk(@TempDir Path directory) throws IOException {
    assumeFalse(Files.getFileStore(directory).type().equals("tmpfs"));
    Path file = directory.resolve("mark");
    MappedMarkStore.open(file).writeMark(new MarkStore.Mark(1, 1, new LogPosition(1, 1)));
    assertThat(MappedMarkStore.open(file).readMark()).isNull();
  }
}
