package io.qjfs.store.version;

import io.qjfs.store.table.Tables;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Publishes versions and tracks which ones are being read (epoch-based reclamation). It also owns
 * the tables' memory, which it unmaps after the store is closed and its last user has left.
 * Thread-safe.
 */
public final class ReaderRegistry {
  private static final long IDLE = Long.MAX_VALUE;

  /** A slot's value is in the middle of an array, so that it has a cache line to itself. */
  private static final int VALUE_INDEX = 8;

  private final Tables tables;
  private final List<Slot> slots = new CopyOnWriteArrayList<>();
  private volatile Version published;
  private volatile boolean isClosed;
  private int openSnapshotCount;

  /** One reader's announcement of the version that it reads. */
  public final class Slot {
    private final AtomicLongArray paddedValue = new AtomicLongArray(2 * VALUE_INDEX + 1);

    private Slot() {
      paddedValue.set(VALUE_INDEX, IDLE);
    }

    public Version acquireVersion() {
      Version version;
      // If the version is still published after the announcement, every later scan will see it.
      do {
        version = published;
        paddedValue.set(VALUE_INDEX, version.number());
      } while (version.number() != published.number());
      if (isClosed) {
        releaseVersion();
        throw new IllegalStateException("Namespace store is closed");
      }
      return version;
    }

    void releaseVersion() {
      paddedValue.set(VALUE_INDEX, IDLE);
      if (isClosed) {
        unmapIfUnused();
      }
    }

    public void unregisterSlot() {
      releaseVersion();
      slots.remove(this);
    }
  }

  public ReaderRegistry(Tables tables, Version published) {
    this.tables = tables;
    this.published = published;
  }

  public Slot registerSlot() {
    Slot slot = new Slot();
    slots.add(slot);
    return slot;
  }

  public Version getPublished() {
    return published;
  }

  public void publishVersion(Version version) {
    published = version;
  }

  /** Returns the lowest version number being read, or {@link Long#MAX_VALUE} if there is none. */
  public long findOldestReadVersion() {
    long oldest = IDLE;
    for (Slot slot : slots) {
      oldest = Math.min(oldest, slot.paddedValue.get(VALUE_INDEX));
    }
    return oldest;
  }

  public void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("Namespace store is closed");
    }
  }

  public synchronized void addSnapshot() {
    checkOpen();
    openSnapshotCount++;
  }

  public synchronized void removeSnapshot() {
    openSnapshotCount--;
    unmapIfUnused();
  }

  public void closeStore() {
    isClosed = true;
    unmapIfUnused();
  }

  private synchronized void unmapIfUnused() {
    if (isClosed && openSnapshotCount == 0 && findOldestReadVersion() == IDLE) {
      tables.close();
    }
  }
}
