package io.qjfs.harness;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/** Creates unmodified Hadoop clients. */
public final class StockClients {
  private StockClients() {}

  /** Loads core-site.xml and hdfs-site.xml from {@code clientDirectory}. */
  public static Configuration loadConfiguration(Path clientDirectory) {
    Configuration configuration = new Configuration();
    for (String name : List.of("core-site.xml", "hdfs-site.xml")) {
      Path file = clientDirectory.resolve(name);
      if (!Files.isRegularFile(file)) {
        throw new IllegalArgumentException("Client configuration file not found: " + file);
      }
      configuration.addResource(new org.apache.hadoop.fs.Path(file.toUri()));
    }
    return configuration;
  }

  /** Selects Hadoop's provider for standby reads, and enables them for the qjfs provider too. */
  public static Configuration enableStandbyReads(Configuration configuration) {
    configuration.set(
        "dfs.client.failover.proxy.provider." + FileSystem.getDefaultUri(configuration).getHost(),
        "org.apache.hadoop.hdfs.server.namenode.ha.ObserverReadProxyProvider");
    configuration.setBoolean("qjfs.client.standby-reads", true);
    return configuration;
  }

  /** Opens the default file system as {@code user}, bypassing Hadoop's instance cache. */
  public static DistributedFileSystem openFileSystem(Configuration configuration, String user)
      throws IOException {
    try {
      return (DistributedFileSystem)
          FileSystem.newInstance(FileSystem.getDefaultUri(configuration), configuration, user);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while opening a client for user=" + user);
    }
  }
}
