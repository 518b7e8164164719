package io.qjfs.blocks.table;

import static io.qjfs.blocks.table.BlockTable.PAGE_SLOTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.qjfs.common.memory.RegionSource;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WrapCountColumnTest {
  /** A page beyond the slots of 5.5 billion blocks. */
  private static final long FIRST_SLOT = 4_000_000L * PAGE_SLOTS;

  @ParameterizedTest(name = "valueCount={0}")
  @CsvSource({"0,0", "255,1", "256,2", "1535,2", "1536,3", "9216,4", "70000,5"})
  void keepsEachSlotsValueWhileDigitsAreAdded(int valueCount, int arrayCount) {
    var random = new Random(valueCount);
    int[] expected = new int[PAGE_SLOTS];
    try (var column = new WrapCountColumn(RegionSource.PRIVATE)) {
      for (int number = 1; number <= valueCount; number++) {
        int row = random.nextInt(PAGE_SLOTS);
        expected[row] = number;
        column.setValue(FIRST_SLOT + row, 7L * number);
        row = random.nextInt(PAGE_SLOTS);
        expected[row] = random.nextInt(number + 1);
        column.setValue(FIRST_SLOT + row, 7L * expected[row]);
      }
      int[] numbers = new int[PAGE_SLOTS];
      column.readPage(FIRST_SLOT, numbers);
      column.writePage(PAGE_SLOTS, numbers);

      assertThat(numbers).isEqualTo(expected);
      assertThat(column.getArrayCount()).isEqualTo(arrayCount);
      for (int row = 0; row < PAGE_SLOTS; row++) {
        assertEquals(7L * expected[row], column.getValue(FIRST_SLOT + row));
        assertEquals(7L * expected[row], column.getValue(PAGE_SLOTS + row));
      }
    }
  }
}
