import java.security.PrivilegedExceptionAction;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.VersionInfo;

/**
 * Prints the longest call of each kind of client around a signal to the active of a local cluster;
 * see journal/client-failover.md. The class path needs DIR/client, a Hadoop client and qjfs-client.
 *
 * <p>Usage: ClientStall STOP|KILL ACTIVE_PID [SUPERUSER_PRINCIPAL KEYTAB]
 */
public class ClientStall {
  static volatile boolean measuring;
  static volatile boolean stopped;

  public static void main(String[] arguments) throws Exception {
    Map<String, UserGroupInformation> users = new TreeMap<>();
    if (arguments.length > 2) {
      UserGroupInformation.loginUserFromKeytab(arguments[2], arguments[3]);
      users.put("token", UserGroupInformation.createRemoteUser("container"));
      users.get("token").addToken(FileSystem.get(new Configuration()).getDelegationToken(null));
    }
    users.put(arguments.length > 2 ? "kerberos" : "simple", UserGroupInformation.getLoginUser());
    ExecutorService threads = Executors.newCachedThreadPool();
    Map<String, Future<Long>> results = new TreeMap<>();
    for (String name : users.keySet()) {
      for (String mode : new String[] {"stock", "provider"}) {
        Configuration configuration = new HdfsConfiguration();
        if (mode.equals("provider")) {
          configuration.set(
              "dfs.client.failover.proxy.provider." + configuration.get("dfs.nameservices"),
              "io.qjfs.client.QjfsFailoverProxyProvider");
        }
        FileSystem fileSystem =
            users
                .get(name)
                .doAs(
                    (PrivilegedExceptionAction<FileSystem>)
                        () -> FileSystem.newInstance(configuration));
        results.put(name + "-" + mode, threads.submit(() -> measureLongestCall(fileSystem)));
      }
    }
    threads.shutdown();
    Thread.sleep(3000);
    measuring = true;
    new ProcessBuilder("bash", "-c", "kill -\"$0\" \"$1\"", arguments[0], arguments[1])
        .start()
        .waitFor();
    Thread.sleep(3000);
    stopped = true;
    StringBuilder line = new StringBuilder("stallMs ").append(arguments[0]);
    for (String name : results.keySet()) {
      line.append(" " + name + "=" + results.get(name).get());
    }
    System.out.println(line + " hadoop=" + VersionInfo.getVersion());
  }

  static long measureLongestCall(FileSystem fileSystem) throws Exception {
    long maxNanos = 0;
    for (; !stopped; Thread.sleep(1)) {
      long start = System.nanoTime();
      fileSystem.create(new Path("/stall/" + UUID.randomUUID()), false).close();
      if (measuring) {
        maxNanos = Math.max(maxNanos, System.nanoTime() - start);
      }
    }
    return maxNanos / 1_000_000;
  }
}
