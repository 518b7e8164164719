package io.qjfs.journal.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class EpochHistoryTest {
  /** Returns the history of a log that is given as the epoch of each txid, purged at random. */
  private static EpochHistory createHistory(List<Long> epochs, RandomGenerator random) {
    EpochHistory history = EpochHistory.startAt(new LogPosition(0, 0));
    for (int txid = 1; txid < epochs.size(); txid++) {
      history = history.withBatch(Batch.encode(epochs.get(txid), txid, 1, ByteBuffer.allocate(0)));
    }
    return history.selectRange(
        random.nextBoolean() ? 0 : random.nextInt(epochs.size()), epochs.size() - 1);
  }

  @Test
  void matchIsTheEndOfTheCommonPrefix() {
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      // Each writer continues a prefix of an earlier writer's log.
      List<List<Long>> logs = new ArrayList<>(List.of(List.of(0L)));
      for (long epoch = 1; epoch <= 6; epoch++) {
        List<Long> adopted = logs.get(random.nextInt(logs.size()));
        logs.add(new ArrayList<>(adopted.subList(0, random.nextInt(adopted.size()) + 1)));
        logs.getLast().addAll(Collections.nCopies(random.nextInt(1, 4), epoch));
      }
      List<Long> serverLog = logs.get(random.nextInt(logs.size()));
      serverLog = serverLog.subList(0, random.nextInt(serverLog.size()) + 1);
      int mismatch = Arrays.mismatch(serverLog.toArray(), logs.getLast().toArray());
      long commonTxid = (mismatch < 0 ? serverLog.size() : mismatch) - 1;

      EpochHistory server = createHistory(serverLog, random);
      EpochHistory writer = createHistory(logs.getLast(), random);
      boolean purged = commonTxid < Math.max(server.getFirstTxid(), writer.getFirstTxid());
      assertThat(server.findMatchTxid(serverLog.size() - 1, writer))
          .isEqualTo(purged ? -1 : commonTxid);
    }
  }
}
