package io.qjfs.simulation.namespace;

import io.qjfs.simulation.invariant.ExactlyOnce;
import io.qjfs.simulation.invariant.FreshReads;
import java.util.List;
import java.util.function.Consumer;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetTimesRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/**
 * A directory with one entry, which one client changes and another reads. Each state identifies the
 * number of changes that produced it, so a lost, repeated or stale change is visible.
 *
 * <p>Version 1 creates the entry. Even versions store their number as its modification time. Odd
 * versions rename it between the names 0 and 1.
 */
final class VersionedDirectory {
  private final NamespaceWorkload workload;
  private final String path;
  private final RetryingClient writer;
  private final RetryingClient reader;
  private final FreshReads freshReads;
  private long startedVersion;

  VersionedDirectory(NamespaceWorkload workload, String path) {
    this.workload = workload;
    this.path = path;
    this.writer = new RetryingClient(workload);
    this.reader = new RetryingClient(workload);
    this.freshReads = workload.invariants.freshReads();
  }

  void writeNextVersion(Runnable onDone) {
    long version = ++startedVersion;
    Consumer<Reply> acknowledge =
        reply -> {
          // This client's changes are sequential, so a change with an evicted outcome was executed.
          ExactlyOnce.checkSuccess(reply.error() == null || reply.isOutcomeUnknown(), reply);
          freshReads.recordVisibleVersion(path, version);
          onDone.run();
        };
    String entryPath = getEntryPath(version);
    if (version == 1) {
      writer.sendChange(
          "mkdirs",
          MkdirsRequestProto.newBuilder()
              .setSrc(entryPath)
              .setCreateParent(true)
              .setMasked(FsPermissionProto.newBuilder().setPerm(0)),
          acknowledge);
    } else if (version % 2 == 0) {
      writer.sendChange(
          "setTimes",
          SetTimesRequestProto.newBuilder().setSrc(entryPath).setMtime(version).setAtime(-1),
          acknowledge);
    } else {
      writer.sendChange(
          "rename",
          RenameRequestProto.newBuilder().setSrc(getEntryPath(version - 1)).setDst(entryPath),
          reply -> {
            ExactlyOnce.checkSuccess(
                reply.isOutcomeUnknown()
                    || reply.parseResponse(RenameResponseProto.parser()).getResult(),
                reply);
            acknowledge.accept(reply);
          });
    }
  }

  void readVersion(Runnable onDone) {
    long minimumVersion = freshReads.getVisibleVersion(path);
    reader.sendRead(
        "getListing",
        GetListingRequestProto.newBuilder()
            .setSrc(path)
            .setStartAfter(ByteString.EMPTY)
            .setNeedLocation(false),
        reply -> {
          long version =
              decodeVersion(
                  reply
                      .parseResponse(GetListingResponseProto.parser())
                      .getDirList()
                      .getPartialListingList());
          boolean isUnacknowledged = version > freshReads.getVisibleVersion(path);
          freshReads.checkRead(path, version, minimumVersion, startedVersion);
          workload.environment.countPath("client.read_checked");
          if (isUnacknowledged) {
            // Another server must now show this version too.
            workload.environment.countPath("client.read_before_acknowledgement");
            readVersion(onDone);
          } else {
            onDone.run();
          }
        });
  }

  private String getEntryPath(long version) {
    return path + "/" + ((version - 1) / 2 % 2);
  }

  private long decodeVersion(List<HdfsFileStatusProto> entries) {
    ExactlyOnce.checkSuccess(entries.size() <= 1, entries);
    if (entries.isEmpty()) {
      return 0;
    }
    long timeMillis = entries.getFirst().getModificationTime();
    if (timeMillis >= PipelineServer.START_TIME.toEpochMilli()) {
      return 1;
    }
    String entryPath = path + "/" + entries.getFirst().getPath().toStringUtf8();
    return entryPath.equals(getEntryPath(timeMillis)) ? timeMillis : timeMillis + 1;
  }
}
