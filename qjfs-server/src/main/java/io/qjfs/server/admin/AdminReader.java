package io.qjfs.server.admin;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.namespace.call.AsyncMethod;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.version.NamespaceReader;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** Runs the reads of administration commands on one thread, so that they delay no event loop. */
final class AdminReader implements AutoCloseable {
  /** Runs with the committed view. */
  @FunctionalInterface
  interface Read<T> {
    T executeRead(CallContext context) throws RemoteError, NotReadyException;
  }

  private final ExecutorService thread;
  private final NamespaceReader reader;
  private final CallContext context;

  AdminReader(NamespaceReader reader, CallContext context, ThreadFactory threadFactory) {
    thread = Executors.newSingleThreadExecutor(threadFactory);
    this.reader = reader;
    this.context = context;
  }

  /** Like {@link CompletableFuture#supplyAsync}, for a task with checked exceptions. */
  static <T> CompletableFuture<T> callAsync(Callable<T> task, Executor executor) {
    return CompletableFuture.completedFuture(task)
        .thenApplyAsync(
            callable -> {
              try {
                return callable.call();
              } catch (Exception e) {
                throw new CompletionException(e);
              }
            },
            executor);
  }

  <T> CompletableFuture<T> submitRead(Read<T> read) {
    return callAsync(
        () -> {
          if (thread.isShutdown()) {
            throw new RemoteError(ErrorType.STANDBY, "The namespace is not loaded");
          }
          context.reset(reader.beginRead(), false);
          try {
            return read.executeRead(context);
          } finally {
            reader.end();
          }
        },
        thread);
  }

  /** Returns a method that executes {@code method} on this thread. */
  AsyncMethod adaptMethod(ReadMethod method) {
    return (_, caller, request) ->
        submitRead(
            readContext -> {
              ByteBuf reply = Unpooled.buffer();
              method.execute(readContext, caller, request, reply);
              return ByteBufUtil.getBytes(reply);
            });
  }

  /** Returns once no read accesses the store. */
  @Override
  public void close() {
    thread.close();
  }
}
