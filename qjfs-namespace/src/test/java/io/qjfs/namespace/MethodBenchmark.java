package io.qjfs.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.version.NamespaceReader;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.junit.jupiter.api.Test;

/**
 * Prints the time and allocation per call of each stage of the frequent methods, in one thread, on
 * 500,000 files at depth 8. Times are medians over batches. Run it with {@code mvn -Dquick -pl
 * qjfs-namespace -am test -Dtest=MethodBenchmark}.
 */
class MethodBenchmark {
  private static final int BATCH_SIZE = 64;
  private static final int WARMUP_ROUND_COUNT = 2000;
  private static final int ROUND_COUNT = WARMUP_ROUND_COUNT + 300;
  private static final int FILE_COUNT = 500_000;
  private static final Caller CALLER = NamespaceFixture.ALICE;
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private enum Variant {
    UNPREPARED,
    PREPARED,
    PREFETCHED
  }

  private interface Stage {
    void runCall(int index) throws Exception;
  }

  private final NamespaceStore store =
      NamespaceStore.createEmpty(
          1L << 31, BlockListener.NONE, new InodeAttributes("root", "staff", 0777, 0, 0));
  private final FakeBlockService blocks = new FakeBlockService();
  private final ClientMethods methods =
      new ClientMethods(
          NamespaceFixture.OPTIONS,
          blocks,
          MemoryAdmission.createUnlimited(store),
          CompletableFuture::new);
  private final NamespaceReader reader = store.newReader();
  private final CallContext context = methods.newContext();
  private final EditBuilder edit = new EditBuilder();
  private final Map<String, List<Long>> nanosByStage = new TreeMap<>();
  private final Map<String, Long> bytesByStage = new HashMap<>();
  private byte[] evictionBuffer = {};
  private long txid;

  @Test
  void measureMethods() throws Exception {
    try (store;
        reader) {
      for (int first = 0; first < FILE_COUNT; first += BATCH_SIZE) {
        writeFiles(
            IntStream.range(first, first + BATCH_SIZE)
                .mapToObj(MethodBenchmark::formatPath)
                .toList(),
            Variant.PREFETCHED);
      }
      Random random = new Random(1);
      for (int round = 0; round < ROUND_COUNT; round++) {
        if (round == WARMUP_ROUND_COUNT) {
          evictionBuffer = new byte[Integer.getInteger("qjfs.evictionMebibytes", 128) << 20];
          nanosByStage.clear();
        }
        Variant variant = Variant.values()[round % 3];
        List<String> paths = generatePaths(random, ".new");
        writeFiles(paths, variant);
        runChanges(
            "rename",
            variant,
            index ->
                RenameRequestProto.newBuilder()
                    .setSrc(paths.get(index))
                    .setDst(paths.get(index ^ 1) + "2")
                    .build());
        runChanges(
            "delete",
            variant,
            index ->
                DeleteRequestProto.newBuilder()
                    .setSrc(paths.get(index) + "2")
                    .setRecursive(true)
                    .build());
        List<String> existingPaths = generatePaths(random, "");
        runReads(existingPaths);
        runListings(existingPaths);
      }
    }
    nanosByStage.forEach(
        (stage, nanos) ->
            System.out.printf(
                "%-32s %6d ns %6d B%n",
                stage,
                nanos.stream().sorted().toList().get(nanos.size() / 2),
                bytesByStage.get(stage)));
  }

  private static List<String> generatePaths(Random random, String suffix) {
    return random
        .ints(0, FILE_COUNT)
        .distinct()
        .limit(BATCH_SIZE)
        .mapToObj(file -> formatPath(file) + suffix)
        .toList();
  }

  private static String formatPath(int file) {
    StringBuilder path = new StringBuilder();
    for (int shift : new int[] {16, 14, 12, 10, 8, 6, 4, 0}) {
      path.append("/sample_lane_001_").append(Integer.toHexString((file >> shift) * 0x9E3779B1));
    }
    return path.toString();
  }

  private void writeFiles(List<String> paths, Variant variant) throws Exception {
    runChanges(
        "mkdirs",
        variant,
        index ->
            MkdirsRequestProto.newBuilder()
                .setSrc(paths.get(index).substring(0, paths.get(index).lastIndexOf('/')))
                .setMasked(FsPermissionProto.newBuilder().setPerm(0755))
                .setCreateParent(true)
                .build());
    long firstId = store.getLatestView().getLastInodeId() + 1;
    long firstBlockId = blocks.allocateBlockId(store.getLatestView().getLastBlockId());
    String holder = "DFSClient_NONMAPREDUCE_123456789_1";
    runChanges(
        "create",
        variant,
        index ->
            CreateRequestProto.newBuilder()
                .setSrc(paths.get(index))
                .setClientName(holder)
                .setMasked(FsPermissionProto.newBuilder().setPerm(0644))
                .setCreateFlag(1)
                .setCreateParent(true)
                .setReplication(3)
                .setBlockSize(1 << 27)
                .build());
    runChanges(
        "addBlock",
        variant,
        index ->
            AddBlockRequestProto.newBuilder()
                .setSrc(paths.get(index))
                .setClientName(holder)
                .setFileId(firstId + index)
                .build());
    runChanges(
        "complete",
        variant,
        index ->
            CompleteRequestProto.newBuilder()
                .setSrc(paths.get(index))
                .setClientName(holder)
                .setFileId(firstId + index)
                .setLast(
                    ExtendedBlockProto.newBuilder()
                        .setPoolId(FakeBlockService.POOL_ID)
                        .setBlockId(firstBlockId + index)
                        .setGenerationStamp(NamespaceView.INITIAL_GENERATION_STAMP)
                        .setNumBytes(1000))
                .build());
  }

  private void runChanges(
      String name, Variant variant, Function<Integer, MessageLite> createRequest) throws Exception {
    List<byte[]> requests =
        IntStream.range(0, BATCH_SIZE)
            .boxed()
            .map(createRequest)
            .map(MessageLite::toByteArray)
            .toList();
    var method = (ChangeMethod) methods.find(Protocols.CLIENT, name);
    Change[] changes = new Change[BATCH_SIZE];
    measureStage(
        name + " parse", index -> changes[index] = method.parse(CALLER, requests.get(index)));
    // Without preparation, complete would not check the replica and so would not close the file.
    if (variant != Variant.UNPREPARED || name.equals("complete")) {
      context.reset(reader.beginRead(), false);
      measureStage(name + " prepare", index -> changes[index].prepareChange(context));
      reader.end();
    }
    // The real sequencer runs on another core, so the earlier stages must not warm its cache.
    for (int index = 0; index < evictionBuffer.length; index += 64) {
      evictionBuffer[index]++;
    }
    NamespaceView latest = store.getLatestView();
    measureStage(
        name + " sequencer " + variant,
        index -> {
          if (index == 0 && variant == Variant.PREFETCHED) {
            for (Change change : changes) {
              change.addPrefetchHints(store.getPrefetcher());
            }
            store.getPrefetcher().prefetchAll();
          }
          changes[index].plan(
              context.reset(latest, false),
              NamespaceFixture.TIME_MILLIS + txid,
              edit.reset(latest));
          methods.getAdmission().admitEdit(edit.getCost(), () -> false);
          store.apply(edit.getPrimitives());
        });
    store.sealVersion(++txid);
    store.publishVersion(txid);
  }

  private void runReads(List<String> paths) throws Exception {
    List<byte[]> requests =
        paths.stream()
            .map(path -> GetFileInfoRequestProto.newBuilder().setSrc(path).build().toByteArray())
            .toList();
    var method = (ReadMethod) methods.find(Protocols.CLIENT, "getFileInfo");
    ByteBuf reply = Unpooled.buffer();
    context.reset(reader.beginRead(), false);
    measureStage(
        "getFileInfo",
        index -> method.execute(context, CALLER, requests.get(index), reply.clear()));
    reader.end();
    assertThat(GetFileInfoResponseProto.parseFrom(reply.nioBuffer()).getFs().getLength())
        .isEqualTo(1000);
  }

  private void runListings(List<String> paths) throws Exception {
    List<byte[]> requests =
        paths.stream()
            .map(
                path ->
                    GetListingRequestProto.newBuilder()
                        .setSrc(path.substring(0, path.lastIndexOf('/')))
                        .setStartAfter(ByteString.EMPTY)
                        .setNeedLocation(false)
                        .build()
                        .toByteArray())
            .toList();
    var method = (ReadMethod) methods.find(Protocols.CLIENT, "getListing");
    ByteBuf reply = Unpooled.buffer(4096);
    context.reset(reader.beginRead(), false);
    measureStage(
        "getListing of 16 files",
        index -> method.execute(context, CALLER, requests.get(index), reply.clear()));
    reader.end();
  }

  private void measureStage(String name, Stage stage) throws Exception {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = System.nanoTime();
    for (int index = 0; index < BATCH_SIZE; index++) {
      stage.runCall(index);
    }
    long elapsedNanos = System.nanoTime() - startNanos;
    bytesByStage.put(name, (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / BATCH_SIZE);
    nanosByStage.computeIfAbsent(name, _ -> new ArrayList<>()).add(elapsedNanos / BATCH_SIZE);
  }
}
