package io.qjfs.namespace.memory;

import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditCost;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.MemoryUsage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a client's change may use more memory (journal/memory-admission.md). Every table
 * has the same rule: afterwards the user holds at most a fixed multiple of what is still free. One
 * large user can therefore have most of a table, but never all of it. Sequencer only, unless noted.
 */
public final class MemoryAdmission {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryAdmission.class);

  /** Lets a single user fill 16/17 of a table. */
  private static final int SHARE_FACTOR = 16;

  /** For rewrites and superusers, so that they continue after a user's growth is refused. */
  private static final int EXTENDED_SHARE_FACTOR = 64;

  /** Client records outside the total limit, so that a new client can still delete files. */
  private static final long RESERVED_CLIENT_RECORD_BYTES = 160L << 20;

  /** About two million tokens, which bounds the duration of the scan for expired ones. */
  private static final long MAX_TOKEN_BYTES = 256L << 20;

  /** Freed memory that stays resident may exceed the limit by this fraction of it. */
  private static final int FRAGMENTATION_DIVISOR = 8;

  /** Fragmentation never stops a user who holds less than 1/64 of the limit. */
  private static final int MIN_FREE_RESIDENT_DIVISOR = 64 * SHARE_FACTOR;

  private static final int BACKGROUND_RESERVE_DIVISOR = 8;

  /** The images that reads save for snapshots may take this fraction of the limit. */
  private static final int ACCESS_TIME_DIVISOR = 16;

  /** The image of a typical file, with its history. */
  private static final int IMAGE_BYTES = 160;

  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private enum Table {
    TOTAL("inodes and blocks", "Delete files or snapshots, or raise resources.memory-limit-bytes."),
    RESIDENT(
        "inodes and blocks",
        "Freed memory is fragmented: write a checkpoint, then restart the servers one at a time."),
    OPEN_FILES("open files", "Close files or raise the server's maximum heap."),
    TOKENS("delegation tokens", "Cancel tokens or wait until they expire."),
    CLIENT_RECORDS("client IDs", "Reuse clients or wait until their records expire.");

    private final String description;
    private final String remedy;

    Table(String description, String remedy) {
      this.description = description;
      this.remedy = remedy;
    }
  }

  private final MemoryLimits limits;
  private final NamespaceStore store;
  private final MemoryUsage usage;
  private final LongSupplier blockIndexBytes;
  private final LongSupplier clientRecordBytes;
  private final AtomicLong refusalCount = new AtomicLong();
  private long nextWarningNanos = System.nanoTime();

  // Other threads write the size of the index, so it is read only once per published version.
  private long sampledTxid = -1;
  private long sampledIndexBytes;

  /** Both suppliers return a current size, and are thread-safe and cheap. */
  public MemoryAdmission(
      MemoryLimits limits,
      NamespaceStore store,
      LongSupplier blockIndexBytes,
      LongSupplier clientRecordBytes) {
    this.limits = limits;
    this.store = store;
    this.blockIndexBytes = blockIndexBytes;
    this.clientRecordBytes = clientRecordBytes;
    usage = store.getMemoryUsage();
  }

  public static MemoryAdmission createUnlimited(NamespaceStore store) {
    return new MemoryAdmission(MemoryLimits.UNLIMITED, store, () -> 0, () -> 0);
  }

  /** Refuses a planned edit unless the owner of its inodes may add its cost. */
  public void admitEdit(EditCost cost, BooleanSupplier isSuperuser) throws RemoteError {
    if (cost.getEffect() == EditCost.Effect.RELEASE) {
      return;
    }
    InodeAttributes owner = cost.getOwnerAttributes();
    long freeBytes = getFreeBytes();
    if (owner == null) {
      // A superuser must be able to enter safe mode.
      if (cost.getTotalBytes() > freeBytes && !isSuperuser.getAsBoolean()) {
        throw createRefusal(Table.TOTAL, "", 0, cost.getTotalBytes(), freeBytes);
      }
      return;
    }
    BooleanSupplier isExtended =
        () -> cost.getEffect() == EditCost.Effect.REWRITE || isSuperuser.getAsBoolean();
    String user = owner.getOwner();
    long userBytes = usage.getOwnerBytes(owner);
    checkShare(Table.TOTAL, user, userBytes, cost.getTotalBytes(), freeBytes, isExtended);
    long freeResidentBytes = computeFreeResidentBytes(freeBytes);
    checkShare(
        Table.RESIDENT, user, userBytes, cost.getTotalBytes(), freeResidentBytes, isExtended);
    if (cost.getOpenFileBytes() > 0) {
      checkShare(
          Table.OPEN_FILES,
          user,
          usage.getOwnerOpenFileBytes(owner),
          cost.getOpenFileBytes(),
          limits.openFileBytes() - usage.getOpenFileBytes(),
          isExtended);
    }
  }

  /** Refuses a new token, given the bytes of the user's tokens and of all tokens. */
  public void admitToken(String user, long userBytes, long tableBytes, long addedBytes)
      throws RemoteError {
    long freeBytes = Math.min(MAX_TOKEN_BYTES - tableBytes, getFreeBytes());
    checkShare(Table.TOKENS, user, userBytes, addedBytes, freeBytes, () -> false);
  }

  /** Refuses a new client, given the bytes of the user's records and of the table's free rows. */
  public void admitClient(String user, long userBytes, long freeTableBytes, long addedBytes)
      throws RemoteError {
    long freeBytes =
        Math.max(0, RESERVED_CLIENT_RECORD_BYTES - clientRecordBytes.getAsLong())
            + Math.max(0, getFreeBytes());
    checkShare(
        Table.CLIENT_RECORDS,
        user,
        userBytes,
        addedBytes,
        Math.min(freeTableBytes, freeBytes),
        () -> false);
  }

  /** Returns whether background work may add memory. It leaves the last part to the users. */
  public boolean admitsBackgroundGrowth() {
    long freeBytes = getFreeBytes();
    return freeBytes
        > Math.min(limits.totalBytes(), usage.getTableBytes() + usage.getFreeAddressBytes())
            / BACKGROUND_RESERVE_DIVISOR;
  }

  /** Returns whether each of {@code snapshotCount} snapshots can have an image of every file. */
  public boolean admitsAccessTimes(long fileCount, int snapshotCount) {
    return fileCount * snapshotCount <= limits.totalBytes() / ACCESS_TIME_DIVISOR / IMAGE_BYTES;
  }

  /** Returns the memory of the committed state. Any thread. */
  public MemoryStatistics getStatistics() {
    return new MemoryStatistics(
        computeUsedBytes(
            store.getUsedBytes(),
            store.getBlockIndexBytes(),
            blockIndexBytes.getAsLong(),
            store.getOpenFileBytes()),
        store.getOpenFileBytes(),
        limits.openFileBytes(),
        clientRecordBytes.getAsLong(),
        refusalCount.get());
  }

  private long getFreeBytes() {
    if (sampledTxid != store.getPublishedTxid()) {
      sampledTxid = store.getPublishedTxid();
      sampledIndexBytes = blockIndexBytes.getAsLong();
    }
    long usedBytes =
        computeUsedBytes(
            usage.getTableBytes(),
            usage.getBlockIndexBytes(),
            sampledIndexBytes,
            usage.getOpenFileBytes());
    return Math.min(limits.totalBytes() - usedBytes, usage.getFreeAddressBytes());
  }

  /** Open files are left out, because the heap has its own allowance. */
  private long computeFreeResidentBytes(long freeBytes) {
    long allowedBytes =
        freeBytes + usage.getOpenFileBytes() + limits.totalBytes() / FRAGMENTATION_DIVISOR;
    return Math.max(
        allowedBytes - usage.getFreedTableBytes(), limits.totalBytes() / MIN_FREE_RESIDENT_DIVISOR);
  }

  /** The index grows only after a commit or a report, so its expected size counts until then. */
  private long computeUsedBytes(
      long tableBytes, long expectedIndexBytes, long indexBytes, long openFileBytes) {
    return tableBytes
        + Math.max(expectedIndexBytes, indexBytes)
        + openFileBytes
        + Math.max(0, clientRecordBytes.getAsLong() - RESERVED_CLIENT_RECORD_BYTES);
  }

  private void checkShare(
      Table table,
      String user,
      long userBytes,
      long addedBytes,
      long freeBytes,
      BooleanSupplier isExtended)
      throws RemoteError {
    long newUserBytes = userBytes + addedBytes;
    long newFreeBytes = freeBytes - addedBytes;
    if (newUserBytes > SHARE_FACTOR * newFreeBytes
        && (newUserBytes > EXTENDED_SHARE_FACTOR * newFreeBytes || !isExtended.getAsBoolean())) {
      throw createRefusal(table, user, userBytes, addedBytes, freeBytes);
    }
  }

  private RemoteError createRefusal(
      Table table, String user, long userBytes, long addedBytes, long freeBytes) {
    String message =
        ("The namespace server has reached its memory limit for the %s of user=%s:"
                + " userBytes=%d, addedBytes=%d, freeBytes=%d. %s")
            .formatted(
                table.description,
                user,
                userBytes,
                addedBytes,
                Math.max(0, freeBytes),
                table.remedy);
    refusalCount.incrementAndGet();
    if (System.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = System.nanoTime() + WARNING_INTERVAL_NANOS;
      LOG.warn("{} refusalCount={}", message, refusalCount);
    }
    return new RemoteError(ErrorType.IO, message);
  }
}
