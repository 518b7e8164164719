package io.qjfs.bench.workload;

import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.net.StandardSocketFactory;

/** Derives the configurations of the other kinds of stock client from the cluster's. */
final class ClientConfigurations {
  private static final String PROVIDER_CLASS = "io.qjfs.client.QjfsFailoverProxyProvider";

  /** The keys of timeouts, pings, backoff, attempt limits and the order of the servers. */
  private static final String TIMING_KEY_PATTERN =
      "^(ipc\\.(ping|client\\.(ping|rpc-timeout|connect\\.))"
          + "|dfs\\.client\\.(retry|failover\\.(sleep|max|random|connection)))";

  /** Hadoop shares one connect timeout among all users of a socket factory class in a JVM. */
  static final class DefaultTimeoutSocketFactory extends StandardSocketFactory {}

  private ClientConfigurations() {}

  static Configuration addProvider(Configuration configuration) {
    var result = new Configuration(configuration);
    String nameservice = FileSystem.getDefaultUri(configuration).getHost();
    result.set("dfs.client.failover.proxy.provider." + nameservice, PROVIDER_CLASS);
    return result;
  }

  static Configuration restoreDefaultTimeouts(Configuration configuration) {
    var result = new Configuration(configuration);
    result.getValByRegex(TIMING_KEY_PATTERN).keySet().forEach(result::unset);
    result.set(
        "hadoop.rpc.socket.factory.class.default", DefaultTimeoutSocketFactory.class.getName());
    return flattenConfiguration(result);
  }

  /** A configuration reads its files again when a Hadoop class adds a default resource. */
  private static Configuration flattenConfiguration(Configuration configuration) {
    var result = new Configuration(false);
    configuration.forEach(entry -> result.set(entry.getKey(), entry.getValue()));
    return result;
  }
}
