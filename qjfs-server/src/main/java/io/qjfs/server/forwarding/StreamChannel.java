package io.qjfs.server.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Connects an event loop to the threads that read and write blocking streams. Thread-safe. */
final class StreamChannel implements ForwardingChannel {
  /** Silence of the peer, or of the own event loop, after which a channel fails. */
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final long HEARTBEAT_INTERVAL_MILLIS = 500;

  /** Ends a batch, and makes the channel unwritable. */
  private static final int BATCH_BYTES = 1 << 20;

  /** Charged for each received batch and message in addition to its payload. */
  private static final int OVERHEAD_BYTES = 128;

  /** Calls are bounded by {@link CallSender}, and replies to reads by {@link #isWritable}. */
  private final BlockingQueue<byte[]> unsentMessages = new LinkedBlockingQueue<>();

  private final AtomicLong unsentBytes = new AtomicLong();
  private volatile boolean isOpen = true;

  @Override
  public void sendMessage(ForwardingMessage message) {
    var encoding = new ByteArrayOutputStream(256);
    try {
      ForwardingCodec.writeMessage(new DataOutputStream(encoding), message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (isOpen) {
      unsentBytes.addAndGet(encoding.size());
      unsentMessages.add(encoding.toByteArray());
    }
  }

  @Override
  public boolean isWritable() {
    return unsentBytes.get() < BATCH_BYTES;
  }

  @Override
  public void close() {
    isOpen = false;
    unsentMessages.clear();
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Waits for messages and returns them as a batch, which is empty if a heartbeat is due. */
  byte[] takeBatch() throws InterruptedException {
    var batch = new ByteArrayOutputStream();
    byte[] message = unsentMessages.poll(HEARTBEAT_INTERVAL_MILLIS, MILLISECONDS);
    while (message != null) {
      batch.writeBytes(message);
      message = batch.size() < BATCH_BYTES ? unsentMessages.poll() : null;
    }
    unsentBytes.addAndGet(-batch.size());
    batch.write(ForwardingCodec.END_OF_BATCH);
    return batch.toByteArray();
  }

  /** Reads one batch, and waits until {@code listener} has handled it. */
  static void deliverBatch(DataInputStream input, Listener listener)
      throws IOException, InterruptedException {
    var freeBytes = new Semaphore(BATCH_BYTES);
    submitBatch(input, listener, freeBytes);
    acquireBytes(freeBytes, BATCH_BYTES);
  }

  /**
   * Reads batches until this channel is closed, up to {@link #BATCH_BYTES} ahead of {@code
   * listener}. A busy event loop would otherwise get one small batch per iteration.
   */
  void deliverBatches(DataInputStream input, Listener listener)
      throws IOException, InterruptedException {
    var freeBytes = new Semaphore(BATCH_BYTES);
    while (isOpen) {
      submitBatch(input, listener, freeBytes);
    }
  }

  private static void submitBatch(DataInputStream input, Listener listener, Semaphore freeBytes)
      throws IOException, InterruptedException {
    List<ForwardingMessage> messages = new ArrayList<>();
    long batchBytes = OVERHEAD_BYTES;
    ForwardingMessage message = ForwardingCodec.readMessage(input);
    while (message != null) {
      messages.add(message);
      batchBytes += OVERHEAD_BYTES + getPayloadBytes(message);
      message = ForwardingCodec.readMessage(input);
    }
    int chargedBytes = (int) Math.min(batchBytes, BATCH_BYTES);
    acquireBytes(freeBytes, chargedBytes);
    listener
        .getExecutor()
        .execute(
            () -> {
              messages.forEach(listener::handleMessage);
              freeBytes.release(chargedBytes);
            });
  }

  private static int getPayloadBytes(ForwardingMessage message) {
    return switch (message) {
      case ForwardingMessage.Call call -> call.request().size();
      case ForwardingMessage.Success success -> success.response().size();
      case ForwardingMessage.Failure failure -> failure.text().length();
      case ForwardingMessage.Accepted _,
          ForwardingMessage.Disconnect _,
          ForwardingMessage.DirectContact _ ->
          0;
    };
  }

  private static void acquireBytes(Semaphore freeBytes, int byteCount)
      throws IOException, InterruptedException {
    if (!freeBytes.tryAcquire(byteCount, TIMEOUT.toMillis(), MILLISECONDS)) {
      throw new IOException("The event loop has not handled a batch: timeout=" + TIMEOUT);
    }
  }
}
