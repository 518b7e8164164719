package io.qjfs.server.warmup;

import static io.qjfs.protocol.ProtoWriter.beginMessage;
import static io.qjfs.protocol.ProtoWriter.endMessage;
import static io.qjfs.protocol.ProtoWriter.writeBooleanField;
import static io.qjfs.protocol.ProtoWriter.writeStringField;
import static io.qjfs.protocol.ProtoWriter.writeVarintField;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.ProtoReader;
import io.qjfs.protocol.Protocols;
import io.qjfs.protocol.client.RpcMethod;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One user who writes, reads, renames and deletes files in the scratch namespace, one call at a
 * time. It encodes by hand, because compiling Hadoop's message classes would delay the server's.
 */
final class WarmUpClient {
  private static final long BLOCK_BYTES = 128L << 20;
  private static final int MAX_FILE_COUNT = 5;
  private static final int CREATE_FLAG = 1;
  private static final Map<String, RpcMethod> METHODS = new ConcurrentHashMap<>();

  /** A call whose request has {@code path} as its first field. */
  private record Step(
      String method, String path, Consumer<ByteBuf> fieldWriter, Consumer<ProtoReader> action) {}

  private final WarmUpConnection connection;
  private final WarmUpStorageNodes storageNodes;
  private final String homePath;
  private final SplittableRandom random = new SplittableRandom();
  private final ArrayDeque<Step> steps = new ArrayDeque<>();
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
    if (fileCount == 0 || random.nextBoolean()) {
      planDirectory(directory, 0755);
    }
    for (; fileCount > 0; fileCount--) {
      String path = createPath(directory);
      planWrite(path);
      planReads(path, directory);
      if (random.nextInt(4) > 0) {
        planRenameAndDelete(path, parent);
      }
    }
    planCall("getContentSummary", directory, _ -> {});
    planCall("renewLease", homePath, _ -> {});
    planListing(parent);
    planRenameAndDelete(directory, parent);
  }

  void planDirectory(String path, int permission) {
    planCall(
        "mkdirs",
        path,
        request -> {
          writePermission(request, permission);
          writeBooleanField(request, 3, true);
        });
  }

  /** Makes the planned calls, a quarter of them on a new connection, and then runs nextAction. */
  void runCalls(Runnable nextAction) {
    Step step = steps.poll();
    if (step == null) {
      nextAction.run();
      return;
    }
    if (random.nextInt(4) == 0) {
      connection.disconnect();
    }
    connection.sendCall(
        METHODS.computeIfAbsent(step.method(), name -> new RpcMethod(Protocols.CLIENT, name)),
        request -> {
          writeStringField(request, 1, step.path());
          step.fieldWriter().accept(request);
        },
        reply -> {
          step.action().accept(reply);
          runCalls(nextAction);
        });
  }

  private void planCall(String method, String path, Consumer<ByteBuf> fieldWriter) {
    steps.add(new Step(method, path, fieldWriter, _ -> {}));
  }

  private void planWrite(String path) {
    steps.add(new Step("create", path, this::writeCreateFields, this::handleCreateReply));
    for (int count = (int) (2 * random.nextExponential()); count > 0; count--) {
      long length =
          count == 1 ? random.nextLong(1, BLOCK_BYTES >> random.nextInt(24)) : BLOCK_BYTES;
      steps.add(
          new Step(
              "addBlock",
              path,
              request -> writeOpenFileFields(request, 5),
              reply -> {
                lastBlock = WarmUpBlock.parseAddBlockReply(reply, length);
                storageNodes.reportReplicas(lastBlock);
              }));
    }
    planCall("complete", path, request -> writeOpenFileFields(request, 4));
  }

  private void writeCreateFields(ByteBuf request) {
    writePermission(request, 0644);
    writeStringField(request, 3, homePath);
    writeVarintField(request, 4, CREATE_FLAG);
    writeBooleanField(request, 5, true); // createParent
    writeVarintField(request, 6, 3); // replication
    writeVarintField(request, 7, BLOCK_BYTES);
    writeVarintField(request, 8, 2); // cryptoProtocolVersion
  }

  private void handleCreateReply(ProtoReader reply) {
    WarmUpBlock.seekField(reply, 1).beginMessage();
    fileId = WarmUpBlock.seekField(reply, 13).readVarint();
    lastBlock = null;
  }

  private void writeOpenFileFields(ByteBuf request, int fileIdField) {
    writeStringField(request, 2, homePath);
    if (lastBlock != null) {
      lastBlock.writeExtendedBlock(request, 3);
    }
    writeVarintField(request, fileIdField, fileId);
  }

  private static void writePermission(ByteBuf request, int permission) {
    int start = beginMessage(request, 2);
    writeVarintField(request, 1, permission);
    endMessage(request, start);
  }

  private void planReads(String path, String directory) {
    planCall(
        "getBlockLocations",
        path,
        request -> {
          writeVarintField(request, 2, random.nextInt(8) == 0 ? BLOCK_BYTES : 0);
          writeVarintField(request, 3, random.nextInt(1, 10) * BLOCK_BYTES);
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
          writeStringField(request, 2, random.nextInt(8) == 0 ? "part-5" : "");
          writeBooleanField(request, 3, random.nextInt(8) == 0);
        });
  }

  private void planRenameAndDelete(String path, String targetDirectory) {
    String target = createPath(targetDirectory);
    planCall("rename", path, request -> writeStringField(request, 2, target));
    if (random.nextInt(4) > 0) {
      planCall("delete", target, request -> writeBooleanField(request, 2, true));
    }
  }

  private String createPath(String directory) {
    return directory
        + "/part-"
        + random.nextInt(1000)
        + "-"
        + Integer.toHexString(random.nextInt())
        + ".parquet";
  }
}
