package io.qjfs.namespace;

import io.qjfs.store.EditBuilder;
import java.util.Arrays;
import java.util.List;

/**
 * Journals the addresses of nodes that have joined or moved without becoming a target. Only a block
 * recovery needs them, to tell a moved node from a new one, so they wait for an open file.
 */
final class NodeAddressUpdates implements BackgroundTask {
  private static final long SCAN_INTERVAL_MILLIS = 250;
  private static final int MAX_RECORDS_PER_EDIT = 100;

  private long millisSinceScan;

  @Override
  public List<? extends Change> collectChanges(CallContext context, long elapsedMillis) {
    millisSinceScan += elapsedMillis;
    if (millisSinceScan < SCAN_INTERVAL_MILLIS
        || context.getView().getOpenFileCount() == 0
        || SafeMode.isEnabled(context.getView())) {
      return List.of();
    }
    millisSinceScan = 0;
    var addresses = new NodeAddresses(context.getView());
    long[] nodeKeys =
        Arrays.stream(context.blocks.getLiveNodeKeys())
            .filter(nodeKey -> context.blocks.findUnstoredAddress(nodeKey, addresses) != null)
            .limit(MAX_RECORDS_PER_EDIT)
            .toArray();
    return nodeKeys.length == 0 ? List.of() : List.of(new UpdateChange(nodeKeys));
  }

  private static final class UpdateChange extends GuardedChange {
    private final long[] nodeKeys;

    UpdateChange(long[] nodeKeys) {
      this.nodeKeys = nodeKeys;
    }

    @Override
    byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) {
      NodeAddresses.storeAddresses(context, nodeKeys, edit);
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("storage node addresses");
    }
  }
}
