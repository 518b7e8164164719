package io.qjfs.server.dispatch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.protocol.server.ReplyBuffer;
import io.qjfs.protocol.wire.RemoteError;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Executes the longest reads of one event loop on another thread, so that the loop's other calls do
 * not wait for them. See journal/long-reads.md.
 */
public final class LongReadWorker {
  /** Shorter reads cost less than the two hand-offs would add. */
  static final long MIN_READ_NANOS = 500_000;

  /** The end of one attempt. */
  sealed interface Result {
    /** The receiver releases {@code response}. */
    record Success(ByteBuf response) implements Result {}

    record Failure(Exception cause) implements Result {}

    record NotReady(NotReadyException reason) implements Result {}
  }

  private final TaskScheduler thread;
  private final CallExecutor executor;
  private final ReplyBuffer response;

  /** Only this worker may use {@code executor}. Several workers may share {@code thread}. */
  public LongReadWorker(TaskScheduler thread, CallExecutor executor) {
    this.thread = thread;
    this.executor = executor;
    response = new ReplyBuffer(thread);
  }

  /** Executes a confirmed read, and then runs {@code handler} on {@code eventLoop}. */
  void submitRead(ClientCall call, Executor eventLoop, Consumer<Result> handler) {
    thread.execute(
        () -> {
          Result result = executeRead(call);
          eventLoop.execute(() -> handler.accept(result));
        });
  }

  private Result executeRead(ClientCall call) {
    try {
      executor.encodeResponse(call, thread.getTimeNanos(), response.beginResponse());
      return new Result.Success(
          ByteBufAllocator.DEFAULT.directBuffer(response.readableBytes()).writeBytes(response));
    } catch (NotReadyException e) {
      return new Result.NotReady(e);
    } catch (RemoteError | RuntimeException e) {
      return new Result.Failure(e);
    }
  }
}
