package io.qjfs.server.retry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientTableTest {
  private final ClientTable table = new ClientTable();
  private final TreeMap<Integer, ClientRecord> model = new TreeMap<>();
  private final Random random = new Random(1);

  @Test
  void indexesAndSharedRowsMatchAModel() {
    for (int round = 0; round < 30; round++) {
      ClientRows sharedRows = table.rows.shareRows();
      Map<Integer, ClientRecord> sharedModel = Map.copyOf(model);
      int insertionPercent = round % 10 < 5 ? 50 : 10;
      for (int step = 0; step < 4000; step++) {
        changeRandomRecord(insertionPercent);
      }
      sharedModel.forEach(
          (index, record) -> assertThat(sharedRows.getRecord(index)).isEqualTo(record));
      assertIndexesMatch();
    }
  }

  private void changeRandomRecord(int insertionPercent) {
    if (model.isEmpty() || random.nextInt(100) < insertionPercent) {
      var key = new ClientKey(random.nextLong(), 0, random.nextInt(3));
      putRecord(table.rows.findFreeIndex(), ClientRecord.create(key, 0).addOutcome(0));
      return;
    }
    int index = model.ceilingKey(random.nextInt(model.lastKey() + 1));
    if (random.nextBoolean()) {
      putRecord(index, model.get(index).addOutcome(1).evictOutcome(1, random.nextInt(20_000)));
    } else {
      table.removeRecord(index);
      assertThat(table.keyIndex.findIndex(model.remove(index).key())).isNegative();
    }
  }

  private void putRecord(int index, ClientRecord record) {
    table.putRecord(index, record);
    model.put(index, record);
  }

  private void assertIndexesMatch() {
    model.forEach(
        (index, record) -> assertThat(table.keyIndex.findIndex(record.key())).isEqualTo(index));
    assertThat(IntStream.iterate(0, index -> index + 1).dropWhile(model::containsKey).findFirst())
        .hasValue(table.rows.findFreeIndex());
    assertThat(table.getUserClientCount(new ClientKey(0, 0, 1)))
        .isEqualTo(model.values().stream().filter(record -> record.key().userHash() == 1).count());
    long cutoffMillis = 1024L * random.nextInt(1, 20);
    assertThat(Arrays.stream(table.expiryIndex.collectRowsBefore(cutoffMillis)).sorted())
        .containsExactlyElementsOf(
            model.keySet().stream()
                .filter(index -> model.get(index).evictedSequence() != ClientRecord.NO_SEQUENCE)
                .filter(index -> model.get(index).evictionServiceMillis() < cutoffMillis)
                .toList());
  }
}
