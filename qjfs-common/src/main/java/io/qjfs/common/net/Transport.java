package io.qjfs.common.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.qjfs.common.Libc;
import io.qjfs.common.ThreadScheduling;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Creates epoll event loops, and bootstraps with the socket options that every qjfs port uses. */
public final class Transport {
  /** The kernel lowers this value to net.core.somaxconn. */
  public static final int ACCEPT_BACKLOG = 65_535;

  /**
   * Time after which queued tasks wait for the sockets. Netty's own limit is 1 s, checked after
   * every 64 tasks, and the tasks of one pipelining client can keep the queue filled for that long.
   */
  static final long TASK_QUANTUM_NANOS = 500_000;

  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  private static final int F_DUPFD_CLOEXEC = 1030;
  private static final int MAX_DESCRIPTOR_TABLE_SIZE = 1 << 18;
  public static final int HIGH_DESCRIPTOR_COUNT = 256;

  private Transport() {}

  /** Creates event loops on daemon threads named {@code name-0}, {@code name-1} and so on. */
  public static EventLoopGroup newEventLoopGroup(String name, int threadCount) {
    AtomicInteger nextIndex = new AtomicInteger();
    return createGroup(
        threadCount,
        group -> {
          String threadName = name + "-" + nextIndex.getAndIncrement();
          return new DedicatedEventLoop(group, task -> createThread(threadName, task));
        });
  }

  static EventLoopGroup createGroup(
      int loopCount, Function<IoEventLoopGroup, IoEventLoop> loopFactory) {
    return new MultiThreadIoEventLoopGroup(loopCount, EpollIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... args) {
        return loopFactory.apply(this);
      }
    };
  }

  static Thread createThread(String name, Runnable task) {
    Thread thread =
        new FastThreadLocalThread(
            () -> {
              ThreadScheduling.setLowLatencyPolicy();
              task.run();
            },
            name);
    thread.setDaemon(true);
    return thread;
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
