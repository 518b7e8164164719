package io.qjfs.common.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.qjfs.common.Libc;
import io.qjfs.common.placement.CpuPlacement;
import io.qjfs.common.placement.LoopThread;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Creates epoll event loops, and bootstraps with the socket options that every qjfs port uses. */
public final class Transport {
  /** The kernel lowers this value to net.core.somaxconn. */
  public static final int ACCEPT_BACKLOG = 65_535;

  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;
  public static final int DEFAULT_LOOPS_PER_CPU = 2;

  private static final int F_DUPFD_CLOEXEC = 1030;
  private static final int MAX_DESCRIPTOR_TABLE_SIZE = 1 << 18;
  public static final int HIGH_DESCRIPTOR_COUNT = 256;

  private Transport() {}

  /** Creates event loops on daemon threads named {@code name-0}, {@code name-1} and so on. */
  public static EventLoopGroup newEventLoopGroup(String name, int threadCount) {
    return newPollingEventLoopGroup(name, threadCount, () -> false);
  }

  /** Like {@link #newEventLoopGroup}, for the request path: busy loops reserve CPUs and poll. */
  public static EventLoopGroup newPollingEventLoopGroup(String name, int threadCount) {
    return newPollingEventLoopGroup(name, threadCount, () -> true);
  }

  /** Creates loops that poll only while {@code mayPoll}, which another thread evaluates, holds. */
  public static EventLoopGroup newPollingEventLoopGroup(
      String name, int threadCount, BooleanSupplier mayPoll) {
    return createEventLoopGroup(
        name, LoopThread.createGroup(threadCount, DEFAULT_LOOPS_PER_CPU, mayPoll));
  }

  /**
   * Creates polling loops for block reports, of which {@code loopsPerCpu} share a reserved CPU. In
   * a burst they move to the unreserved CPUs, so the loops that serve reads can keep polling.
   */
  public static EventLoopGroup newReportEventLoopGroup(
      String name, int threadCount, int loopsPerCpu, BooleanSupplier mayPoll) {
    List<LoopThread> loops = LoopThread.createGroup(threadCount, loopsPerCpu, mayPoll);
    loops.forEach(LoopThread::enableSpilling);
    return createEventLoopGroup(name, loops);
  }

  private static EventLoopGroup createEventLoopGroup(String name, List<LoopThread> loops) {
    AtomicInteger nextIndex = new AtomicInteger();
    return new MultiThreadIoEventLoopGroup(loops.size(), EpollIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... args) {
        int index = nextIndex.getAndIncrement();
        LoopThread loop = loops.get(index);
        return PollingStrategy.createEventLoop(
            this, createThreadFactory(name + "-" + index, loop), loop);
      }
    };
  }

  private static ThreadFactory createThreadFactory(String name, LoopThread loop) {
    return task -> {
      Thread thread = new FastThreadLocalThread(() -> CpuPlacement.runLoop(loop, task), name);
      thread.setDaemon(true);
      return thread;
    };
  }

  /** Returns a client bootstrap with TCP_NODELAY. The caller adds the handler. */
  public static Bootstrap newBootstrap(EventLoopGroup group) {
    return new Bootstrap()
        .group(group)
        .channel(EpollSocketChannel.class)
        .option(ChannelOption.TCP_NODELAY, true);
  }

  /** Returns a server bootstrap with SO_REUSEADDR, the largest backlog and TCP_NODELAY. */
  public static ServerBootstrap newServerBootstrap(
      EventLoopGroup acceptGroup, EventLoopGroup connectionGroup) {
    return new ServerBootstrap()
        .group(acceptGroup, connectionGroup)
        .channel(EpollServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
        .childOption(ChannelOption.TCP_NODELAY, true);
  }

  /**
   * Makes the kernel close this socket before the client connections if the process is killed.
   * Linux releases sockets from the highest descriptor down, which takes 150 ms for 10,000, so this
   * holds a duplicate near the descriptor limit. That also grows the descriptor table now; each
   * later doubling would block accept for about 25 ms. See journal/reconnection.md.
   */
  public static void closeFirstAtExit(Channel channel) {
    Runnable duplicateCloser = closeFirstAtExit(((UnixChannel) channel).fd().intValue());
    channel.closeFuture().addListener(_ -> duplicateCloser.run());
  }

  /** The same for a bare socket. The caller runs the result once, when it closes the socket. */
  public static Runnable closeFirstAtExit(int descriptor) {
    int duplicate = Libc.fcntl(descriptor, F_DUPFD_CLOEXEC, getFirstHighDescriptor());
    return duplicate < 0 ? () -> {} : () -> Libc.close(duplicate);
  }

  /** Returns the first of the HIGH_DESCRIPTOR_COUNT descriptors that closeFirstAtExit uses. */
  public static int getFirstHighDescriptor() {
    return (int) Math.min(getDescriptorLimit(), MAX_DESCRIPTOR_TABLE_SIZE) - HIGH_DESCRIPTOR_COUNT;
  }

  public static long getDescriptorLimit() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return system.getMaxFileDescriptorCount();
  }

  /** Closes the group's channels and waits for its threads. Not callable from those threads. */
  public static void shutdownGroup(EventLoopGroup group) {
    group
        .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .awaitUninterruptibly(2 * SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
