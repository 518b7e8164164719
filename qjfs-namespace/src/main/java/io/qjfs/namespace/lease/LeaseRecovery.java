package io.qjfs.namespace.lease;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.request.PathName;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.time.Duration;
import java.util.Arrays;

/**
 * Takes an open file from its writer. If the last block is incomplete, the edit marks it as under
 * recovery; the block manager then has the holders finalize their replicas, and a {@link
 * RecoveryDecisionChange} closes the file.
 */
public final class LeaseRecovery {
  private final BlockService blocks;
  private final LeaseTimers leaseTimers;
  private final Duration softLimit;

  public LeaseRecovery(BlockService blocks, LeaseTimers leaseTimers, Duration softLimit) {
    this.blocks = blocks;
    this.leaseTimers = leaseTimers;
    this.softLimit = softLimit;
  }

  /** Postpones the recovery of the files of {@code holder}. */
  public void renewLease(LeaseHolder holder) {
    leaseTimers.renewLease(holder);
  }

  public static boolean isUnderRecovery(Inode file) {
    BlockConstruction construction = file.getConstruction();
    return construction != null
        && construction.state() != BlockConstruction.State.UNDER_CONSTRUCTION;
  }

  /** Returns 0 unless the file is under recovery. */
  static long getRecoveryId(Inode file) {
    BlockConstruction construction = file.getConstruction();
    return construction == null ? 0 : construction.recoveryId();
  }

  /**
   * Recovers an open file on behalf of another writer.
   *
   * @return whether the edit closes the file
   * @throws RemoteError if the current lease is within its soft limit
   */
  public boolean recoverExpiredLease(
      CallContext context,
      PathName path,
      Inode file,
      LeaseHolder requester,
      long timeMillis,
      EditBuilder edit)
      throws RemoteError {
    if (Arrays.equals(file.getHolder(), requester.name())) {
      throw new RemoteError(
          ErrorType.ALREADY_BEING_CREATED, "This client already holds the lease of " + path);
    }
    if (isUnderRecovery(file)) {
      throw createRecoveryError(path);
    }
    if (!leaseTimers.isExpired(LeaseHolder.fromFile(file), softLimit)) {
      // The holder's name authorizes its writes, so the message omits it.
      throw new RemoteError(
          ErrorType.ALREADY_BEING_CREATED,
          "A client on host="
              + new String(file.getClientMachine(), UTF_8)
              + " holds the lease of "
              + path);
    }
    return recoverFile(blocks, context.getView(), file, LeaseHolder.SERVER, timeMillis, edit);
  }

  /** Returns the outcome of a call for which {@link #recoverExpiredLease} returned false. */
  public static byte[] encodeRecoveryStarted(PathName path) {
    return Outcomes.encodeError(createRecoveryError(path));
  }

  /**
   * Closes the file and returns true, or gives it to {@code newHolder} until its block recovers.
   */
  static boolean recoverFile(
      BlockService blocks,
      NamespaceView view,
      Inode file,
      LeaseHolder newHolder,
      long timeMillis,
      EditBuilder edit) {
    if (file.getConstruction() == null) {
      edit.closeFile(file.getId(), timeMillis);
      return true;
    }
    edit.openFile(file, newHolder.name(), newHolder.host());
    // Clients poll recoverLease, and a new recovery ID would abort the running attempt.
    if (!isUnderRecovery(file)) {
      startBlockRecovery(blocks, view, file, edit);
    }
    return false;
  }

  /** Assigns a new recovery ID to an incomplete last block. */
  static void startBlockRecovery(
      BlockService blocks, NamespaceView view, Inode file, EditBuilder edit) {
    BlockConstruction current = requireNonNull(file.getConstruction());
    var recovery =
        new BlockConstruction(
            isUnderRecovery(file) ? current.state() : BlockConstruction.State.UNDER_RECOVERY,
            BlockReopening.computeNextStamp(blocks, view, file),
            current.getTruncatedBytes(),
            current.targetKeys());
    int index = file.getBlockCount() - 1;
    edit.updateLastBlock(
        file, file.getBlockGenerationStamp(index), file.getBlockLength(index), recovery);
  }

  private static RemoteError createRecoveryError(PathName path) {
    return new RemoteError(
        ErrorType.RECOVERY_IN_PROGRESS,
        "Lease recovery of " + path + " is in progress. Retry later.");
  }
}
