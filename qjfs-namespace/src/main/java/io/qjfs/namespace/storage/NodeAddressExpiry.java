package io.qjfs.namespace.storage;

import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.GuardedChange;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockConstruction;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;

/**
 * Removes the {@link NodeAddresses} record of a node that two consecutive scans found unused:
 * neither live nor a target of an open file's last block.
 */
public final class NodeAddressExpiry implements BackgroundTask {
  /** As long as a client's retries are recognized, so that {@code addBlock} can be repeated. */
  static final long SCAN_INTERVAL_MILLIS = 3_600_000;

  private static final int MAX_RECORDS_PER_EDIT = 100;

  private final BlockService blocks;
  private final AtomicBoolean isNewlyActive = new AtomicBoolean();
  private long millisSinceScan;
  private Set<Long> previouslyUnusedKeys = Set.of();

  public NodeAddressExpiry(BlockService blocks) {
    this.blocks = blocks;
  }

  @Override
  public void becomeActive() {
    isNewlyActive.set(true);
  }

  @Override
  public List<? extends Change> collectChanges(CallContext context, long elapsedMillis) {
    if (isNewlyActive.getAndSet(false)) {
      millisSinceScan = 0;
      previouslyUnusedKeys = Set.of();
    }
    millisSinceScan += elapsedMillis;
    if (millisSinceScan < SCAN_INTERVAL_MILLIS) {
      return List.of();
    }
    millisSinceScan = 0;
    Set<Long> expiredKeys = new TreeSet<>(previouslyUnusedKeys);
    previouslyUnusedKeys = findUnusedKeys(context);
    expiredKeys.retainAll(previouslyUnusedKeys);
    return expiredKeys.stream()
        .gather(Gatherers.windowFixed(MAX_RECORDS_PER_EDIT))
        .map(RemovalChange::new)
        .toList();
  }

  private Set<Long> findUnusedKeys(CallContext context) {
    Set<Long> nodeKeys = new HashSet<>();
    NodeAddresses.forEachNodeKey(context.getView(), nodeKeys::add);
    nodeKeys.removeIf(blocks::isNodeLive);
    context
        .getView()
        .forEachOpenFile(
            context.inode,
            file -> {
              BlockConstruction construction = file.getConstruction();
              if (construction != null) {
                Arrays.stream(construction.targetKeys()).forEach(nodeKeys::remove);
              }
              return !nodeKeys.isEmpty();
            });
    return nodeKeys;
  }

  private final class RemovalChange extends GuardedChange {
    private final List<Long> nodeKeys;

    RemovalChange(List<Long> nodeKeys) {
      this.nodeKeys = nodeKeys;
    }

    @Override
    public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) {
      for (long nodeKey : nodeKeys) {
        if (!blocks.isNodeLive(nodeKey)) {
          NodeAddresses.removeAddress(nodeKey, edit);
          ProcessRecords.removeNode(nodeKey, edit);
        }
      }
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("unused storage node addresses");
    }
  }
}
