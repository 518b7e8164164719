package io.qjfs.checkpoint;

import static io.qjfs.checkpoint.CheckpointFormat.ALIGNMENT_BYTES;

import io.qjfs.common.ThreadScheduling;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * How much of the disk a checkpoint may use. The transfers in flight bound the bytes that a journal
 * sync can queue behind (journal/checkpoint-io.md).
 *
 * <p>Transfers run on threads that the process shares, so the disk stays busy while the callers
 * wait for a CPU. Each caller has at most one transfer in the queue.
 */
@SuppressWarnings("ImmutableEnumChecker") // The threads and buffers exist once per process.
public enum DiskPriority {
  /** For a server that cannot serve until the transfer ends, and for commands. */
  FOREGROUND(2, 2 << 20),

  /** For the checkpoints of a running cluster. */
  BACKGROUND(2, 1 << 20);

  /** One read or write through an aligned buffer. Returns the number of bytes. */
  interface Transfer {
    int transferBytes(ByteBuffer buffer) throws IOException;
  }

  private final ThreadPoolExecutor threads;
  private final ThreadLocal<ByteBuffer> buffers;

  DiskPriority(int threadCount, int transferBytes) {
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            ThreadScheduling.newAuxiliaryFactory("checkpoint-io"));
    // A thread that a low-priority caller started would inherit that priority.
    threads.prestartAllCoreThreads();
    buffers =
        ThreadLocal.withInitial(
            () ->
                ByteBuffer.allocateDirect(transferBytes + ALIGNMENT_BYTES)
                    .alignedSlice(ALIGNMENT_BYTES)
                    .slice(0, transferBytes));
  }

  /** Waits for the end of a started transfer even if interrupted: it uses the caller's buffer. */
  int runTransfer(Transfer transfer) throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("Interrupted during checkpoint I/O");
    }
    try {
      return CompletableFuture.supplyAsync(() -> runWithBuffer(transfer), threads).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e;
    }
  }

  private int runWithBuffer(Transfer transfer) {
    try {
      return transfer.transferBytes(buffers.get().clear());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
