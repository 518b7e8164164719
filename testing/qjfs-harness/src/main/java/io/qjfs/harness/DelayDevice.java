package io.qjfs.harness;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.qjfs.common.Libc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** A TUN device that receives each packet again, a fixed time after it has transmitted it. */
final class DelayDevice implements AutoCloseable {
  private static final int O_RDWR_NONBLOCK_CLOEXEC = 0x80802;
  private static final long TUNSETIFF = 0x400454ca;
  private static final short IFF_TUN_NO_PI = 0x1001;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final int MAXIMUM_PACKET_BYTES = 65_536;
  private static final long IDLE_NANOS = 500_000;
  private static final FunctionDescriptor TRANSFER =
      FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle READ = Libc.linkFunction("read", TRANSFER);
  private static final MethodHandle WRITE = Libc.linkFunction("write", TRANSFER);
  private static final MethodHandle IOCTL =
      Libc.linkFunction(
          "ioctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
          Linker.Option.firstVariadicArg(2));

  private record Packet(long dueNanos, MemorySegment bytes) {}

  private final int descriptor = Libc.open(Path.of("/dev/net/tun"), O_RDWR_NONBLOCK_CLOEXEC);
  private final MemorySegment buffer = Arena.ofAuto().allocate(MAXIMUM_PACKET_BYTES, Long.BYTES);
  private final CompletableFuture<Void> relay;
  private volatile boolean closing;

  DelayDevice(String name, Duration delay) {
    try {
      createDevice(name);
      // By default, only the loopback device accepts packets with loopback addresses.
      for (String setting : List.of("route_localnet", "accept_local")) {
        Files.writeString(Path.of("/proc/sys/net/ipv4/conf", name, setting), "1");
      }
      for (String device : List.of("all", name)) {
        Files.writeString(Path.of("/proc/sys/net/ipv4/conf", device, "rp_filter"), "0");
      }
    } catch (IOException e) {
      Libc.close(descriptor);
      throw new UncheckedIOException(e);
    }
    relay =
        CompletableFuture.runAsync(
            () -> relayPackets(delay.toNanos()), Thread.ofPlatform().name(name).daemon()::start);
  }

  private void createDevice(String name) throws IOException {
    MemorySegment request = buffer.asSlice(0, IFREQ_BYTES);
    request.setString(0, name);
    request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI);
    int result;
    try {
      result = (int) IOCTL.invokeExact(descriptor, TUNSETIFF, request);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call ioctl(2)", e);
    }
    if (result != 0) {
      throw new IOException("Delaying packets needs read and write access to /dev/net/tun");
    }
  }

  private void relayPackets(long delayNanos) {
    var packets = new ArrayDeque<Packet>();
    while (true) {
      boolean isLastPass = closing;
      long length = transferPacket(READ, MAXIMUM_PACKET_BYTES);
      long nowNanos = System.nanoTime();
      if (length > 0) {
        byte[] bytes = buffer.asSlice(0, length).toArray(JAVA_BYTE);
        packets.add(new Packet(nowNanos + delayNanos, MemorySegment.ofArray(bytes)));
      }
      if (!packets.isEmpty() && nowNanos - packets.getFirst().dueNanos() >= 0) {
        MemorySegment bytes = packets.remove().bytes();
        buffer.copyFrom(bytes);
        transferPacket(WRITE, bytes.byteSize());
      } else if (packets.isEmpty() && isLastPass) {
        return;
      } else if (length <= 0) {
        LockSupport.parkNanos(IDLE_NANOS);
      }
    }
  }

  private long transferPacket(MethodHandle function, long length) {
    try {
      return (long) function.invokeExact(descriptor, buffer, length);
    } catch (Throwable e) {
      throw new IllegalStateException("Native call failed: descriptor=" + descriptor, e);
    }
  }

  /** Delivers the remaining packets and removes the device. */
  @Override
  public void close() {
    closing = true;
    relay.join();
    Libc.close(descriptor);
  }
}
