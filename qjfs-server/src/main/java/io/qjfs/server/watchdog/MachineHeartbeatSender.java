package io.qjfs.server.watchdog;

import static io.qjfs.server.watchdog.CFunctions.callFunction;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.qjfs.common.ThreadScheduling;
import io.qjfs.journal.protocol.MachineHeartbeat;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends {@link MachineHeartbeat}s to the journal servers. It runs in the {@link PauseMonitor}, so
 * neither a safepoint of the server nor a TCP retransmission delays them.
 */
final class MachineHeartbeatSender {
  private static final Logger LOG = LoggerFactory.getLogger(MachineHeartbeatSender.class);
  private static final Duration RESOLUTION_PERIOD = Duration.ofSeconds(10);

  /** The threads have disjoint sets of CPUs, so a stolen virtual CPU delays only one of them. */
  private static final int THREAD_COUNT = 2;

  private static final int CPU_SET_BYTES = 1024;

  private final ByteBuffer datagram;
  private final Map<InetSocketAddress, InetSocketAddress> resolvedAddresses =
      new ConcurrentHashMap<>();

  private MachineHeartbeatSender(ByteBuffer datagram) {
    this.datagram = datagram;
  }

  /** Starts daemon threads that run until the process exits. */
  static void start(String clusterId, String serverId, List<InetSocketAddress> journalServers)
      throws IOException {
    var sender = new MachineHeartbeatSender(MachineHeartbeat.encodeDatagram(clusterId, serverId));
    for (InetSocketAddress server : journalServers) {
      repeatTask(createThread("resolver"), RESOLUTION_PERIOD, () -> sender.resolveAddress(server));
    }
    for (int index = 0; index < THREAD_COUNT; index++) {
      int threadIndex = index;
      DatagramChannel channel = DatagramChannel.open();
      channel.configureBlocking(false);
      ScheduledExecutorService thread = createThread("heartbeat");
      thread.execute(ThreadScheduling::setLowLatencyPolicy);
      thread.execute(() -> restrictCpus(threadIndex));
      repeatTask(thread, MachineHeartbeat.PERIOD, () -> sender.sendHeartbeats(channel));
    }
  }

  private static ScheduledExecutorService createThread(String name) {
    return Executors.newSingleThreadScheduledExecutor(ThreadScheduling.newAuxiliaryFactory(name));
  }

  private static void repeatTask(ScheduledExecutorService thread, Duration period, Runnable task) {
    var _ = thread.scheduleWithFixedDelay(task, 0, period.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Keeps the previous address while the name service fails. */
  private void resolveAddress(InetSocketAddress server) {
    var address = new InetSocketAddress(server.getHostString(), server.getPort());
    if (!address.isUnresolved()) {
      resolvedAddresses.put(server, address);
    }
  }

  private void sendHeartbeats(DatagramChannel channel) {
    for (InetSocketAddress address : resolvedAddresses.values()) {
      try {
        channel.send(datagram.duplicate(), address);
      } catch (IOException e) {
        LOG.debug("Cannot send a machine heartbeat to {}", address, e);
      }
    }
  }

  /** Gives the calling thread its share of the CPUs. The kernel refuses an empty share. */
  private static void restrictCpus(int threadIndex) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment allowed = arena.allocate(CPU_SET_BYTES);
      callFunction("sched_getaffinity", 0, CPU_SET_BYTES, allowed.address());
      int[] cpus = BitSet.valueOf(allowed.toArray(JAVA_BYTE)).stream().toArray();
      BitSet share = new BitSet();
      for (int index = threadIndex; index < cpus.length; index += THREAD_COUNT) {
        share.set(cpus[index]);
      }
      MemorySegment selected =
          arena.allocate(CPU_SET_BYTES).copyFrom(MemorySegment.ofArray(share.toByteArray()));
      callFunction("sched_setaffinity", 0, CPU_SET_BYTES, selected.address());
    }
  }
}
