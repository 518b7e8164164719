package io.qjfs.namespace;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.RemoteError;

/** A method that changes no replicated state. */
@FunctionalInterface
public non-sealed interface ReadMethod extends ClientMethod {
  /**
   * Appends the response message, without a length prefix, to {@code reply}. Runs on an event loop
   * with the committed view. After an exception the content of {@code reply} is undefined.
   */
  void execute(CallContext context, Caller caller, byte[] request, ByteBuf reply)
      throws RemoteError, NotReadyException;
}
