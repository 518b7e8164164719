package io.qjfs.store;

import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;

import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.heap.LeafNode;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Generates valid edits on few names. Names and directory numbers are therefore often reused, and a
 * file is often moved, changed and removed within one group of edits.
 */
public final class DenseEditGenerator {
  private static final int DIRECTORY_NAME_COUNT = 4;
  private static final int MAX_DEPTH = 3;
  private static final byte[] NONE = Bytes.EMPTY;

  /** A name in the last of {@code ancestors}. {@code inode} is null if the name is unused. */
  private record Selection(List<Integer> ancestors, byte[] name, Inode inode) {}

  private final Random random;
  private final NamespaceView view;
  private final int fileNameCount;
  private long time;

  public DenseEditGenerator(Random random, NamespaceView view, int fileNameCount) {
    this.random = random;
    this.view = view;
    this.fileNameCount = fileNameCount;
  }

  public void generateEdit(EditBuilder edit) {
    time++;
    if (random.nextInt(5 + fileNameCount / 2) == 0) {
      changeDirectory(edit, selectName(true), selectName(true));
    } else {
      changeFile(edit, selectName(false), selectName(false));
    }
  }

  private void changeDirectory(EditBuilder edit, Selection source, Selection target) {
    int choice = random.nextInt(10);
    if (source.inode == null) {
      long id = view.getLastInodeId() + 1;
      edit.addDirectory(
          source.ancestors.getLast(),
          source.name,
          id,
          StoreFixtures.DIRECTORY_ATTRIBUTES,
          time,
          NONE);
    } else if (choice < source.ancestors.size()) {
      edit.remove(source.inode, time);
    } else if (choice < 5) {
      edit.freeDetached(random.nextInt(400));
    } else if (choice == 5) {
      edit.setTimes(source.inode, 0, random.nextInt(2));
    } else if (target.inode == null && !target.ancestors.contains(source.inode.getDirectory())) {
      edit.move(source.inode, target.ancestors.getLast(), target.name, time);
    }
  }

  private void changeFile(EditBuilder edit, Selection source, Selection target) {
    Inode file = source.inode;
    int choice = random.nextInt(100);
    if (file == null) {
      long id = view.getLastInodeId() + 1;
      byte[] extension = choice == 0 ? new byte[LeafNode.MAX_ENTRY_BYTES] : NONE;
      edit.addFile(
          source.ancestors.getLast(),
          source.name,
          id,
          StoreFixtures.FILE_ATTRIBUTES,
          time,
          extension,
          NONE,
          NONE);
      writeBlocks(edit, id);
    } else if (choice < 25) {
      edit.remove(file, time);
    } else if (choice == 25) {
      edit.setAttributes(file, file.getAttributes().withReplication(1 + random.nextInt(3)));
    } else if (choice == 26) {
      edit.openFile(file, NONE, NONE);
    } else if (target.inode == null) {
      edit.move(file, target.ancestors.getLast(), target.name, time);
    } else if (file.isOpen()) {
      writeBlocks(edit, file.getId());
    } else if (choice == 27 && !target.inode.isOpen() && target.inode.getId() != file.getId()) {
      edit.concat(target.inode, file, time);
    }
  }

  private void writeBlocks(EditBuilder edit, long inodeId) {
    int blockCount = random.nextInt(4);
    for (int i = 1; i <= blockCount; i++) {
      edit.appendBlock(inodeId, view.getLastBlockId() + i, INITIAL_GENERATION_STAMP, time, null);
    }
    if (random.nextInt(10) != 0) {
      edit.closeFile(inodeId, time);
    }
  }

  private Selection selectName(boolean isDirectory) {
    List<Integer> ancestors = new ArrayList<>(List.of(ROOT_DIRECTORY));
    Inode inode = new Inode();
    int depth = 1 + random.nextInt(MAX_DEPTH);
    while (ancestors.size() < depth
        && view.lookup(ancestors.getLast(), generateName(true), inode)) {
      ancestors.add(inode.getDirectory());
    }
    byte[] name = generateName(isDirectory);
    return new Selection(
        ancestors, name, view.lookup(ancestors.getLast(), name, inode) ? inode : null);
  }

  private byte[] generateName(boolean isDirectory) {
    return StoreFixtures.toBytes(
        isDirectory
            ? "directory-" + random.nextInt(DIRECTORY_NAME_COUNT)
            : "file-" + random.nextInt(fileNameCount));
  }
}
