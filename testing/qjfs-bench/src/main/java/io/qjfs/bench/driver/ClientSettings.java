package io.qjfs.bench.driver;

import io.qjfs.protocol.client.RpcTimeouts;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys.Failover;
import org.apache.hadoop.hdfs.client.impl.DfsClientConf;
import org.apache.hadoop.hdfs.server.namenode.ha.ObserverReadProxyProvider;
import org.apache.hadoop.ipc.Client;

/** The settings of a stock client configuration that decide timeouts, retries and failover. */
record ClientSettings(
    List<InetSocketAddress> servers,
    boolean randomOrder,
    boolean standbyReads,
    RpcTimeouts timeouts,
    int sleepBaseMillis,
    int sleepMaximumMillis,
    int maximumFailoverCount,
    int maximumRetryCount) {

  @SuppressWarnings("deprecation") // The stock client derives its timeout from Client.getTimeout.
  static ClientSettings fromConfiguration(Configuration files) {
    // As in the copy of a failover proxy, from which the default files select their timeouts.
    var configuration = new Configuration(files);
    configuration.setInt(
        "ipc.client.connect.max.retries.on.timeouts",
        files.getInt(Failover.CONNECTION_RETRIES_ON_SOCKET_TIMEOUTS_KEY, 0));
    String nameservice = FileSystem.getDefaultUri(configuration).getHost();
    Map<String, InetSocketAddress> servers =
        DFSUtilClient.getHaNnRpcAddresses(configuration).get(nameservice);
    if (servers == null) {
      throw new IllegalArgumentException("fs.defaultFS is not an HA nameservice: " + nameservice);
    }
    int readTimeoutMillis = Client.getTimeout(configuration);
    var clientConfiguration = new DfsClientConf(configuration);
    String randomOrderKey = "dfs.client.failover.random.order";
    return new ClientSettings(
        List.copyOf(servers.values()),
        configuration.getBoolean(
            randomOrderKey + "." + nameservice,
            configuration.getBoolean(randomOrderKey, Failover.RANDOM_ORDER_DEFAULT)),
        ObserverReadProxyProvider.class
            .getName()
            .equals(configuration.get(Failover.PROXY_PROVIDER_KEY_PREFIX + "." + nameservice)),
        new RpcTimeouts(
            configuration.getInt(
                "ipc.client.connect.timeout", RpcTimeouts.STOCK_DEFAULTS.connectTimeoutMillis()),
            Client.getPingInterval(configuration),
            readTimeoutMillis > 0 ? readTimeoutMillis : Integer.MAX_VALUE),
        clientConfiguration.getFailoverSleepBaseMillis(),
        clientConfiguration.getFailoverSleepMaxMillis(),
        clientConfiguration.getMaxFailoverAttempts(),
        clientConfiguration.getMaxRetryAttempts());
  }

  /** Returns the stock client's exponential backoff after {@code attemptCount} earlier attempts. */
  long computeBackoffMillis(int attemptCount, SplittableRandom random) {
    if (attemptCount == 0) {
      return 0;
    }
    long uncappedMillis = (long) sleepBaseMillis << Math.min(attemptCount, 30);
    return (long) (Math.min(uncappedMillis, sleepMaximumMillis) * random.nextDouble(0.5, 1.5));
  }
}
