package io.qjfs.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.common.FeatureLevel;
import io.qjfs.namespace.call.AsyncMethod;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.call.ClientMethod;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.fsck.FileSystemCheck;
import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.namespace.memory.MemoryLimits;
import io.qjfs.namespace.memory.MemoryStatistics;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.MemoryUsage;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.PathHint;
import io.qjfs.store.version.NamespaceReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ClientNamenodeProtocol;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.IsFileClosedResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.MethodDescriptor;
import org.apache.hadoop.thirdparty.protobuf.DynamicMessage;
import org.apache.hadoop.thirdparty.protobuf.TextFormat;

/** Runs client methods on a real store in one thread. Requests are in protobuf text format. */
public final class NamespaceFixture implements AutoCloseable {
  public static final Caller ROOT = Caller.createLocal("root");
  public static final Caller ALICE = Caller.createLocal("alice", "staff");
  public static final Caller BOB = Caller.createLocal("bob", "staff");

  public static final long BLOCK_SIZE = 100;
  public static final long TIME_MILLIS = 1_800_000_000_000L;
  public static final NamespaceOptions OPTIONS = createOptions(true);

  public final FakeBlockService blocks = new FakeBlockService();

  /** Counts against the memory limit, and belongs to no user. */
  public long blockIndexBytes;

  public final ClientMethods methods;

  public final IndexedBlocks indexedBlocks = new IndexedBlocks();
  private final NamespaceStore store = createStore(indexedBlocks);
  private final ReplayChecker replayChecker =
      new ReplayChecker(store, createStore(new IndexedBlocks()));
  private final NamespaceReader reader = store.newReader();
  private final CallContext context;
  private final EditBuilder edit = new EditBuilder();
  private long txid;
  private long timeMillis = TIME_MILLIS;

  public NamespaceFixture() {
    this(OPTIONS);
  }

  public NamespaceFixture(NamespaceOptions options) {
    this(options, MemoryLimits.UNLIMITED);
  }

  public NamespaceFixture(NamespaceOptions options, MemoryLimits limits) {
    methods =
        new ClientMethods(
            options,
            blocks,
            new MemoryAdmission(limits, store, () -> blockIndexBytes, () -> 0),
            () -> CompletableFuture.completedFuture(true));
    context = methods.newContext();
  }

  private static NamespaceStore createStore(BlockListener blockIndex) {
    return NamespaceStore.createEmpty(
        1L << 30, blockIndex, new InodeAttributes("root", "supergroup", 0777, 0, 0));
  }

  public static NamespaceOptions createOptions(boolean closeWaitsForReport) {
    return new NamespaceOptions(
        "root",
        "supergroup",
        3,
        BLOCK_SIZE,
        1,
        20_000,
        Duration.ofMinutes(1),
        Duration.ofMinutes(20),
        Duration.ofHours(1),
        closeWaitsForReport);
  }

  static List<String> getClientMethodNames() {
    return ClientNamenodeProtocol.getDescriptor().getMethods().stream()
        .map(MethodDescriptor::getName)
        .toList();
  }

  public static MethodDescriptor getDescriptor(String method) {
    return ClientNamenodeProtocol.getDescriptor().findMethodByName(method);
  }

  public static byte[] encodeRequest(String method, String format, Object... arguments) {
    var request = DynamicMessage.newBuilder(getDescriptor(method).getInputType());
    try {
      TextFormat.merge(format.formatted(arguments), request);
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(e);
    }
    return request.build().toByteArray();
  }

  public ClientMethod findMethod(String method) {
    return methods.find(Protocols.CLIENT, method);
  }

  public void setWaitedNanos(long nanos) {
    context.setWaitedNanos(nanos);
  }

  public NamespaceView getView() {
    return store.getLatestView();
  }

  public NamespaceStore getStore() {
    return store;
  }

  /** Applies a change without committing it. Call it again, or roll the store back. */
  public void applyUncommitted(Change change) throws RemoteError {
    planChange(change);
    store.apply(edit.getPrimitives());
  }

  long getDigest() {
    return store.getPublishedDigest();
  }

  public byte[] callMethod(Caller caller, String method, String format, Object... arguments)
      throws Exception {
    return callMethod(caller, method, encodeRequest(method, format, arguments), false);
  }

  public byte[] callMethod(Caller caller, String method, byte[] request, boolean waitingAllowed)
      throws RemoteError, NotReadyException {
    if (findMethod(method) instanceof ChangeMethod changeMethod) {
      Change change = changeMethod.parse(caller, request);
      prepareChange(change, waitingAllowed);
      return commitChange(method, change, context.isSuperuser(caller));
    }
    // Changes cover path resolution without a hint.
    PathHint hint = ReadMethod.findPathHint(request);
    reader.resolvePaths(hint == null ? List.of() : List.of(hint));
    context.reset(reader.beginRead(), waitingAllowed);
    if (hint != null) {
      context.setPathHint(hint);
    }
    try {
      if (findMethod(method) instanceof AsyncMethod asyncMethod) {
        return asyncMethod.start(context, caller, request).join();
      }
      ByteBuf reply = Unpooled.buffer();
      ((ReadMethod) findMethod(method)).execute(context, caller, request, reply);
      return ByteBufUtil.getBytes(reply);
    } catch (NotReadyException e) {
      checkRepeatable(e, waitingAllowed);
    } finally {
      reader.end();
    }
    return callMethod(caller, method, request, false);
  }

  /** Unless {@code waitingAllowed}, the fixture runs all slices of a call at once. */
  private static void checkRepeatable(NotReadyException reason, boolean waitingAllowed)
      throws NotReadyException {
    if (waitingAllowed || !reason.hasProgress()) {
      throw reason;
    }
  }

  public void assertError(
      ErrorType expected, Caller caller, String method, String format, Object... arguments) {
    assertError(expected, () -> callMethod(caller, method, format, arguments));
  }

  public static void assertError(ErrorType expected, Callable<?> call) {
    assertThatThrownBy(call::call)
        .isInstanceOfSatisfying(
            RemoteError.class,
            error ->
                assertThat(error.getClassName())
                    .as(error::getMessage)
                    .isEqualTo(expected.getClassName()));
  }

  public Change parseChange(Caller caller, String method, String format, Object... arguments)
      throws RemoteError {
    return ((ChangeMethod) findMethod(method))
        .parse(caller, encodeRequest(method, format, arguments));
  }

  public void prepareChange(Change change, boolean waitingAllowed) throws NotReadyException {
    try {
      change.prepareChange(context.reset(reader.beginRead(), waitingAllowed));
      return;
    } catch (NotReadyException e) {
      checkRepeatable(e, waitingAllowed);
    } finally {
      reader.end();
    }
    prepareChange(change, false);
  }

  public byte[] commitChange(String method, Change change) throws RemoteError {
    return commitChange(method, change, false);
  }

  private byte[] commitChange(String method, Change change, boolean isSuperuser)
      throws RemoteError {
    byte[] outcome = planChange(change);
    methods.getAdmission().admitEdit(edit.getCost(), () -> isSuperuser);
    applyEdit();
    ByteBuf reply = Unpooled.buffer();
    ((ChangeMethod) findMethod(method)).writeReply(outcome, reader, reply);
    return ByteBufUtil.getBytes(reply);
  }

  private byte[] planChange(Change change) throws RemoteError {
    assertThat(change.getDescription().source()).isNotEmpty();
    change.addPrefetchHints(store.getPrefetcher());
    store.getPrefetcher().prefetchAll();
    return change.plan(context.reset(getView(), false), timeMillis, edit.reset(getView()));
  }

  /** Also requires that the edit's cost covers what it adds to the open files and the index. */
  private void applyEdit() {
    MemoryUsage usage = store.getMemoryUsage();
    long maxOpenFileBytes = usage.getOpenFileBytes() + edit.getCost().getOpenFileBytes();
    long maxIndexBytes = usage.getBlockIndexBytes() + edit.getCost().getTotalBytes();
    store.apply(edit.getPrimitives());
    store.sealVersion(++txid);
    store.publishVersion(txid);
    replayChecker.addEdit(edit.getPrimitives());
    assertThat(usage.getOpenFileBytes()).isLessThanOrEqualTo(maxOpenFileBytes);
    assertThat(usage.getBlockIndexBytes()).isLessThanOrEqualTo(maxIndexBytes);
  }

  public void commitEdit(Consumer<EditBuilder> builder) {
    builder.accept(edit.reset(getView()));
    applyEdit();
  }

  /** Restarts the standby that replays this fixture's edits, from a checkpoint. */
  public void reloadReplica() throws IOException {
    replayChecker.reloadReplica();
  }

  public void setFeatureLevel(FeatureLevel level) {
    edit.reset(getView()).setFeatureLevel(level);
    applyEdit();
  }

  public String runCheckSlice(FileSystemCheck check) throws RemoteError {
    try {
      check.tryRunSlice(context.reset(reader.beginRead(), false), blocks);
      return check.takeOutput();
    } finally {
      reader.end();
    }
  }

  public MemoryStatistics getMemoryStatistics() {
    return methods.getAdmission().getStatistics();
  }

  public void shiftWallClock(Duration offset) {
    timeMillis += offset.toMillis();
  }

  /** Runs the periodic task once per simulated second. */
  public void advanceSeconds(int seconds) throws RemoteError {
    for (int second = 0; second < seconds; second++) {
      runBackgroundChanges(1000, 0);
    }
  }

  public void runBackgroundChanges(long elapsedMillis, long editCount) throws RemoteError {
    timeMillis += elapsedMillis;
    List<Change> changes =
        methods.collectBackgroundChanges(
            context.reset(reader.beginRead(), false), elapsedMillis, editCount);
    reader.end();
    for (Change change : changes) {
      planChange(change);
      applyEdit();
    }
  }

  public void makeDirectory(Caller caller, String path, int mode) throws Exception {
    callMethod(caller, "mkdirs", "src: '%s' masked { perm: %d } createParent: true", path, mode);
  }

  /** Creates an open file whose lease holder is the caller's user name. */
  public HdfsFileStatusProto createFile(Caller caller, String path) throws Exception {
    return CreateResponseProto.parseFrom(
            callMethod(
                caller,
                "create",
                "src: '%s' masked { perm: 0666 } clientName: '%s' createFlag: 1 createParent: true"
                    + " replication: 2 blockSize: %d",
                path,
                caller.user(),
                BLOCK_SIZE))
        .getFs();
  }

  /** Adds a block, and returns it with the length that the client is assumed to write. */
  public ExtendedBlockProto addBlock(
      Caller caller, String path, ExtendedBlockProto previous, long length) throws Exception {
    byte[] reply =
        callMethod(
            caller,
            "addBlock",
            "src: '%s' clientName: '%s' %s",
            path,
            caller.user(),
            previous == null ? "" : "previous {" + previous + "}");
    return AddBlockResponseProto.parseFrom(reply).getBlock().getB().toBuilder()
        .setNumBytes(length)
        .build();
  }

  /** Writes and closes a file. Returns its last block. */
  public ExtendedBlockProto writeFile(Caller caller, String path, long... blockLengths)
      throws Exception {
    createFile(caller, path);
    ExtendedBlockProto last = null;
    for (long length : blockLengths) {
      last = addBlock(caller, path, last, length);
    }
    assertThat(
            callMethod(
                caller,
                "complete",
                "src: '%s' clientName: '%s' %s",
                path,
                caller.user(),
                last == null ? "" : "last {" + last + "}"))
        .isEqualTo(Outcomes.TRUE);
    return last;
  }

  public GetFileInfoResponseProto getFileInfo(String path) throws Exception {
    return GetFileInfoResponseProto.parseFrom(callMethod(ROOT, "getFileInfo", "src: '%s'", path));
  }

  public LocatedBlocksProto getLocations(String path, long offset, long length) throws Exception {
    return GetBlockLocationsResponseProto.parseFrom(
            callMethod(
                ROOT, "getBlockLocations", "src: '%s' offset: %d length: %d", path, offset, length))
        .getLocations();
  }

  public boolean isClosed(String path) throws Exception {
    return IsFileClosedResponseProto.parseFrom(callMethod(ROOT, "isFileClosed", "src: '%s'", path))
        .getResult();
  }

  @Override
  public void close() {
    try (store;
        reader) {
      replayChecker.close();
    }
  }
}
