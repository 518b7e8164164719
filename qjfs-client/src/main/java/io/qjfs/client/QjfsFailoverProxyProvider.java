package io.qjfs.client;

import static org.apache.hadoop.fs.CommonConfigurationKeysPublic.HADOOP_RPC_SOCKET_FACTORY_CLASS_DEFAULT_KEY;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.ClientGSIContext;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys.Failover;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys.Retry;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.hdfs.server.namenode.ha.HAProxyFactory;
import org.apache.hadoop.net.StandardSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Leaves a silent server as soon as another one has confirmed a higher epoch. Enable it by setting
 * {@code dfs.client.failover.proxy.provider.NAMESERVICE} to this class.
 *
 * <p>{@link ServerMonitor} closes the silent server's sockets, and Hadoop's own retry handler
 * resends the pending calls with their client and call IDs.
 */
public final class QjfsFailoverProxyProvider<T> extends ConfiguredFailoverProxyProvider<T> {
  /** How long calls wait for a silent server while no other server is active. */
  public static final String RPC_TIMEOUT_KEY = "qjfs.client.rpc-timeout.ms";

  /** Whether reads go to the standbys. */
  public static final String STANDBY_READS_KEY = "qjfs.client.standby-reads";

  private static final int NO_INDEX = -1;

  private final UnaryOperator<T> proxyDecorator;

  private int currentIndex;

  // The monitor uses these without the provider's lock, because close() holds that lock while it
  // waits for connections that may be waiting for the monitor.
  private final AtomicInteger confirmedIndex = new AtomicInteger(NO_INDEX);
  private volatile boolean closed;
  private volatile @Nullable AtomicBoolean fallbackFlag;

  /** Orders the creation of proxies with {@link #close}, and is never held during a wait. */
  private final Object proxyLock = new Object();

  /** Hadoop calls this constructor by reflection. */
  public QjfsFailoverProxyProvider(
      Configuration configuration, URI uri, Class<T> protocol, HAProxyFactory<T> factory) {
    super(createRpcConfiguration(configuration), uri, protocol, factory);
    replaceDefaultBackoff(configuration);
    if (protocol == ClientProtocol.class && configuration.getBoolean(STANDBY_READS_KEY, false)) {
      // Any state ID in a request permits a standby to answer it.
      factory.setAlignmentContext(new ClientGSIContext());
      StandbyReadRouter router = new StandbyReadRouter(proxies.size(), this::getServer);
      proxyDecorator = proxy -> protocol.cast(router.createProxy((ClientProtocol) proxy));
    } else {
      proxyDecorator = UnaryOperator.identity();
    }
    if (ClientProtocol.class.isAssignableFrom(protocol)) {
      ServerMonitor.INSTANCE.addProvider(this);
    }
  }

  /** Returns a copy, so that these settings affect no other RPC of the application. */
  private static Configuration createRpcConfiguration(Configuration configuration) {
    String socketFactory =
        configuration.getTrimmed(HADOOP_RPC_SOCKET_FACTORY_CLASS_DEFAULT_KEY, "");
    if (!socketFactory.isEmpty() && !socketFactory.equals(StandardSocketFactory.class.getName())) {
      throw new IllegalArgumentException(
          "QjfsFailoverProxyProvider does not support "
              + HADOOP_RPC_SOCKET_FACTORY_CLASS_DEFAULT_KEY
              + "="
              + socketFactory);
    }
    Configuration copy = new Configuration(configuration);
    copy.set(HADOOP_RPC_SOCKET_FACTORY_CLASS_DEFAULT_KEY, MonitoredSocketFactory.class.getName());
    copy.setBoolean("ipc.client.ping", true);
    copy.setInt("ipc.ping.interval", 500);
    copy.setInt("ipc.client.rpc-timeout.ms", configuration.getInt(RPC_TIMEOUT_KEY, 1000));
    copy.setInt("ipc.client.connect.timeout", 1000);
    return copy;
  }

  /**
   * Hadoop builds the retry policy from the caller's configuration after it has constructed the
   * provider. Its default backoff starts at one second, which is longer than a whole failover.
   */
  private static void replaceDefaultBackoff(Configuration configuration) {
    if (hasValue(configuration, Failover.SLEEPTIME_BASE_KEY, Failover.SLEEPTIME_BASE_DEFAULT)
        && hasValue(configuration, Failover.SLEEPTIME_MAX_KEY, Failover.SLEEPTIME_MAX_DEFAULT)
        && hasValue(configuration, Failover.MAX_ATTEMPTS_KEY, Failover.MAX_ATTEMPTS_DEFAULT)
        && hasValue(configuration, Retry.MAX_ATTEMPTS_KEY, Retry.MAX_ATTEMPTS_DEFAULT)) {
      configuration.setInt(Failover.MAX_ATTEMPTS_KEY, 1000);
      configuration.setInt(Retry.MAX_ATTEMPTS_KEY, 1000);
      configuration.setInt(Failover.SLEEPTIME_BASE_KEY, 1);
      configuration.setInt(Failover.SLEEPTIME_MAX_KEY, 200);
    }
  }

  private static boolean hasValue(Configuration configuration, String key, int defaultValue) {
    return configuration.getInt(key, defaultValue) == defaultValue;
  }

  @Override
  public synchronized void setFallbackToSimpleAuth(AtomicBoolean fallbackFlag) {
    this.fallbackFlag = fallbackFlag;
  }

  /** Hadoop calls this under {@link #proxyLock}, where taking the provider's lock can deadlock. */
  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized")
  public @Nullable AtomicBoolean getFallbackToSimpleAuth() {
    return fallbackFlag;
  }

  @Override
  public synchronized ProxyInfo<T> getProxy() {
    ProxyInfo<T> current;
    synchronized (proxyLock) {
      current = createProxyIfNeeded(proxies.get(currentIndex));
    }
    return new ProxyInfo<>(proxyDecorator.apply(current.proxy), current.proxyInfo);
  }

  private ClientProtocol getServer(int index) {
    synchronized (proxyLock) {
      return (ClientProtocol) createProxyIfNeeded(proxies.get(index)).proxy;
    }
  }

  @Override
  public synchronized void performFailover(T currentProxy) {
    int preferredIndex = confirmedIndex.getAndSet(NO_INDEX);
    boolean useConfirmed = preferredIndex != NO_INDEX && preferredIndex != currentIndex;
    currentIndex = useConfirmed ? preferredIndex : (currentIndex + 1) % proxies.size();
  }

  List<InetSocketAddress> getAddresses() {
    return proxies.stream().map(NNProxyInfo::getAddress).collect(Collectors.toList());
  }

  /** Also matches by host name, because Hadoop resolves it again after a failed connection. */
  static boolean isSameServer(InetSocketAddress first, InetSocketAddress second) {
    return first.equals(second)
        || (first.getPort() == second.getPort()
            && first.getHostString().equals(second.getHostString()));
  }

  /** Returns the index of the server in {@link #getAddresses}, or -1. */
  int findServerIndex(InetSocketAddress address) {
    return IntStream.range(0, proxies.size())
        .filter(index -> isSameServer(proxies.get(index).getAddress(), address))
        .findFirst()
        .orElse(NO_INDEX);
  }

  /** Makes {@code address} the target of the next failover. */
  void preferServer(InetSocketAddress address) {
    confirmedIndex.set(findServerIndex(address));
  }

  /**
   * Returns only if the server holds the highest epoch, or forwards to its holder: like every read,
   * msync is answered after a majority of journal servers has confirmed that. A server that is
   * taking over holds the call until it is active. The call also opens the connection that the
   * resent calls will use.
   */
  void confirmActive(InetSocketAddress address) throws IOException {
    ClientProtocol server;
    synchronized (proxyLock) {
      if (closed) {
        throw new IOException("The proxy provider is closed");
      }
      server = getServer(findServerIndex(address));
    }
    server.msync();
  }

  /** The monitor refers to providers weakly and skips closed ones. */
  boolean servesAddress(InetSocketAddress address) {
    return !closed && findServerIndex(address) != NO_INDEX;
  }

  @Override
  public synchronized void close() throws IOException {
    synchronized (proxyLock) {
      closed = true;
    }
    super.close();
  }
}
