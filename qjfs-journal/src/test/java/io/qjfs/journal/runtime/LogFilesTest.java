package io.qjfs.journal.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.common.JournalId;
import io.qjfs.journal.io.Disk;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.Supersessions;
import io.qjfs.journal.storage.LogFiles;
import io.qjfs.journal.storage.PersistentState;
import io.qjfs.journal.storage.SegmentFormat;
import io.qjfs.journal.storage.StateFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Recovery and inspection of damaged files. */
class LogFilesTest {
  private static final String CLUSTER_ID = "cluster";

  @TempDir Path directory;

  private LogFiles.Recovered recoverLog() throws IOException {
    return new LogFiles(new DirectoryDisk(directory), CLUSTER_ID).recoverLog();
  }

  private List<Batch> writeSegment(RandomGenerator random) throws IOException {
    List<Batch> batches = new ArrayList<>();
    try (LogFiles files = new LogFiles(new DirectoryDisk(directory), CLUSTER_ID)) {
      files.recoverLog();
      files.startSegment(1, false);
      for (long txid = 1; txid <= 10; txid++) {
        byte[] payload = new byte[random.nextInt(40)];
        random.nextBytes(payload);
        batches.add(Batch.encode(1, txid, 1, ByteBuffer.wrap(payload)));
        files.appendBatch(batches.getLast());
      }
      files.syncBatches();
    }
    return batches;
  }

  private void flipBit(String fileName, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(directory.resolve(fileName));
    bytes[offset] ^= 1;
    Files.write(directory.resolve(fileName), bytes, StandardOpenOption.WRITE);
  }

  @BeforeEach
  void formatJournal() throws IOException {
    JournalFormatter.format(directory, CLUSTER_ID);
  }

  @Test
  void keepsExactlyTheBatchesBeforeTheDamage() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<Batch> batches = writeSegment(random);
    Path segment = directory.resolve(SegmentFormat.getFileName(1));
    byte[] intact = Files.readAllBytes(segment);
    for (int iteration = 0; iteration < 3_000; iteration++) {
      byte[] damaged = Arrays.copyOf(intact, random.nextInt(1, 2 * intact.length));
      for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
        damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      }
      Files.deleteIfExists(segment);
      Files.write(segment, damaged);
      int mismatch = Arrays.mismatch(intact, damaged);
      int remainingBytes = (mismatch < 0 ? intact.length : mismatch) - SegmentFormat.HEADER_BYTES;
      List<Batch> expected = new ArrayList<>();
      for (Batch batch : batches) {
        remainingBytes -= batch.getSizeBytes();
        if (remainingBytes >= 0) {
          expected.add(batch);
        }
      }
      List<Batch> inspected = new ArrayList<>();
      SegmentInspector.inspect(directory, inspected::add);
      assertThat(inspected).isEqualTo(expected);
      // Recovery syncs, so it runs on a sample.
      if (iteration % 30 == 0) {
        assertThat(recoverLog().batches()).isEqualTo(expected);
        assertThat(SegmentInspector.inspect(directory).isIntact()).isTrue();
      }
    }
  }

  @Test
  void damageAnywhereInTheNewerStateFileYieldsTheOlderState() throws IOException {
    Disk disk = new DirectoryDisk(directory);
    LogFiles files = new LogFiles(disk, CLUSTER_ID);
    PersistentState older = files.recoverLog().state();
    var newer =
        new PersistentState(
            new JournalIdentity(new JournalId(1, 0, 2), List.of("jn1")),
            7,
            false,
            0,
            0,
            older.history(),
            Supersessions.NONE);
    files.writeState(newer);
    for (int offset = 0; offset < 106; offset++) {
      assertThat(StateFile.readState(disk)).isEqualTo(newer);
      flipBit("state-0", offset);
      assertThat(StateFile.readState(disk)).isEqualTo(older);
      flipBit("state-0", offset);
    }
  }

  @Test
  void damageToBothStateFilesIsDataLoss() throws IOException {
    assertThat(recoverLog().state().dataLost()).isFalse();
    flipBit("state-0", 20);
    flipBit("state-1", 20);
    assertThat(recoverLog().state().dataLost()).isTrue();
  }

  @Test
  void refusesToFormatTwiceOrToOpenAnotherClustersJournal() {
    assertThatThrownBy(() -> JournalFormatter.format(directory, CLUSTER_ID))
        .hasMessageContaining("already exists");
    assertThatThrownBy(() -> new LogFiles(new DirectoryDisk(directory), "other").recoverLog())
        .hasMessageContaining("expectedClusterId=other");
  }
}
