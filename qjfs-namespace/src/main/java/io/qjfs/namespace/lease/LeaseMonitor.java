package io.qjfs.namespace.lease;

import static java.util.Objects.requireNonNull;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.recovery.BlockRecoveries;
import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.GuardedChange;
import io.qjfs.namespace.call.SafeMode;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.storage.NodeAddresses;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/**
 * Journals the decisions of block recoveries, and scans the open files for expired leases and for
 * recoveries of earlier epochs. Not thread-safe.
 */
public final class LeaseMonitor implements BackgroundTask {
  private static final int SCANS_PER_SOFT_LIMIT = 10;
  private static final int MAX_RECOVERIES_PER_SCAN = 1000;

  private final NamespaceOptions options;
  private final BlockService blocks;
  private final LeaseTimers leaseTimers;
  private final AtomicBoolean isScanRequested = new AtomicBoolean();
  private long lastScanMillis;

  public LeaseMonitor(NamespaceOptions options, BlockService blocks, LeaseTimers leaseTimers) {
    this.options = options;
    this.blocks = blocks;
    this.leaseTimers = leaseTimers;
  }

  @Override
  public void becomeActive() {
    leaseTimers.restartTimers();
    isScanRequested.set(true);
  }

  @Override
  public List<Change> collectChanges(CallContext context, long elapsedMillis) {
    List<Change> changes = new ArrayList<>();
    BlockRecoveries recoveries = blocks.findRecoveries();
    if (recoveries == null || SafeMode.isEnabled(context.getView())) {
      return changes;
    }
    long nowMillis = leaseTimers.getTimeMillis();
    if (isScanRequested.getAndSet(false)
        || nowMillis - lastScanMillis
            >= options.leaseSoftLimit().toMillis() / SCANS_PER_SOFT_LIMIT) {
      lastScanMillis = nowMillis;
      scanOpenFiles(context, recoveries, changes);
    }
    recoveries
        .collectDecisions(nodeKey -> NodeAddresses.findAddress(context.getView(), nodeKey))
        .forEach(decision -> changes.add(new RecoveryDecisionChange(decision)));
    return changes;
  }

  private void scanOpenFiles(
      CallContext context, BlockRecoveries recoveries, List<Change> changes) {
    Set<ByteString> holders = new HashSet<>();
    context
        .getView()
        .forEachOpenFile(
            context.inode,
            file -> {
              holders.add(ByteString.copyFrom(file.getHolder()));
              long recoveryId = LeaseRecovery.getRecoveryId(file);
              boolean isDue =
                  recoveryId == 0
                      ? isHardLimitExpired(context, file)
                      : !recoveries.tryContinueRecovery(
                          file.getBlockId(file.getBlockCount() - 1),
                          requireNonNull(file.getConstruction()));
              if (isDue && changes.size() < MAX_RECOVERIES_PER_SCAN) {
                changes.add(new RecoveryChange(file.getId(), recoveryId));
              } else if (isDue && recoveryId != 0) {
                // Clients wait for these.
                isScanRequested.set(true);
              }
              return true;
            });
    leaseTimers.retainHolders(holders);
  }

  private boolean isHardLimitExpired(CallContext context, Inode file) {
    return leaseTimers.isExpired(file.getHolder(), options.leaseHardLimit());
  }

  /** Recovers a file unless it has changed or its lease was renewed since the scan. */
  private final class RecoveryChange extends GuardedChange {
    private final long inodeId;
    private final long recoveryId;

    RecoveryChange(long inodeId, long recoveryId) {
      this.inodeId = inodeId;
      this.recoveryId = recoveryId;
    }

    @Override
    public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) {
      Inode file = context.inode;
      if (context.getView().readOpenFile(inodeId, file)
          && LeaseRecovery.getRecoveryId(file) == recoveryId) {
        if (recoveryId != 0) {
          LeaseRecovery.startBlockRecovery(context, file, edit);
        } else if (isHardLimitExpired(context, file)) {
          LeaseRecovery.recoverFile(context, file, LeaseHolder.SERVER, timeMillis, edit);
        }
      }
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("inode " + inodeId, null, "lease recovery");
    }
  }
}
