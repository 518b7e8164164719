package io.qjfs.namespace.snapshot;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.common.FeatureLevel;
import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.access.SnapshotRules;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Limits;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.request.PathName;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.history.NameTable;
import io.qjfs.store.history.Snapshot;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AllowSnapshotRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateSnapshotRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateSnapshotResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteSnapshotRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DisallowSnapshotRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameSnapshotRequestProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** The changes that allow, create, rename and delete snapshots. */
public final class SnapshotMethods {
  /** For one directory and for the cluster, as in HDFS. */
  static final int MAX_SNAPSHOT_COUNT = 1 << 16;

  /** A deletion frees about a hundred changes by itself. */
  private static final int IMMEDIATE_WORK_LIMIT = 2000;

  private static final DateTimeFormatter DEFAULT_NAME_FORMAT =
      DateTimeFormatter.ofPattern("'s'yyyyMMdd-HHmmss.SSS", Locale.ROOT)
          .withZone(ZoneId.systemDefault());

  private SnapshotMethods() {}

  public static void registerMethods(MethodTable methods, MemoryAdmission admission) {
    methods.registerChange(
        "allowSnapshot",
        (caller, bytes) ->
            PathChange.fromPlanner(
                caller,
                parseMessage(AllowSnapshotRequestProto.parser(), bytes).getSnapshotRootBytes(),
                null,
                SnapshotMethods::allowSnapshots));
    methods.registerChange(
        "disallowSnapshot",
        (caller, bytes) ->
            PathChange.fromPlanner(
                caller,
                parseMessage(DisallowSnapshotRequestProto.parser(), bytes).getSnapshotRootBytes(),
                null,
                SnapshotMethods::disallowSnapshots));
    methods.registerChange(
        "createSnapshot", (caller, bytes) -> new Creation(caller, bytes, admission));
    methods.registerChange("renameSnapshot", Rename::new);
    methods.registerChange("deleteSnapshot", Deletion::new);
  }

  /** Returns the background change that frees one slice of the deleted snapshots. */
  public static Change createFreeingChange(int workLimit) {
    return new Change() {
      @Override
      public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
        edit.freeSnapshots(workLimit);
        return Outcomes.EMPTY;
      }

      @Override
      public ChangeDescription getDescription() {
        return new ChangeDescription("deleted snapshots");
      }
    };
  }

  static NameTable requireSnapshots(NamespaceView view, PathLookup lookup, Inode directory)
      throws RemoteError {
    NameTable snapshots = HistoryReader.findSnapshots(view, directory.getDirectory());
    if (snapshots == null) {
      throw SnapshotRules.createNotSnapshottableError(lookup.getPath().toString());
    }
    return snapshots;
  }

  static @Nullable Snapshot findSnapshot(NamespaceView view, NameTable snapshots, String name) {
    byte[] value = snapshots.findValue(view, name.getBytes(UTF_8));
    return value == null ? null : Snapshot.fromBytes(value);
  }

  /** Bounds the names that queued changes, outcomes and audit entries contain. */
  static String checkLength(String name) throws RemoteError {
    Limits.checkIdentifier("A snapshot's name", name.getBytes(UTF_8).length);
    return name;
  }

  private static byte[] allowSnapshots(CallContext context, PathLookup lookup, EditBuilder edit)
      throws RemoteError {
    context.checkSuperuser(lookup.getCaller());
    NamespaceView view = context.getView();
    FeatureLevel requiredLevel = RecordType.SNAPSHOTTABLE_DIRECTORY.getMinLevel();
    if (!view.getFeatureLevel().includes(requiredLevel)) {
      throw new RemoteError(
          ErrorType.UNSUPPORTED_OPERATION, requiredLevel.describeRequirement("allowSnapshot"));
    }
    Inode directory = lookup.requireDirectory(lookup.findInodeBelowDirectory(context));
    if (HistoryReader.findSnapshots(view, directory.getDirectory()) == null) {
      if (HistoryReader.getUsage(view, directory).snapshottableCount() > 0
          || SnapshotRules.findSnapshottableAncestor(view, directory.getParent()) != NO_DIRECTORY) {
        throw SnapshotRules.createNestingError(lookup);
      }
      edit.setSnapshottable(directory, true);
    }
    return Outcomes.EMPTY;
  }

  private static byte[] disallowSnapshots(CallContext context, PathLookup lookup, EditBuilder edit)
      throws RemoteError {
    context.checkSuperuser(lookup.getCaller());
    Inode directory = lookup.requireDirectory(lookup.findInodeBelowDirectory(context));
    if (HistoryReader.findSnapshots(context.getView(), directory.getDirectory()) != null) {
      if (SnapshotRules.containsSnapshots(context.getView(), directory)) {
        throw new RemoteError(
            ErrorType.SNAPSHOT,
            "The directory " + lookup.getPath() + " has snapshot(s). Delete them first.");
      }
      edit.setSnapshottable(directory, false);
    }
    return Outcomes.EMPTY;
  }

  /** A change by the owner of a snapshottable directory. */
  private abstract static class OwnerChange extends PathChange {
    final String name;

    OwnerChange(Caller caller, ByteString path, String name) throws RemoteError {
      super(caller, PathName.parse(path));
      this.name = checkLength(name);
    }

    final Inode getOwnedInode(CallContext context) throws RemoteError {
      Inode inode = lookup.getInode(context, 0);
      lookup.checkOwner(inode);
      return inode;
    }

    final boolean hasSnapshot(CallContext context, Inode directory, String snapshotName)
        throws RemoteError {
      return findSnapshot(
              context.getView(),
              requireSnapshots(context.getView(), lookup, directory),
              snapshotName)
          != null;
    }

    final void checkExists(CallContext context, Inode directory) throws RemoteError {
      if (!hasSnapshot(context, directory, name)) {
        throw new RemoteError(
            ErrorType.SNAPSHOT,
            "The snapshot %s does not exist for directory %s".formatted(name, lookup.getPath()));
      }
    }

    final void checkUnused(CallContext context, Inode directory, String newName)
        throws RemoteError {
      if (hasSnapshot(context, directory, newName)) {
        throw new RemoteError(
            ErrorType.SNAPSHOT,
            "The snapshot %s already exists for directory %s".formatted(newName, lookup.getPath()));
      }
    }

    static void checkNewName(String newName) throws RemoteError {
      if (newName.contains("/") || newName.equals(".snapshot")) {
        throw new RemoteError(
            ErrorType.HADOOP_ILLEGAL_ARGUMENT,
            "A snapshot's name cannot contain \"/\" or be \".snapshot\": name=" + newName);
      }
      int length = newName.getBytes(UTF_8).length;
      if (length > PathName.MAX_NAME_BYTES) {
        throw new RemoteError(
            ErrorType.NAME_TOO_LONG,
            "The snapshot's name is too long: length=%d, limit=%d"
                .formatted(length, PathName.MAX_NAME_BYTES));
      }
    }

    @Override
    public ChangeDescription getDescription() {
      return describeChange("snapshot=" + name);
    }
  }

  private static final class Creation extends OwnerChange {
    private final MemoryAdmission admission;

    Creation(Caller caller, byte[] bytes, MemoryAdmission admission) throws RemoteError {
      var request = parseMessage(CreateSnapshotRequestProto.parser(), bytes);
      super(caller, request.getSnapshotRootBytes(), request.getSnapshotName());
      this.admission = admission;
      lookup.getPath().checkLength();
    }

    @Override
    public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
        throws RemoteError {
      Inode found = getOwnedInode(context);
      String newName =
          name.isEmpty() ? DEFAULT_NAME_FORMAT.format(Instant.ofEpochMilli(timeMillis)) : name;
      if (List.of(".", "..", ".snapshot").contains(newName)
          || newName.contains(":")
          || newName.contains("/")) {
        throw new RemoteError(ErrorType.INVALID_PATH, "Invalid snapshot name: " + newName);
      }
      checkNewName(newName);
      Inode directory = lookup.requireDirectory(found);
      checkUnused(context, directory, newName);
      context.getView().readDirectory(ROOT_DIRECTORY, context.scratchInode);
      if (HistoryReader.getUsage(context.getView(), context.scratchInode).snapshotCount()
          >= MAX_SNAPSHOT_COUNT) {
        throw new RemoteError(
            ErrorType.SNAPSHOT,
            "The cluster has the maximum number of snapshots: limit=" + MAX_SNAPSHOT_COUNT);
      }
      boolean keepsAccessTimes =
          admission.admitsAccessTimes(
              context.getView().getSummary(NamespaceView.ROOT_DIRECTORY).fileCount(),
              edit.getSnapshots().getSnapshotCount() + 1);
      edit.createSnapshot(directory, newName.getBytes(UTF_8), timeMillis, keepsAccessTimes);
      String parentPath = lookup.getDepth() == 0 ? "" : lookup.getPath().toString();
      return CreateSnapshotResponseProto.newBuilder()
          .setSnapshotPath(parentPath + "/.snapshot/" + newName)
          .build()
          .toByteArray();
    }
  }

  private static final class Rename extends OwnerChange {
    private final String newName;

    Rename(Caller caller, byte[] bytes) throws RemoteError {
      var request = parseMessage(RenameSnapshotRequestProto.parser(), bytes);
      super(caller, request.getSnapshotRootBytes(), request.getSnapshotOldName());
      newName = checkLength(request.getSnapshotNewName());
      if (newName.isEmpty()) {
        throw new RemoteError(ErrorType.IO, "snapshotNewName is empty");
      }
    }

    @Override
    public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
        throws RemoteError {
      Inode found = getOwnedInode(context);
      checkNewName(newName);
      Inode directory = lookup.requireDirectory(found);
      checkExists(context, directory);
      if (!newName.equals(name)) {
        checkUnused(context, directory, newName);
        edit.renameSnapshot(directory, name.getBytes(UTF_8), newName.getBytes(UTF_8), timeMillis);
      }
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return describeChange("snapshot=" + name + ", newName=" + newName);
    }
  }

  private static final class Deletion extends OwnerChange {
    Deletion(Caller caller, byte[] bytes) throws RemoteError {
      var request = parseMessage(DeleteSnapshotRequestProto.parser(), bytes);
      super(caller, request.getSnapshotRootBytes(), request.getSnapshotName());
      if (name.isEmpty()) {
        throw new RemoteError(ErrorType.IO, "snapshotName is empty");
      }
    }

    @Override
    public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
        throws RemoteError {
      Inode directory = lookup.requireDirectory(getOwnedInode(context));
      checkExists(context, directory);
      edit.deleteSnapshot(directory, name.getBytes(UTF_8), timeMillis);
      edit.freeSnapshots(IMMEDIATE_WORK_LIMIT);
      return Outcomes.EMPTY;
    }
  }
}
