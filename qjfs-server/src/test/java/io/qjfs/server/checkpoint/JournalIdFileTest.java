package io.qjfs.server.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.JournalId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JournalIdFileTest {
  private static final ClusterIdentity FORMATTED =
      new ClusterIdentity(JournalId.createUnassigned(0, 5), null);
  private static final JournalId ASSIGNED_ID = FORMATTED.journalId().assignNonce(new Random(1));

  @TempDir Path directory;

  @Test
  void completesOnlyTheCheckpointFromWhichTheJournalStarted() throws IOException {
    var file = new JournalIdFile(directory);
    file.storeId(FORMATTED.journalId());
    assertThat(file.completeIdentity(FORMATTED)).isEqualTo(FORMATTED);

    file.storeId(ASSIGNED_ID);
    assertThat(file.completeIdentity(FORMATTED).journalId()).isEqualTo(ASSIGNED_ID);
    ClusterIdentity restored = FORMATTED.withJournalId(JournalId.createUnassigned(7, 9));
    assertThat(file.completeIdentity(restored)).isEqualTo(restored);
  }

  @Test
  void ignoresAFileWithAnyFlippedBit() throws IOException {
    var file = new JournalIdFile(directory);
    file.storeId(ASSIGNED_ID);
    byte[] intact = Files.readAllBytes(directory.resolve("journal-id"));
    for (int bitIndex = 0; bitIndex < Byte.SIZE * intact.length; bitIndex++) {
      byte[] damaged = intact.clone();
      damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      Files.write(directory.resolve("journal-id"), damaged);
      assertThat(file.completeIdentity(FORMATTED)).isEqualTo(FORMATTED);
    }
  }
}
