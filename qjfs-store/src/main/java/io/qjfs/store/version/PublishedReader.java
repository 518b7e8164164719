package io.qjfs.store.version;

import io.qjfs.store.inode.Counters;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.PathHint;
import io.qjfs.store.table.DirectoryChangeTracker;
import io.qjfs.store.table.RowReader;
import io.qjfs.store.table.Tables;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** A reader, which is also the view of the version that it has acquired. */
public final class PublishedReader extends AbstractView implements NamespaceReader {
  private final RowReader directories;
  private final ReaderRegistry.Slot slot;
  private final DirectoryChangeTracker directoryChanges;
  private final PathGroupResolver pathResolver;
  private @Nullable Version acquiredVersion;
  private long txid;

  public PublishedReader(
      Tables tables, ReaderRegistry.Slot slot, DirectoryChangeTracker directoryChanges) {
    super(tables);
    directories = tables.directories.newReader();
    this.slot = slot;
    pathResolver = new PathGroupResolver(this);
    this.directoryChanges = directoryChanges;
  }

  @Override
  public NamespaceView beginRead() {
    if (acquiredVersion != null) {
      throw new IllegalStateException("beginRead() was called twice without end()");
    }
    acquiredVersion = slot.acquireVersion();
    txid = acquiredVersion.txid();
    return this;
  }

  @Override
  public void end() {
    acquiredVersion = null;
    slot.releaseVersion();
  }

  @Override
  public void resolvePaths(Collection<PathHint> hints) {
    beginRead();
    try {
      pathResolver.resolvePaths(hints);
    } finally {
      end();
    }
  }

  @Override
  public long getTxid() {
    return txid;
  }

  @Override
  public void close() {
    acquiredVersion = null;
    slot.unregisterSlot();
  }

  @Override
  long getField(int directory, int field) {
    return directories.getFieldBefore(requireVersion().undoLimit(), directory, field);
  }

  @Override
  Counters getCounters() {
    return requireVersion().counters();
  }

  @Override
  long getVersionNumber() {
    return requireVersion().number();
  }

  @Override
  public long getVersion() {
    return directoryChanges.toToken(getVersionNumber());
  }

  @Override
  public boolean readFileOfIncompleteBlock(long blockId, Inode result) {
    throw new UnsupportedOperationException("readFileOfIncompleteBlock requires the latest view");
  }

  @Override
  public int findFreeDirectoryAfter(int directory) {
    throw new UnsupportedOperationException("findFreeDirectoryAfter requires the latest view");
  }

  @Override
  public boolean isDirectoryUnchanged(int directory, long version) {
    return version == getVersion()
        || (version < getVersion() && directoryChanges.isUnchangedSince(directory, version));
  }

  private Version requireVersion() {
    if (acquiredVersion == null) {
      throw new IllegalStateException("View is used outside beginRead() and end()");
    }
    return acquiredVersion;
  }
}
