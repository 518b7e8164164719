package io.qjfs.common.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates epoll event loops, and bootstraps with the socket options that every qjfs port uses. */
public final class Transport {
  /** The kernel lowers this value to net.core.somaxconn. */
  private static final int ACCEPT_BACKLOG = 65_535;

  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  private Transport() {}

  /** Creates event loops on daemon threads named {@code name-0}, {@code name-1} and so on. */
  public static EventLoopGroup newEventLoopGroup(String name, int threadCount) {
    AtomicInteger nextIndex = new AtomicInteger();
    ThreadFactory threadFactory =
        task -> {
          Thread thread = new FastThreadLocalThread(task, name + "-" + nextIndex.getAndIncrement());
          thread.setDaemon(true);
          return thread;
        };
    return new MultiThreadIoEventLoopGroup(threadCount, threadFactory, EpollIoHandler.newFactory());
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

  /** Closes the group's channels and waits for its threads. Not callable from those threads. */
  public static void shutdownGroup(EventLoopGroup group) {
    group
        .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .awaitUninterruptibly(2 * SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
