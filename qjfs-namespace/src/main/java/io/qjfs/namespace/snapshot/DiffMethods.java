package io.qjfs.namespace.snapshot;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static io.qjfs.protocol.wire.ProtoMessages.writeMessage;

import io.netty.buffer.ByteBuf;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.access.Quotas;
import io.qjfs.namespace.access.SnapshotRules;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.subtree.SuspendedWalks;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.history.DirectoryId;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.history.NameTable;
import io.qjfs.store.history.Snapshot;
import io.qjfs.store.history.SnapshotView;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshotDiffReportListingRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshotDiffReportListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshotDiffReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshotDiffReportResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.SnapshotDiffReportListingProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.SnapshotDiffReportProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** {@code getSnapshotDiffReportListing}, which is paged, and {@code getSnapshotDiffReport}. */
public final class DiffMethods {
  /** About 1,000 entries, as in HDFS. A page may be empty. */
  private static final int PAGE_WORK_LIMIT = 1000 * SnapshotDiff.ENTRY_WORK;

  /** An unpaged report is on the heap, at several times its size, while it is computed. */
  private static final long MAX_REPORT_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 1024, 32 << 20);

  private static final int MAX_RETAINED_REPORTS = 16;

  private record Request(Caller caller, DirectoryId root, long fromLabel, long toLabel) {}

  private final SuspendedWalks<Request, DiffReport> suspendedReports;

  public DiffMethods(LongSupplier clockMillis) {
    suspendedReports = new SuspendedWalks<>(clockMillis, MAX_RETAINED_REPORTS);
  }

  public void registerMethods(MethodTable methods) {
    methods.registerRead("getSnapshotDiffReportListing", DiffMethods::getPage);
    methods.registerRead("getSnapshotDiffReport", this::getReport);
    methods.addBackgroundTask(suspendedReports);
  }

  private static void getPage(CallContext context, Caller caller, byte[] bytes, ByteBuf reply)
      throws RemoteError, NotReadyException {
    var message = parseMessage(GetSnapshotDiffReportListingRequestProto.parser(), bytes);
    var lookup = new PathLookup(caller, message.getSnapshotRootBytes());
    Request request =
        resolveRequest(context, lookup, message.getFromSnapshot(), message.getToSnapshot());
    context.requestWork(PAGE_WORK_LIMIT);
    var page =
        computePage(context, lookup, request, message.getCursor().getStartPath(), PAGE_WORK_LIMIT);
    writeMessage(
        reply, GetSnapshotDiffReportListingResponseProto.newBuilder().setDiffReport(page).build());
  }

  private void getReport(CallContext context, Caller caller, byte[] bytes, ByteBuf reply)
      throws RemoteError, NotReadyException {
    var message = parseMessage(GetSnapshotDiffReportRequestProto.parser(), bytes);
    var lookup = new PathLookup(caller, message.getSnapshotRootBytes());
    Request request =
        resolveRequest(context, lookup, message.getFromSnapshot(), message.getToSnapshot());
    List<RemoteError> errors = new ArrayList<>();
    DiffReport result =
        suspendedReports.finishWalk(
            context,
            caller.user(),
            Quotas.countNames(context.getView().getSummary(request.root().number())),
            request,
            new DiffReport(),
            (state, workLimit) -> {
              try {
                return state.addPage(
                        computePage(context, lookup, request, state.getCursor(), workLimit))
                    || state.getSizeBytes() > MAX_REPORT_BYTES;
              } catch (RemoteError error) {
                return errors.add(error);
              }
            });
    if (!errors.isEmpty()) {
      throw errors.getFirst();
    }
    if (!result.getCursor().isEmpty()) {
      throw new RemoteError(
          ErrorType.IO,
          ("The diff of %s exceeds maxBytes=%d. Clients receive a diff of any size in pages if"
                  + " they compare two snapshots, so create a second one.")
              .formatted(lookup.getPath(), MAX_REPORT_BYTES));
    }
    int root = SnapshotRules.findSnapshottableAncestor(context.getView(), request.root().number());
    int rootDepth = lookup.getDepth();
    for (int directory = request.root().number();
        directory != root;
        directory = context.getView().getParent(directory)) {
      rootDepth--;
    }
    var report =
        SnapshotDiffReportProto.newBuilder()
            .setSnapshotRoot(
                lookup
                    .getPath()
                    .formatPrefix(
                        request.fromLabel() == request.toLabel() ? lookup.getDepth() : rootDepth))
            .setFromSnapshot(message.getFromSnapshot())
            .setToSnapshot(message.getToSnapshot());
    result.writeEntries(report);
    writeMessage(
        reply, GetSnapshotDiffReportResponseProto.newBuilder().setDiffReport(report).build());
  }

  private static SnapshotDiffReportListingProto computePage(
      CallContext context, PathLookup lookup, Request request, ByteString cursor, int workLimit)
      throws RemoteError {
    return new SnapshotDiff(
            context.getView(), lookup, request.root(), request.fromLabel(), request.toLabel())
        .computePage(cursor, workLimit);
  }

  /** The path may be below the snapshottable directory. An empty name means the current state. */
  private static Request resolveRequest(
      CallContext context, PathLookup lookup, String from, String to) throws RemoteError {
    Inode inode = lookup.getInode(context, 0);
    if (!inode.isDirectory()) {
      // As in HDFS, which resolves the snapshot's path below it.
      throw new RemoteError(ErrorType.ACCESS_CONTROL, lookup.getPath() + " (is not a directory)");
    }
    lookup.checkAccess(inode, Permissions.EXECUTE);
    NamespaceView view = context.getView();
    NameTable snapshots =
        HistoryReader.findSnapshots(
            view, SnapshotRules.findSnapshottableAncestor(view, inode.getDirectory()));
    if (snapshots == null || SnapshotView.isBelowSnapshots(view, inode)) {
      throw new RemoteError(
          ErrorType.SNAPSHOT,
          "Directory is neither snapshottable nor under a snap root: " + lookup.getPath());
    }
    return new Request(
        lookup.getCaller().withContext(null),
        DirectoryId.fromInode(inode),
        findLabel(view, lookup, snapshots, from),
        findLabel(view, lookup, snapshots, to));
  }

  private static long findLabel(
      NamespaceView view, PathLookup lookup, NameTable snapshots, String name) throws RemoteError {
    if (name.isEmpty()) {
      return Snapshot.CURRENT_LABEL;
    }
    Snapshot snapshot =
        SnapshotMethods.findSnapshot(view, snapshots, SnapshotMethods.checkLength(name));
    if (snapshot == null) {
      throw new RemoteError(
          ErrorType.SNAPSHOT,
          "Cannot find the snapshot of directory %s with name %s"
              .formatted(lookup.getPath(), name));
    }
    return snapshot.label();
  }
}
