package io.qjfs.protocol.client;

import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Completes a future with a copy of the response message, or with the call's exception. */
public record FutureReply(CompletableFuture<byte[]> future) implements ReplyHandler {
  @Override
  public void handleReply(ProtoReader reply) {
    future.complete(Arrays.copyOfRange(reply.getArray(), reply.getPosition(), reply.getLimit()));
  }

  @Override
  public void handleError(RemoteError error) {
    future.completeExceptionally(error);
  }

  @Override
  public void handleConnectionFailure(IOException failure) {
    future.completeExceptionally(failure);
  }
}
