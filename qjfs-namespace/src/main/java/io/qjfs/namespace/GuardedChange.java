package io.qjfs.namespace;

import io.qjfs.protocol.RemoteError;
import io.qjfs.store.EditBuilder;

/** A change that safe mode forbids. */
abstract class GuardedChange implements Change {
  @Override
  public final byte[] plan(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError {
    SafeMode.checkDisabled(context.getView());
    return planEdit(context, timeMillis, edit);
  }

  /** Implements {@link #plan} outside safe mode. */
  abstract byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError;
}
