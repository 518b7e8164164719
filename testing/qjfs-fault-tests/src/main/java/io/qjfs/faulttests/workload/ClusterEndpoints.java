package io.qjfs.faulttests.workload;

import io.qjfs.harness.StockClients;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.security.UserGroupInformation;

/**
 * How the workload reaches a cluster.
 *
 * @param clientConfiguration a stock client's configuration with an HA nameservice
 * @param superuser the user of every call
 * @param simulatorAddresses control addresses of the storage simulators; without any, files get no
 *     blocks
 */
public record ClusterEndpoints(
    Configuration clientConfiguration,
    String superuser,
    List<InetSocketAddress> simulatorAddresses) {

  /** Opens a new stock client. With Kerberos, it has the credentials of this process's login. */
  public DistributedFileSystem openFileSystem() throws IOException {
    return UserGroupInformation.isSecurityEnabled()
        ? (DistributedFileSystem) FileSystem.newInstance(clientConfiguration)
        : StockClients.openFileSystem(clientConfiguration, superuser);
  }

  /** Pipelined clients can authenticate with a token, but can neither sign nor encrypt calls. */
  boolean acceptsPipelinedClients() {
    return clientConfiguration
        .get("hadoop.rpc.protection", "authentication")
        .equals("authentication");
  }

  /** Returns a copy whose stock clients read from standbys. */
  public ClusterEndpoints enableStandbyReads() {
    Configuration configuration =
        StockClients.enableStandbyReads(new Configuration(clientConfiguration));
    // Hadoop's provider uses only the active for this period after one redirected read.
    configuration.set("dfs.client.failover.observer.probe.retry.period", "0ms");
    return new ClusterEndpoints(configuration, superuser, simulatorAddresses);
  }

  /** Returns the client addresses of the namespace servers, by server ID. */
  public Map<String, InetSocketAddress> getServerAddresses() {
    String nameservice = FileSystem.getDefaultUri(clientConfiguration).getAuthority();
    Map<String, InetSocketAddress> addresses =
        DFSUtilClient.getHaNnRpcAddresses(clientConfiguration).get(nameservice);
    if (addresses == null) {
      throw new IllegalArgumentException(
          "fs.defaultFS is not an HA nameservice: "
              + FileSystem.getDefaultUri(clientConfiguration));
    }
    return addresses;
  }
}
