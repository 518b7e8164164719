package io.qjfs.common.memory;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class NativeMemoryTest {
  private static final int SIZE_BYTES = 64;

  @AutoClose private final NativeRegion region = NativeRegion.reserve(SIZE_BYTES);
  private final long startAddress = region.getAddress();

  static Stream<Arguments> listAccessors() {
    byte[] bytes = new byte[20];
    return Stream.of(
        createCase("getUnsignedByte", 1, NativeMemory::getUnsignedByte),
        createCase("getUnsignedShort", 2, NativeMemory::getUnsignedShort),
        createCase("getInt", 4, NativeMemory::getInt),
        createCase("getLong", 8, NativeMemory::getLong),
        createCase("putByte", 1, address -> NativeMemory.putByte(address, 1)),
        createCase("putShort", 2, address -> NativeMemory.putShort(address, 1)),
        createCase("putInt", 4, address -> NativeMemory.putInt(address, 1)),
        createCase("putLong", 8, address -> NativeMemory.putLong(address, 1)),
        createCase("compareAndSet", 8, address -> NativeMemory.compareAndSetLong(address, 0, 1)),
        createCase("getBytes", 20, address -> NativeMemory.getBytes(address, bytes, 0, 20)),
        createCase("putBytes", 20, address -> NativeMemory.putBytes(address, bytes, 0, 20)));
  }

  @ParameterizedTest
  @MethodSource("listAccessors")
  void rejectsAccessOutsideOpenRegion(int lengthBytes, LongConsumer accessor) {
    long lastAddress = startAddress + SIZE_BYTES - lengthBytes;
    accessor.accept(startAddress);
    accessor.accept(lastAddress);
    assertRejected(() -> accessor.accept(lastAddress + 1));
    assertRejected(() -> accessor.accept(startAddress - 1));
    assertRejected(() -> accessor.accept(0));
    assertRejected(() -> accessor.accept(-8));
    region.close();
    assertRejected(() -> accessor.accept(startAddress));
  }

  @Test
  void checksBothRangesOfCopy() {
    NativeMemory.copyBytes(startAddress, startAddress + 1, SIZE_BYTES - 1);
    assertRejected(() -> NativeMemory.copyBytes(startAddress, startAddress + 1, SIZE_BYTES));
    assertRejected(() -> NativeMemory.copyBytes(startAddress + 1, startAddress, SIZE_BYTES));
    assertRejected(() -> NativeMemory.copyBytes(startAddress, startAddress, -1));
  }

  @Test
  void rejectsOverrunBetweenConsecutiveLargeRegions() {
    long sizeBytes = 3 * RegionBounds.GRANULE_BYTES;
    try (NativeRegion first = NativeRegion.reserveSparse(sizeBytes);
        NativeRegion second = NativeRegion.reserveSparse(sizeBytes)) {
      for (long address : new long[] {first.getAddress(), second.getAddress()}) {
        NativeMemory.putByte(address + sizeBytes - 1, 1);
        assertRejected(() -> NativeMemory.putByte(address + sizeBytes, 1));
        assertRejected(() -> NativeMemory.putByte(address - 1, 1));
      }
    }
  }

  private static Arguments createCase(String name, int lengthBytes, LongConsumer accessor) {
    return argumentSet(name, lengthBytes, accessor);
  }

  private static void assertRejected(ThrowingCallable access) {
    assertThatThrownBy(access)
        .isInstanceOf(IndexOutOfBoundsException.class)
        .hasMessageContaining("outside every open native region");
  }
}
