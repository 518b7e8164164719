package io.qjfs.namespace.storage;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.policy.ReplicaExclusion;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Limits;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ReportBadBlocksRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;

/**
 * {@code reportBadBlocks}. The request names no file and has no token, so only a superuser's report
 * excludes a replica at once. Any other report makes the server verify the replica.
 */
public record BadBlockReport(BlockService blocks, Caller caller, List<ReplicaExclusion> replicas)
    implements Change {
  private static final int MAX_REPLICA_COUNT = 1024;

  public static Change parse(BlockService blocks, Caller caller, byte[] request)
      throws RemoteError {
    List<ReplicaExclusion> replicas = new ArrayList<>();
    for (LocatedBlockProto block :
        parseMessage(ReportBadBlocksRequestProto.parser(), request).getBlocksList()) {
      Limits.checkRange(
          "replicaCount", (long) replicas.size() + block.getLocsCount(), 0, MAX_REPLICA_COUNT);
      replicas.addAll(ReplicaExclusion.fromBadBlock(block));
    }
    return new BadBlockReport(blocks, caller, replicas.stream().distinct().toList());
  }

  @Override
  public void prepareChange(CallContext context) {
    for (ReplicaExclusion replica : replicas) {
      if (context.isSuperuser(caller)) {
        blocks.reportBadReplica(replica.blockId(), replica.generationStamp(), replica.nodeKey());
      } else {
        blocks.reportSuspectedReplica(caller.user(), replica);
      }
    }
  }

  @Override
  public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
    if (context.isSuperuser(caller)) {
      new ExclusionRecords(blocks).updateRecords(context, replicas, edit);
    }
    return Outcomes.EMPTY;
  }

  @Override
  public ChangeDescription getDescription() {
    return new ChangeDescription(
        "blockIds=" + replicas.stream().map(ReplicaExclusion::blockId).distinct().toList());
  }
}
