package io.qjfs.namespace.status;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static io.qjfs.protocol.wire.ProtoMessages.writeMessage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.health.BlockStatistics;
import io.qjfs.blocks.health.UnhealthyBlockCounts;
import io.qjfs.blocks.query.NodeReport;
import io.qjfs.blocks.query.StorageTotals;
import io.qjfs.namespace.call.AsyncMethod;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.metadata.FeatureQueries;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.storage.BadBlockReport;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.hadoop.ha.proto.HAServiceProtocolProtos.HAServiceStateProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DatanodeReportTypeProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetDatanodeReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetDatanodeReportResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetDatanodeStorageReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetDatanodeStorageReportResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFsECBlockGroupStatsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFsReplicatedBlockStatsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFsStatsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetServerDefaultsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.HAServiceStateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ChecksumTypeProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto.AdminState;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.FsServerDefaultsProto;

/** The methods about the cluster's settings, storage nodes and replicas. */
public final class ClusterMethods {
  private static final int BYTES_PER_CHECKSUM = 512;
  private static final int WRITE_PACKET_BYTES = 65_536;
  private static final int FILE_BUFFER_BYTES = 4096;
  private static final long SCAN_TIMEOUT_NANOS = 400_000_000;

  private final NamespaceOptions options;
  private final BlockService blocks;

  public ClusterMethods(NamespaceOptions options, BlockService blocks) {
    this.options = options;
    this.blocks = blocks;
  }

  public void registerMethods(MethodTable methods) {
    // The confirm round that precedes every read is all that msync requires.
    methods.registerRead("msync", (_, _, _, _) -> {});
    methods.registerRead(
        "getServerDefaults", (_, _, _, reply) -> writeMessage(reply, getServerDefaults(options)));
    methods.registerRead(
        "getFsStats",
        (context, _, _, reply) ->
            writeMessage(reply, getFileSystemStatistics(waitForTotals(context))));
    methods.registerRead(
        "getFsReplicatedBlockStats",
        (context, _, _, reply) -> writeMessage(reply, getBlockStatistics(waitForTotals(context))));
    methods.registerRead(
        "getFsECBlockGroupStats",
        (context, _, _, reply) ->
            writeMessage(reply, getGroupStatistics(waitForTotals(context).blockCounts().groups())));
    methods.register(Protocols.CLIENT, "getDatanodeReport", (AsyncMethod) this::getDatanodeReport);
    methods.register(
        Protocols.CLIENT, "getDatanodeStorageReport", (AsyncMethod) this::getDatanodeStorageReport);
    methods.registerChange(
        "reportBadBlocks", (caller, bytes) -> BadBlockReport.parse(blocks, caller, bytes));

    methods.registerRead("getHAServiceState", createStateQuery(HAServiceStateProto.ACTIVE));
  }

  public static ReadMethod createStateQuery(HAServiceStateProto state) {
    return (_, _, _, reply) ->
        writeMessage(reply, HAServiceStateResponseProto.newBuilder().setState(state).build());
  }

  private static GetServerDefaultsResponseProto getServerDefaults(NamespaceOptions options) {
    var defaults =
        FsServerDefaultsProto.newBuilder()
            .setBlockSize(options.defaultBlockSize())
            .setReplication(options.defaultReplication())
            // Rounded up: clients delete at once with 0, and -expunge uses this interval.
            .setTrashInterval(options.trashInterval().plusMinutes(1).minusNanos(1).toMinutes())
            .setBytesPerChecksum(BYTES_PER_CHECKSUM)
            .setWritePacketSize(WRITE_PACKET_BYTES)
            .setFileBufferSize(FILE_BUFFER_BYTES)
            .setChecksumType(ChecksumTypeProto.CHECKSUM_CRC32C)
            .setKeyProviderUri("")
            .setPolicyId(FeatureQueries.HOT_POLICY.getPolicyId());
    return GetServerDefaultsResponseProto.newBuilder().setServerDefaults(defaults).build();
  }

  private static GetFsStatsResponseProto getFileSystemStatistics(StorageTotals totals) {
    return GetFsStatsResponseProto.newBuilder()
        .setCapacity(totals.capacityBytes())
        .setUsed(totals.usedBytes())
        .setRemaining(totals.remainingBytes())
        .setUnderReplicated(totals.blockCounts().underReplicatedCount())
        .setMissingReplOneBlocks(getMissingUnreplicatedCount(totals))
        .setCorruptBlocks(totals.blockCounts().corruptCount())
        .setMissingBlocks(totals.blockCounts().missingCount())
        .setPendingDeletionBlocks(totals.pendingDeletionCount())
        .build();
  }

  private static GetFsReplicatedBlockStatsResponseProto getBlockStatistics(StorageTotals totals) {
    UnhealthyBlockCounts.Share counts = totals.blockCounts().getReplicatedShare();
    return GetFsReplicatedBlockStatsResponseProto.newBuilder()
        .setLowRedundancy(counts.underReplicatedCount())
        .setCorruptBlocks(counts.corruptCount())
        .setMissingBlocks(counts.missingCount())
        .setPendingDeletionBlocks(totals.pendingDeletionCount())
        .setMissingReplOneBlocks(getMissingUnreplicatedCount(totals))
        // A required field that qjfs does not track.
        .setBlocksInFuture(0)
        .build();
  }

  private static GetFsECBlockGroupStatsResponseProto getGroupStatistics(
      UnhealthyBlockCounts.Share counts) {
    return GetFsECBlockGroupStatsResponseProto.newBuilder()
        .setLowRedundancy(counts.underReplicatedCount())
        .setCorruptBlocks(counts.corruptCount())
        .setMissingBlocks(counts.missingCount())
        // The statistics of replicated blocks have all pending deletions.
        .setPendingDeletionBlocks(0)
        .setBlocksInFuture(0)
        .build();
  }

  private CompletableFuture<byte[]> getDatanodeReport(
      CallContext context, Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(GetDatanodeReportRequestProto.parser(), bytes);
    return encodeNodeReports(
        context,
        caller,
        request.getType(),
        reports ->
            GetDatanodeReportResponseProto.newBuilder()
                .addAllDi(reports.stream().map(NodeReport::info).toList())
                .build()
                .toByteArray());
  }

  private CompletableFuture<byte[]> getDatanodeStorageReport(
      CallContext context, Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(GetDatanodeStorageReportRequestProto.parser(), bytes);
    return encodeNodeReports(
        context, caller, request.getType(), ClusterMethods::encodeStorageReports);
  }

  private static byte[] encodeStorageReports(List<NodeReport> reports) {
    ByteBuf reply = Unpooled.buffer();
    for (NodeReport report : reports) {
      int start =
          ProtoWriter.beginMessage(
              reply, GetDatanodeStorageReportResponseProto.DATANODESTORAGEREPORTS_FIELD_NUMBER);
      report.writeWithStorages(reply);
      ProtoWriter.endMessage(reply, start);
    }
    return ByteBufUtil.getBytes(reply);
  }

  /** Leaves the event loop, because a report of thousands of nodes cannot be paged. */
  private CompletableFuture<byte[]> encodeNodeReports(
      CallContext context,
      Caller caller,
      DatanodeReportTypeProto type,
      Function<List<NodeReport>, byte[]> responseEncoder)
      throws RemoteError {
    context.checkSuperuser(caller);
    return CompletableFuture.supplyAsync(
        () -> {
          List<NodeReport> reports = new ArrayList<>();
          if (type != DatanodeReportTypeProto.DEAD) {
            reports.addAll(blocks.getNodeReports(true));
          }
          if (type != DatanodeReportTypeProto.LIVE) {
            reports.addAll(blocks.getNodeReports(false));
          }
          reports.removeIf(report -> !includesState(type, report.info().getAdminState()));
          return responseEncoder.apply(reports);
        });
  }

  private static boolean includesState(DatanodeReportTypeProto type, AdminState state) {
    return switch (type) {
      case ALL, LIVE, DEAD -> true;
      case DECOMMISSIONING -> state == AdminState.DECOMMISSION_INPROGRESS;
      case ENTERING_MAINTENANCE -> state == AdminState.ENTERING_MAINTENANCE;
      case IN_MAINTENANCE -> state == AdminState.IN_MAINTENANCE;
    };
  }

  /** The same reply serves {@code df}, so it does not wait for the scan of a large index. */
  private StorageTotals waitForTotals(CallContext context) throws NotReadyException {
    context.waitUntil(blocks.refreshBlockCounts() || context.getWaitedNanos() > SCAN_TIMEOUT_NANOS);
    return blocks.getTotals();
  }

  /** Missing blocks of replication 1 are not counted separately. */
  private static long getMissingUnreplicatedCount(StorageTotals totals) {
    return totals.blockCounts().getReplicatedShare().missingCount() == 0
        ? 0
        : BlockStatistics.UNKNOWN_COUNT;
  }
}
