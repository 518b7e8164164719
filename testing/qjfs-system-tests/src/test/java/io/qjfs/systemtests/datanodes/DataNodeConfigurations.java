package io.qjfs.systemtests.datanodes;

import io.qjfs.cli.config.HadoopSettings;
import io.qjfs.cli.config.HadoopSiteFiles;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.harness.LocalCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.apache.hadoop.conf.Configurable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.net.StandardSocketFactory;

/** Configures Apache DataNodes that run in the test's JVM, each at its own loopback address. */
public final class DataNodeConfigurations {
  private static final String SOURCE_ADDRESS_KEY = "test.source-address";

  /** Binds each socket to the configured source address. */
  public static final class BoundSocketFactory extends StandardSocketFactory
      implements Configurable {
    private Configuration configuration;

    @Override
    public Socket createSocket() throws IOException {
      Socket socket = super.createSocket();
      socket.bind(new InetSocketAddress(configuration.get(SOURCE_ADDRESS_KEY), 0));
      return socket;
    }

    @Override
    public void setConf(Configuration newConfiguration) {
      configuration = newConfiguration;
    }

    @Override
    public Configuration getConf() {
      return configuration;
    }

    /** Hadoop shares an RPC client among equal factories. */
    @Override
    public boolean equals(Object other) {
      return other instanceof BoundSocketFactory factory
          && configuration
              .get(SOURCE_ADDRESS_KEY)
              .equals(factory.configuration.get(SOURCE_ADDRESS_KEY));
    }

    @Override
    public int hashCode() {
      return configuration.get(SOURCE_ADDRESS_KEY).hashCode();
    }
  }

  private DataNodeConfigurations() {}

  static Configuration createConfiguration(
      LocalCluster cluster, String host, java.nio.file.Path dataDirectory) throws IOException {
    HadoopSiteFiles files =
        HadoopSettings.createDataNodeFiles(
            ClusterConfig.load(cluster.getDirectory().resolve("qjfs.yaml")));
    var configuration = new HdfsConfiguration();
    files.core().forEach(configuration::set);
    files.hdfs().forEach(configuration::set);
    configuration.set("dfs.datanode.data.dir", dataDirectory.toString());
    configuration.set("dfs.datanode.hostname", host);
    for (String key : new String[] {"address", "ipc.address", "http.address"}) {
      configuration.set("dfs.datanode." + key, host + ":0");
    }
    configuration.set(SOURCE_ADDRESS_KEY, host);
    configuration.set(
        "hadoop.rpc.socket.factory.class.default", BoundSocketFactory.class.getName());
    return configuration;
  }
}
