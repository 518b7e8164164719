package io.qjfs.faulttests.workload;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DFSUtilClient;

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
