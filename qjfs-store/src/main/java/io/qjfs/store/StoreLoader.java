package io.qjfs.store;

import io.qjfs.common.memory.RecordLog;
import io.qjfs.common.memory.RegionSource;
import io.qjfs.store.chunk.NamespaceChunkWriter;
import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.snapshot.CheckpointBuilder;
import io.qjfs.store.snapshot.ImageBuilder;
import io.qjfs.store.snapshot.RetainedBuilder;
import io.qjfs.store.snapshot.VersionBuilder;
import io.qjfs.store.table.Tables;
import io.qjfs.store.version.LatestVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Owns the tables while a {@link VersionBuilder} fills them, and then passes them to a store. */
public final class StoreLoader implements NamespaceLoader {
  private final Tables tables;
  private final VersionBuilder builder;

  /** Shared while a chunk is decoded, so that the memory cannot be unmapped under a thread. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private volatile boolean isAcceptingChunks = true;
  private boolean ownsTables = true;

  private StoreLoader(Tables tables, VersionBuilder builder) {
    this.tables = tables;
    this.builder = builder;
  }

  static StoreLoader forCheckpoint(Tables tables, BlockListener listener) {
    return new StoreLoader(tables, new CheckpointBuilder(tables, listener));
  }

  static StoreLoader forImage(Tables tables, BlockListener listener) {
    return new StoreLoader(tables, new ImageBuilder(tables, listener));
  }

  static StoreLoader forRetainedTables(Tables tables, RecordLog rowLog, BlockListener listener) {
    return new StoreLoader(tables, new RetainedBuilder(tables, rowLog, listener));
  }

  public static NamespaceStore loadEmptyNamespace(
      NamespaceLoader loader, InodeAttributes rootAttributes) {
    try (loader) {
      var writer = new NamespaceChunkWriter(loader);
      writer.beginDirectory(
          NamespaceView.ROOT_DIRECTORY, NamespaceView.ROOT_INODE_ID, rootAttributes, 0, 0);
      NamespaceChunkWriter.writeHeader(loader, List.of(writer.finishChunks()));
      return loader.finishLoad(0, 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void acceptChunk(int chunkType, ByteBuffer chunk) throws IOException {
    lock.readLock().lock();
    try {
      checkAcceptingChunks();
      builder.addChunk(chunkType, chunk);
    } catch (StoreFormatException e) {
      isAcceptingChunks = false;
      throw new IOException("Invalid namespace chunk: " + e.getMessage(), e);
    } finally {
      lock.readLock().unlock();
    }
  }

  @Override
  public NamespaceStore finishLoad(long txid, int threadCount) throws IOException {
    lock.writeLock().lock();
    try {
      checkAcceptingChunks();
      isAcceptingChunks = false;
      LatestVersion latest = builder.buildLatestVersion(threadCount);
      // Throws for the level of a later release.
      latest.getFeatureLevel();
      var store = new MultiVersionStore(latest, txid);
      ownsTables = false;
      return store;
    } catch (StoreFormatException e) {
      throw new IOException("Invalid namespace checkpoint: " + e.getMessage(), e);
    } finally {
      lock.writeLock().unlock();
    }
  }

  @Override
  public RegionSource getRegions() {
    return tables.regions;
  }

  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      isAcceptingChunks = false;
      builder.close();
      if (ownsTables) {
        tables.close();
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void checkAcceptingChunks() {
    if (!isAcceptingChunks) {
      throw new StoreFormatException("The load has already ended or failed");
    }
  }
}
