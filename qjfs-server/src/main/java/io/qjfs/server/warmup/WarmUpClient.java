package io.qjfs.server.warmup;

import static io.qjfs.protocol.wire.ProtoWriter.beginMessage;
import static io.qjfs.protocol.wire.ProtoWriter.endMessage;
import static io.qjfs.protocol.wire.ProtoWriter.writeBooleanField;
import static io.qjfs.protocol.wire.ProtoWriter.writeStringField;
import static io.qjfs.protocol.wire.ProtoWriter.writeVarintField;

import io.netty.buffer.ByteBuf;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.erasure.PolicyTable;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.Protocols;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.AclEntryProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.AclEntryProto.AclEntryScopeProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.AclEntryProto.AclEntryTypeProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.AclEntryProto.FsActionProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.ModifyAclEntriesRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetOwnerRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetQuotaRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.jspecify.annotations.Nullable;

/**
 * One user who writes, reads, renames and deletes files in the scratch namespace, mostly one call
 * at a time. It encodes by hand, because compiling Hadoop's message classes would delay the
 * server's.
 */
final class WarmUpClient {
  static final String PUBLIC_PATH = "/public";

  /** Has a quota and an inherited ACL, which admits the groups group-0 to group-2. */
  static final String PROJECT_PATH = "/project";

  private static final String RESTRICTED_PATH = PROJECT_PATH + "/reference";

  /** Has so many entries that its listing is a long call. */
  private static final String LARGE_PATH = PUBLIC_PATH + "/large";

  /** More calls than a server runs at once, so they form a backlog, as those of a takeover do. */
  private static final int BURST_CALL_COUNT = 32;

  private static final long BLOCK_BYTES = 128L << 20;
  private static final int MAX_FILE_COUNT = 5;
  private static final int STRIPED_JOB_INTERVAL = 16;
  private static final int CREATE_FLAG = 1;
  private static final Map<String, RpcMethod> METHODS = new ConcurrentHashMap<>();

  /** A call whose request has {@code path} as its first field. Without an action it may fail. */
  private record Step(
      String method,
      String path,
      Consumer<ByteBuf> fieldWriter,
      @Nullable Consumer<ProtoReader> action) {}

  private final WarmUpConnection connection;
  private final WarmUpStorageNodes storageNodes;
  private final String homePath;
  private final SplittableRandom random = new SplittableRandom();

  /** The steps of each list run concurrently. */
  private final ArrayDeque<List<Step>> rounds = new ArrayDeque<>();

  private int pendingCallCount;
  private long fileId;
  private @Nullable WarmUpBlock lastBlock;

  WarmUpClient(WarmUpConnection connection, WarmUpStorageNodes storageNodes, String homePath) {
    this.connection = connection;
    this.storageNodes = storageNodes;
    this.homePath = homePath;
  }

  /** Plans calls that fill a temporary directory, and then rename or delete it. */
  void planJob() {
    String parent = homePath + "/batch-" + random.nextInt(4);
    String directory = createPath(parent);
    int fileCount = random.nextInt(MAX_FILE_COUNT);
    boolean isStriped = random.nextInt(STRIPED_JOB_INTERVAL) == 0;
    if (fileCount == 0 || isStriped || random.nextBoolean()) {
      planDirectory(directory, 0755);
    }
    if (isStriped) {
      planCall("setErasureCodingPolicy", directory, _ -> {});
    }
    for (; fileCount > 0; fileCount--) {
      String path = createPath(directory);
      planWrite(
          path, isStriped ? BLOCK_BYTES * PolicyTable.DEFAULT_LAYOUT.dataUnits() : BLOCK_BYTES);
      planReads(path, directory);
      if (random.nextInt(16) == 0) {
        planBurst(() -> planReads(path, directory));
      }
      if (random.nextInt(4) > 0) {
        planRenameAndDelete(path, random.nextInt(4) == 0 ? LARGE_PATH : parent);
      }
    }
    planCall("getContentSummary", directory, _ -> {});
    planStep(new Step("getContentSummary", RESTRICTED_PATH, _ -> {}, null));
    planCall("renewLease", homePath, _ -> {});
    planListing(random.nextInt(32) == 0 ? LARGE_PATH : parent);
    planRenameAndDelete(directory, parent);
  }

  /** Plans the superuser's calls that precede all jobs. */
  void planSharedDirectories() {
    planDirectory(PUBLIC_PATH, 0777);
    planDirectory(PROJECT_PATH, 0750);
    planCall("modifyAclEntries", PROJECT_PATH, WarmUpClient::writeAclEntries);
    planCall(
        "setQuota",
        PROJECT_PATH,
        request -> {
          writeVarintField(request, SetQuotaRequestProto.NAMESPACEQUOTA_FIELD_NUMBER, 1L << 30);
          writeVarintField(request, SetQuotaRequestProto.STORAGESPACEQUOTA_FIELD_NUMBER, 1L << 60);
        });
    planDirectory(RESTRICTED_PATH + "/genome/index", 0750);
    planCall(
        "setOwner",
        RESTRICTED_PATH + "/genome",
        request -> writeStringField(request, SetOwnerRequestProto.GROUPNAME_FIELD_NUMBER, "users"));
    planDirectory(LARGE_PATH, 0777);
    for (int count = 0; count <= CallContext.MAX_SHORT_WORK; count += BURST_CALL_COUNT) {
      planBurst(() -> planDirectory(createPath(LARGE_PATH), 0755));
    }
  }

  /** Repeats {@code planner}, and makes its calls one round. */
  private void planBurst(Runnable planner) {
    int earlierRoundCount = rounds.size();
    List<Step> burst = new ArrayList<>();
    while (burst.size() < BURST_CALL_COUNT) {
      planner.run();
      while (rounds.size() > earlierRoundCount) {
        burst.addAll(rounds.removeLast());
      }
    }
    rounds.add(burst);
  }

  private void planStep(Step step) {
    rounds.add(List.of(step));
  }

  private static void writeAclEntries(ByteBuf request) {
    for (int scope :
        new int[] {AclEntryScopeProto.ACCESS_VALUE, AclEntryScopeProto.DEFAULT_VALUE}) {
      for (int index = 0; index < 3; index++) {
        int start = beginMessage(request, ModifyAclEntriesRequestProto.ACLSPEC_FIELD_NUMBER);
        writeVarintField(request, AclEntryProto.TYPE_FIELD_NUMBER, AclEntryTypeProto.GROUP_VALUE);
        writeVarintField(request, AclEntryProto.SCOPE_FIELD_NUMBER, scope);
        writeVarintField(
            request, AclEntryProto.PERMISSIONS_FIELD_NUMBER, FsActionProto.PERM_ALL_VALUE);
        writeStringField(request, AclEntryProto.NAME_FIELD_NUMBER, "group-" + index);
        endMessage(request, start);
      }
    }
  }

  private void planDirectory(String path, int permission) {
    planCall(
        "mkdirs",
        path,
        request -> {
          writePermission(request, permission);
          writeBooleanField(request, MkdirsRequestProto.CREATEPARENT_FIELD_NUMBER, true);
        });
  }

  /** Makes the planned calls, a quarter of them on a new connection, and then runs nextAction. */
  void runCalls(Runnable nextAction) {
    List<Step> round = rounds.poll();
    if (round == null) {
      nextAction.run();
      return;
    }
    if (random.nextInt(4) == 0) {
      connection.disconnect();
    }
    pendingCallCount = round.size();
    for (Step step : round) {
      sendCall(
          step,
          () -> {
            if (--pendingCallCount == 0) {
              runCalls(nextAction);
            }
          });
    }
  }

  private void sendCall(Step step, Runnable nextAction) {
    RpcMethod method =
        METHODS.computeIfAbsent(step.method(), name -> new RpcMethod(Protocols.CLIENT, name));
    Consumer<ByteBuf> requestWriter =
        request -> {
          writeStringField(request, GetFileInfoRequestProto.SRC_FIELD_NUMBER, step.path());
          step.fieldWriter().accept(request);
        };
    Consumer<ProtoReader> action = step.action();
    if (action == null) {
      connection.sendFailingCall(method, requestWriter, nextAction);
    } else {
      connection.sendCall(method, requestWriter, action.andThen(_ -> nextAction.run()));
    }
  }

  private void planCall(String method, String path, Consumer<ByteBuf> fieldWriter) {
    planStep(new Step(method, path, fieldWriter, _ -> {}));
  }

  private void planWrite(String path, long blockCapacity) {
    int replication = random.nextInt(8) == 0 ? random.nextInt(2, 7) : 3;
    planStep(
        new Step(
            "create",
            path,
            request -> writeCreateFields(request, replication),
            this::handleCreateReply));
    for (int count = (int) (2 * random.nextExponential()); count > 0; count--) {
      long length =
          count == 1 ? random.nextLong(1, blockCapacity >> random.nextInt(24)) : blockCapacity;
      planStep(
          new Step(
              "addBlock",
              path,
              request -> writeOpenFileFields(request, AddBlockRequestProto.FILEID_FIELD_NUMBER),
              reply -> {
                lastBlock = WarmUpBlock.parseAddBlockReply(reply, length);
                storageNodes.reportReplicas(lastBlock);
              }));
    }
    planCall(
        "complete",
        path,
        request -> writeOpenFileFields(request, CompleteRequestProto.FILEID_FIELD_NUMBER));
  }

  private void writeCreateFields(ByteBuf request, int replication) {
    writePermission(request, 0644);
    writeStringField(request, CreateRequestProto.CLIENTNAME_FIELD_NUMBER, homePath);
    writeVarintField(request, CreateRequestProto.CREATEFLAG_FIELD_NUMBER, CREATE_FLAG);
    writeBooleanField(request, CreateRequestProto.CREATEPARENT_FIELD_NUMBER, true);
    writeVarintField(request, CreateRequestProto.REPLICATION_FIELD_NUMBER, replication);
    writeVarintField(request, CreateRequestProto.BLOCKSIZE_FIELD_NUMBER, BLOCK_BYTES);
    writeVarintField(request, CreateRequestProto.CRYPTOPROTOCOLVERSION_FIELD_NUMBER, 2);
  }

  private void handleCreateReply(ProtoReader reply) {
    WarmUpBlock.seekField(reply, CreateResponseProto.FS_FIELD_NUMBER).beginMessage();
    fileId = WarmUpBlock.seekField(reply, HdfsFileStatusProto.FILEID_FIELD_NUMBER).readVarint();
    lastBlock = null;
  }

  private void writeOpenFileFields(ByteBuf request, int fileIdField) {
    writeStringField(request, CompleteRequestProto.CLIENTNAME_FIELD_NUMBER, homePath);
    if (lastBlock != null) {
      lastBlock.writeExtendedBlock(request, CompleteRequestProto.LAST_FIELD_NUMBER);
    }
    writeVarintField(request, fileIdField, fileId);
  }

  private static void writePermission(ByteBuf request, int permission) {
    int start = beginMessage(request, CreateRequestProto.MASKED_FIELD_NUMBER);
    writeVarintField(request, FsPermissionProto.PERM_FIELD_NUMBER, permission);
    endMessage(request, start);
  }

  private void planReads(String path, String directory) {
    planCall(
        "getBlockLocations",
        path,
        request -> {
          writeVarintField(
              request,
              GetBlockLocationsRequestProto.OFFSET_FIELD_NUMBER,
              random.nextInt(8) == 0 ? BLOCK_BYTES : 0);
          writeVarintField(
              request,
              GetBlockLocationsRequestProto.LENGTH_FIELD_NUMBER,
              random.nextInt(1, 10) * BLOCK_BYTES);
        });
    planCall("getFileInfo", path, _ -> {});
    planCall("getFileInfo", random.nextBoolean() ? directory : createPath(directory), _ -> {});
    planListing(directory);
  }

  private void planListing(String path) {
    planCall(
        "getListing",
        path,
        request -> {
          writeStringField(
              request,
              GetListingRequestProto.STARTAFTER_FIELD_NUMBER,
              random.nextInt(8) == 0 ? "part-5" : "");
          writeBooleanField(
              request, GetListingRequestProto.NEEDLOCATION_FIELD_NUMBER, random.nextInt(8) == 0);
        });
  }

  private void planRenameAndDelete(String path, String targetDirectory) {
    String target = createPath(targetDirectory);
    planCall(
        "rename",
        path,
        request -> writeStringField(request, RenameRequestProto.DST_FIELD_NUMBER, target));
    if (random.nextInt(4) > 0) {
      planCall(
          "delete",
          target,
          request -> writeBooleanField(request, DeleteRequestProto.RECURSIVE_FIELD_NUMBER, true));
    }
  }

  private String createPath(String directory) {
    String id =
        switch (random.nextInt(4)) {
          case 0 -> new UUID(random.nextLong(), random.nextLong()).toString();
          case 1 -> Integer.toString(random.nextInt(1 << 30), 36).toUpperCase(Locale.ROOT);
          default -> Integer.toHexString(random.nextInt());
        };
    return directory + "/part-" + random.nextInt(1000) + "-" + id + ".parquet";
  }
}
