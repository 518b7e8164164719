package io.qjfs.namespace.file;

import static io.qjfs.protocol.wire.ProtoWriter.beginMessage;
import static io.qjfs.protocol.wire.ProtoWriter.endMessage;

import io.netty.buffer.ByteBuf;
import io.qjfs.common.StripeLayout;
import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.access.Quotas;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.directory.InodeCreator;
import io.qjfs.namespace.directory.InodeCreator.Inheritance;
import io.qjfs.namespace.directory.InodeCreator.RequestedMode;
import io.qjfs.namespace.erasure.Policies;
import io.qjfs.namespace.lease.LeaseHolder;
import io.qjfs.namespace.lease.LeaseRecovery;
import io.qjfs.namespace.metadata.FeatureQueries;
import io.qjfs.namespace.request.Limits;
import io.qjfs.namespace.request.MessageFields;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.status.StatusWriter;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.tree.NamespacePrefetcher;
import io.qjfs.store.version.NamespaceReader;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateFlagProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.jspecify.annotations.Nullable;

/**
 * {@code create}. After its format byte, the outcome has the varints inode ID, time, permission (as
 * in a status), stored replication and block size, then the owner and group with length prefixes.
 */
final class CreateChange extends PathChange {
  private final NamespaceOptions options;
  private final InodeCreator inodeCreator;
  private final LeaseRecovery leaseRecovery;
  private final RequestedMode mode;
  private final LeaseHolder holder;
  private final long flags;
  private final boolean createsParents;
  private final int replication;
  private final String policyName;
  private final long blockSize;
  private @Nullable FileTemplate template;

  CreateChange(
      NamespaceOptions options,
      InodeCreator inodeCreator,
      LeaseRecovery leaseRecovery,
      Caller caller,
      byte[] bytes)
      throws RemoteError {
    var request = new MessageFields(bytes, CreateRequestProto.STORAGEPOLICY_FIELD_NUMBER);
    super(caller, request.getPath(CreateRequestProto.SRC_FIELD_NUMBER));
    this.options = options;
    this.inodeCreator = inodeCreator;
    this.leaseRecovery = leaseRecovery;
    lookup.getPath().checkLength();
    int masked = getPermission(request, CreateRequestProto.MASKED_FIELD_NUMBER);
    mode =
        new RequestedMode(
            masked,
            request.hasField(CreateRequestProto.UNMASKED_FIELD_NUMBER)
                ? getPermission(request, CreateRequestProto.UNMASKED_FIELD_NUMBER)
                : masked);
    holder =
        LeaseHolder.fromRequest(
            caller, request.getBytes(CreateRequestProto.CLIENTNAME_FIELD_NUMBER));
    flags = request.getLong(CreateRequestProto.CREATEFLAG_FIELD_NUMBER);
    createsParents = request.getBoolean(CreateRequestProto.CREATEPARENT_FIELD_NUMBER);
    replication = (int) request.getLong(CreateRequestProto.REPLICATION_FIELD_NUMBER) & 0xFFFF;
    blockSize = request.getLong(CreateRequestProto.BLOCKSIZE_FIELD_NUMBER);
    policyName =
        Policies.checkName(request.getString(CreateRequestProto.ECPOLICYNAME_FIELD_NUMBER));
    if (hasFlag(CreateFlagProto.SHOULD_REPLICATE_VALUE) && !policyName.isEmpty()) {
      lookup.getPath().checkSyntax();
      throw new RemoteError(
          ErrorType.HADOOP_ILLEGAL_ARGUMENT,
          "SHOULD_REPLICATE excludes ecPolicyName=" + policyName);
    }
    FeatureQueries.checkStoragePolicy(
        request.getString(CreateRequestProto.STORAGEPOLICY_FIELD_NUMBER));
  }

  private static int getPermission(MessageFields request, int field) throws RemoteError {
    int modeField = FsPermissionProto.PERM_FIELD_NUMBER;
    return (int) request.getMessage(field, modeField).getLong(modeField);
  }

  @Override
  public void prepareChange(CallContext context) {
    lookup.prepareParent(context);
    template = null;
    if (lookup.getDepth() > 0 && policyName.isEmpty() && !StripeLayout.isStriped(replication)) {
      getTemplate(InodeCreator.computeInheritance(lookup, mode, false), findInheritedLayout());
    }
  }

  @Override
  public void addPrefetchHints(NamespacePrefetcher prefetcher) {
    super.addPrefetchHints(prefetcher);
    if (template != null) {
      prefetcher.addAttributes(template.attributes());
      prefetcher.addLoadedValue(template.outcomeSuffix().length);
    }
    prefetcher.addLoadedValue((long) mode.masked() + holder.name().length + holder.host().length);
  }

  @Override
  public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError {
    Inode existing = lookup.findDestination(context, context.inode);
    checkDestination(existing);
    Limits.checkBlockSize(blockSize, options);
    StripeLayout layout = resolveLayout(context, existing);
    if (layout == null) {
      Limits.checkReplication(replication);
    } else {
      Limits.checkRange(
          "blockSize", blockSize, layout.cellSize(), Limits.MAX_BLOCK_SIZE / layout.dataUnits());
    }
    if (existing != null && !hasFlag(CreateFlagProto.OVERWRITE_VALUE)) {
      RemoteError error = createExistsError("file");
      if (!existing.isOpen()) {
        throw error;
      }
      return leaseRecovery.recoverExpiredLease(
              context, lookup.getPath(), existing, holder, timeMillis, edit)
          ? Outcomes.encodeError(error)
          : LeaseRecovery.encodeRecoveryStarted(lookup.getPath());
    }
    if (existing == null) {
      inodeCreator.checkNewNames(context, lookup);
    } else {
      Quotas.checkOverwrite(context, lookup, existing, edit.getSnapshots());
      edit.remove(existing, timeMillis);
    }
    return addFile(context, layout, timeMillis, edit);
  }

  /** As in HDFS, a request that cannot replace {@code existing} is checked against its layout. */
  private @Nullable StripeLayout resolveLayout(CallContext context, @Nullable Inode existing)
      throws RemoteError {
    if (!policyName.isEmpty()) {
      return Policies.findLayout(Policies.getEnabledPolicy(context.getView(), policyName));
    }
    return existing == null
            || hasFlag(CreateFlagProto.OVERWRITE_VALUE | CreateFlagProto.SHOULD_REPLICATE_VALUE)
        ? findInheritedLayout()
        : existing.getAttributes().getStripeLayout();
  }

  private @Nullable StripeLayout findInheritedLayout() {
    return hasFlag(CreateFlagProto.SHOULD_REPLICATE_VALUE)
        ? null
        : Policies.findLayout(lookup.getInheritedPolicy());
  }

  private void checkDestination(@Nullable Inode existing) throws RemoteError {
    lookup.checkInsertion();
    if (existing == null) {
      if (!createsParents) {
        lookup.requireParent();
      }
      if (!hasFlag(CreateFlagProto.CREATE_VALUE)) {
        lookup.requireInode(null);
      }
    } else if (existing.isDirectory()) {
      throw createExistsError("directory");
    } else if (hasFlag(CreateFlagProto.OVERWRITE_VALUE)) {
      lookup.checkAccess(existing, Permissions.WRITE);
      lookup.checkRemoval(existing);
    }
  }

  private byte[] addFile(
      CallContext context, @Nullable StripeLayout layout, long timeMillis, EditBuilder edit) {
    int parentMode =
        InodeCreator.getImplicitParentMode(lookup.getAncestorAttributes().getPermission());
    int parent =
        inodeCreator.addParents(
            context, lookup, new RequestedMode(parentMode, parentMode), timeMillis, edit);
    int depth = lookup.getDepth();
    long inodeId = InodeCreator.getNewInodeId(context, lookup, depth);
    Inheritance inheritance = InodeCreator.computeInheritance(lookup, mode, false);
    FileTemplate fileTemplate = getTemplate(inheritance, layout);
    edit.addFile(
        parent,
        lookup.getLastName(),
        inodeId,
        fileTemplate.attributes(),
        timeMillis,
        inheritance.extension(),
        holder.name(),
        holder.host());
    leaseRecovery.renewLease(holder);
    return encodeOutcome(inodeId, timeMillis, fileTemplate.outcomeSuffix());
  }

  /** Reuses the template from {@link #prepareChange}, unless the parent changed since. */
  private FileTemplate getTemplate(Inheritance inheritance, @Nullable StripeLayout layout) {
    if (template == null || !lookup.hasValidLastName()) {
      var key =
          new FileTemplate.Key(
              lookup.getCaller().user(),
              lookup.getAncestorAttributes().getGroup(),
              StatusWriter.getWirePermission(
                  inheritance.mode(), inheritance.extension(), layout != null),
              layout == null ? replication : layout.getCode(),
              blockSize);
      if (template == null || !template.key().equals(key)) {
        template = FileTemplate.getTemplate(key);
      }
    }
    return template;
  }

  private boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  private RemoteError createExistsError(String inodeType) {
    return new RemoteError(
        ErrorType.FILE_ALREADY_EXISTS, lookup.getPath() + " already exists as a " + inodeType);
  }

  private static byte[] encodeOutcome(long inodeId, long timeMillis, byte[] suffix) {
    byte[] outcome =
        new byte
            [1
                + ProtoWriter.getVarintSize(inodeId)
                + ProtoWriter.getVarintSize(timeMillis)
                + suffix.length];
    outcome[0] = Outcomes.CREATE_FORMAT;
    int size =
        ProtoWriter.putVarint(outcome, ProtoWriter.putVarint(outcome, 1, inodeId), timeMillis);
    System.arraycopy(suffix, 0, outcome, size, suffix.length);
    return outcome;
  }

  static boolean writeReply(byte[] outcome, NamespaceReader namespace, ByteBuf reply)
      throws RemoteError {
    ProtoReader reader = Outcomes.openOutcome(outcome, Outcomes.CREATE_FORMAT);
    long inodeId = reader.readVarint();
    long timeMillis = reader.readVarint();
    int permission = reader.readInt();
    int replication = reader.readInt();
    StripeLayout layout = Policies.findLayout(replication);
    long blockSize = reader.readVarint();
    byte[] owner = reader.readBytes();
    byte[] group = reader.readBytes();
    int start = beginMessage(reply, CreateResponseProto.FS_FIELD_NUMBER);
    StatusWriter.writeEntry(reply, false, Outcomes.EMPTY, 0, 0);
    StatusWriter.writeOwnership(reply, permission, owner, group);
    StatusWriter.writeTimesAndLayout(
        reply, timeMillis, timeMillis, layout == null ? replication : 1, blockSize);
    StatusWriter.writeIdentity(reply, inodeId, 0, permission, /* isSnapshottable= */ false);
    if (layout != null) {
      NamespaceView view = namespace.beginRead();
      try {
        Policies.writePolicy(view, reply, HdfsFileStatusProto.ECPOLICY_FIELD_NUMBER, layout);
      } finally {
        namespace.end();
      }
    }
    endMessage(reply, start);
    return true;
  }
}
