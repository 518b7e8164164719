package io.qjfs.namespace.file;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.access.Quotas;
import io.qjfs.namespace.access.SnapshotRules;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.lease.RollbackRepair;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Limits;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.request.PathName;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.history.SnapshotCoverage;
import io.qjfs.store.inode.Inode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ConcatRequestProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** {@code concat}: moves the blocks of the sources to the end of the target. */
final class ConcatChange extends PathChange {
  /** Planning loads every source, with its ACL and extended attributes. */
  private static final int MAX_SOURCE_EXTENSION_BYTES = 16 << 20;

  /** Stays encoded, because a queued change counts only as the size of its request. */
  private final byte[] encodedRequest;

  private final RollbackRepair rollbackRepair;

  ConcatChange(RollbackRepair rollbackRepair, Caller caller, byte[] encodedRequest)
      throws RemoteError {
    var request = parseMessage(ConcatRequestProto.parser(), encodedRequest);
    super(caller, PathName.parse(request.getTrgBytes()));
    if (request.getSrcsCount() == 0) {
      throw new RemoteError(ErrorType.ILLEGAL_ARGUMENT, "concat requires at least one source");
    }
    Limits.checkRange("sourceCount", request.getSrcsCount(), 1, Limits.MAX_BLOCKS_PER_FILE);
    for (ByteString source : request.getSrcsList().asByteStringList()) {
      checkNotRaw(PathName.parse(source));
    }
    checkNotRaw(lookup.getPath());
    this.encodedRequest = encodedRequest;
    this.rollbackRepair = rollbackRepair;
  }

  private static void checkNotRaw(PathName path) throws RemoteError {
    if (path.isRaw()) {
      throw new RemoteError(ErrorType.IO, "concat does not support /.reserved/raw: path=" + path);
    }
  }

  private List<ByteString> decodeSources() {
    try {
      return parseMessage(ConcatRequestProto.parser(), encodedRequest)
          .getSrcsList()
          .asByteStringList();
    } catch (RemoteError e) {
      throw new IllegalStateException("An accepted concat request is malformed", e);
    }
  }

  @Override
  public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError {
    Inode target = lookup.requireFile(lookup.getInode(context, Permissions.WRITE));
    if (target.isOpen()) {
      throw createError(lookup, "is open for writing");
    }
    rollbackRepair.checkLastBlock(lookup.getPath(), target);
    List<Inode> files = new ArrayList<>(List.of(target));
    long blockCount = target.getBlockCount();
    long spaceDelta = 0;
    long extensionBytes = 0;
    for (ByteString source : decodeSources()) {
      Inode file =
          getSource(
              context,
              lookup.createRelatedLookup(PathName.parse(source)),
              target,
              edit.getSnapshots());
      files.add(file);
      extensionBytes += file.getExtension().length;
      Limits.checkRange("sourceAclAndXattrBytes", extensionBytes, 0, MAX_SOURCE_EXTENSION_BYTES);
      blockCount += file.getBlockCount();
      Limits.checkRange("blockCount", blockCount, 0, Limits.MAX_BLOCKS_PER_FILE);
      spaceDelta +=
          file.getLength()
              * (target.getAttributes().getReplication() - file.getAttributes().getReplication());
    }
    if (files.stream().mapToLong(Inode::getId).distinct().count() < files.size()) {
      throw createError(lookup, "has the same source twice");
    }
    Quotas.checkGrowth(context, lookup, 0, spaceDelta);
    // Each primitive rewrites its target's block list, so merge pairwise: O(n log n), not O(n^2).
    for (int stride = 1; stride < files.size(); stride *= 2) {
      for (int index = 0; index + stride < files.size(); index += 2 * stride) {
        edit.concat(files.get(index), files.get(index + stride), timeMillis);
      }
    }
    return Outcomes.EMPTY;
  }

  private Inode getSource(
      CallContext context, PathLookup source, Inode target, SnapshotCoverage snapshots)
      throws RemoteError {
    Inode found = source.resolvePath(context, new Inode());
    source.checkTraversal();
    if (found != null) {
      source.checkAccess(found, Permissions.READ);
    }
    source.checkRemoval(null);
    Inode file = source.requireFile(found);
    if (file.getParent() == target.getParent()) {
      SnapshotRules.checkConcatSource(context.getView(), snapshots, source, file);
    }
    if (file.getParent() != target.getParent() || file.getId() == target.getId()) {
      throw createError(source, "is not another file in the target's directory");
    }
    if (file.isOpen() || file.getBlockCount() == 0) {
      throw createError(source, "is empty or open for writing");
    }
    if (file.getAttributes().getBlockSize() > target.getAttributes().getBlockSize()) {
      throw createError(source, "has a larger block size than the target");
    }
    if (!Objects.equals(
        file.getAttributes().getStripeLayout(), target.getAttributes().getStripeLayout())) {
      throw createError(source, "has another erasure coding policy than the target");
    }
    // HDFS omits the sticky bit here, which lets concat delete another user's file.
    source.checkRemoval(file);
    rollbackRepair.checkLastBlock(source.getPath(), file);
    return file;
  }

  private static RemoteError createError(PathLookup file, String reason) {
    return new RemoteError(
        ErrorType.HADOOP_ILLEGAL_ARGUMENT, "concat: " + file.getPath() + " " + reason);
  }

  @Override
  public ChangeDescription getDescription() {
    return describeChange(
        "sources=" + decodeSources().stream().map(ByteString::toStringUtf8).toList());
  }
}
