package io.qjfs.simulation.namespace;

import io.qjfs.simulation.invariant.ExactlyOnce;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.AclEntryProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.GetAclStatusRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.GetAclStatusResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.ModifyAclEntriesRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AllowSnapshotRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ConcatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateSnapshotRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteSnapshotRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.FsyncRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetQuotaUsageRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetQuotaUsageResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshotDiffReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshotDiffReportResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RecoverLeaseRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RecoverLeaseResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameSnapshotRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetQuotaRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.TruncateRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.TruncateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.RemoveXAttrRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.SetXAttrRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.XAttrProto;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;

/**
 * Repeats one script in a new directory each time: fsync, append, lease recovery, concat, truncate,
 * snapshot, quota, ACL and extended attribute changes. Each is either followed by a read of its
 * effect, or fails if it is lost or applied twice. Lengths are whole blocks, so no block recovery
 * is needed.
 */
final class FeatureClient {
  private static final int BLOCK_BYTES = FileWriterClient.BLOCK_BYTES;
  private static final int XATTR_CREATE_FLAG = 1;

  private enum Outcome {
    NEXT,
    REPEAT,
    ABANDON
  }

  private record Step(
      String method, Supplier<MessageLite.Builder> request, Function<Reply, Outcome> handler) {}

  private final NamespaceWorkload workload;
  private final RetryingClient client;
  private final Queue<Step> steps = new ArrayDeque<>();
  private final List<Long> writtenBlockIds = new ArrayList<>();
  private int directoryCount;
  private String clientName = "";
  private ExtendedBlockProto lastBlock = ExtendedBlockProto.getDefaultInstance();

  FeatureClient(NamespaceWorkload workload) {
    this.workload = workload;
    this.client = new RetryingClient(workload);
  }

  void sendNextCall(Runnable onDone) {
    if (steps.isEmpty()) {
      clientName = "features" + directoryCount++;
      writtenBlockIds.clear();
      addFileSteps("/" + clientName + "/a", "/" + clientName + "/b");
      if (workload.hasSnapshots) {
        addSnapshotChecks("/" + clientName);
      }
      addAttributeSteps("/" + clientName);
    }
    Step step = steps.element();
    Consumer<Reply> handler =
        reply -> {
          handleReply(step, reply);
          onDone.run();
        };
    if (step.method().startsWith("get")) {
      client.sendRead(step.method(), step.request().get(), handler);
    } else {
      client.sendChange(step.method(), step.request().get(), handler);
    }
  }

  private void handleReply(Step step, Reply reply) {
    ExactlyOnce.checkSuccess(reply.error() == null || reply.isPermittedFailure(), reply);
    Outcome outcome = reply.isPermittedFailure() ? Outcome.ABANDON : step.handler().apply(reply);
    if (outcome == Outcome.NEXT) {
      workload.environment.countPath("method." + steps.remove().method());
    } else if (outcome == Outcome.ABANDON) {
      steps.clear();
    }
  }

  private void addFileSteps(String path, String otherPath) {
    addWriteSteps(path);
    addWriteSteps(otherPath);
    addStep("concat", ConcatRequestProto.newBuilder().setTrg(path).addSrcs(otherPath), _ -> true);
    addLengthCheck(path, 2L * BLOCK_BYTES);
    if (workload.hasSnapshots) {
      addSnapshotCreation("/" + clientName);
    }
    addStep(
        "append",
        AppendRequestProto.newBuilder().setSrc(path).setClientName(clientName),
        _ -> true);
    addStep(
        "recoverLease",
        RecoverLeaseRequestProto.newBuilder().setSrc(path).setClientName("other"),
        reply -> reply.parseResponse(RecoverLeaseResponseProto.parser()).getResult());
    addStep(
        "truncate",
        TruncateRequestProto.newBuilder()
            .setSrc(path)
            .setClientName(clientName)
            .setNewLength(BLOCK_BYTES),
        reply -> reply.parseResponse(TruncateResponseProto.parser()).getResult());
    addLengthCheck(path, BLOCK_BYTES);
  }

  private void addWriteSteps(String path) {
    addStep("create", FileWriterClient.buildCreateRequest(path, clientName, 2), _ -> true);
    steps.add(
        new Step(
            "addBlock",
            () -> AddBlockRequestProto.newBuilder().setSrc(path).setClientName(clientName),
            reply -> {
              LocatedBlockProto located =
                  reply.parseResponse(AddBlockResponseProto.parser()).getBlock();
              lastBlock = workload.writeReplicas(located, BLOCK_BYTES);
              writtenBlockIds.add(lastBlock.getBlockId());
              return located.getLocsCount() == 0 ? Outcome.ABANDON : Outcome.NEXT;
            }));
    addStep(
        "fsync",
        FsyncRequestProto.newBuilder().setSrc(path).setClient(clientName).setLastBlockLength(1),
        _ -> true);
    addLengthCheck(path, 1);
    steps.add(
        new Step(
            "complete",
            () ->
                CompleteRequestProto.newBuilder()
                    .setSrc(path)
                    .setClientName(clientName)
                    .setLast(lastBlock),
            reply ->
                reply.parseResponse(CompleteResponseProto.parser()).getResult()
                    ? Outcome.NEXT
                    : Outcome.REPEAT));
  }

  private void addSnapshotCreation(String path) {
    addStep(
        "allowSnapshot", AllowSnapshotRequestProto.newBuilder().setSnapshotRoot(path), _ -> true);
    addStep(
        "createSnapshot",
        CreateSnapshotRequestProto.newBuilder().setSnapshotRoot(path).setSnapshotName("s"),
        _ -> {
          writtenBlockIds.forEach(workload.invariants.storageFencing()::addLiveBlock);
          return true;
        });
  }

  /** The truncated file leaves the directory and is deleted. Every second snapshot stays. */
  private void addSnapshotChecks(String path) {
    addStep(
        "rename",
        RenameRequestProto.newBuilder().setSrc(path + "/a").setDst(path + "-moved"),
        reply -> reply.parseResponse(RenameResponseProto.parser()).getResult());
    addStep(
        "delete",
        DeleteRequestProto.newBuilder().setSrc(path + "-moved").setRecursive(false),
        reply -> reply.parseResponse(DeleteResponseProto.parser()).getResult());
    addStep(
        "getSnapshotDiffReport",
        GetSnapshotDiffReportRequestProto.newBuilder()
            .setSnapshotRoot(path)
            .setFromSnapshot("s")
            .setToSnapshot(""),
        reply ->
            reply
                .parseResponse(GetSnapshotDiffReportResponseProto.parser())
                .getDiffReport()
                .getDiffReportEntriesList()
                .stream()
                .map(entry -> entry.getModificationLabel() + entry.getFullpath().toStringUtf8())
                .toList()
                .equals(List.of("M", "-a")));
    addStep(
        "renameSnapshot",
        RenameSnapshotRequestProto.newBuilder()
            .setSnapshotRoot(path)
            .setSnapshotOldName("s")
            .setSnapshotNewName("t"),
        _ -> true);
    boolean isKept = directoryCount % 2 == 0;
    addStep(
        "getBlockLocations",
        GetBlockLocationsRequestProto.newBuilder()
            .setSrc(path + "/.snapshot/t/a")
            .setOffset(0)
            .setLength(2L * BLOCK_BYTES),
        reply -> {
          if (!isKept) {
            writtenBlockIds.forEach(workload.invariants.storageFencing()::removeLiveBlock);
          }
          return reply
              .parseResponse(GetBlockLocationsResponseProto.parser())
              .getLocations()
              .getBlocksList()
              .stream()
              .map(block -> block.getB().getBlockId())
              .toList()
              .equals(writtenBlockIds);
        });
    if (!isKept) {
      addStep(
          "deleteSnapshot",
          DeleteSnapshotRequestProto.newBuilder().setSnapshotRoot(path).setSnapshotName("t"),
          _ -> true);
    }
  }

  private void addLengthCheck(String path, long expectedLength) {
    addStep(
        "getFileInfo",
        GetFileInfoRequestProto.newBuilder().setSrc(path),
        reply ->
            reply.parseResponse(GetFileInfoResponseProto.parser()).getFs().getLength()
                == expectedLength);
  }

  private void addAttributeSteps(String path) {
    var attribute =
        XAttrProto.newBuilder().setNamespace(XAttrProto.XAttrNamespaceProto.USER).setName("key");
    addStep(
        "setXAttr",
        SetXAttrRequestProto.newBuilder()
            .setSrc(path)
            .setXAttr(attribute)
            .setFlag(XATTR_CREATE_FLAG),
        _ -> true);
    var entry =
        AclEntryProto.newBuilder()
            .setType(AclEntryProto.AclEntryTypeProto.USER)
            .setName("analyst")
            .setScope(AclEntryProto.AclEntryScopeProto.ACCESS)
            .setPermissions(AclEntryProto.FsActionProto.READ);
    addStep(
        "modifyAclEntries",
        ModifyAclEntriesRequestProto.newBuilder().setSrc(path).addAclSpec(entry),
        _ -> true);
    long quota = 100L + directoryCount;
    addStep(
        "setQuota",
        SetQuotaRequestProto.newBuilder()
            .setPath(path)
            .setNamespaceQuota(quota)
            .setStoragespaceQuota(quota * BLOCK_BYTES),
        _ -> true);
    addStep(
        "removeXAttr",
        RemoveXAttrRequestProto.newBuilder().setSrc(path).setXAttr(attribute),
        _ -> true);
    addStep(
        "getAclStatus",
        GetAclStatusRequestProto.newBuilder().setSrc(path),
        reply ->
            reply
                .parseResponse(GetAclStatusResponseProto.parser())
                .getResult()
                .getEntriesList()
                .contains(entry.build()));
    addStep(
        "getQuotaUsage",
        GetQuotaUsageRequestProto.newBuilder().setPath(path),
        reply ->
            reply.parseResponse(GetQuotaUsageResponseProto.parser()).getUsage().getQuota()
                == quota);
  }

  private void addStep(String method, MessageLite.Builder request, Predicate<Reply> isExpected) {
    steps.add(
        new Step(
            method,
            () -> request,
            reply -> {
              ExactlyOnce.checkSuccess(isExpected.test(reply), method + " " + reply);
              return Outcome.NEXT;
            }));
  }
}
