package io.qjfs.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.MemoryUsage;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import io.qjfs.store.snapshot.PinnedSnapshot;
import io.qjfs.store.table.Tables;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Helpers that the store's tests share. */
public final class StoreFixtures {
  public static final long MEMORY_LIMIT_BYTES = 1L << 30;
  public static final long BLOCK_SIZE = 1 << 20;
  public static final InodeAttributes DIRECTORY_ATTRIBUTES =
      new InodeAttributes("user0", "group", 0755, 0, 0);
  public static final InodeAttributes FILE_ATTRIBUTES =
      new InodeAttributes("user0", "group", 0644, 3, BLOCK_SIZE);

  public record Chunk(int type, byte[] bytes) {}

  private StoreFixtures() {}

  /** Maps each character to one byte, so that a string can stand for any name. */
  public static byte[] toBytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  public static String toText(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  public static byte[] copyBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(buffer.position(), bytes);
    return bytes;
  }

  public static NamespaceStore createStore() {
    return NamespaceStore.createEmpty(MEMORY_LIMIT_BYTES, BlockListener.NONE, DIRECTORY_ATTRIBUTES);
  }

  public static NamespaceLoader createLoader(int maxAttributesCount, BlockListener listener) {
    return StoreLoader.forCheckpoint(new Tables(MEMORY_LIMIT_BYTES, maxAttributesCount), listener);
  }

  public static NamespaceLoader createLoader(Tables tables, boolean isImage) {
    return isImage
        ? StoreLoader.forImage(tables, BlockListener.NONE)
        : StoreLoader.forCheckpoint(tables, BlockListener.NONE);
  }

  public static NamespaceLoader createImageLoader(int maxAttributesCount, BlockListener listener) {
    return StoreLoader.forImage(new Tables(MEMORY_LIMIT_BYTES, maxAttributesCount), listener);
  }

  /** Returns every sum of the latest version's charges, for the owners that the tests use. */
  public static List<Long> listCharges(NamespaceStore store) {
    MemoryUsage usage = store.getMemoryUsage();
    var charges = new ArrayList<>(List.of(usage.getOpenFileBytes(), usage.getBlockIndexBytes()));
    for (int number = 0; number < 10; number++) {
      InodeAttributes owner = FILE_ATTRIBUTES.withOwnership("user" + number, "");
      charges.add(usage.getOwnerBytes(owner));
      charges.add(usage.getOwnerOpenFileBytes(owner));
    }
    return charges;
  }

  public static void applyEdit(NamespaceStore store, Consumer<EditBuilder> edit) {
    EditBuilder builder = new EditBuilder().reset(store.getLatestView());
    edit.accept(builder);
    store.apply(builder.getPrimitives());
  }

  public static long commitVersion(NamespaceStore store) {
    long txid = store.getPublishedTxid() + 1;
    long digest = store.sealVersion(txid);
    store.publishVersion(txid);
    return digest;
  }

  public static int addDirectory(NamespaceStore store, int parent, String name) {
    long id = store.getLatestView().getLastInodeId() + 1;
    applyEdit(
        store,
        edit -> edit.addDirectory(parent, toBytes(name), id, DIRECTORY_ATTRIBUTES, 1, Bytes.EMPTY));
    return findInode(store, parent, name).getDirectory();
  }

  public static void addClosedFile(NamespaceStore store, int parent, String name, int blockCount) {
    long id = store.getLatestView().getLastInodeId() + 1;
    long firstBlockId = store.getLatestView().getLastBlockId() + 1;
    byte[] none = Bytes.EMPTY;
    applyEdit(
        store,
        edit -> {
          edit.addFile(parent, toBytes(name), id, FILE_ATTRIBUTES, 1, none, none, none);
          for (int i = 0; i < blockCount; i++) {
            edit.appendBlock(
                id, firstBlockId + i, NamespaceView.INITIAL_GENERATION_STAMP, BLOCK_SIZE, null);
          }
          edit.closeFile(id, 1);
        });
  }

  public static void removeInode(NamespaceStore store, int parent, String name) {
    applyEdit(store, edit -> edit.remove(findInode(store, parent, name), 1));
  }

  public static Inode findInode(NamespaceStore store, int parent, String name) {
    Inode inode = new Inode();
    if (!store.getLatestView().lookup(parent, toBytes(name), inode)) {
      throw new AssertionError("Inode not found: parent=%d, name=%s".formatted(parent, name));
    }
    return inode;
  }

  public static List<Chunk> saveChunks(NamespaceSnapshot snapshot, int chunkBytes)
      throws IOException {
    List<Chunk> chunks = Collections.synchronizedList(new ArrayList<>());
    long digest =
        ((PinnedSnapshot) snapshot)
            .writeChunks(
                (type, chunk) -> chunks.add(new Chunk(type, copyBytes(chunk))), 2, chunkBytes);
    if (digest != snapshot.getDigest()) {
      throw new AssertionError("Recomputed digest differs: txid=" + snapshot.getTxid());
    }
    return chunks;
  }

  public static List<Chunk> saveImage(NamespaceSnapshot snapshot, int threadCount, int chunkBytes)
      throws IOException {
    List<Chunk> chunks = Collections.synchronizedList(new ArrayList<>());
    ((PinnedSnapshot) snapshot)
        .writeImage(
            (type, chunk) -> chunks.add(new Chunk(type, copyBytes(chunk))),
            threadCount,
            chunkBytes);
    return chunks;
  }

  public static NamespaceStore loadChunks(NamespaceLoader loader, List<Chunk> chunks, long txid)
      throws IOException {
    try (loader) {
      for (Chunk chunk : chunks) {
        loader.acceptChunk(chunk.type(), ByteBuffer.wrap(chunk.bytes()));
      }
      return loader.finishLoad(txid, 2);
    }
  }
}
