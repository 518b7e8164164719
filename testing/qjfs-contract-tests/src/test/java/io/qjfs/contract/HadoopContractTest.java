package io.qjfs.contract;

import io.qjfs.harness.LocalCluster;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSMainOperationsBaseTest;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileContextCreateMkdirBaseTest;
import org.apache.hadoop.fs.FileContextMainOperationsBaseTest;
import org.apache.hadoop.fs.FileContextPermissionBase;
import org.apache.hadoop.fs.FileContextTestHelper;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileSystemContractBaseTest;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.contract.AbstractContractAppendTest;
import org.apache.hadoop.fs.contract.AbstractContractBulkDeleteTest;
import org.apache.hadoop.fs.contract.AbstractContractConcatTest;
import org.apache.hadoop.fs.contract.AbstractContractContentSummaryTest;
import org.apache.hadoop.fs.contract.AbstractContractCopyFromLocalTest;
import org.apache.hadoop.fs.contract.AbstractContractCreateTest;
import org.apache.hadoop.fs.contract.AbstractContractDeleteTest;
import org.apache.hadoop.fs.contract.AbstractContractGetFileStatusTest;
import org.apache.hadoop.fs.contract.AbstractContractLeaseRecoveryTest;
import org.apache.hadoop.fs.contract.AbstractContractMkdirTest;
import org.apache.hadoop.fs.contract.AbstractContractOpenTest;
import org.apache.hadoop.fs.contract.AbstractContractRenameTest;
import org.apache.hadoop.fs.contract.AbstractContractRootDirectoryTest;
import org.apache.hadoop.fs.contract.AbstractContractSafeModeTest;
import org.apache.hadoop.fs.contract.AbstractContractSeekTest;
import org.apache.hadoop.fs.contract.AbstractContractSetTimesTest;
import org.apache.hadoop.fs.contract.AbstractContractUnbufferTest;
import org.apache.hadoop.fs.contract.AbstractFSContract;
import org.apache.hadoop.ipc.RemoteException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the unmodified suites of Hadoop's test jar against one cluster with three DataNodes. */
class HadoopContractTest {
  private static final String ORDINARY_USER = "alice";
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir java.nio.file.Path directory) {
    cluster =
        LocalCluster.newBuilder(directory)
            .addArguments("--journal-servers=1", "--data-nodes=3")
            .setConfig("namespace.min-block-size", 0)
            .setConfig("storage.heartbeat-interval", "500ms")
            .start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (LocalCluster _ = cluster) {
      FileSystem.closeAll();
    }
  }

  private static FileContext openFileContext() throws IOException {
    return FileContext.getFileContext(cluster.loadClientConfiguration());
  }

  private static IOException unwrapRemoteException(IOException failure) {
    return failure instanceof RemoteException remote ? remote.unwrapRemoteException() : failure;
  }

  @Nested
  class AppendContract extends AbstractContractAppendTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class BulkDeleteContract extends AbstractContractBulkDeleteTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class ConcatContract extends AbstractContractConcatTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class ContentSummaryContract extends AbstractContractContentSummaryTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class CopyFromLocalContract extends AbstractContractCopyFromLocalTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class CreateContract extends AbstractContractCreateTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class DeleteContract extends AbstractContractDeleteTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class GetFileStatusContract extends AbstractContractGetFileStatusTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class LeaseRecoveryContract extends AbstractContractLeaseRecoveryTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class MkdirContract extends AbstractContractMkdirTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class OpenContract extends AbstractContractOpenTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class RenameContract extends AbstractContractRenameTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class RootDirectoryContract extends AbstractContractRootDirectoryTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class SafeModeContract extends AbstractContractSafeModeTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class SeekContract extends AbstractContractSeekTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class SetTimesContract extends AbstractContractSetTimesTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class UnbufferContract extends AbstractContractUnbufferTest {
    @Override
    protected AbstractFSContract createContract(Configuration configuration) {
      return new QjfsContract(cluster.loadClientConfiguration());
    }
  }

  @Nested
  class FileSystemBase extends FileSystemContractBaseTest {
    @BeforeEach
    void openFileSystem() throws IOException {
      Configuration configuration = cluster.loadClientConfiguration();
      configuration.set("fs.permissions.umask-mode", TEST_UMASK);
      fs = FileSystem.newInstance(configuration);
    }
  }

  /** Runs as an ordinary user, because two tests expect a permission check to fail. */
  @Nested
  class FileSystemMainOperations extends FSMainOperationsBaseTest {
    FileSystemMainOperations() {
      super("/user/" + ORDINARY_USER + "/operations");
    }

    @Override
    protected FileSystem createFileSystem() throws IOException {
      try (FileSystem superuser = cluster.openFileSystem()) {
        Path home = new Path("/user/" + ORDINARY_USER);
        superuser.mkdirs(home);
        superuser.setOwner(home, ORDINARY_USER, null);
      }
      return cluster.openFileSystem(ORDINARY_USER);
    }

    /** As in HDFS, only the superuser may query a path below a file. */
    @Test
    @Override
    public void testMkdirsFailsForSubdirectoryOfExistingFile() throws Exception {
      fSys = cluster.openFileSystem();
      super.testMkdirsFailsForSubdirectoryOfExistingFile();
    }

    @Override
    protected IOException unwrapException(IOException failure) {
      return unwrapRemoteException(failure);
    }
  }

  @Nested
  class FileContextMainOperations extends FileContextMainOperationsBaseTest {
    @BeforeAll
    static void openContext() throws IOException {
      fc = openFileContext();
    }

    @Override
    protected FileContextTestHelper createFileContextHelper() {
      return new FileContextTestHelper("/context-operations");
    }

    @Override
    protected boolean listCorruptedBlocksSupported() {
      return true;
    }

    @Override
    protected IOException unwrapException(IOException failure) {
      return unwrapRemoteException(failure);
    }
  }

  @Nested
  class FileContextCreateMkdir extends FileContextCreateMkdirBaseTest {
    @BeforeAll
    static void openContext() throws IOException {
      fc = openFileContext();
    }

    @Override
    protected FileContextTestHelper createFileContextHelper() {
      return new FileContextTestHelper("/context-create");
    }
  }

  @Nested
  class FileContextPermission extends FileContextPermissionBase {
    @Override
    protected FileContextTestHelper getFileContextHelper() {
      return new FileContextTestHelper("/context-permission");
    }

    @Override
    protected FileContext getFileContext() throws IOException {
      return openFileContext();
    }
  }
}
