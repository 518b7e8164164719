package io.qjfs.store;

import static io.qjfs.store.StoreFixtures.BLOCK_SIZE;
import static io.qjfs.store.StoreFixtures.toBytes;

import io.qjfs.store.NamespaceModel.Block;
import io.qjfs.store.NamespaceModel.Node;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Random;
import java.util.TreeMap;

/** Generates valid random edits, and makes the same changes to a model. */
public final class RandomEditGenerator {
  private static final byte[] HOST = toBytes("host");

  /** An inode in both the model and the store. The root has no parent. */
  private record Selection(Node parent, Node node, Inode inode) {}

  private final Random random;
  private final EditBuilder edit = new EditBuilder();
  private NamespaceModel model;
  private NamespaceView view;
  private long time = 1_800_000_000_000L;

  public RandomEditGenerator(Random random) {
    this.random = random;
  }

  static byte[] generateName(Random random) {
    return switch (random.nextInt(8)) {
      case 0 -> generateBytes(random, 1 + random.nextInt(3));
      case 1 -> generateBytes(random, 255 - random.nextInt(20));
      case 2 -> toBytes("x".repeat(random.nextInt(240)) + Integer.toHexString(random.nextInt()));
      case 3 -> toBytes("a" + "\0".repeat(random.nextInt(20)));
      case 4 -> toBytes(Integer.toString(random.nextInt(1000)));
      case 5 -> toBytes("id-%X".formatted(random.nextInt()));
      default ->
          toBytes(
              "part-" + random.nextInt(20) + "-" + Integer.toHexString(random.nextInt()) + ".gz");
    };
  }

  static byte[] generateBytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Returns an edit, possibly empty, that applies to {@code latestView}. */
  public byte[] generateEdit(NamespaceModel currentModel, NamespaceView latestView) {
    model = currentModel;
    view = latestView;
    edit.reset(view);
    time += random.nextInt(-100, 1000);
    int choice = random.nextInt(100);
    if (choice < 35) {
      addInodes();
    } else if (choice < 60) {
      changeFile(selectInode(false));
    } else if (choice < 73) {
      changeFields(selectInode(random.nextBoolean()));
    } else if (choice < 83) {
      moveInode(selectInode(random.nextBoolean()), selectInode(true));
    } else if (choice < 91) {
      removeInode(selectInode(random.nextInt(4) == 0));
    } else if (choice < 95) {
      concatFiles(selectInode(false), selectInode(false));
    } else if (choice < 97) {
      edit.freeDetached(random.nextInt(200));
    } else {
      changeRecord();
    }
    return StoreFixtures.copyBytes(edit.getPrimitives());
  }

  private Selection selectInode(boolean mustBeDirectory) {
    Selection selection = new Selection(null, model.root, new Inode());
    view.readDirectory(NamespaceView.ROOT_DIRECTORY, selection.inode);
    while (selection.node.children != null
        && !selection.node.children.isEmpty()
        && !(mustBeDirectory && random.nextInt(6) == 0)) {
      var names = new ArrayList<>(selection.node.children.keySet());
      Selection child = selectChild(selection, names.get(random.nextInt(names.size())));
      if (mustBeDirectory && child.node.children == null) {
        continue;
      }
      selection = child;
    }
    return selection;
  }

  private Selection selectChild(Selection parent, byte[] name) {
    Inode inode = new Inode();
    if (!view.lookup(parent.inode.getDirectory(), name, inode)) {
      throw new AssertionError("Child is missing: name=" + Arrays.toString(name));
    }
    return new Selection(parent.node, parent.node.children.get(name), inode);
  }

  /** Overwrites a name with a chain of new directories that may end in a file. */
  private void addInodes() {
    Selection selection = selectInode(true);
    byte[] name = generateName(random);
    if (selection.node.children.containsKey(name)) {
      removeInode(selectChild(selection, name));
    }
    Node parent = selection.node;
    int directory = selection.inode.getDirectory();
    while (random.nextInt(5) == 0) {
      parent = addNode(parent, name, 0);
      parent.children = new TreeMap<>(Arrays::compare);
      directory =
          edit.addDirectory(directory, name, parent.id, parent.attributes, time, parent.extension);
    }
    if (random.nextInt(8) != 0) {
      Node file = addNode(parent, name, BLOCK_SIZE);
      file.accessTime = time;
      file.holder = generateBytes(random, 8);
      edit.addFile(
          directory, name, file.id, file.attributes, time, file.extension, file.holder, HOST);
      writeBlocks(file);
    }
  }

  private Node addNode(Node parent, byte[] name, long blockSize) {
    Node node = new Node();
    model.lastInodeId += random.nextInt(2000) == 0 ? 1L << 50 : 1;
    node.id = model.lastInodeId;
    node.attributes = generateAttributes(blockSize);
    node.modificationTime = time;
    node.extension = random.nextInt(10) == 0 ? generateExtension() : new byte[0];
    parent.children.put(name, node);
    raiseTime(parent);
    return node;
  }

  private void changeFile(Selection selection) {
    Node file = selection.node;
    if (file.children != null) {
      return;
    }
    if (file.holder == null || random.nextInt(4) == 0) {
      file.holder = generateBytes(random, 8);
      edit.openFile(selection.inode, file.holder, HOST);
    }
    if (!file.blocks.isEmpty() && random.nextInt(4) == 0) {
      int blockCount = random.nextInt(file.blocks.size());
      file.blocks.subList(blockCount, file.blocks.size()).clear();
      file.construction = null;
      edit.truncateBlocks(file.id, blockCount);
    }
    writeBlocks(file);
  }

  private void writeBlocks(Node file) {
    for (int count = random.nextInt(random.nextInt(30) == 0 ? 300 : 3); count > 0; count--) {
      completeLastBlock(file, BLOCK_SIZE);
      model.lastBlockId += 1L << random.nextInt(random.nextInt(20) == 0 ? 36 : 10);
      file.blocks.add(new Block(model.lastBlockId, NamespaceView.INITIAL_GENERATION_STAMP, 0));
      file.construction = BlockConstruction.ofTargets(random.longs(random.nextInt(4)).toArray());
      edit.appendBlock(
          file.id, model.lastBlockId, NamespaceView.INITIAL_GENERATION_STAMP, 0, file.construction);
    }
    if (random.nextInt(4) != 0) {
      completeLastBlock(file, random.nextInt(10) == 0 ? 0 : random.nextLong(BLOCK_SIZE + 1));
      file.holder = null;
      file.modificationTime = time;
      edit.closeFile(file.id, time);
    } else if (!file.blocks.isEmpty() && random.nextBoolean()) {
      var state = BlockConstruction.State.values()[random.nextInt(3)];
      var recovery =
          new BlockConstruction(
              state, ++model.lastGenerationStamp, state.ordinal(), new long[] {7});
      updateLastBlock(file, random.nextLong(BLOCK_SIZE), recovery);
    }
  }

  private void completeLastBlock(Node file, long length) {
    if (file.construction != null) {
      updateLastBlock(file, length, null);
    }
  }

  private void updateLastBlock(Node file, long length, BlockConstruction construction) {
    Block last = file.blocks.removeLast();
    long stamp = random.nextInt(100) == 0 ? ++model.lastGenerationStamp : last.generationStamp();
    file.blocks.add(new Block(last.id(), stamp, length));
    file.construction = construction;
    edit.updateLastBlock(file.id, stamp, length, construction);
  }

  private void changeFields(Selection selection) {
    Node node = selection.node;
    switch (random.nextInt(3)) {
      case 0 -> {
        node.attributes = generateAttributes(node.attributes.getBlockSize());
        edit.setAttributes(selection.inode, node.attributes);
      }
      case 1 -> {
        node.modificationTime = random.nextLong() >> random.nextInt(64);
        node.accessTime = random.nextBoolean() ? 0 : random.nextLong();
        edit.setTimes(selection.inode, node.modificationTime, node.accessTime);
      }
      default -> {
        node.extension = generateExtension();
        edit.setExtension(selection.inode, node.extension);
      }
    }
  }

  private void moveInode(Selection source, Selection target) {
    byte[] name = generateName(random);
    if (source.node.listSubtree().contains(target.node) || target.node.children.containsKey(name)) {
      return;
    }
    unlinkNode(source);
    target.node.children.put(name, source.node);
    raiseTime(target.node);
    edit.move(source.inode, target.inode.getDirectory(), name, time);
  }

  private void removeInode(Selection selection) {
    if (selection.parent != null) {
      unlinkNode(selection);
      edit.remove(selection.inode, time);
    }
  }

  private void concatFiles(Selection target, Selection source) {
    if (target.node != source.node && isClosedFile(target.node) && isClosedFile(source.node)) {
      unlinkNode(source);
      target.node.blocks.addAll(source.node.blocks);
      target.node.modificationTime = time;
      raiseTime(target.parent);
      edit.concat(target.inode, source.inode, time);
    }
  }

  private void changeRecord() {
    RecordType type =
        NamespaceModel.RECORD_TYPES.get(random.nextInt(NamespaceModel.RECORD_TYPES.size()));
    String key = "k".repeat(random.nextInt(5));
    byte[] modelKey = toBytes((char) type.getCode() + key);
    if (random.nextInt(3) == 0) {
      model.records.remove(modelKey);
      edit.removeRecord(type, toBytes(key));
      edit.raiseCounters(0, 0, ++model.lastGenerationStamp);
    } else {
      model.records.put(modelKey, generateExtension());
      edit.putRecord(type, toBytes(key), model.records.get(modelKey));
    }
  }

  private static boolean isClosedFile(Node node) {
    return node.children == null && node.holder == null;
  }

  private void unlinkNode(Selection selection) {
    selection.parent.children.remove(selection.inode.getName());
    raiseTime(selection.parent);
  }

  private void raiseTime(Node directory) {
    directory.modificationTime = Math.max(directory.modificationTime, time);
  }

  private InodeAttributes generateAttributes(long blockSize) {
    return new InodeAttributes(
        "user" + random.nextInt(1 + random.nextInt(3)),
        "group",
        random.nextInt(5) == 0 ? random.nextInt(1 << 16) : 0755,
        blockSize == 0 ? 0 : 1 + random.nextInt(3),
        blockSize);
  }

  private byte[] generateExtension() {
    return random.nextBoolean()
        ? toBytes("shared".repeat(random.nextInt(5)))
        : generateBytes(random, random.nextInt(1 << random.nextInt(17)));
  }
}
