package io.qjfs.common.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RetainedMemoryTest {
  private static final long SIZE_BYTES = 64 << 20;

  @AutoClose private final TestProcess process = new TestProcess();

  RetainedMemoryTest() throws IOException {}

  @Test
  void nextProcessFindsTheRootAndTheKeptRegions() throws IOException {
    RegionSource kept = process.getMemory().createGroup();
    RegionSource unused = process.getMemory().createGroup();
    List<NativeRegion> regions =
        List.of(kept.openRegion("a", SIZE_BYTES), unused.openRegion("a", SIZE_BYTES));
    for (NativeRegion region : regions) {
      region.preparePages(0, SIZE_BYTES);
      NativeMemory.putLong(region.getAddress() + SIZE_BYTES - 8, 7);
      NativeMemory.putLong(region.getAddress(), 8);
    }
    process.getMemory().setRoot(kept.getGroupId());

    RetainedMemory memory = process.restart(() -> regions.forEach(NativeRegion::close));
    memory.freeUnusedRegions(Set.of(memory.getRoot()));

    assertThat(memory.openGroup(unused.getGroupId()).hasRegion("a")).isFalse();
    try (NativeRegion region = memory.openGroup(kept.getGroupId()).openRegion("a", SIZE_BYTES);
        NativeRegion reused = memory.createGroup().openRegion("a", SIZE_BYTES)) {
      assertThat(NativeMemory.getLong(region.getAddress() + SIZE_BYTES - 8)).isEqualTo(7);
      assertThat(NativeMemory.getLong(reused.getAddress() + SIZE_BYTES - 8)).isZero();
      region.truncateAt(8);
      assertThat(NativeMemory.getLong(region.getAddress())).isEqualTo(8);
      assertThat(NativeMemory.getLong(region.getAddress() + SIZE_BYTES - 8)).isZero();
    }
  }

  @Test
  void memoryCannotBeOpenedWhileItIsMapped() {
    assertThatThrownBy(
            () -> RetainedMemory.open(process.getMemory().getDescriptorPath(), Duration.ZERO))
        .hasMessageContaining("still uses the memory");
  }

  @Test
  void discardedMemoryCannotBeOpened() {
    process.getMemory().discardContent();
    assertThatThrownBy(() -> process.restart(() -> {})).hasMessageContaining("has failed");
  }

  @Test
  void logDetectsEveryFlippedBit() throws IOException {
    NativeRegion region = NativeRegion.reserve(4096);
    try (var log = new RecordLog((_, _) -> region, "log", 4088)) {
      log.acceptChunk(3, ByteBuffer.wrap(new byte[] {1, 2, 3}));
      log.acceptChunk(200, ByteBuffer.allocate(0));
      List<String> records = new ArrayList<>();
      log.readRecords((type, bytes) -> records.add(type + ":" + bytes.remaining()));
      assertThat(records).containsExactly("3:3", "200:0");

      for (int bit = 0; bit < log.getSizeBytes() * Byte.SIZE; bit++) {
        long address = region.getAddress() + Long.BYTES + bit / Byte.SIZE;
        int original = NativeMemory.getUnsignedByte(address);
        NativeMemory.putByte(address, original ^ (1 << bit % Byte.SIZE));
        assertThatThrownBy(() -> log.readRecords((_, _) -> {})).isInstanceOf(IOException.class);
        NativeMemory.putByte(address, original);
      }
    }
  }

  @Test
  void overflowInvalidatesTheLogForTheNextProcess() throws IOException {
    RegionSource regions = process.getMemory().createGroup();
    var log = new RecordLog(regions, "log", 100);
    log.acceptChunk(0, ByteBuffer.allocate(100));
    log.acceptChunk(0, ByteBuffer.allocate(1));

    try (var next =
        new RecordLog(process.restart(log::close).openGroup(regions.getGroupId()), "log", 100)) {
      assertThatThrownBy(() -> next.readRecords((_, _) -> {})).hasMessageContaining("incomplete");
    }
  }
}
