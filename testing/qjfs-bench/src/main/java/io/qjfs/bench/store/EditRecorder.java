package io.qjfs.bench.store;

import static io.qjfs.storagesim.site.SiteModel.BLOCK_SIZE;
import static io.qjfs.store.edit.EditBuilder.NO_EXTENSION;
import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.qjfs.common.FeatureLevel;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.SplittableRandom;

/**
 * Records edits in the site's proportions while applying them to a store. The fraction {@code
 * hotShare} goes to a few hot directories, and the rest to uniformly random ones.
 */
final class EditRecorder {
  private static final int MAX_MEAN_EDIT_BYTES = 100;
  private static final int OPEN_FILE_COUNT = 200;
  private static final int HOT_DIRECTORY_COUNT = 16;
  private static final double MEAN_BLOCK_COUNT = 2.75;
  private static final byte[] HOLDER = "DFSClient_NONMAPREDUCE_1234567890_1".getBytes(US_ASCII);
  private static final byte[] CLIENT_MACHINE = "10.20.30.40".getBytes(US_ASCII);

  private final SplittableRandom random = new SplittableRandom(1);
  private final NamespaceStore store;
  private final NamespaceView view;
  private final double hotShare;
  private final int directoryCount;
  private final int[] hotDirectories;
  private final BitSet removedDirectories = new BitSet();
  private final ArrayDeque<Long> openFileIds = new ArrayDeque<>();
  private final EditBuilder edit = new EditBuilder();
  private final Inode inode = new Inode();
  private long timeMillis = 1_800_000_000_000L;

  EditRecorder(NamespaceStore store, double hotShare) {
    this.store = store;
    this.hotShare = hotShare;
    view = store.getLatestView();
    directoryCount = (int) view.getSummary(ROOT_DIRECTORY).directoryCount();
    hotDirectories = random.ints(HOT_DIRECTORY_COUNT, 1, directoryCount + 1).toArray();
  }

  /**
   * Returns {@code editCount} edits, each preceded by its length as an int. Snapshots of the root
   * divide them evenly.
   */
  ByteBuffer recordEdits(int editCount, int snapshotCount) {
    ByteBuffer log = ByteBuffer.allocate(editCount * MAX_MEAN_EDIT_BYTES);
    for (int txid = 1; txid <= editCount; txid++) {
      edit.reset(view);
      if (snapshotCount > 0) {
        buildSnapshotEdit(txid, Math.ceilDiv(editCount, snapshotCount));
      }
      while (edit.getSizeBytes() == 0) {
        buildEdit();
      }
      log.putInt(edit.getSizeBytes()).put(edit.getPrimitives());
      store.apply(edit.getPrimitives());
      if (txid % 26 == 0) {
        timeMillis++;
        store.sealVersion(txid);
        store.publishVersion(txid);
      }
    }
    return log.flip();
  }

  private void buildSnapshotEdit(int txid, int editsPerSnapshot) {
    if (txid == 1) {
      edit.setFeatureLevel(FeatureLevel.LATEST);
    } else if (txid % editsPerSnapshot == 2) {
      view.readDirectory(ROOT_DIRECTORY, inode);
      edit.setSnapshottable(inode, true);
      edit.createSnapshot(inode, ("s" + txid).getBytes(US_ASCII), timeMillis, false);
    }
  }

  /** Of 260 edits, 25 are renames, 20 are deletes and the others write files. */
  private void buildEdit() {
    int choice = random.nextInt(260);
    if (choice >= 45) {
      writeFile();
    } else if (selectChild()) {
      int target = selectDirectory();
      if (choice >= 25) {
        removedDirectories.set(inode.getDirectory());
        edit.remove(inode, timeMillis);
      } else if (target != inode.getDirectory()) {
        edit.move(inode, target, generateName(), timeMillis);
      }
    }
  }

  private void writeFile() {
    if (openFileIds.size() < OPEN_FILE_COUNT) {
      createFile();
      return;
    }
    long id = openFileIds.removeFirst();
    if (!view.readOpenFile(id, inode)) {
      return;
    }
    boolean isLast = inode.getBlockCount() > 0 && random.nextDouble(MEAN_BLOCK_COUNT) < 1;
    if (inode.getBlockCount() > 0) {
      long length = isLast ? 1 + random.nextLong(BLOCK_SIZE) : BLOCK_SIZE;
      edit.updateLastBlock(id, INITIAL_GENERATION_STAMP, length, null);
    }
    if (isLast) {
      edit.closeFile(id, timeMillis);
    } else {
      var construction = BlockConstruction.ofTargets(random.longs(SiteModel.REPLICATION).toArray());
      edit.appendBlock(id, view.getLastBlockId() + 1, INITIAL_GENERATION_STAMP, 0, construction);
      openFileIds.addLast(id);
    }
  }

  private void createFile() {
    int parent = selectDirectory();
    view.readDirectory(parent, inode);
    InodeAttributes inherited = inode.getAttributes();
    var attributes =
        new InodeAttributes(
            inherited.getOwner(), inherited.getGroup(), 0644, SiteModel.REPLICATION, BLOCK_SIZE);
    long id = view.getLastInodeId() + 1;
    edit.addFile(
        parent, generateName(), id, attributes, timeMillis, NO_EXTENSION, HOLDER, CLIENT_MACHINE);
    openFileIds.addLast(id);
  }

  /** Loads a file, or a directory without subdirectories, into {@code inode}. */
  private boolean selectChild() {
    int directory = selectDirectory();
    if (view.getChildCount(directory) == 0) {
      return false;
    }
    // The first child stays loaded if no name follows the random one.
    view.list(directory, new byte[0], inode, _ -> false);
    view.list(directory, generateName(), inode, _ -> false);
    return !inode.isDirectory() || view.getSummary(inode.getDirectory()).directoryCount() == 1;
  }

  private int selectDirectory() {
    int directory =
        random.nextDouble() < hotShare
            ? hotDirectories[random.nextInt(HOT_DIRECTORY_COUNT)]
            : 1 + random.nextInt(directoryCount);
    return removedDirectories.get(directory) ? selectDirectory() : directory;
  }

  private byte[] generateName() {
    String digits = HexFormat.of().toHexDigits(random.nextInt());
    return ("part-" + random.nextInt(10_000, 100_000) + "-" + digits + ".cram").getBytes(US_ASCII);
  }
}
