package io.qjfs.systemtests.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.harness.LocalCluster;
import io.qjfs.systemtests.clients.KerberosRealm;
import java.security.PrivilegedExceptionAction;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.security.token.delegation.DelegationTokenIdentifier;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.token.Token;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class ImportedTokenTest {
  @Test
  void tokenThatHdfsIssuedAuthenticatesAndCanBeRenewed(@TempDir java.nio.file.Path directory)
      throws Exception {
    Token<DelegationTokenIdentifier> token;
    try (var hdfs =
        new ApacheHdfs(
            directory, 0, Map.of("hadoop.security.auth_to_local", "RULE:[1:$1]\nDEFAULT"))) {
      hdfs.fileSystem.setPermission(new Path("/"), new FsPermission("777"));
      try (var alice =
          openFileSystem(
              UserGroupInformation.createRemoteUser("alice@EXAMPLE.COM"),
              hdfs.fileSystem.getConf())) {
        token = alice.getDelegationToken("admin");
      }
      hdfs.saveNamespace();
    }

    try (var realm = new KerberosRealm(directory);
        LocalCluster cluster =
            realm
                .configureCluster(
                    LocalCluster.newBuilder(directory.resolve("cluster"))
                        .addArguments("--journal-servers=1"))
                .setConfig("security.kerberos.secure-storage", false)
                .addArguments("--storage-nodes=0", "--import-hdfs=" + directory.resolve("name"))
                .start();
        var renewer = openFileSystem(realm.logIn("admin"), cluster.loadClientConfiguration())) {
      token.setService(new Text(renewer.getCanonicalServiceName()));
      UserGroupInformation container = UserGroupInformation.createRemoteUser("container");
      container.addToken(token);
      try (var job = openFileSystem(container, cluster.loadClientConfiguration())) {
        job.mkdirs(new Path("/output"));
      }

      assertThat(renewer.getFileStatus(new Path("/output")).getOwner()).isEqualTo("alice");
      assertThat(renewer.getClient().getNamenode().renewDelegationToken(token))
          .isGreaterThan(System.currentTimeMillis());
    }
  }

  private static DistributedFileSystem openFileSystem(
      UserGroupInformation user, Configuration configuration) throws Exception {
    PrivilegedExceptionAction<FileSystem> action = () -> FileSystem.newInstance(configuration);
    return (DistributedFileSystem) user.doAs(action);
  }
}
