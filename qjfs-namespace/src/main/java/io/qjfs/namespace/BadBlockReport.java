package io.qjfs.namespace;

import static io.qjfs.protocol.ProtoMessages.parseMessage;

import io.qjfs.blocks.ReplicaExclusion;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.EditBuilder;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ReportBadBlocksRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;

/**
 * {@code reportBadBlocks}. The request names no file and has no token, so only a superuser's report
 * excludes a replica at once. Any other report makes the server verify the replica.
 */
record BadBlockReport(Caller caller, List<ReplicaExclusion> replicas) implements Change {
  private static final int MAX_REPLICA_COUNT = 1024;

  static Change parse(Caller caller, byte[] request) throws RemoteError {
    List<ReplicaExclusion> replicas = new ArrayList<>();
    for (LocatedBlockProto block :
        parseMessage(ReportBadBlocksRequestProto.parser(), request).getBlocksList()) {
      Limits.checkRange(
          "replicaCount", (long) replicas.size() + block.getLocsCount(), 0, MAX_REPLICA_COUNT);
      replicas.addAll(ReplicaExclusion.fromBadBlock(block));
    }
    return new BadBlockReport(caller, replicas.stream().distinct().toList());
  }

  @Override
  public void prepare(CallContext context) {
    for (ReplicaExclusion replica : replicas) {
      if (context.isSuperuser(caller)) {
        context.blocks.reportBadReplica(
            replica.blockId(), replica.generationStamp(), replica.nodeKey());
      } else {
        context.blocks.reportSuspectedReplica(caller.user(), replica);
      }
    }
  }

  @Override
  public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
    if (context.isSuperuser(caller)) {
      ExclusionRecords.updateRecords(context, replicas, edit);
    }
    return Outcomes.EMPTY;
  }

  @Override
  public ChangeDescription getDescription() {
    return new ChangeDescription(
        "blockIds=" + replicas.stream().map(ReplicaExclusion::blockId).distinct().toList());
  }
}
