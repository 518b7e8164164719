package io.qjfs.namespace.recovery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.blocks.format.GenerationStamps;
import io.qjfs.common.FeatureLevel;
import io.qjfs.common.StorageIdentity;
import io.qjfs.common.admin.AdminException;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.call.ClientMethod;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.lease.BlockedRecovery;
import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.protocol.FakeCall;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.version.NamespaceReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ClientNamenodeProtocol;
import org.apache.hadoop.thirdparty.protobuf.DynamicMessage;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.apache.hadoop.thirdparty.protobuf.Parser;
import org.apache.hadoop.thirdparty.protobuf.TextFormat;

/** The production store, client methods and block manager of one server, on one thread. */
final class ModelServer implements AutoCloseable {
  private static final Caller ROOT = Caller.createLocal("root");

  final BlockManager blocks;
  byte[] lastOutcome;
  private final List<ByteBuffer> journal;
  private final NamespaceStore store;
  private final NamespaceReader reader;
  private final ClientMethods methods;
  private final CallContext context;
  private int appliedCount;
  private boolean isWaitingAllowed;
  private boolean isActive;

  ModelServer(List<ByteBuffer> journal, LongSupplier nanoClock, Random random) {
    this.journal = journal;
    blocks =
        new BlockManager(BlockOptions.newBuilder().build(), nanoClock, Runnable::run, () -> random);
    store =
        NamespaceStore.createEmpty(
            1L << 30, blocks.getBlockListener(), new InodeAttributes("root", "root", 0777, 0, 0));
    blocks.setStorageIdentity(StorageIdentity.deriveFrom(ModelDataNode.CLUSTER_ID));
    blocks.finishLoad(0);
    reader = store.newReader();
    methods =
        new ClientMethods(
            NamespaceOptions.createDefault("root"),
            blocks,
            MemoryAdmission.createUnlimited(store),
            () -> CompletableFuture.completedFuture(true));
    context = methods.newContext();
  }

  void replayJournal() {
    while (appliedCount < journal.size()) {
      store.apply(journal.get(appliedCount++));
      store.sealVersion(appliedCount);
      store.publishVersion(appliedCount);
    }
  }

  void becomeActive(long epoch) {
    isActive = true;
    replayJournal();
    methods.becomeActive(store.getLatestView());
    blocks.becomeActive(epoch, () -> CompletableFuture.completedFuture(null));
  }

  void becomeStandby() {
    isActive = false;
    methods.becomeStandby();
    blocks.becomeStandby();
  }

  void runBackgroundChanges(long elapsedMillis) {
    List<Change> changes =
        methods.collectBackgroundChanges(
            context.reset(reader.beginRead(), false), elapsedMillis, 0);
    reader.end();
    try {
      for (Change change : changes) {
        commitChange(change);
      }
    } catch (RemoteError e) {
      throw new AssertionError(e);
    }
  }

  private byte[] commitChange(Change change) throws RemoteError {
    EditBuilder edit = new EditBuilder().reset(store.getLatestView());
    byte[] outcome = change.plan(context.reset(store.getLatestView(), false), 1, edit);
    commitEdit(edit);
    return outcome;
  }

  private void commitEdit(EditBuilder edit) {
    journal.add(ByteBuffer.allocate(edit.getSizeBytes()).put(edit.getPrimitives()).flip());
    replayJournal();
  }

  void raiseFeatureLevel() {
    var edit = new EditBuilder().reset(store.getLatestView());
    edit.setFeatureLevel(FeatureLevel.LATEST);
    commitEdit(edit);
  }

  void setIncarnation(long incarnation) {
    methods.setGenerationStamps(GenerationStamps.forIncarnation(incarnation));
  }

  void beginIncarnation(long incarnation) {
    setIncarnation(incarnation);
    raiseStampCounter(blocks.getGenerationStamps().floor());
  }

  /** Raises the block counter, as the first edit of an incarnation does. */
  void beginBlockIds(long incarnation) {
    setIncarnation(incarnation);
    EditBuilder edit = new EditBuilder().reset(store.getLatestView());
    edit.raiseCounters(0, BlockIds.composeId(incarnation, 0), 0);
    commitEdit(edit);
  }

  /** Allocates consecutive stamps, as releases up to 988b1ed do. Returns the last one. */
  long allocateUntaggedStamps(long count) {
    long generationStamp = store.getLatestView().getLastGenerationStamp() + count;
    raiseStampCounter(generationStamp);
    return generationStamp;
  }

  private void raiseStampCounter(long generationStamp) {
    EditBuilder edit = new EditBuilder().reset(store.getLatestView());
    edit.raiseCounters(0, 0, generationStamp);
    commitEdit(edit);
  }

  /**
   * Lets later calls throw {@code NotReadyException}, as if they had waited for {@code duration}.
   */
  void allowWaiting(Duration duration) {
    isWaitingAllowed = true;
    context.setWaitedNanos(duration.toNanos());
  }

  void forbidWaiting() {
    isWaitingAllowed = false;
    context.setWaitedNanos(0);
  }

  /** Calls a client method with a request in protobuf text format. */
  <T> T callMethod(Parser<T> parser, String name, String format, Object... arguments)
      throws Exception {
    var builder =
        DynamicMessage.newBuilder(
            ClientNamenodeProtocol.getDescriptor().findMethodByName(name).getInputType());
    TextFormat.merge(format.formatted(arguments), builder);
    byte[] request = builder.build().toByteArray();
    ClientMethod method = methods.find(Protocols.CLIENT, name);
    ByteBuf reply = Unpooled.buffer();
    Change change;
    context.reset(reader.beginRead(), isWaitingAllowed);
    try {
      if (method instanceof ReadMethod read) {
        if (!isActive) {
          context.markStandbyRead();
        }
        read.execute(context, ROOT, request, reply);
        return parser.parseFrom(ByteBufUtil.getBytes(reply));
      }
      change = ((ChangeMethod) method).parse(ROOT, request);
      change.prepareChange(context);
    } finally {
      reader.end();
    }
    lastOutcome = commitChange(change);
    ((ChangeMethod) method).writeReply(lastOutcome, reader, reply);
    return parser.parseFrom(ByteBufUtil.getBytes(reply));
  }

  FakeCall sendStorageCall(String method, MessageLite.Builder request) {
    return sendStorageCall(method, request, 0);
  }

  FakeCall sendStorageCall(String method, MessageLite.Builder request, long clientId) {
    FakeCall call = new FakeCall(method, request.build().toByteArray());
    call.clientIdLow = clientId;
    blocks.handleCall(call, Runnable::run);
    return call;
  }

  /** Returns a file in the root directory. */
  Inode readFile(String path) {
    Inode file = new Inode();
    store
        .getLatestView()
        .lookup(
            NamespaceView.ROOT_DIRECTORY, path.substring(1).getBytes(StandardCharsets.UTF_8), file);
    return file;
  }

  int countRecords(RecordType recordType) {
    AtomicInteger count = new AtomicInteger();
    store.getLatestView().forEachRecord(recordType, (_, _) -> count.incrementAndGet());
    return count.get();
  }

  /** Returns 0 if the file has no block. */
  long getLastBlockStamp(String path) {
    Inode file = readFile(path);
    return file.getBlockCount() == 0 ? 0 : file.getBlockGenerationStamp(file.getBlockCount() - 1);
  }

  boolean hasUnfixedLength(String path) {
    BlockConstruction construction = readFile(path).getConstruction();
    return construction != null && construction.state() != BlockConstruction.State.UNDER_TRUNCATION;
  }

  List<BlockedRecovery> listBlockedRecoveries(String path) {
    try {
      return BlockedRecovery.listRecoveries(reader, blocks.findRecoveries(), path);
    } catch (AdminException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    reader.close();
    store.close();
    blocks.close();
  }
}
