package io.qjfs.server.pipeline;

import io.qjfs.blocks.BlockIds;
import io.qjfs.namespace.CallContext;
import io.qjfs.namespace.Change;
import io.qjfs.namespace.ChangeDescription;
import io.qjfs.store.EditBuilder;

/** Raises the block ID counter above the IDs in the edits that a forced claim may have lost. */
record SkipBlockIdsChange() implements Change {
  @Override
  public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
    edit.raiseCounters(0, context.getView().getLastBlockId() + BlockIds.FORCED_CLAIM_GAP, 0);
    return new byte[0];
  }

  @Override
  public ChangeDescription getDescription() {
    return new ChangeDescription("");
  }
}
