package io.qjfs.namespace.metadata;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static io.qjfs.protocol.wire.ProtoMessages.writeMessage;

import io.netty.buffer.ByteBuf;
import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.access.Quotas;
import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.attribute.Quota;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.erasure.Policies;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.subtree.SubtreeAccessCheck;
import io.qjfs.namespace.subtree.SubtreeAccessCheck.Purpose;
import io.qjfs.namespace.subtree.SubtreeChecker;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.Summary;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetContentSummaryRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetContentSummaryResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetQuotaUsageRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetQuotaUsageResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetQuotaRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ContentSummaryProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.QuotaUsageProto;

/** The methods that set quotas and report the usage of a subtree. */
public final class QuotaMethods {
  /** The argument of {@code setQuota} that keeps a limit. */
  private static final long UNCHANGED = Long.MAX_VALUE;

  /** HDFS reports this name quota for a root without one. */
  private static final long ROOT_NAME_LIMIT = Long.MAX_VALUE;

  private final SubtreeChecker subtreeChecker;

  public QuotaMethods(SubtreeChecker subtreeChecker) {
    this.subtreeChecker = subtreeChecker;
  }

  public void registerMethods(MethodTable methods) {
    methods.registerChange("setQuota", QuotaMethods::parseSetQuota);
    methods.registerRead("getContentSummary", this::getContentSummary);
    methods.registerRead("getQuotaUsage", this::getQuotaUsage);
  }

  private static Change parseSetQuota(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(SetQuotaRequestProto.parser(), bytes);
    if (request.hasStorageType()) {
      throw FeatureQueries.createUnsupportedError("quotas by storage type");
    }
    long nameLimit = request.getNamespaceQuota();
    long spaceLimit = request.getStoragespaceQuota();
    String arguments = "nameQuota=" + nameLimit + ", spaceQuota=" + spaceLimit;
    return PathChange.fromPlanner(
        caller,
        request.getPathBytes(),
        arguments,
        (context, lookup, edit) -> {
          context.checkSuperuser(caller);
          Inode found = lookup.findInode(context);
          if (nameLimit < Quota.UNLIMITED || spaceLimit < Quota.UNLIMITED) {
            throw new RemoteError(ErrorType.ILLEGAL_ARGUMENT, "Negative quota: " + arguments);
          }
          Inode directory = lookup.requireDirectory(found);
          InodeExtension extension = InodeExtension.fromBytes(directory.getExtension());
          Quota quota =
              new Quota(
                  nameLimit == UNCHANGED ? extension.quota().nameLimit() : nameLimit,
                  spaceLimit == UNCHANGED ? extension.quota().spaceLimit() : spaceLimit);
          edit.setExtension(directory, extension.withQuota(quota).toBytes());
          return Outcomes.EMPTY;
        });
  }

  private void getContentSummary(CallContext context, Caller caller, byte[] bytes, ByteBuf reply)
      throws RemoteError, NotReadyException {
    var request = parseMessage(GetContentSummaryRequestProto.parser(), bytes);
    var lookup = new PathLookup(caller, request.getPathBytes());
    Inode inode = getReadableSubtree(context, Purpose.CONTENT_SUMMARY, lookup);
    Summary usage = Quotas.summarizeInode(context.getView(), inode);
    Summary removed = Quotas.getSnapshotUsage(context.getView(), inode).removed();
    Quota quota = getReportedQuota(inode);
    var summary =
        ContentSummaryProto.newBuilder()
            .setSnapshotLength(removed.length())
            .setSnapshotFileCount(removed.fileCount())
            .setSnapshotDirectoryCount(removed.directoryCount())
            .setSnapshotSpaceConsumed(removed.spaceConsumed())
            .setLength(usage.length())
            .setFileCount(usage.fileCount())
            .setDirectoryCount(usage.directoryCount())
            .setSpaceConsumed(usage.spaceConsumed())
            .setQuota(quota.nameLimit())
            .setSpaceQuota(quota.spaceLimit())
            .setErasureCodingPolicy(Policies.describePolicy(inode, lookup.getInheritedPolicy()));
    writeMessage(reply, GetContentSummaryResponseProto.newBuilder().setSummary(summary).build());
  }

  private void getQuotaUsage(CallContext context, Caller caller, byte[] bytes, ByteBuf reply)
      throws RemoteError, NotReadyException {
    var request = parseMessage(GetQuotaUsageRequestProto.parser(), bytes);
    Inode inode =
        getReadableSubtree(
            context, Purpose.QUOTA_USAGE, new PathLookup(caller, request.getPathBytes()));
    Summary summary = Quotas.summarizeInode(context.getView(), inode);
    Quota quota = getReportedQuota(inode);
    var usage =
        QuotaUsageProto.newBuilder()
            .setFileAndDirectoryCount(Quotas.countNames(summary))
            .setSpaceConsumed(summary.spaceConsumed())
            .setQuota(quota.nameLimit())
            .setSpaceQuota(quota.spaceLimit());
    writeMessage(reply, GetQuotaUsageResponseProto.newBuilder().setUsage(usage).build());
  }

  private Inode getReadableSubtree(CallContext context, Purpose purpose, PathLookup lookup)
      throws RemoteError, NotReadyException {
    Inode inode = lookup.getInode(context, 0);
    if (SubtreeAccessCheck.isRequired(context.getView(), lookup, inode)) {
      subtreeChecker.checkReadAccess(context, lookup, inode, purpose);
    }
    return inode;
  }

  private static Quota getReportedQuota(Inode inode) {
    Quota quota = InodeExtension.decodeQuota(inode.getExtension());
    return inode.getId() == NamespaceView.ROOT_INODE_ID && quota.nameLimit() == Quota.UNLIMITED
        ? new Quota(ROOT_NAME_LIMIT, quota.spaceLimit())
        : quota;
  }
}
