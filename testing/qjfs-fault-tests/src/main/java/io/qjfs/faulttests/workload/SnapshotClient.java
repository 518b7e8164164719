package io.qjfs.faulttests.workload;

import io.qjfs.faulttests.history.NamespaceModel;
import io.qjfs.faulttests.history.Operation;
import io.qjfs.faulttests.timeline.CallKind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;

/**
 * A stock client that runs the workload's operations in a directory with snapshots. Its results are
 * not checked, because the model has no snapshots; {@link SnapshotChecker} checks those.
 */
record SnapshotClient(WorkloadContext context, RandomGenerator random) {
  private static final String DIRECTORY = "snapshots";
  private static final String OUTSIDE_DIRECTORY = "outside";
  private static final int OPERATIONS_PER_SNAPSHOT = 30;
  private static final Duration CALL_DELAY = Duration.ofMillis(5);

  /** Runs until the workload is finishing. */
  void runOperations() throws IOException, InterruptedException {
    try (var fileSystem = context.endpoints.openFileSystem();
        var standbyFileSystem = context.endpoints.enableStandbyReads().openFileSystem()) {
      ClientProtocol server = fileSystem.getClient().getNamenode();
      String root = context.rootPath + "/" + DIRECTORY;
      for (String path : List.of(root, context.rootPath + "/" + OUTSIDE_DIRECTORY)) {
        server.mkdirs(path, new FsPermission(NamespaceModel.ROOT_PERMISSION), true);
      }
      server.allowSnapshot(root);
      var checker = new SnapshotChecker(context.statistics, server, root);
      var executor = new OperationExecutor(context, DIRECTORY);
      var client =
          new WorkloadClient(
              context,
              DIRECTORY,
              CallKind.METADATA,
              (_, _, _) -> {},
              operation -> executor.executeOperation(server, operation),
              random);
      for (long count = 1; !context.finishing; count++) {
        client.runOperation(_ -> {}, generateOperation());
        if (count % OPERATIONS_PER_SNAPSHOT == 0) {
          checker.rotateSnapshots(
              random, random.nextBoolean() ? server : standbyFileSystem.getClient().getNamenode());
        }
        Thread.sleep(CALL_DELAY);
      }
      checker.createSnapshot();
      checker.checkAllSnapshots();
    }
  }

  private Operation generateOperation() {
    var inside = new OperationGenerator(random, DIRECTORY);
    var outside = new OperationGenerator(random, OUTSIDE_DIRECTORY);
    return switch (random.nextInt(12)) {
      case 0 -> new Operation.Rename2(inside.generatePath(), outside.generatePath(), true);
      case 1 -> new Operation.Rename2(outside.generatePath(), inside.generatePath(), true);
      case 2, 3 -> outside.generateOperation();
      default -> inside.generateOperation();
    };
  }
}
