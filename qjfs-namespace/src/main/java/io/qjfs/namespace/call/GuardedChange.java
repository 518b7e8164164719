package io.qjfs.namespace.call;

import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;

/** A change that safe mode forbids. */
public abstract class GuardedChange implements Change {
  @Override
  public final byte[] plan(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError {
    SafeMode.checkDisabled(context.getView());
    return planEdit(context, timeMillis, edit);
  }

  /** Implements {@link #plan} outside safe mode. */
  public abstract byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError;
}
