package io.qjfs.namespace.call;

import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;

/** A change that safe mode forbids. */
public abstract class GuardedChange implements Change {
  @Override
  public final byte[] plan(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError {
    SafeMode.checkDisabled(context.getView());
    checkCaller(context);
    return planEdit(context, timeMillis, edit);
  }

  /** Throws if the caller may not make this change, whatever the state of the namespace. */
  protected void checkCaller(CallContext context) throws RemoteError {}

  /** Implements {@link #plan} outside safe mode. */
  public abstract byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError;
}
