package io.qjfs.namespace.lease;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.recovery.BlockRecoveries;
import io.qjfs.blocks.recovery.CopySources;
import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.GuardedChange;
import io.qjfs.namespace.call.SafeMode;
import io.qjfs.namespace.call.ServerAction;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.storage.NodeAddresses;
import io.qjfs.namespace.storage.ProcessRecords;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/**
 * Journals the decisions of block recoveries, and scans the open files for expired leases and for
 * recoveries of earlier epochs. Not thread-safe.
 */
public final class LeaseMonitor implements BackgroundTask {
  private static final int SCANS_PER_SOFT_LIMIT = 10;
  private static final int MAX_RECOVERIES_PER_SCAN = 1000;

  /** With this many block recoveries under way, further expired leases wait for the next scan. */
  private static final int MAX_RUNNING_RECOVERIES = 2000;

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
        .collectDecisions(
            new NodeAddresses(context.getView()),
            new ProcessRecords(context.getView()),
            CopySources.fromView(context.getView()))
        .forEach(decision -> changes.add(new RecoveryDecisionChange(blocks, decision)));
    return changes;
  }

  private void scanOpenFiles(
      CallContext context, BlockRecoveries recoveries, List<Change> changes) {
    Set<ByteString> holders = new HashSet<>();
    var runningCount = new AtomicInteger();
    var deferredCount = new AtomicInteger();
    context
        .getView()
        .forEachOpenFile(
            context.inode,
            file -> {
              holders.add(LeaseHolder.fromFile(file).getTimerKey());
              long recoveryId = LeaseRecovery.getRecoveryId(file);
              boolean isDue =
                  recoveryId == 0
                      ? isHardLimitExpired(file)
                      : recoveries.needsNewId(
                          file.getBlockId(file.getBlockCount() - 1), recoveryId);
              if (isDue && changes.size() < MAX_RECOVERIES_PER_SCAN) {
                changes.add(new RecoveryChange(file.getId(), recoveryId));
              } else if (isDue && recoveryId != 0) {
                // Clients wait for these.
                isScanRequested.set(true);
              } else if (isDue) {
                deferredCount.incrementAndGet();
              }
              if (recoveryId != 0) {
                runningCount.incrementAndGet();
              }
              return true;
            });
    if (deferredCount.get() > 0 && runningCount.get() < MAX_RUNNING_RECOVERIES) {
      isScanRequested.set(true);
    }
    leaseTimers.retainHolders(holders);
  }

  private boolean isHardLimitExpired(Inode file) {
    return leaseTimers.isExpired(LeaseHolder.fromFile(file), options.leaseHardLimit());
  }

  /** Recovers a file unless it has changed or its lease was renewed since the scan. */
  private final class RecoveryChange extends GuardedChange {
    private final long inodeId;
    private final long recoveryId;
    private List<ServerAction> actions = List.of();

    RecoveryChange(long inodeId, long recoveryId) {
      this.inodeId = inodeId;
      this.recoveryId = recoveryId;
    }

    @Override
    public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) {
      actions = List.of();
      Inode file = context.inode;
      if (context.getView().readOpenFile(inodeId, file)
          && LeaseRecovery.getRecoveryId(file) == recoveryId) {
        if (recoveryId != 0) {
          LeaseRecovery.startBlockRecovery(blocks, context.getView(), file, edit);
        } else if (isHardLimitExpired(file)) {
          actions = List.of(describeExpiry(file));
          LeaseRecovery.recoverFile(
              blocks, context.getView(), file, LeaseHolder.SERVER, timeMillis, edit);
        }
      }
      return Outcomes.EMPTY;
    }

    /** Omits the path, because finding it would scan every ancestor. */
    private ServerAction describeExpiry(Inode file) {
      String detail =
          "name=%s, holder=%s"
              .formatted(
                  new String(file.getName(), UTF_8), new String(file.getClientMachine(), UTF_8));
      return new ServerAction(
          "recoverLease", new ChangeDescription(getDescription().source(), null, detail));
    }

    @Override
    public List<ServerAction> getPlannedActions() {
      return actions;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("inode " + inodeId, null, "lease recovery");
    }
  }
}
