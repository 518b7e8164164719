package io.qjfs.namespace.snapshot;

import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.common.FeatureLevel;
import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshotDiffReportListingRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetSnapshotDiffReportListingResponseProto;

/**
 * Measures snapshots on one thread: the CPU time and memory of each change, and the longest step of
 * a diff and of the freeing. Arguments: the number of files. See docs/testing/benchmarks.md.
 */
public final class SnapshotBenchmark {
  private static final int FILES_PER_DIRECTORY = 100;
  private static final int FANOUT = 50;
  private static final int EDITS_PER_VERSION = 64;
  private static final int IDLE_WORK_LIMIT = 8000;
  private static final long BLOCK_SIZE = 128 << 20;
  private static final long TIME_MILLIS = NamespaceFixture.TIME_MILLIS;
  private static final InodeAttributes DIRECTORY =
      new InodeAttributes("user1234", "analytics", 0755, 0, 0);
  private static final InodeAttributes FILE =
      new InodeAttributes("user1234", "analytics", 0644, 3, BLOCK_SIZE);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final NamespaceStore store =
      NamespaceStore.createEmpty(16L << 30, BlockListener.NONE, DIRECTORY);
  private final NamespaceView view = store.getLatestView();
  private final EditBuilder edit = new EditBuilder();
  private final Inode root = new Inode();
  private final Inode inode = new Inode();
  private final List<Integer> directories = new ArrayList<>();
  private final int fileCount;
  private long editCount;

  private SnapshotBenchmark(int fileCount) {
    this.fileCount = fileCount;
  }

  public static void main(String[] arguments) {
    new SnapshotBenchmark(Integer.parseInt(arguments[0])).runPhases();
  }

  private void runPhases() {
    applyEdit(builder -> builder.setFeatureLevel(FeatureLevel.LATEST));
    int top = addDirectory(ROOT_DIRECTORY, "top");
    for (int index = 0, parent = top; index < fileCount / FILES_PER_DIRECTORY; index++) {
      if (index % FANOUT == 0) {
        parent = addDirectory(addDirectory(top, "table" + index), "data");
      }
      directories.add(addDirectory(parent, "day=" + index));
    }
    measureFiles("create", index -> addFile(index, "part"));
    measureFiles("setPermission", index -> setPermission(index, 0640));
    view.readDirectory(ROOT_DIRECTORY, root);
    applyEdit(builder -> builder.setSnapshottable(root, true));
    createSnapshot("first");
    measureFiles("setPermission in a snapshot", index -> setPermission(index, 0600));
    createSnapshot("second");
    // The first call loads the protocol's classes.
    measureDiff("first", "first");
    measureDiff("first", "second");
    setPermission(0, 0644);
    createSnapshot("third");
    measureDiff("second", "third");
    deleteSnapshot("first");
    deleteSnapshot("third");
    measureFiles("create in a snapshot", index -> addFile(index, "next"));
    deleteSnapshot("second");
    createSnapshot("last");
    view.lookup(ROOT_DIRECTORY, "top".getBytes(UTF_8), inode);
    applyEdit(builder -> builder.remove(inode, TIME_MILLIS));
    measureSteps(
        "recursive delete in a snapshot",
        2L * fileCount,
        () -> {
          applyEdit(builder -> builder.freeDetached(IDLE_WORK_LIMIT));
          return view.hasDetachedDirectories();
        });
    deleteSnapshot("last");
    store.close();
  }

  private void createSnapshot(String name) {
    measureSteps(
        "createSnapshot " + name,
        1,
        () -> {
          applyEdit(
              builder -> builder.createSnapshot(root, name.getBytes(UTF_8), TIME_MILLIS, false));
          return false;
        });
  }

  private void deleteSnapshot(String name) {
    applyEdit(builder -> builder.deleteSnapshot(root, name.getBytes(UTF_8), TIME_MILLIS));
    measureSteps(
        "deleteSnapshot " + name,
        fileCount,
        () -> {
          applyEdit(builder -> builder.freeSnapshots(IDLE_WORK_LIMIT));
          return HistoryReader.hasDeletedSnapshots(view);
        });
  }

  private void measureDiff(String from, String to) {
    var methods = new MethodTable();
    new DiffMethods(() -> 0).registerMethods(methods);
    var method = (ReadMethod) methods.find(Protocols.CLIENT, "getSnapshotDiffReportListing");
    var context = new CallContext(NamespaceFixture.OPTIONS);
    var request =
        GetSnapshotDiffReportListingRequestProto.newBuilder()
            .setSnapshotRoot("/")
            .setFromSnapshot(from)
            .setToSnapshot(to);
    long[] entryCount = {0};
    measureSteps(
        "diff from " + from + " to " + to,
        fileCount,
        () -> {
          ByteBuf reply = Unpooled.buffer();
          try {
            method.execute(
                context.reset(view, false),
                NamespaceFixture.ROOT,
                request.build().toByteArray(),
                reply);
            var page =
                GetSnapshotDiffReportListingResponseProto.parseFrom(reply.nioBuffer())
                    .getDiffReport();
            entryCount[0] += page.getModifiedEntriesCount();
            return !request.setCursor(page.getCursor()).getCursor().getStartPath().isEmpty();
          } catch (RemoteError | NotReadyException | IOException e) {
            throw new IllegalStateException(e);
          }
        });
    System.out.println("  modifiedEntries=" + entryCount[0]);
  }

  /** Consecutive changes are in different directories. */
  private void measureFiles(String name, IntConsumer change) {
    int[] index = {0};
    measureSteps(
        name,
        fileCount,
        () -> {
          change.accept(index[0]);
          return ++index[0] < fileCount;
        });
  }

  private void measureSteps(String name, long unitCount, BooleanSupplier step) {
    commitVersion();
    long startBytes = store.getUsedBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    long maxNanos = 0;
    for (boolean continues = true; continues; ) {
      long stepNanos = THREADS.getCurrentThreadCpuTime();
      continues = step.getAsBoolean();
      maxNanos = Math.max(maxNanos, THREADS.getCurrentThreadCpuTime() - stepNanos);
    }
    commitVersion();
    System.out.printf(
        Locale.ROOT,
        "%-32s %9.3f s, longest step %5.1f ms, %6.1f bytes per file%n",
        name,
        (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e9,
        maxNanos / 1e6,
        (double) (store.getUsedBytes() - startBytes) / unitCount);
  }

  private int addDirectory(int parent, String name) {
    int[] directory = {0};
    applyEdit(
        builder ->
            directory[0] =
                builder.addDirectory(
                    parent,
                    name.getBytes(UTF_8),
                    view.getLastInodeId() + 1,
                    DIRECTORY,
                    TIME_MILLIS,
                    Bytes.EMPTY));
    return directory[0];
  }

  /** Adds a file of three blocks. */
  private void addFile(int index, String prefix) {
    long id = view.getLastInodeId() + 1;
    applyEdit(
        builder -> {
          builder.addFile(
              getParent(index),
              getName(index, prefix),
              id,
              FILE,
              TIME_MILLIS,
              Bytes.EMPTY,
              Bytes.EMPTY,
              Bytes.EMPTY);
          for (int block = 1; block <= 3; block++) {
            builder.appendBlock(
                id,
                view.getLastBlockId() + block,
                NamespaceView.INITIAL_GENERATION_STAMP,
                block < 3 ? BLOCK_SIZE : index + 1,
                null);
          }
          builder.closeFile(id, TIME_MILLIS);
        });
  }

  private void setPermission(int index, int mode) {
    view.lookup(getParent(index), getName(index, "part"), inode);
    applyEdit(builder -> builder.setAttributes(inode, FILE.withPermission(mode)));
  }

  private int getParent(int index) {
    return directories.get(index % directories.size());
  }

  private byte[] getName(int index, String prefix) {
    return (prefix + "-" + (10_000 + index / directories.size()) + "-c000.snappy.parquet")
        .getBytes(UTF_8);
  }

  private void applyEdit(Consumer<EditBuilder> builder) {
    builder.accept(edit.reset(view));
    store.apply(edit.getPrimitives());
    if (++editCount % EDITS_PER_VERSION == 0
        || store.getMemoryUsage().getUnpublishedBytes() > 1 << 16) {
      commitVersion();
    }
  }

  private void commitVersion() {
    store.sealVersion(editCount);
    store.publishVersion(editCount);
  }
}
