package io.qjfs.namespace;

import io.qjfs.store.BlockConstruction;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.Inode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/** Scans the open files for expired leases and stalled block recoveries. Not thread-safe. */
final class LeaseMonitor {
  /**
   * A DataNode refuses a recovery ID that it has seen, so an attempt that failed halfway, or whose
   * result went to a dead active, needs a new ID. The timeout is ten default heartbeat intervals.
   */
  static final long RECOVERY_TIMEOUT_MILLIS = 30_000;

  private static final int SCANS_PER_SOFT_LIMIT = 10;
  private static final int MAX_RECOVERIES_PER_SCAN = 1000;

  private final AtomicBoolean isNewlyActive = new AtomicBoolean();
  private long lastScanMillis;

  /** The block manager issues no command for a recovery ID that an earlier active assigned. */
  private long lastInheritedRecoveryId;

  /** By recovery ID. */
  private Map<Long, Long> recoveryStartTimes = Map.of();

  /** Any thread may call this. */
  void becomeActive() {
    isNewlyActive.set(true);
  }

  List<Change> collectRecoveries(CallContext context) {
    long nowMillis = context.leaseTimers.getTimeMillis();
    if (isNewlyActive.getAndSet(false)) {
      lastScanMillis = nowMillis;
      lastInheritedRecoveryId = context.getView().getLastGenerationStamp();
    }
    if (nowMillis - lastScanMillis
            < context.options.leaseSoftLimit().toMillis() / SCANS_PER_SOFT_LIMIT
        || SafeMode.isEnabled(context.getView())) {
      return List.of();
    }
    lastScanMillis = nowMillis;
    List<Change> recoveries = new ArrayList<>();
    Set<ByteString> holders = new HashSet<>();
    Map<Long, Long> startTimes = new HashMap<>();
    context
        .getView()
        .forEachOpenFile(
            context.inode,
            file -> {
              holders.add(ByteString.copyFrom(file.getHolder()));
              long recoveryId = getRecoveryId(file);
              boolean isDue;
              if (recoveryId == 0) {
                isDue = isHardLimitExpired(context, file);
              } else {
                long startMillis = recoveryStartTimes.getOrDefault(recoveryId, nowMillis);
                startTimes.put(recoveryId, startMillis);
                isDue =
                    recoveryId <= lastInheritedRecoveryId
                        || nowMillis - startMillis >= RECOVERY_TIMEOUT_MILLIS;
              }
              if (isDue && recoveries.size() < MAX_RECOVERIES_PER_SCAN) {
                recoveries.add(new RecoveryChange(file.getId(), recoveryId));
              }
              return true;
            });
    context.leaseTimers.retainHolders(holders);
    recoveryStartTimes = startTimes;
    return List.copyOf(recoveries);
  }

  private static long getRecoveryId(Inode file) {
    BlockConstruction construction = file.getConstruction();
    return construction == null ? 0 : construction.recoveryId();
  }

  private static boolean isHardLimitExpired(CallContext context, Inode file) {
    return context.leaseTimers.isExpired(file.getHolder(), context.options.leaseHardLimit());
  }

  /** Recovers a file unless it has changed or its lease was renewed since the scan. */
  private static final class RecoveryChange extends GuardedChange {
    private final long inodeId;
    private final long recoveryId;

    RecoveryChange(long inodeId, long recoveryId) {
      this.inodeId = inodeId;
      this.recoveryId = recoveryId;
    }

    @Override
    byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) {
      Inode file = context.inode;
      if (context.getView().readOpenFile(inodeId, file) && getRecoveryId(file) == recoveryId) {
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
