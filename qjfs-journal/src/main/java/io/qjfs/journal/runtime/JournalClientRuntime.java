package io.qjfs.journal.runtime;

import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.client.ClientEnvironment;
import io.qjfs.journal.client.QuorumJournalClient;
import io.qjfs.journal.io.Connector;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs a {@link JournalClient} and its sockets on one event loop. */
public final class JournalClientRuntime implements AutoCloseable {
  private final EventLoopScheduler scheduler;
  private final QuorumJournalClient client;
  private final Supplier<List<String>> serverIds;

  /**
   * Starts to connect. The listener is not called before {@link JournalClient#start}.
   *
   * @param eventLoop a group of one loop, which {@link #close} shuts down
   * @param fatalErrorHandler receives a violated invariant, after which the client does nothing
   */
  public JournalClientRuntime(
      EventLoopGroup eventLoop,
      JournalBinding binding,
      String clientId,
      Supplier<List<JournalEndpoint>> servers,
      Supplier<SslContext> sslContext,
      JournalOptions options,
      JournalListener listener,
      Consumer<Throwable> fatalErrorHandler) {
    this(
        binding,
        clientId,
        () -> servers.get().stream().map(JournalEndpoint::id).toList(),
        new EventLoopScheduler(eventLoop, fatalErrorHandler),
        scheduler -> new NettyConnector(scheduler, servers, sslContext, options.confirmTimeout()),
        options,
        listener);
  }

  JournalClientRuntime(
      JournalBinding binding,
      String clientId,
      Supplier<List<String>> serverIds,
      EventLoopScheduler scheduler,
      Function<EventLoopScheduler, Connector> connectorFactory,
      JournalOptions options,
      JournalListener listener) {
    this.scheduler = scheduler;
    this.serverIds = serverIds;
    var environment =
        new ClientEnvironment(
            scheduler,
            connectorFactory.apply(scheduler),
            new SplittableRandom(new SecureRandom().nextLong()),
            options,
            new JournalCounters());
    client = new QuorumJournalClient(binding, clientId, serverIds.get(), environment, listener);
    scheduler.execute(client::connectServers);
  }

  /** Connects to the servers that are configured now. Must run on {@link #getExecutor}. */
  public void refreshServers() {
    client.setServerIds(serverIds.get());
  }

  /** Returns the client, which may be called only on {@link #getExecutor}. */
  public JournalClient getClient() {
    return client;
  }

  /** Returns the client's thread. Tasks submitted after {@link #close} are dropped. */
  public Executor getExecutor() {
    return scheduler;
  }

  /** Closes the connections, which ends the lease. Not callable from the client's thread. */
  @Override
  public void close() {
    scheduler.shutDown();
  }
}
