package io.qjfs.faulttests.workload;

import static io.qjfs.faulttests.history.NamespaceModel.BLOCK_LENGTH;

import io.qjfs.faulttests.history.Operation;
import io.qjfs.faulttests.history.Result;
import io.qjfs.storagesim.site.NodeTopology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.crypto.CryptoProtocolVersion;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DirectoryListing;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.io.EnumSetWritable;
import org.apache.hadoop.ipc.ObserverRetryOnActiveException;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RetriableException;
import org.apache.hadoop.ipc.StandbyException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts one lease holder's operations to ClientProtocol calls, and their replies to results. */
final class OperationExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(OperationExecutor.class);
  private static final short REPLICATION = 3;
  private static final int RECENT_BLOCK_COUNT = 128;

  /** Apache's Router passes an unchecked exception of the server on inside a RemoteException. */
  private static final Pattern ROUTER_WRAPPER = Pattern.compile("\\S+RemoteException\\((\\S+)\\)");

  private final WorkloadContext context;
  private final String leaseHolder;
  private final SequencedMap<Long, int[]> targetsByRecentBlock = new LinkedHashMap<>();
  private @Nullable ExtendedBlock lastBlock;

  OperationExecutor(WorkloadContext context, String clientName) {
    this.context = context;
    leaseHolder = context.rootPath + "/" + clientName;
  }

  /**
   * Returns the final outcome of the call, which may be an exception from the server.
   *
   * @throws StandbyException if the server did not execute the call
   * @throws RetriableException if the server asks for the same call again
   * @throws IOException if there was no reply
   */
  Result executeOperation(ClientProtocol server, Operation operation) throws IOException {
    try {
      return callServer(server, operation);
    } catch (RemoteException e) {
      IOException unwrapped =
          e.unwrapRemoteException(
              StandbyException.class,
              ObserverRetryOnActiveException.class,
              RetriableException.class);
      if (!(unwrapped instanceof RemoteException)) {
        throw unwrapped;
      }
      return convertException(operation, e);
    }
  }

  private Result convertException(Operation operation, RemoteException exception) {
    String message = String.valueOf(exception.getMessage());
    Matcher wrapper = ROUTER_WRAPPER.matcher(message);
    String className = wrapper.lookingAt() ? wrapper.group(1) : exception.getClassName();
    String name = className.substring(className.lastIndexOf('.') + 1);
    if (message.startsWith("Outcome unknown")) {
      context.statistics.expiredRepeats.increment();
      return Result.UNKNOWN;
    }
    boolean lacksStorageNodes =
        name.equals("NotReplicatedYetException") || message.startsWith("No storage node");
    return operation instanceof Operation.AddBlock && lacksStorageNodes
        ? Result.FALSE
        : new Result.Failure(name);
  }

  private Result callServer(ClientProtocol server, Operation operation) throws IOException {
    String path = formatPath(operation.path());
    return switch (operation) {
      case Operation.GetFileInfo _ -> {
        HdfsFileStatus status = server.getFileInfo(path);
        yield status == null ? Result.NOT_FOUND : convertStatuses(status);
      }
      case Operation.GetListing _ -> {
        DirectoryListing listing = server.getListing(path, HdfsFileStatus.EMPTY_NAME, false);
        yield listing == null ? Result.NOT_FOUND : convertStatuses(listing.getPartialListing());
      }
      case Operation.GetContentSummary _ -> {
        ContentSummary summary = server.getContentSummary(path);
        yield new Result.Summary(
            summary.getFileCount(),
            summary.getDirectoryCount(),
            summary.getLength(),
            Math.max(0, summary.getQuota()));
      }
      case Operation.GetBlockLocations _ -> readBlocks(server, path);
      case Operation.Mkdirs(_, int permission, boolean createParent) ->
          new Result.Returned(server.mkdirs(path, new FsPermission(permission), createParent));
      case Operation.Create create -> createFile(server, path, create);
      case Operation.AddBlock(_, long fileId, long previousBlockId) -> {
        LocatedBlock block =
            server.addBlock(path, leaseHolder, getBlock(previousBlockId), null, fileId, null, null);
        lastBlock = block.getBlock();
        int[] targets = parseNodeIndexes(block);
        checkTargets(lastBlock.getBlockId(), targets);
        context.storeReplicas(lastBlock, targets);
        yield new Result.Allocated(block.getBlock().getBlockId());
      }
      case Operation.Complete(_, long fileId, long lastBlockId) ->
          new Result.Returned(server.complete(path, leaseHolder, getBlock(lastBlockId), fileId));
      case Operation.Rename(_, var destination) ->
          new Result.Returned(server.rename(path, formatPath(destination)));
      case Operation.Rename2(_, var destination, boolean overwrite) -> {
        server.rename2(
            path,
            formatPath(destination),
            overwrite ? Options.Rename.OVERWRITE : Options.Rename.NONE);
        yield Result.TRUE;
      }
      case Operation.Delete(_, boolean recursive) ->
          new Result.Returned(server.delete(path, recursive));
      case Operation.AttributeChange change -> AttributeCalls.changeAttribute(server, path, change);
      case Operation.GetAcl _ -> AttributeCalls.readAclUser(server, path);
      case Operation.GetXattr _ -> AttributeCalls.readXattr(server, path);
      case Operation.Append _ ->
          new Result.Allocated(
              server
                  .append(path, leaseHolder, new EnumSetWritable<>(EnumSet.of(CreateFlag.APPEND)))
                  .getFileStatus()
                  .getFileId());
      case Operation.Fsync(_, long fileId, long lastBlockLength) -> {
        server.fsync(path, fileId, leaseHolder, lastBlockLength);
        yield Result.TRUE;
      }
      case Operation.Truncate(_, int blockCount) ->
          new Result.Returned(server.truncate(path, blockCount * BLOCK_LENGTH, leaseHolder));
      case Operation.Concat(_, var source) -> {
        server.concat(path, new String[] {formatPath(source)});
        yield Result.TRUE;
      }
      case Operation.RecoverLease _ ->
          server.recoverLease(path, leaseHolder + "-recovery")
              ? Result.TRUE
              : Result.RECOVERY_STARTED;
    };
  }

  private Result createFile(ClientProtocol server, String path, Operation.Create create)
      throws IOException {
    EnumSet<CreateFlag> flags = EnumSet.of(CreateFlag.CREATE);
    if (create.overwrite()) {
      flags.add(CreateFlag.OVERWRITE);
    }
    HdfsFileStatus status =
        server.create(
            path,
            new FsPermission(create.permission()),
            leaseHolder,
            new EnumSetWritable<>(flags),
            create.createParent(),
            REPLICATION,
            BLOCK_LENGTH,
            CryptoProtocolVersion.supported(),
            null,
            null);
    return new Result.Allocated(status.getFileId());
  }

  /** A repeated addBlock must return the original targets, in their original order. */
  private void checkTargets(long blockId, int[] targets) {
    int[] originalTargets = targetsByRecentBlock.putIfAbsent(blockId, targets);
    if (originalTargets != null && !Arrays.equals(originalTargets, targets)) {
      context.statistics.addViolation(
          "A repeated addBlock returned other targets: blockId=%d, originalTargets=%s, targets=%s"
              .formatted(blockId, Arrays.toString(originalTargets), Arrays.toString(targets)));
    }
    if (targetsByRecentBlock.size() > RECENT_BLOCK_COUNT) {
      targetsByRecentBlock.pollFirstEntry();
    }
  }

  private static int[] parseNodeIndexes(LocatedBlock block) {
    return Arrays.stream(block.getLocations())
        .mapToInt(node -> NodeTopology.parseNodeIndex(node.getDatanodeUuid()))
        .toArray();
  }

  /** Returns a block as written. A repeated call gets the stamp of this client's latest block. */
  private @Nullable ExtendedBlock getBlock(long blockId) {
    return blockId == 0 || lastBlock == null
        ? null
        : new ExtendedBlock(
            lastBlock.getBlockPoolId(), blockId, BLOCK_LENGTH, lastBlock.getGenerationStamp());
  }

  private String formatPath(List<String> path) {
    return path.isEmpty() ? context.rootPath : context.rootPath + "/" + String.join("/", path);
  }

  private static Result convertStatuses(HdfsFileStatus... statuses) {
    return new Result.Statuses(
        Arrays.stream(statuses)
            .map(
                status ->
                    new Result.Status(
                        status.getLocalName(),
                        status.isDirectory() ? Result.Status.DIRECTORY : status.getFileId(),
                        status.getPermission().toShort(),
                        Math.max(0, status.getAccessTime() - AttributeCalls.TAG_BASE_MILLIS),
                        status.getLen()))
            .toList());
  }

  /** An open block without a location fails a read, but the file's status still lists it. */
  private Result readBlocks(ClientProtocol server, String path) throws IOException {
    while (true) {
      try {
        LocatedBlocks file = server.getBlockLocations(path, 0, Integer.MAX_VALUE);
        return convertBlocks(path, file, file.getLocatedBlocks());
      } catch (RemoteException e) {
        if (!String.valueOf(e.getMessage()).startsWith("The open last block has no readable")) {
          throw e;
        }
      }
      HdfsLocatedFileStatus status = server.getLocatedFileInfo(path, false);
      if (status != null && !status.isDirectory() && lacksLastLocation(status.getLocatedBlocks())) {
        LocatedBlocks file = status.getLocatedBlocks();
        List<LocatedBlock> blocks = new ArrayList<>(file.getLocatedBlocks());
        LocatedBlock last = file.getLastLocatedBlock();
        if (last != null
            && (blocks.isEmpty() || !blocks.getLast().getBlock().equals(last.getBlock()))) {
          blocks.add(last);
        }
        return convertBlocks(path, file, blocks);
      }
    }
  }

  private static boolean lacksLastLocation(LocatedBlocks file) {
    LocatedBlock last = file.getLastLocatedBlock();
    return last != null && !file.isLastBlockComplete() && last.getLocations().length == 0;
  }

  private Result convertBlocks(String path, LocatedBlocks file, List<LocatedBlock> blocks) {
    for (LocatedBlock block : blocks) {
      if (!file.isUnderConstruction() && block.getLocations().length == 0) {
        context.statistics.missingLocations.increment();
        LOG.warn("Block has no location: path={}, block={}", path, block.getBlock());
      }
    }
    return new Result.Blocks(
        blocks.stream().map(block -> block.getBlock().getBlockId()).toList(),
        file.isUnderConstruction());
  }
}
