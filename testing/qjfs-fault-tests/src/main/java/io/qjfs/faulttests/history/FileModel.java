package io.qjfs.faulttests.history;

import static io.qjfs.faulttests.history.NamespaceModel.ALREADY_EXISTS;
import static io.qjfs.faulttests.history.NamespaceModel.FILE_NOT_FOUND;
import static io.qjfs.faulttests.history.NamespaceModel.UNKNOWN_ID;
import static io.qjfs.faulttests.history.NamespaceModel.appendElement;
import static io.qjfs.faulttests.history.NamespaceModel.getMissingPathResult;
import static java.util.Objects.requireNonNull;

import io.qjfs.faulttests.history.ModelNode.Lease;
import io.qjfs.faulttests.history.NamespaceModel.Transition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The part of {@link NamespaceModel} that concerns leases and blocks. */
final class FileModel {
  private static final Result BEING_CREATED = new Result.Failure("AlreadyBeingCreatedException");
  private static final Result ILLEGAL_ARGUMENT =
      new Result.Failure("HadoopIllegalArgumentException");
  private static final Result LEASE_EXPIRED = new Result.Failure("LeaseExpiredException");
  private static final Result RECOVERING = new Result.Failure("RecoveryInProgressException");

  private FileModel() {}

  /** Returns the error of a call that needs the lease of the open {@code file}. */
  static Result getLeaseConflict(ModelNode file) {
    return file.isRecovering() ? RECOVERING : BEING_CREATED;
  }

  /** Returns the states after one block recovery ends, with or without finding a replica. */
  static List<ModelNode> finishOneRecovery(ModelNode root) {
    List<ModelNode> states = new ArrayList<>();
    for (List<String> path : root.findPaths(ModelNode::isRecovering)) {
      ModelNode file = requireNonNull(root.findNode(path));
      states.add(root.withNode(path, file.closeFile(file.blockIds().size())));
      states.add(root.withNode(path, file.closeFile(file.blockIds().size() - 1)));
    }
    return states;
  }

  static Transition applyWrite(ModelNode root, Operation.Write write, String client, long newId) {
    List<List<String>> paths = root.findPaths(node -> node.fileId() == write.fileId());
    if (paths.isEmpty()) {
      return new Transition(root, FILE_NOT_FOUND);
    }
    ModelNode file = requireNonNull(root.findNode(paths.getFirst()));
    Lease lease = file.lease();
    if (lease == null && !paths.getFirst().equals(write.path())) {
      // qjfs indexes only open files by inode ID. HDFS would find this one.
      return new Transition(root, FILE_NOT_FOUND);
    }
    if (lease == null || !client.equals(lease.holder())) {
      // HDFS takes a complete that matches a closed file's last block for a retry.
      boolean isRetry =
          write instanceof Operation.Complete complete
              && complete.lastBlockId() == 0
              && lease == null
              && file.blockIds().isEmpty();
      return new Transition(root, isRetry ? Result.TRUE : LEASE_EXPIRED);
    }
    ModelNode updated =
        switch (write) {
          case Operation.AddBlock _ ->
              file.withBlocks(appendElement(file.blockIds(), newId), new Lease(client, true, 0));
          case Operation.Fsync fsync ->
              file.withBlocks(file.blockIds(), new Lease(client, true, fsync.lastBlockLength()));
          case Operation.Complete _ -> file.closeFile(file.blockIds().size());
        };
    return new Transition(
        root.withNode(paths.getFirst(), updated),
        write instanceof Operation.AddBlock ? new Result.Allocated(newId) : Result.TRUE);
  }

  /**
   * As in HDFS, a complete that returns false has recorded the length of the block that it names.
   * Only the holder of a file with an open block gets that result.
   */
  static Transition applyDeferredComplete(
      ModelNode root, Operation.Complete complete, String client) {
    for (List<String> path : root.findPaths(node -> node.fileId() == complete.fileId())) {
      ModelNode file = requireNonNull(root.findNode(path));
      Lease lease = file.lease();
      if (lease != null && client.equals(lease.holder()) && lease.hasOpenBlock()) {
        var updatedLease =
            complete.lastBlockId() == 0
                ? lease
                : new Lease(client, true, NamespaceModel.BLOCK_LENGTH);
        return new Transition(
            root.withNode(path, file.withBlocks(file.blockIds(), updatedLease)), Result.FALSE);
      }
    }
    return applyWrite(root, complete, client, 0);
  }

  /** Every committed block is full, so append opens none. */
  static Transition applyAppend(ModelNode root, List<String> path, String client, long repliedId) {
    ModelNode existing = root.findNode(path);
    if (existing != null && existing.isDirectory()) {
      return new Transition(root, ALREADY_EXISTS);
    }
    return applyToFile(
        root,
        path,
        file -> {
          if (file.isOpen()) {
            return new Transition(root, getLeaseConflict(file));
          }
          long fileId = file.fileId() == UNKNOWN_ID ? repliedId : file.fileId();
          var opened =
              new ModelNode(
                  fileId,
                  file.permission(),
                  file.attributes(),
                  new Lease(client, false, 0),
                  file.blockIds(),
                  file.children());
          return new Transition(root.withNode(path, opened), new Result.Allocated(fileId));
        });
  }

  static Transition applyTruncate(ModelNode root, List<String> path, int blockCount) {
    return applyToFile(
        root,
        path,
        file -> {
          if (file.isOpen()) {
            return new Transition(root, getLeaseConflict(file));
          }
          return blockCount > file.blockIds().size()
              ? new Transition(root, ILLEGAL_ARGUMENT)
              : new Transition(root.withNode(path, file.closeFile(blockCount)), Result.TRUE);
        });
  }

  static Transition applyConcat(ModelNode root, List<String> targetPath, List<String> sourcePath) {
    return applyToFile(
        root,
        targetPath,
        target ->
            target.isOpen()
                ? new Transition(root, ILLEGAL_ARGUMENT)
                : applyToFile(
                    root,
                    sourcePath,
                    source -> {
                      if (source.isOpen()
                          || source.blockIds().isEmpty()
                          || sourcePath.equals(targetPath)) {
                        return new Transition(root, ILLEGAL_ARGUMENT);
                      }
                      List<Long> blockIds =
                          Stream.concat(target.blockIds().stream(), source.blockIds().stream())
                              .toList();
                      return new Transition(
                          root.withNode(sourcePath, null)
                              .withNode(targetPath, target.withBlocks(blockIds, null)),
                          Result.TRUE);
                    }));
  }

  static Transition applyRecoverLease(ModelNode root, List<String> path) {
    return applyToFile(
        root,
        path,
        file -> {
          Lease lease = file.lease();
          if (lease == null || !lease.hasOpenBlock()) {
            return new Transition(
                root.withNode(path, file.closeFile(file.blockIds().size())), Result.TRUE);
          }
          var recovery = new Lease(null, true, lease.syncedLength());
          return new Transition(
              root.withNode(path, file.withBlocks(file.blockIds(), recovery)),
              Result.RECOVERY_STARTED);
        });
  }

  private static Transition applyToFile(
      ModelNode root, List<String> path, Function<ModelNode, Transition> action) {
    ModelNode file = root.findNode(path);
    return file == null || file.isDirectory()
        ? new Transition(root, getMissingPathResult(root, path, FILE_NOT_FOUND))
        : action.apply(file);
  }
}
