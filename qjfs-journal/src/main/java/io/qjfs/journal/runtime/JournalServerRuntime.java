package io.qjfs.journal.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.qjfs.common.ThreadScheduling;
import io.qjfs.common.net.EvictableConnections;
import io.qjfs.common.net.Transport;
import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalMember;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.LeaseEnd;
import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskExecutors;
import io.qjfs.journal.io.DurabilityStore;
import io.qjfs.journal.log.LogEnvironment;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.server.JournalServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a {@link JournalServer}: one event loop, three disk threads and a TLS port. Thread-safe. */
public final class JournalServerRuntime implements AutoCloseable {
  /** Unauthenticated connections must not use up the memory or the descriptors of the log. */
  private static final int MAX_HANDSHAKE_COUNT = 256;

  private record Snapshot(
      @Nullable JournalServerStatus status,
      @Nullable JournalIdentity identity,
      @Nullable String diskError,
      Map<JournalEvent, Long> eventCounts,
      long maxLeaseSilenceNanos,
      long maxMachineSilenceNanos,
      long pendingWriteNanos) {}

  private final EventLoopScheduler scheduler;
  private final JournalServer server;
  private final LogEnvironment environment;
  private final JournalCounters counters;
  private final EvictableConnections<Channel> handshakes = new EvictableConnections<>();
  private volatile Snapshot snapshot;

  private JournalServerRuntime(
      EventLoopScheduler scheduler, JournalServer server, LogEnvironment environment) {
    this.scheduler = scheduler;
    this.server = server;
    this.environment = environment;
    this.counters = environment.counters();
    this.snapshot = new Snapshot(null, null, null, environment.counters().getCounts(), 0, 0, 0);
  }

  /**
   * Binds the port and starts to recover the log. A missing or empty directory is a replaced disk.
   *
   * @param markDirectory a directory on tmpfs, outside the data directory
   * @param fatalErrorHandler receives a violated invariant, or the refusal of a foreign journal,
   *     after which the server does nothing
   */
  public static JournalServerRuntime start(
      JournalMember member,
      InetSocketAddress bindAddress,
      Path directory,
      Path markDirectory,
      Supplier<SslContext> sslContext,
      JournalOptions options,
      LogEnvironment.CheckpointArchiver checkpointArchiver,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    Disk disk = DirectoryDisk.create(directory);
    DurabilityStore durabilityStore =
        MappedDurabilityStore.open(
            getMarkFile(markDirectory, member.clusterId(), member.serverId()));
    EventLoopScheduler scheduler = new EventLoopScheduler("journal-server", fatalErrorHandler);
    var executors =
        new DiskExecutors(
            scheduler.createWorker("journal-writer"),
            scheduler.createWorker("journal-reader"),
            scheduler.createWorker("journal-background"));
    executors.writer().execute(ThreadScheduling::setLowLatencyPolicy);
    var environment =
        new LogEnvironment(
            scheduler, disk, executors, options, new JournalCounters(), checkpointArchiver);
    JournalServer server = new JournalServer(member, environment, durabilityStore);
    JournalServerRuntime runtime = new JournalServerRuntime(scheduler, server, environment);
    runtime.bindPort(bindAddress, sslContext);
    scheduler.execute(server::start);
    scheduler.execute(runtime::publishSnapshot);
    return runtime;
  }

  private void bindPort(InetSocketAddress bindAddress, Supplier<SslContext> sslContext)
      throws IOException {
    waitForBinding(
        bindAddress,
        "TCP",
        Transport.newServerBootstrap(scheduler.getEventLoop(), scheduler.getEventLoop())
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    new NettyConnection(scheduler, server)
                        .initializeChannel(channel, sslContext.get());
                    limitHandshakes(channel);
                  }
                })
            .bind(bindAddress));
    waitForBinding(
        bindAddress,
        "UDP",
        new Bootstrap()
            .group(scheduler.getEventLoop())
            .channel(EpollDatagramChannel.class)
            .handler(
                new SimpleChannelInboundHandler<DatagramPacket>() {
                  @Override
                  protected void channelRead0(
                      ChannelHandlerContext context, DatagramPacket packet) {
                    scheduler.runTask(() -> server.handleDatagram(packet.content().nioBuffer()));
                  }
                })
            .bind(bindAddress));
  }

  private void waitForBinding(InetSocketAddress bindAddress, String protocol, ChannelFuture binding)
      throws IOException {
    if (!binding.awaitUninterruptibly().isSuccess()) {
      scheduler.shutDown();
      throw new IOException(
          "Cannot bind the journal port %s for %s: %s"
              .formatted(bindAddress, protocol, binding.cause().getMessage()),
          binding.cause());
    }
  }

  private void limitHandshakes(Channel channel) {
    if (handshakes.getSize() >= MAX_HANDSHAKE_COUNT) {
      // Closing from the first handler's context sends no TLS alert.
      handshakes.removeNext().pipeline().firstContext().close();
    }
    handshakes.addConnection(
        channel,
        channel.remoteAddress() instanceof InetSocketAddress peer ? peer.getAddress() : channel);
    channel
        .pipeline()
        .get(SslHandler.class)
        .handshakeFuture()
        .addListener(_ -> handshakes.removeConnection(channel));
    channel.closeFuture().addListener(_ -> handshakes.removeConnection(channel));
  }

  private void publishSnapshot() {
    snapshot =
        new Snapshot(
            server.getStatus(),
            server.getIdentity(),
            server.getDiskError(),
            environment.counters().getCounts(),
            environment.counters().getMaxLeaseSilenceNanos(),
            environment.counters().getMaxMachineSilenceNanos(),
            server.probeDisk());
    scheduler.schedule(environment.options().getHeartbeatNanos(), this::publishSnapshot);
  }

  /** Returns the status, at most one heartbeat old, or null while the log is being recovered. */
  public @Nullable JournalServerStatus getStatus() {
    return snapshot.status();
  }

  /** Returns the identity, at most one heartbeat old, or null while the log is being recovered. */
  public @Nullable JournalIdentity getIdentity() {
    return snapshot.identity();
  }

  /** Returns the disk error that keeps the log closed, or null. */
  public @Nullable String getDiskError() {
    return snapshot.diskError();
  }

  /** Returns for how long the current write has been waiting for the disk, or 0. */
  public long getPendingWriteNanos() {
    return snapshot.pendingWriteNanos();
  }

  /** Returns the occurrences of each event since the start. */
  public Map<JournalEvent, Long> getEventCounts() {
    return snapshot.eventCounts();
  }

  public long getMaxLeaseSilenceNanos() {
    return snapshot.maxLeaseSilenceNanos();
  }

  public long getMaxMachineSilenceNanos() {
    return snapshot.maxMachineSilenceNanos();
  }

  public @Nullable LeaseEnd getLastLeaseEnd() {
    return counters.getLastLeaseEnd();
  }

  /** Returns the file in which a server keeps its durability record. */
  public static Path getMarkFile(Path markDirectory, String clusterId, String serverId) {
    return markDirectory.resolve("qjfs-%s-%s.mark".formatted(clusterId, serverId));
  }

  /** Closes the port and the log, and waits for the disk threads. */
  @Override
  public void close() {
    scheduler.execute(server::stop);
    scheduler.shutDown();
  }
}
