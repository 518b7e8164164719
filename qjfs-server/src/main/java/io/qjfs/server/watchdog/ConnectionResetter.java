package io.qjfs.server.watchdog;

import static io.qjfs.server.watchdog.CFunctions.callFunction;
import static java.lang.foreign.ValueLayout.JAVA_CHAR;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Resets the listeners and the client, storage and journal connections of a paused server.
 *
 * <p>It inspects and resets duplicates, and never closes a descriptor of the server. A server that
 * resumes and reuses a descriptor number during a pass therefore loses no other file or socket.
 *
 * @param firstHighDescriptor the server's Transport.getFirstHighDescriptor
 * @param servicePorts the local ports of the listeners and of their connections
 * @param journalPorts the remote ports of the journal connections
 */
record ConnectionResetter(
    DescriptorChannel channel,
    Path descriptorDirectory,
    int firstHighDescriptor,
    Set<Integer> servicePorts,
    Set<Integer> journalPorts) {
  private static final int F_DUPFD = 0;

  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int ADDRESS_BYTES = 128;
  private static final long PORT_OFFSET = 2;
  private static final ValueLayout.OfChar PORT = JAVA_CHAR.withOrder(ByteOrder.BIG_ENDIAN);

  /** Returns the server's open descriptors. The kernel needs about 4 µs for each. */
  int[] listDescriptors() {
    String[] names =
        Objects.requireNonNull(
            descriptorDirectory.toFile().list(), () -> "Cannot list " + descriptorDirectory);
    return Arrays.stream(names).mapToInt(Integer::parseInt).toArray();
  }

  int resetConnections(BooleanSupplier isPaused) {
    return resetConnections(listDescriptors(), isPaused);
  }

  /** Returns the number of resets. Ends early once {@code isPaused} is false. */
  int resetConnections(int[] descriptors, BooleanSupplier isPaused) {
    // The lease ends and the listeners stop before the first client notices.
    int resetCount = 0;
    for (boolean isHigh : List.of(true, false)) {
      int[] selected =
          Arrays.stream(descriptors)
              .filter(descriptor -> (descriptor >= firstHighDescriptor) == isHigh)
              .sorted()
              .toArray();
      // Descending, because storage nodes connect to a standby before its clients do.
      var remainingCount =
          new AtomicInteger(Math.ceilDiv(selected.length, DescriptorChannel.MAX_BATCH_SIZE));
      resetCount +=
          IntStream.range(0, remainingCount.get())
              .parallel()
              .map(_ -> remainingCount.decrementAndGet())
              .map(index -> isPaused.getAsBoolean() ? resetBatch(getBatch(selected, index)) : 0)
              .sum();
    }
    return resetCount;
  }

  /** Grows the descriptor table for a pass. Each doubling blocks all threads for about 25 ms. */
  static void reserveDescriptors() {
    int threadCount = Runtime.getRuntime().availableProcessors();
    int duplicate =
        callFunction("fcntl", 0, F_DUPFD, (threadCount + 1L) * DescriptorChannel.MAX_BATCH_SIZE);
    callFunction("close", duplicate);
  }

  /** Runs a pass that resets nothing, which loads the code and throws if a pass cannot work. */
  void runSelfTest() {
    new ConnectionResetter(channel, descriptorDirectory, firstHighDescriptor, Set.of(), Set.of())
        .resetConnections(() -> true);
  }

  private static int[] getBatch(int[] descriptors, int batchIndex) {
    int start = batchIndex * DescriptorChannel.MAX_BATCH_SIZE;
    int end = Math.min(start + DescriptorChannel.MAX_BATCH_SIZE, descriptors.length);
    return Arrays.copyOfRange(descriptors, start, end);
  }

  private int resetBatch(int[] descriptors) {
    int[] duplicates = channel.duplicateDescriptors(descriptors);
    if (duplicates.length == 0 && descriptors.length > 1) {
      // One was closed after the listing, which fails the whole batch.
      return Arrays.stream(descriptors).map(descriptor -> resetBatch(new int[] {descriptor})).sum();
    }
    int resetCount = 0;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment address = arena.allocate(ADDRESS_BYTES, Long.BYTES);
      MemorySegment length = arena.allocate(JAVA_INT);
      MemorySegment unspecifiedAddress = arena.allocate(ADDRESS_BYTES, Long.BYTES);
      for (int index = 0; index < duplicates.length; index++) {
        int socket = duplicates[index];
        if (servicePorts.contains(readPort("getsockname", socket, address, length))
            || (descriptors[index] >= firstHighDescriptor
                && journalPorts.contains(readPort("getpeername", socket, address, length)))) {
          resetSocket(socket, unspecifiedAddress);
          resetCount++;
        }
        callFunction("close", socket);
      }
    }
    return resetCount;
  }

  /** Connecting to AF_UNSPEC sends an RST or stops a listener, which keeps its port. */
  private static void resetSocket(int socket, MemorySegment unspecifiedAddress) {
    if (callFunction("connect", socket, unspecifiedAddress.address(), ADDRESS_BYTES) < 0) {
      callFunction("shutdown", socket, CFunctions.SHUT_RDWR);
    }
  }

  /** Returns -1 unless {@code function} returns an IP address for {@code descriptor}. */
  private static int readPort(
      String function, int descriptor, MemorySegment address, MemorySegment length) {
    length.set(JAVA_INT, 0, ADDRESS_BYTES);
    if (callFunction(function, descriptor, address.address(), length.address()) < 0) {
      return -1;
    }
    int family = address.get(JAVA_CHAR, 0);
    return family == AF_INET || family == AF_INET6 ? address.get(PORT, PORT_OFFSET) : -1;
  }
}
