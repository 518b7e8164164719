package io.qjfs.store.history;

import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Passes on the queries that a {@link SnapshotView} answers for current inodes only. */
abstract class ForwardingView implements NamespaceView {
  final NamespaceView base;

  ForwardingView(NamespaceView base) {
    this.base = base;
  }

  @Override
  public boolean isDirectoryReachable(int directory) {
    return base.isDirectoryReachable(directory);
  }

  @Override
  public boolean isDirectoryInUse(int directory) {
    return base.isDirectoryInUse(directory);
  }

  @Override
  public String getPath(int directory) {
    return base.getPath(directory);
  }

  @Override
  public byte @Nullable [] findDirectoryName(int directory) {
    return base.findDirectoryName(directory);
  }

  @Override
  public boolean isReadAccessInherited(int directory) {
    return base.isReadAccessInherited(directory);
  }

  @Override
  public boolean isGroupInherited(int directory) {
    return base.isGroupInherited(directory);
  }

  @Override
  public boolean readOpenFile(long inodeId, Inode result) {
    return base.readOpenFile(inodeId, result);
  }

  @Override
  public boolean readFileOfIncompleteBlock(long blockId, Inode result) {
    return base.readFileOfIncompleteBlock(blockId, result);
  }

  @Override
  public void forEachOpenFile(Inode flyweight, InodeVisitor visitor) {
    base.forEachOpenFile(flyweight, visitor);
  }

  @Override
  public int getOpenFileCount() {
    return base.getOpenFileCount();
  }

  @Override
  public byte @Nullable [] getRecord(RecordType recordType, byte[] key) {
    return base.getRecord(recordType, key);
  }

  @Override
  public void scanRecords(
      RecordType recordType, byte[] startKey, BiPredicate<byte[], byte[]> visitor) {
    base.scanRecords(recordType, startKey, visitor);
  }

  @Override
  public long getLastInodeId() {
    return base.getLastInodeId();
  }

  @Override
  public long getLastBlockId() {
    return base.getLastBlockId();
  }

  @Override
  public long getLastGenerationStamp() {
    return base.getLastGenerationStamp();
  }

  @Override
  public long getBlockCount() {
    return base.getBlockCount();
  }

  @Override
  public boolean hasDetachedDirectories() {
    return base.hasDetachedDirectories();
  }

  @Override
  public boolean hasUsedSnapshots() {
    return base.hasUsedSnapshots();
  }

  @Override
  public int findFreeDirectoryAfter(int directory) {
    return base.findFreeDirectoryAfter(directory);
  }

  @Override
  public long getVersion() {
    return base.getVersion();
  }

  @Override
  public boolean isDirectoryUnchanged(int directory, long version) {
    return base.isDirectoryUnchanged(directory, version);
  }
}
